package replication

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// This file has the transitions between the states of package recovery.

const (
	recoveryRequestTicks = 2
	// recoveryRestartTicks is the time without progress after which the target is requested again.
	recoveryRestartTicks = 80
)

// verification is the state of one attempt to get a target and reach it. It is zero in the states Verified and Detached.
type verification struct {
	// initial describes the log before the first nonce was drawn; see divergence.go.
	initial logEnds
	round   reportRound
	// targetPosition is valid in the state CatchingUp.
	targetPosition raftlog.Position
	// progressTick is when the log last grew or a fragment arrived, or when a leader was last heard that had no entry to send.
	progressTick, appendTick int
	lastPosition             raftlog.Position
}

// startRecovery enters the state AwaitingTarget.
func (g *raftGroup) startRecovery() {
	g.stopRaft()
	g.log.state.IsVerified = false
	g.state = recovery.AwaitingTarget
	g.verification = verification{round: reportRound{nonce: g.host.Random.Uint64()}}
	g.alignLogWithCheckpoint()
	g.verification.initial = g.log.getEnds()
	g.startDiskEpoch()
}

func (g *raftGroup) tickRecovery() {
	switch g.state {
	case recovery.AwaitingTarget:
		g.tickAwaitingTarget()
	case recovery.CatchingUp:
		g.tickCatchingUp()
	}
}

func (g *raftGroup) tickAwaitingTarget() {
	if failpoint.Active == failpoint.VoteFromWipedDisk && g.log.getLast().Index == 0 && g.host.tickCount > 8 {
		g.adoptTarget(1, raftlog.Position{})
		return
	}
	if g.host.tickCount == 1 { // The Host had no time before.
		g.startDiskEpoch()
	}
	if g.host.tickCount%recoveryRequestTicks == 0 {
		g.expireLeaderReports()
		g.requestReports(g.verification.round.nonce)
		if g.needsPermit() && g.evaluateReports().Wait.Reason == recovery.CreationPermit {
			g.requestPermit()
		}
	}
}

func (g *raftGroup) tickCatchingUp() {
	switch v := &g.verification; {
	case v.lastPosition != g.log.getLast():
		v.lastPosition, v.progressTick = g.log.getLast(), g.set.Clock.TickCount
	case g.set.Clock.TickCount-v.progressTick > recoveryRestartTicks:
		// The holder of the target has lost it, or the leader that committed the fence is unreachable.
		g.startRecovery()
	}
}

// observeLogEnd requests a new target if the member that has reported the current one has lost it, as an unsynced entry.
func (g *raftGroup) observeLogEnd(member int, last raftlog.Position) {
	v := &g.verification
	if report := v.round.reports[member]; g.state == recovery.CatchingUp && report != nil && report.Last == v.targetPosition && last.IsBefore(report.Last) {
		g.startRecovery()
	}
}

// admitDuringRecovery reports whether raft may process m.
func (g *raftGroup) admitDuringRecovery(m *pb.Message) bool {
	if g.state == recovery.Verified {
		return true
	}
	switch v := &g.verification; m.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		last := raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
		return !last.IsBefore(v.targetPosition) || failpoint.Active == failpoint.VoteBelowTarget
	case pb.MsgTimeoutNow:
		return false
	case pb.MsgApp:
		v.appendTick = g.set.Clock.TickCount
	case pb.MsgHeartbeat:
		// The commit index may rest on an acknowledgement that this replica has forgotten.
		m.Commit = nil
		if g.set.Clock.TickCount-v.appendTick > recoveryRestartTicks/2 {
			v.progressTick = g.set.Clock.TickCount // The leader is sending a snapshot.
		}
	}
	return true
}

// observeTransfer keeps a recovery from restarting while an entry arrives in fragments. Its fence would restart that entry too.
func (g *raftGroup) observeTransfer() {
	if g.state == recovery.CatchingUp {
		g.verification.progressTick = g.set.Clock.TickCount
	}
}

func (g *raftGroup) isAwaitingTarget(nonce uint64) bool {
	return g.state == recovery.AwaitingTarget && g.verification.round.nonce == nonce
}

// adoptTarget enters the state CatchingUp.
func (g *raftGroup) adoptTarget(term uint64, target raftlog.Position) {
	v := &g.verification
	g.state, v.targetPosition, v.progressTick, v.appendTick = recovery.CatchingUp, target, g.set.Clock.TickCount, g.set.Clock.TickCount
	if stored := &g.log.state; term >= stored.Term {
		stored.Term, stored.Vote = term, getRaftID(g.self)
	}
	g.writeRecord(raftlog.Record{})
	g.scheduleRaftStart()
}

// finishRecovery enters the state Verified if the log has reached the target.
func (g *raftGroup) finishRecovery() {
	target := g.verification.targetPosition
	if g.state != recovery.CatchingUp || g.node == nil || g.log.getLast().IsBefore(target) {
		return
	}
	g.logger.Info("disk verified", "target_term", target.Term, "target_index", target.Index)
	g.state, g.verification = recovery.Verified, verification{}
	g.unsynced = nil // Its reports no longer show a damage, so they must have all that it has caught up with.
	stored := &g.log.state
	stored.IsVerified, stored.Damage, stored.IsGivenUp = true, raftlog.Undamaged, false
	g.writeRecord(raftlog.Record{})
}

func (g *raftGroup) getRecoveryWait() recovery.Wait {
	switch g.state {
	case recovery.Detached:
		return g.getDetachedWait()
	case recovery.AwaitingTarget:
		return g.evaluateReports().Wait
	case recovery.CatchingUp:
		return recovery.Wait{Reason: recovery.TargetEntry, Position: g.verification.targetPosition}
	case recovery.Diverged:
		return recovery.Wait{Reason: recovery.DivergedHistory}
	}
	return recovery.Wait{}
}
