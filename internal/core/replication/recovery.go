package replication

import (
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// A replica whose disk may be empty, old or corrupt can have forgotten votes and acknowledged entries. It stays silent
// until it has learned a term, in which it counts as having voted, and a floor: a log position that covers all that it
// may have acknowledged. It then follows a leader, but never campaigns, and never votes for a log below the floor.
// It is verified when its own log reaches the floor. There are two sources, both tied to a fresh nonce:
//
//   - A leader commits a fence entry without this replica (fence.go).
//     That settles all earlier acknowledgements, and no campaign
//     that holds a forgotten vote can still win, because its candidate lacks the fence. The floor is the fence.
//   - No member leads, and all four report their term and last position (reports.go), twice in a row from the same
//     processes, so that the reports cover one moment's disks. The floor is the highest position.
//     This tolerates two damaged disks, so the group waits if more are known to be damaged. bootstrap.go covers a new group.
const (
	recoveryRequestTicks = 2
	// recoveryRestartTicks is the time without progress after which the floor is requested again.
	recoveryRestartTicks = 80
	maxDamagedDiskCount  = 2
	quorumSize           = layout.ReplicaCount/2 + 1
	// trustedReportTicks gives every reachable member time to report before a trusted replica takes its floor.
	trustedReportTicks = 8
	// trustedTermGap skips the terms that only missing disks knew. Participants have fenced them, and order IDs contain them.
	trustedTermGap = 1 << 12
)

type recovery struct {
	nonce     uint64
	startTick int
	reports   [layout.ReplicaCount]*recoveryReport
	// incarnations are those of the reporting processes, in this round of reports and in the last complete one.
	incarnations, previousIncarnations [layout.ReplicaCount]uint64
	// previousFloorTerm is that of the last complete round. A leader of that term preceded this round, so it reports
	// that it leads, or never leads in it again. It could not confirm a recovery term that is its own.
	previousFloorTerm uint64
	isTrusted         bool
	// reporters have reported to this recovery, or to one that it has replaced.
	reporters memberMask
	// isDiverged is final; see detectDivergence.
	isDiverged bool
	// initial describes the log before the nonce was drawn; see divergence.go.
	initial  logEnds
	hasFloor bool
	floor    position
	// floorEpochs are the members' disk epochs as of the floor's adoption.
	floorEpochs [layout.ReplicaCount]uint64
	// progressTick is when the log last grew, or when a leader was last heard that had no entry to send.
	progressTick, appendTick int
	lastPosition             position
}

func (g *raftGroup) startRecovery() {
	g.stopRaft()
	g.log.hardState.IsVerified = false
	previous := g.recovery
	g.recovery = &recovery{nonce: g.host.Random.Uint64(), startTick: g.set.clock.tickCount}
	if previous != nil {
		g.recovery.reporters = previous.reporters
	} else if g.log.getLast().term < g.log.hardState.TrustedTerm {
		// An earlier process took a trusted floor and got no leader's entry. Any member may have reported to it.
		g.recovery.reporters = 1<<layout.ReplicaCount - 1
	}
	g.alignLogWithCheckpoint()
	g.recovery.initial = g.log.getEnds()
	g.startDiskEpoch()
}

func (g *raftGroup) tickRecovery() {
	g.tickKnownLoss()
	g.tickDivergence()
	r := g.recovery
	switch {
	case r == nil || r.isDiverged:
	case failpoint.Active == failpoint.VoteFromWipedDisk && !r.hasFloor && g.log.getLast().index == 0 && g.host.tickCount > 8:
		g.adoptFloor(1, position{})
	case !r.hasFloor:
		if g.host.tickCount == 1 { // The Host had no time before.
			g.startDiskEpoch()
		}
		if g.host.tickCount%recoveryRequestTicks == 0 {
			g.expireLeaderReports()
			g.requestReports(r.nonce)
		}
	case r.isTrusted: // The operator may need minutes to trust enough members. A later trust-disk requests a new floor.
	case r.lastPosition != g.log.getLast():
		r.lastPosition, r.progressTick = g.log.getLast(), g.set.clock.tickCount
	case g.set.clock.tickCount-r.progressTick > recoveryRestartTicks:
		// The holder of the floor has lost it, or the leader that committed the fence is unreachable.
		g.startRecovery()
	}
}

// admitDuringRecovery reports whether raft may process m.
func (g *raftGroup) admitDuringRecovery(m *pb.Message) bool {
	r := g.recovery
	if r == nil {
		return true
	}
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		return !position{m.GetLogTerm(), m.GetIndex()}.isBefore(r.floor) || failpoint.Active == failpoint.VoteBelowFloor
	case pb.MsgTimeoutNow:
		return false
	case pb.MsgApp:
		r.appendTick = g.set.clock.tickCount
	case pb.MsgHeartbeat:
		// The commit index may rest on an acknowledgement that this replica has forgotten.
		m.Commit = nil
		if g.set.clock.tickCount-r.appendTick > recoveryRestartTicks/2 {
			r.progressTick = g.set.clock.tickCount // The leader is sending a snapshot.
		}
	}
	return true
}

func (g *raftGroup) answerRecoveryRequest(now time.Time, member int, reader *codec.Reader) {
	nonce, last := reader.ReadUint(), ReadHistoryPoint(reader)
	if reader.Err() != nil {
		return
	}
	g.peers[member].last = last
	g.processReady(now) // The report must include what raft has accepted but not yet emitted in a Ready.
	g.storePendingEpoch(member)
	report := g.sendReport(member, nonce)
	switch f := &g.peers[member].fence; {
	case nonce == 0 || g.hasConflict(member):
	case g.isWaitingForLogOf(member):
		// Only that member can lead, so the operator's trust must cover it too.
		g.sendFloor(member, nonce, g.recovery.floor)
	case !report.isLeader || report.hasRolledBackDisk || g.hasMissedTail(member):
	case f.nonce != nonce || f.position.term != g.leaderTerm:
		if g.node.Propose(g.encodeFence()) == nil {
			*f = fence{nonce: nonce, position: position{g.leaderTerm, report.last.index + 1}}
		}
	case f.isCommitted:
		g.sendFloor(member, f.nonce, f.position)
	}
}

// isWaitingForLogOf reports whether this replica is trusted, and has long lacked a floor that it took from member's report.
func (g *raftGroup) isWaitingForLogOf(member int) bool {
	r := g.recovery
	return r != nil && r.isTrusted && r.hasFloor && g.set.clock.tickCount-r.progressTick > recoveryRestartTicks &&
		g.log.getLast().isBefore(r.floor) && r.reports[member] != nil && r.reports[member].last == r.floor
}

func (g *raftGroup) isAwaitingFloor(nonce uint64, reader *codec.Reader) bool {
	return reader.Err() == nil && g.recovery != nil && !g.recovery.hasFloor && g.recovery.nonce == nonce
}

func (g *raftGroup) trustDisk() {
	if g.detached != nil {
		g.logger.Warn("an operator has trusted this disk; its log is discarded unless a member sends its checkpoint")
		g.detached.isTrusted = true
	} else if g.recovery != nil {
		g.logger.Warn("an operator has trusted this disk; data that only the missing disks held is lost")
		if r := g.recovery; r.hasFloor && (!r.isTrusted || g.isTrustedFloorStalled()) {
			g.startRecovery()
		}
		if r := g.recovery; !r.isTrusted { // The waits for slow members start now.
			r.isTrusted, r.startTick = true, g.set.clock.tickCount
		}
	}
}

// isTrustedFloorStalled reports whether a repeated trust-disk replaces the floor. That skips trustedTermGap again, which
// delays the election by seconds, so it is a last resort while a member that reported the floor runs on the same disk.
func (g *raftGroup) isTrustedFloorStalled() bool {
	r := g.recovery
	for member, report := range r.reports {
		if report != nil && report.last == r.floor && r.floorEpochs[member] == g.log.hardState.DiskEpochs[member] && g.mayBeRunning(member) {
			return g.set.clock.tickCount-max(r.progressTick, r.appendTick) > maxReportWaitTicks
		}
	}
	return g.set.clock.tickCount-r.progressTick > recoveryRestartTicks
}

// mayBeRunning tolerates a long silence: on a slow link, a member's own appends delay its probes by many seconds.
func (g *raftGroup) mayBeRunning(member int) bool {
	l, hasReported := &g.set.links[g.getSetMember(member)], g.recovery.reporters.contains(member)
	if l.heardAt.IsZero() && !hasReported { // It has not connected since the start of this process.
		return g.host.tickCount <= recoveryRestartTicks
	}
	// A reset does not prove the end of a process, and a member that has reported may have the only copy of a write.
	return (l.isUp || hasReported) && g.host.tickCount-max(l.heardTick, l.messageTick) <= maxReportWaitTicks
}

func (g *raftGroup) adoptFloor(term uint64, floor position) {
	r := g.recovery
	r.hasFloor, r.floor, r.progressTick, r.appendTick = true, floor, g.set.clock.tickCount, g.set.clock.tickCount
	r.floorEpochs = g.log.hardState.DiskEpochs
	if hardState := &g.log.hardState; term >= hardState.Term {
		hardState.Term, hardState.Vote = term, getRaftID(g.self)
	}
	g.writeRecord(raftlog.Record{})
	g.scheduleRaftStart()
}

func (g *raftGroup) finishRecovery() {
	if r := g.recovery; r != nil && g.node != nil && !g.log.getLast().isBefore(r.floor) {
		g.logger.Info("disk verified", "floor_term", r.floor.term, "floor_index", r.floor.index)
		g.recovery, g.log.hardState.IsVerified, g.log.hardState.Damage = nil, true, raftlog.Undamaged
		g.writeRecord(raftlog.Record{})
	}
}

func (g *raftGroup) describeRecovery() string {
	if g.recovery.isDiverged {
		return divergenceAdvice
	}
	if r := g.recovery; r.hasFloor {
		return fmt.Sprintf("log entry %d of term %d; it has entry %d", r.floor.index, r.floor.term, g.log.getLast().index)
	}
	summary := g.summarizeReports()
	return g.describeReportWait(&summary)
}
