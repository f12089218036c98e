package replication

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// A replica whose disk may be empty, old or corrupt can have forgotten votes and acknowledged entries. It stays silent
// until it has learned a term, in which it counts as having voted, and a floor: a log position that covers all that it
// may have acknowledged. It then follows a leader, but never campaigns, and never votes for a log below the floor.
// It is verified when its own log reaches the floor. There are two sources, both tied to a fresh nonce:
//
//   - A leader commits a fence entry without this replica. That settles all earlier acknowledgements, and no campaign
//     that holds a forgotten vote can still win, because its candidate lacks the fence. The floor is the fence.
//   - No member leads, and all four report their term and last position, twice in a row from the same processes, so that
//     the reports cover one moment's disks. The floor is the highest position.
//     This tolerates two damaged disks, so the group waits if more are known to be damaged. bootstrap.go covers a new group.
const (
	recoveryRequestTicks = 2
	// recoveryRestartTicks is the time without progress after which the floor is requested again.
	recoveryRestartTicks = 80
	maxDamagedDiskCount  = 2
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
	// isDiverged is final; see detectDivergence.
	isDiverged bool
	// committed is the last committed entry from before the nonce was drawn. The group must still have it.
	committed position
	hasFloor  bool
	floor     position
	// progressTick is when the log last grew, or when a leader was last heard that had no entry to send.
	progressTick, appendTick int
	lastPosition             position
}

type recoveryReport struct {
	term                 uint64
	last                 position
	isLeader, isVerified bool
	// commit exceeds last.index if the log is detached.
	commit uint64
	damage raftlog.Damage
	// hasKnownLoss is that of the member's hard state, and hasRolledBackDisk that of any group on its disk.
	hasKnownLoss, hasRolledBackDisk bool
}

// fence is a leader's record of one member's recovery.
type fence struct {
	nonce       uint64
	position    position
	isCommitted bool
}

func (g *raftGroup) startRecovery() {
	g.generation++
	g.node, g.role, g.leaderID = nil, raft.StateFollower, raft.None
	g.recovery = &recovery{nonce: g.host.Random.Uint64(), startTick: g.set.clock.tickCount}
	g.alignLogWithCheckpoint()
	g.recovery.committed = g.getCommitPosition()
}

func (g *raftGroup) tickRecovery() {
	g.tickKnownLoss()
	r := g.recovery
	switch {
	case r == nil || r.isDiverged:
	case !r.hasFloor:
		if g.host.tickCount%recoveryRequestTicks == 0 {
			g.requestReports()
		}
	case r.isTrusted: // The operator may need minutes to trust enough members. Another trust-disk requests a new floor.
	case r.lastPosition != g.log.getLast():
		r.lastPosition, r.progressTick = g.log.getLast(), g.set.clock.tickCount
	case g.set.clock.tickCount-r.progressTick > recoveryRestartTicks:
		// The holder of the floor has lost it, or the leader that committed the fence is unreachable.
		g.startRecovery()
	}
}

func (g *raftGroup) requestReports() {
	payload := newPayload(message.RecoveryRequest, g.ID, 8, g.recovery.nonce)
	for member := range g.Members {
		if member != g.self {
			g.sendToMember(member, payload)
		}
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
		return !position{m.GetLogTerm(), m.GetIndex()}.isBefore(r.floor)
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
	nonce := reader.ReadUint()
	if reader.Err() != nil {
		return
	}
	g.processReady(now) // The report must include what raft has accepted but not yet emitted in a Ready.
	report := g.sendReport(member, nonce)
	switch f := &g.peers[member].fence; {
	case g.isWaitingForLogOf(member):
		// Only that member can lead, so the operator's trust must cover it too.
		g.sendFloor(member, nonce, g.recovery.floor)
	case !report.isLeader || report.hasRolledBackDisk:
	case f.nonce != nonce || f.position.term != g.leaderTerm:
		if g.node.Propose(nil) == nil {
			*f = fence{nonce: nonce, position: position{g.leaderTerm, report.last.index + 1}}
		}
	case f.isCommitted:
		g.sendFloor(member, f.nonce, f.position)
	}
}

func (g *raftGroup) sendReport(member int, nonce uint64) *recoveryReport {
	report := g.createReport()
	g.sendToMember(member, newPayload(message.RecoveryReport, g.ID, 8,
		nonce, report.term, report.last.term, report.last.index, encodeBool(report.isLeader), report.commit, uint64(report.damage),
		encodeBool(report.isVerified), encodeBool(report.hasKnownLoss), encodeBool(report.hasRolledBackDisk), g.host.incarnation))
	return report
}

func (g *raftGroup) createReport() *recoveryReport {
	state := g.log.hardState
	if state.Term > 0 && state.Term == g.restoredTerm {
		state.Damage = raftlog.RolledBack // The other members must still be able to count five restored disks.
	}
	if g.detached != nil {
		state.Damage = raftlog.Corrupt
	}
	return &recoveryReport{
		term: state.Term, last: g.log.getLast(), isLeader: g.role == raft.StateLeader, commit: state.Commit, damage: state.Damage,
		isVerified: state.IsVerified && g.detached == nil, hasKnownLoss: state.HasKnownLoss, hasRolledBackDisk: g.set.hasKnownLoss(),
	}
}

// isWaitingForLogOf reports whether this replica is trusted, and has long lacked a floor that it took from member's report.
func (g *raftGroup) isWaitingForLogOf(member int) bool {
	r := g.recovery
	return r != nil && r.isTrusted && r.hasFloor && g.set.clock.tickCount-r.progressTick > recoveryRestartTicks &&
		g.log.getLast().isBefore(r.floor) && r.reports[member] != nil && r.reports[member].last == r.floor
}

func (g *raftGroup) confirmFences() {
	for member := range g.peers {
		f := &g.peers[member].fence
		if f.isCommitted || f.position.index == 0 || g.log.hardState.Commit < f.position.index || !g.isLeaderInTerm(f.position.term) {
			continue
		}
		f.isCommitted = true
		g.resetProgress(getRaftID(member))
		g.sendFloor(member, f.nonce, f.position)
	}
}

func (g *raftGroup) sendFloor(member int, nonce uint64, floor position) {
	g.sendToMember(member, newPayload(message.RecoveryFence, g.ID, 8, nonce, floor.term, floor.index, g.log.hardState.RecoveryTerm, encodeBool(g.role == raft.StateLeader)))
}

func (g *raftGroup) getMatchIndex(id uint64) (match uint64) {
	g.node.WithProgress(func(progressID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progressID == id {
			match = progress.Match
		}
	})
	return match
}

// discardForgottenMatch undoes an acknowledgement from before the fence that arrived after it. Raft never probes below
// the match index, so it would answer each rejection with the same append, without pause.
func (g *raftGroup) discardForgottenMatch(rejection *pb.Message) {
	id := rejection.GetFrom()
	if f := &g.peers[id-1].fence; f.isCommitted && g.isLeaderInTerm(f.position.term) {
		if match := g.getMatchIndex(id); rejection.GetIndex() <= match && match < f.position.index {
			g.resetProgress(id)
		}
	}
}

// resetProgress makes the leader forget what a member has acknowledged, which raft offers only by removing and adding it.
// The change is local. In between, a commit needs three of the other four, which is also a quorum of five.
func (g *raftGroup) resetProgress(id uint64) {
	if g.getMatchIndex(id) > 0 {
		g.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: &id})
		g.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: &id})
	}
}

func (g *raftGroup) isAwaitingFloor(nonce uint64, reader *codec.Reader) bool {
	return reader.Err() == nil && g.recovery != nil && !g.recovery.hasFloor && g.recovery.nonce == nonce
}

func (g *raftGroup) receiveRecoveryFence(reader *codec.Reader) {
	nonce, floor := reader.ReadUint(), position{reader.ReadUint(), reader.ReadUint()}
	recoveryTerm, isFromLeader := reader.ReadUint(), reader.ReadBool()
	switch r := g.recovery; {
	case !g.isAwaitingFloor(nonce, reader):
	case isFromLeader && (floor.index <= r.committed.index || floor.term < r.committed.term):
		g.stopDivergedReplica()
	default:
		g.raiseRecoveryTerm(recoveryTerm)
		g.adoptFloor(floor.term, floor)
	}
}

func (g *raftGroup) receiveRecoveryReport(member int, reader *codec.Reader) {
	nonce := reader.ReadUint()
	report := &recoveryReport{term: reader.ReadUint(), last: position{reader.ReadUint(), reader.ReadUint()}, isLeader: reader.ReadBool()}
	report.commit, report.damage = reader.ReadUint(), raftlog.Damage(reader.ReadUint8())
	report.isVerified, report.hasKnownLoss, report.hasRolledBackDisk = reader.ReadBool(), reader.ReadBool(), reader.ReadBool()
	incarnation := reader.ReadUint()
	if report.isLeader && report.hasKnownLoss && report.term == g.log.hardState.Term {
		g.setKnownLoss(true)
	}
	if g.isAwaitingFloor(nonce, reader) {
		g.recovery.reports[member], g.recovery.incarnations[member] = report, incarnation
		g.adoptReports()
	}
}

// WasDiskTrusted reports whether an operator used trust-disk between two of a group's terms, the first of which is recent.
func WasDiskTrusted(earlierTerm, laterTerm uint64) bool {
	return laterTerm > earlierTerm+trustedTermGap
}

func (g *raftGroup) trustDisk() {
	if g.detached != nil {
		g.discardDetachedLog()
	}
	if g.recovery != nil {
		g.logger.Warn("an operator has trusted this disk; data that only the missing disks held is lost")
		if g.recovery.hasFloor {
			g.startRecovery()
		}
		g.recovery.isTrusted = true
	}
}

// reportSummary combines the reports with this replica's own.
type reportSummary struct {
	// term, floor and commit are the highest values.
	term, commit                     uint64
	floor                            position
	hasLeader                        bool
	silentMembers, rolledBackMembers []layout.NodeID
	damageCounts                     map[raftlog.Damage]int
}

func (g *raftGroup) summarizeReports() reportSummary {
	g.recovery.reports[g.self] = g.createReport()
	s := reportSummary{damageCounts: map[raftlog.Damage]int{}}
	for member, report := range g.recovery.reports {
		if report == nil {
			s.silentMembers = append(s.silentMembers, g.Members[member])
			continue
		}
		s.term, s.commit, s.hasLeader = max(s.term, report.term), max(s.commit, report.commit), s.hasLeader || report.isLeader
		s.damageCounts[report.damage]++
		if report.hasRolledBackDisk {
			s.rolledBackMembers = append(s.rolledBackMembers, g.Members[member])
		}
		if s.floor.isBefore(report.last) {
			s.floor = report.last
		}
	}
	return s
}

// isRestoredCopy reports whether an operator has restored all disks, which must have the same result with and without a reboot.
func (s *reportSummary) isRestoredCopy() bool {
	return s.damageCounts[raftlog.RolledBack] == layout.ReplicaCount
}

// describeReportWait returns the reason for which the reports give no floor, or "".
func (g *raftGroup) describeReportWait(s *reportSummary) string {
	damagedCount, emptyCount := layout.ReplicaCount-len(s.silentMembers)-s.damageCounts[raftlog.Undamaged], s.damageCounts[raftlog.Empty]
	switch {
	case s.hasLeader && s.rolledBackMembers != nil:
		return g.describeRollbackWait(s.rolledBackMembers)
	case s.hasLeader:
		return "the leader to commit an entry without this replica"
	case g.recovery.isTrusted:
		return ""
	case s.silentMembers != nil:
		return fmt.Sprintf("a leader, or replies from %s, or trust-disk", g.host.FormatNodes(s.silentMembers))
	case s.rolledBackMembers != nil && len(s.rolledBackMembers)+emptyCount < layout.ReplicaCount:
		return g.describeRollbackWait(s.rolledBackMembers)
	case s.term == 0:
		return g.describeBootstrapWait(0)
	case emptyCount > maxDamagedDiskCount && s.term == preparedTerm && s.floor.index == 0:
		return "the other members to learn from the other database that the cluster is new"
	case emptyCount > maxDamagedDiskCount:
		return fmt.Sprintf("trust-disk: %d of %d disks are empty, so acknowledged writes may be lost", emptyCount, layout.ReplicaCount)
	case damagedCount > maxDamagedDiskCount && !s.isRestoredCopy():
		return fmt.Sprintf("trust-disk: %d of %d disks are damaged, so acknowledged writes may be lost", damagedCount, layout.ReplicaCount)
	case s.commit > s.floor.index:
		return fmt.Sprintf("trust-disk: log entry %d was committed, but no intact disk has it", s.commit)
	case s.floor.index == 0:
		return g.describeBootstrapWait(preparedTerm)
	}
	return ""
}

func (g *raftGroup) adoptReports() {
	r, summary := g.recovery, g.summarizeReports()
	switch {
	case r.isContradictedByQuorum():
		g.stopDivergedReplica()
	case g.describeReportWait(&summary) != "":
	case r.isTrusted:
		if g.set.clock.tickCount-r.startTick >= trustedReportTicks {
			g.adoptFloor(summary.term+trustedTermGap, summary.floor)
		}
	case r.incarnations == r.previousIncarnations && summary.floor.term == r.previousFloorTerm:
		g.raiseRecoveryTerm(max(summary.floor.term, bootstrappedTerm))
		g.adoptFloor(max(summary.term, bootstrappedTerm), summary.floor)
		if summary.isRestoredCopy() {
			g.logger.Warn("all disks of the group are restored copies; later writes are lost")
			g.restoredTerm = g.log.hardState.Term
		}
	default:
		// Each holder of an entry may have reported while it was the damaged one, at different times.
		*r = recovery{nonce: g.host.Random.Uint64(), committed: r.committed, previousIncarnations: r.incarnations, previousFloorTerm: summary.floor.term}
		g.requestReports()
	}
}

// raiseRecoveryTerm takes effect on disk with the next record. Fences and votes carry the term, so every later leader
// has it: its voters include a member of the majority that recovered.
func (g *raftGroup) raiseRecoveryTerm(term uint64) {
	g.log.hardState.RecoveryTerm = max(g.log.hardState.RecoveryTerm, term)
}

// announceRecoveryTerm must precede the event of an election.
func (g *raftGroup) announceRecoveryTerm() {
	if term := g.log.hardState.RecoveryTerm; term != g.announcedRecoveryTerm {
		g.announcedRecoveryTerm = term
		g.postToReplica(RecoveredFromReports{Term: term})
	}
}

func (g *raftGroup) adoptFloor(term uint64, floor position) {
	r := g.recovery
	r.hasFloor, r.floor, r.progressTick, r.appendTick = true, floor, g.set.clock.tickCount, g.set.clock.tickCount
	if hardState := &g.log.hardState; term >= hardState.Term {
		hardState.Term, hardState.Vote = term, getRaftID(g.self)
	}
	g.writeTerm()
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
