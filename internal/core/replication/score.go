package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// condition is a node's own assessment of how well it would lead, from best to worst. Its probes carry it, so all
// members of a set order each other alike.
type condition uint8

const (
	healthy condition = iota
	// demoted has been replaced as a leader while it was running. A lack of bandwidth or CPU may not show under a follower's load.
	demoted
	// lagging is catching up, which is load that a new leader must not have. A leader's own backlog would follow it.
	lagging
	degraded
	// ineligible is recovering, draining, blocked or silent.
	ineligible
)

const (
	// demotionTicks is long because the return of a group gains little, and a failed return costs an election.
	demotionTicks = int(5 * time.Minute / TickInterval)
	// recentLeaderTicks covers the time until a leader on a congested link learns of its successor.
	recentLeaderTicks = 80
	// applyStallTicks without an applied entry make a replica blocked. Shorter stalls follow the leader's work to any node.
	applyStallTicks = 40
	// applyCheckTicks is the interval of the checks of each Replica, and the time in which it must apply a commit.
	applyCheckTicks = 8
)

type ownCondition struct {
	condition          condition
	isLeading          bool
	demotionExpiryTick int
}

// applyProgress tracks whether one group's Replica keeps up.
type applyProgress struct {
	// index is the applied index at progressTick, when the Replica last applied an entry or had none to apply.
	index        uint64
	progressTick int
	// dueIndex was committed at the last check.
	dueIndex  uint64
	isLagging bool
}

// getScore orders a group's members for elections and transfers. The lowest score should lead.
func (g *raftGroup) getScore(member int) int {
	return int(g.getCondition(member))*layout.ReplicaCount + g.getAnnouncedRank(member)
}

// getAnnouncedRank is GetRank by each member's own cluster.toml. After replace-node their files differ, and two members could prefer each other.
func (g *raftGroup) getAnnouncedRank(member int) int {
	announced := layout.Group{LeaderRanks: g.LeaderRanks}
	for other := range g.Members {
		if l := &g.set.links[g.getSetMember(other)]; !l.heardAt.IsZero() {
			announced.LeaderRanks[other] = l.last.leaderRank
		}
	}
	return announced.GetRank(member)
}

func (g *raftGroup) getCondition(member int) condition {
	s := g.set
	member = g.getSetMember(member)
	switch {
	case member == s.self:
		return s.own.condition
	case s.isSilent(member):
		return ineligible
	case s.suspects.contains(member) || s.isDegraded(member):
		return max(s.links[member].last.condition, degraded)
	}
	return s.links[member].last.condition
}

// getSetMember converts an index in the group's Members to one in its set's members.
func (g *raftGroup) getSetMember(member int) int { return g.set.findMember(g.Members[member]) }

func (s *replicaSet) updateCondition() {
	own, tick := &s.own, s.host.tickCount
	own.isLeading = slices.ContainsFunc(s.groups, func(g *raftGroup) bool { return g.role == raft.StateLeader })
	switch {
	case s.host.isDraining || slices.ContainsFunc(s.groups, func(g *raftGroup) bool { return g.recovery != nil || g.detached != nil || g.isApplyStalled() }):
		own.condition = ineligible
	case slices.ContainsFunc(s.groups, (*raftGroup).isRepairFailing) || s.isDegraded(s.self) || s.needsRelayForQuorum():
		own.condition = degraded
	case !own.isLeading && slices.ContainsFunc(s.groups, func(g *raftGroup) bool { return g.applyProgress.isLagging }):
		own.condition = lagging
	case tick < own.demotionExpiryTick:
		own.condition = demoted
	default:
		own.condition = healthy
	}
}

// needsRelayForQuorum reports whether this node has direct links to too few members to be part of a connected majority.
// The length of a route is limited, so the other database may be unable to reach such a leader.
func (s *replicaSet) needsRelayForQuorum() bool {
	directCount, relayedCount := 0, 0
	for member, node := range s.members {
		switch {
		case s.isSilent(member):
		case member != s.self && s.host.IsRelayed != nil && s.host.IsRelayed(node):
			relayedCount++
		default:
			directCount++
		}
	}
	return directCount < quorumSize && directCount+relayedCount >= quorumSize
}

// updateDemotion runs after each change of the group's leader. Without it, a leader that fails under its load would
// get the group back as soon as it has recovered as a follower.
func (g *raftGroup) updateDemotion(wasLeader bool) {
	own, tick := &g.set.own, g.host.tickCount
	if wasLeader && !g.transfer.isVoluntary {
		g.election.leaderExpiryTick = tick + recentLeaderTicks
	}
	if g.leaderID == raft.None {
		return
	}
	if g.role != raft.StateLeader && tick < g.election.leaderExpiryTick {
		own.demotionExpiryTick = tick + demotionTicks
	}
	g.election.leaderExpiryTick = 0
}

// getLocalDelay returns the part of this node's latency that a round trip does not show.
func (s *replicaSet) getLocalDelay() time.Duration {
	delay := s.host.syncMeter.delay
	for _, g := range s.groups {
		if g.isApplyStalled() {
			delay = max(delay, time.Duration(g.countApplyStallTicks())*TickInterval)
		}
	}
	return delay
}

func (g *raftGroup) tickApplyProgress() {
	p, appliedIndex := &g.applyProgress, g.replica.GetAppliedIndex()
	if appliedIndex != p.index || (appliedIndex >= g.deliveredIndex && !g.replica.isProbePending.Load()) {
		p.index, p.progressTick = appliedIndex, g.set.clock.tickCount
	}
	if g.host.tickCount%applyCheckTicks != 0 {
		return
	}
	p.isLagging, p.dueIndex = appliedIndex < p.dueIndex, g.election.leaderCommit
	// A blocked leader proposes nothing, so its backlog can stay empty.
	if g.role == raft.StateLeader && !g.replica.isProbePending.Load() {
		g.replica.isProbePending.Store(true)
		g.postToReplica(replicaProbe{})
	}
}

func (g *raftGroup) countApplyStallTicks() int {
	return g.set.clock.tickCount - g.applyProgress.progressTick
}

// isRepairFailing reports whether this replica, as a leader, would refuse rows that other members may have.
func (g *raftGroup) isRepairFailing() bool {
	reporter, isReporter := g.replica.Store.(state.RepairReporter)
	return isReporter && reporter.IsRepairFailing()
}

func (g *raftGroup) isApplyStalled() bool {
	return g.countApplyStallTicks() >= applyStallTicks
}
