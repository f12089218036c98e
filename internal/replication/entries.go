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
	if dueAt := h.submittedAt.Add(max(h.pacer.GetInterval(), h.Delays.GetInterval())); now.Before(dueAt) {
		return dueAt
	}
	h.submittedAt = now
	for _, g := range h.groups {
		h.pacer.Count(now, g.submitProposals())
	}
	return time.Time{}
}

// submitProposals keeps proposals during a leadership transfer: raft drops them then, and the transfer may fail.
// The next tick tries again.
func (g *raftGroup) submitProposals() (submittedBytes int) {
	for len(g.proposals) > 0 {
		term, count, size := g.proposals[0].term, 0, 0
		for ; count < len(g.proposals) && g.proposals[count].term == term && size < maxEntryBytes; count++ {
			size += len(g.proposals[count].data)
		}
		data := g.proposals[0].data
		if count > 1 {
			data = make([]byte, 0, size)
			for _, p := range g.proposals[:count] {
				data = append(data, p.data...)
			}
		}
		clear(g.proposals[:count-1])
		g.proposals = g.proposals[count-1:]
		if g.proposals[0].data = data; g.isLeaderInTerm(term) && errors.Is(g.node.Propose(data), raft.ErrProposalDropped) {
			break
		}
		g.proposals[0], g.proposals, submittedBytes = proposal{}, g.proposals[1:], submittedBytes+size
	}
	return submittedBytes
}
