package replication

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// submitEntries turns the proposals of all groups into entries at the same moment, so that they share their messages
// and syncs. It returns when it must be called again, or the zero time.
func (h *Host) submitEntries(now time.Time) time.Time {
	if !slices.ContainsFunc(h.groups, func(g *raftGroup) bool { return len(g.proposals) > 0 }) {
		return time.Time{}
	}
	if dueAt := h.submittedAt.Add(max(h.pacer.GetInterval(), h.Delays.GetEntryInterval())); now.Before(dueAt) {
		return dueAt
	}
	h.submittedAt = now
	for _, g := range h.groups {
		h.pacer.Count(now, g.submitProposals())
	}
	return time.Time{}
}

// submitProposals discards the proposals of a term that has ended. It keeps them during a leadership transfer: raft
// drops them then, and the transfer may fail. The next tick tries again.
func (g *raftGroup) submitProposals() (submittedBytes int) {
	for len(g.proposals) > 0 {
		g.proposals = joinFirstProposals(g.proposals)
		first := g.proposals[0]
		if g.isLeaderInTerm(first.term) && errors.Is(g.node.Propose(first.data), raft.ErrProposalDropped) {
			break
		}
		g.proposals[0], g.proposals = proposal{}, g.proposals[1:]
		submittedBytes += len(first.data)
	}
	return submittedBytes
}

// joinFirstProposals replaces the leading proposals of one term with their concatenation, which ends once it has
// maxEntryBytes. No proposal is split, because Proposer.finishEntry counts whole ones.
func joinFirstProposals(proposals []proposal) []proposal {
	count, size := 0, 0
	for ; count < len(proposals) && proposals[count].term == proposals[0].term && size < maxEntryBytes; count++ {
		size += len(proposals[count].data)
	}
	if count == 1 {
		return proposals
	}
	data := make([]byte, 0, size)
	for _, p := range proposals[:count] {
		data = append(data, p.data...)
	}
	clear(proposals[:count-1])
	proposals[count-1].data = data
	return proposals[count-1:]
}
