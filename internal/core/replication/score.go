package replication

import (
	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/core/replication/placement"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// recentLeaderTicks covers the time until a leader on a congested link learns of its successor.
const recentLeaderTicks = 80

// A leader that is deposed within minTenureTicks has lost to a concurrent campaign, and has not failed.
const minTenureTicks = 2

// getScore orders a group's members for elections and transfers: by condition, by load and speed, and then by rank.
// The lowest score should lead.
func (g *raftGroup) getScore(member int) int {
	condition, preference := g.getCondition(member), g.getPreference(member)
	if condition == liveness.Demoted && preference == placement.Planned { // The plan has its own backoff.
		condition = liveness.Healthy
	}
	return computeScore(condition, preference, g.getAnnouncedRank(member))
}

func computeScore(condition liveness.Condition, preference placement.Preference, rank int) int {
	return (int(condition)*int(placement.PreferenceCount)+int(preference))*layout.ReplicaCount + rank
}

// removeRank returns the score of the first rank with the same condition and preference.
func removeRank(score int) int { return score - score%layout.ReplicaCount }

func (g *raftGroup) getCondition(member int) liveness.Condition {
	return g.set.GetCondition(g.getSetMember(member))
}

// getAnnouncedRank is GetRank by each member's own cluster.toml. After replace-node their files differ, and two members could prefer each other.
func (g *raftGroup) getAnnouncedRank(member int) int {
	announced := layout.Group{LeaderRanks: g.LeaderRanks}
	for other := range g.Members {
		if rank, isKnown := g.set.GetLeaderRank(g.getSetMember(other)); isKnown {
			announced.LeaderRanks[other] = rank
		}
	}
	return announced.GetRank(member)
}

// updateDemotion runs after each change of the group's leader. Without it, a leader that fails under its load would
// get the group back as soon as it has recovered as a follower.
func (g *raftGroup) updateDemotion(wasLeader bool) {
	if !wasLeader {
		g.election.electedTick = g.host.tickCount
	}
	if wasLeader && !g.transfer.isVoluntary && !g.isMetadata() && g.host.tickCount-g.election.electedTick >= minTenureTicks {
		g.election.leaderExpiryTick = g.host.tickCount + recentLeaderTicks
	}
	if g.leaderID == raft.None {
		return
	}
	if !g.isLeader() && g.host.tickCount < g.election.leaderExpiryTick {
		g.set.Demote()
		g.set.planner.ObserveReplacement()
	}
	g.election.leaderExpiryTick = 0
}
