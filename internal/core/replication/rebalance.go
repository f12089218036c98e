package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A group commits nothing from the start of a transfer until the successor has stored and applied the whole log. So a healthy
// leader is replaced only at a moment when its successor lags by less than a tick (journal/failover.md).
const (
	// rebalanceTicks is the time for which a member must be a healthy follower before it takes over from a later rank.
	rebalanceTicks           = 40
	rebalanceTicksPerRank    = 8
	maxRebalanceBackoffShift = 6
	maxRebalanceLagEntries   = 64
	// stableLeaderTicks is the length of a leadership that resets the backoff of rebalanceTicks.
	stableLeaderTicks = 80
	// successorTimeoutTicks is how long a scheduled transfer waits for the successor to catch up.
	successorTimeoutTicks = 20
)

// rebalance is the state for moving a group away from a healthy leader.
type rebalance struct {
	// leaderTicks and followerTicks count consecutive ticks as the leader, and as a fit follower that outranks it.
	leaderTicks, followerTicks int
	// requestCount counts the requests for leadership since this replica last kept it for long.
	requestCount int
	// previousCommit is the highest commit index that was known at the previous tick.
	previousCommit uint64
	// A transfer to the member successor is scheduled until successorExpiryTick.
	successor, successorExpiryTick int
}

func (g *raftGroup) tickRebalance(status raft.BasicStatus) {
	r := &g.election.rebalance
	if status.RaftState != raft.StateLeader {
		r.leaderTicks, r.successorExpiryTick = 0, 0
	}
	switch {
	case status.RaftState == raft.StateLeader:
		if r.leaderTicks, r.followerTicks = r.leaderTicks+1, 0; r.leaderTicks > stableLeaderTicks {
			r.requestCount = 0
		}
		g.startScheduledTransfer()
	case status.RaftState == raft.StateFollower && status.Lead == raft.None: // Another member's election says nothing about this one.
	case status.RaftState == raft.StateFollower && g.shouldReplace(status.Lead) && g.isFitToLead():
		r.followerTicks++
		g.requestLeadership()
	default:
		r.followerTicks = 0
	}
	r.previousCommit = max(status.GetCommit(), g.election.leaderCommit)
}

func (g *raftGroup) scheduleTransfer(member int) {
	g.election.rebalance.successor, g.election.rebalance.successorExpiryTick = member, g.host.tickCount+successorTimeoutTicks
}

func (g *raftGroup) startScheduledTransfer() {
	r := &g.election.rebalance
	if g.host.tickCount >= r.successorExpiryTick {
		return
	}
	hasCaughtUp := false
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasCaughtUp = hasCaughtUp || id == getRaftID(r.successor) && progress.Match >= r.previousCommit
	})
	if hasCaughtUp {
		r.successorExpiryTick = 0
		g.node.TransferLeader(getRaftID(r.successor))
	}
}

func (g *raftGroup) isFitToLead() bool {
	return g.recovery == nil && !g.host.isDraining && g.host.countStalledTicks() < diskStallTicks && !g.isApplyStalled() &&
		g.election.leaderCommit <= g.replica.GetAppliedIndex()+maxRebalanceLagEntries
}

// shouldReplace reports whether this follower outranks its leader. A set's groups share their logs' writes and links, so
// the member with the longest log can win all of their elections. A scaled-out set has one group, and only its first rank matters.
func (g *raftGroup) shouldReplace(leaderID uint64) bool {
	return !g.isOutrankedBy(leaderID) && (g.GetRank(g.self) == 0 || !g.host.IsScaledOut)
}

// requestLeadership moves a group to its first-ranked healthy member, which keeps leaders balanced during and after failures.
// The backoff limits the harm of a node that looks healthy as a follower and fails as a leader.
func (g *raftGroup) requestLeadership() {
	r := &g.election.rebalance
	requiredTicks := rebalanceTicks<<min(r.requestCount, maxRebalanceBackoffShift) + g.GetRank(g.self)*rebalanceTicksPerRank
	if g.host.IsScaledOut {
		// When a zone returns, its hosts are busy catching up for seconds, and not all groups should move at once.
		requiredTicks += rebalanceTicks * (4 + int(g.ID)%5)
	}
	if r.followerTicks >= requiredTicks && g.replica.GetAppliedIndex() >= r.previousCommit {
		r.followerTicks = 0
		r.requestCount++
		g.node.TransferLeader(getRaftID(g.self))
	}
}
