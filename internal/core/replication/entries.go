package replication

import (
	"errors"

	"go.etcd.io/raft/v3"
)

// submitProposals discards the proposals of a term that has ended. It keeps them during a leadership transfer: raft
// drops them then, and the transfer may fail. The next tick tries again.
func (g *raftGroup) submitProposals() {
	for len(g.proposals) > 0 {
		first := g.proposals[0]
		if g.isLeaderInTerm(first.term) && errors.Is(g.node.Propose(first.data), raft.ErrProposalDropped) {
			break
		}
		g.proposals[0], g.proposals = proposal{}, g.proposals[1:]
	}
}
