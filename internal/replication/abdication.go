package replication

import (
	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/codec"
	"heathmoor.example/checkoutdb/internal/message"
)

// A leader that can send but not receive keeps its followers from campaigning until raft's quorum check, which takes up to two
// periods, and only then would their own timeout start. So it tells them after the same silence that they would allow it.

// abdicateIfUnheard runs on each of a leader's ticks.
func (g *raftGroup) abdicateIfUnheard() {
	if g.hasHeardQuorum() || g.hasAbdicated() {
		return
	}
	g.logger.Warn("abdicating because no quorum answers", "term", g.leaderTerm)
	g.election.abdicatedTerm = g.leaderTerm
	g.sendToOthers(newPayload(message.Abdication, g.ID, 0, g.leaderTerm))
}

// hasAbdicated reports whether this leader must send nothing more. The quorum check then ends its term.
func (g *raftGroup) hasAbdicated() bool {
	return g.role == raft.StateLeader && g.election.abdicatedTerm == g.leaderTerm
}

func (g *raftGroup) receiveAbdication(member int, reader *codec.Reader) {
	if term := reader.ReadUint(); g.node != nil && reader.Err() == nil && term == g.node.BasicStatus().GetTerm() {
		g.handlePeerDown(g.Members[member])
	}
}
