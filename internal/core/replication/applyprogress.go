package replication

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	// applyStallTicks without an applied entry make a replica blocked. Shorter stalls follow the leader's work to any node.
	applyStallTicks = 40
	// applyCheckTicks is the interval of the checks of each Replica, and the time in which it must apply a commit.
	applyCheckTicks = 8
)

// applyProgress tracks whether one group's Replica keeps up.
type applyProgress struct {
	// index is the applied index at progressTick, when the Replica last applied an entry or had none to apply.
	index        uint64
	progressTick int
	// dueIndex was committed at the last check.
	dueIndex  uint64
	isLagging bool
}

func (g *raftGroup) tickApplyProgress() {
	p, appliedIndex := &g.applyProgress, g.replica.GetAppliedIndex()
	if appliedIndex != p.index || (appliedIndex >= g.deliveredIndex && !g.replica.isProbePending.Load()) {
		p.index, p.progressTick = appliedIndex, g.set.Clock.TickCount
	}
	if g.host.tickCount%applyCheckTicks != 0 {
		return
	}
	p.isLagging, p.dueIndex = appliedIndex < p.dueIndex, g.election.leaderCommit
	// A blocked leader proposes nothing, so its backlog can stay empty.
	if g.isLeader() && !g.replica.isProbePending.Load() {
		g.replica.isProbePending.Store(true)
		g.postToReplica(replicaProbe{})
	}
}

// getApplyStall returns 0 unless the Replica is blocked.
func (g *raftGroup) getApplyStall() time.Duration {
	if tickCount := g.set.Clock.TickCount - g.applyProgress.progressTick; tickCount >= applyStallTicks {
		return time.Duration(tickCount) * TickInterval
	}
	return 0
}

func (g *raftGroup) isRepairFailing() bool {
	reporter, isReporter := g.replica.Store.(state.RepairReporter)
	return isReporter && reporter.IsRepairFailing()
}
