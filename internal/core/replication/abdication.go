package replication

import (
	"slices"

	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// A leader that can send but not receive would keep its followers from campaigning until raft's quorum check, which takes up
// to two periods, and only then would their own timeout start. It cannot count on telling them later, because TCP soon stops
// sending without acknowledgements. So each append and heartbeat states for how long the leader has heard no quorum, in
// the otherwise unused field RejectHint, and the followers' timeouts continue from there (journal/failover.md).

// countUnheardTicks returns the number of whole ticks since a majority of the members, counting this one, was heard.
func (g *raftGroup) countUnheardTicks() int {
	var heardTicks [layout.ReplicaCount]int
	for member := range g.peers {
		heardTicks[member] = g.peers[member].heardTick
	}
	heardTicks[g.self] = g.host.tickCount
	slices.Sort(heardTicks[:])
	return max(g.host.tickCount-heardTicks[layout.ReplicaCount/2]-1, 0)
}

// hasHeardQuorum reports whether a majority was heard within a follower's timeout.
func (g *raftGroup) hasHeardQuorum() bool { return g.countUnheardTicks() <= leaderTimeoutTicks }

// abdicateIfUnheard runs on each of a leader's ticks.
func (g *raftGroup) abdicateIfUnheard() {
	if g.hasHeardQuorum() || g.hasAbdicated() {
		return
	}
	g.logger.Warn("abdicating because no quorum answers", "term", g.leaderTerm)
	g.election.abdicatedTerm = g.leaderTerm
}

// hasAbdicated reports whether this leader must send nothing more. The quorum check then ends its term.
func (g *raftGroup) hasAbdicated() bool {
	return g.role == raft.StateLeader && g.election.abdicatedTerm == g.leaderTerm
}
