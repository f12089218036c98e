package replication

import (
	"errors"

	"go.etcd.io/raft/v3"
)

// submitProposals discards the proposals of a term that has ended. It keeps them during a leadership transfer: raft
// drops them then, and the transfer may fail. The next tick tries again.
func (g *raftGroup) submitProposals() {
	for len(g.proposals) > 0 {
		g.proposals = joinFirstProposals(g.proposals)
		first := g.proposals[0]
		if g.isLeaderInTerm(first.term) && errors.Is(g.node.Propose(first.data), raft.ErrProposalDropped) {
			break
		}
		g.proposals[0], g.proposals = proposal{}, g.proposals[1:]
	}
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
