package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// maxReportWaitTicks bounds a trusted replica's wait for the first report of a running member.
const maxReportWaitTicks = 15 * recoveryRestartTicks

type recoveryReport struct {
	term                 uint64
	last                 position
	isLeader, isVerified bool
	// commit exceeds last.index if the log is detached.
	commit       uint64
	recoveryTerm uint64
	damage       raftlog.Damage
	// hasKnownLoss is that of the member's hard state, and hasRolledBackDisk that of any group on its disk.
	hasKnownLoss, hasRolledBackDisk bool
	// conflicts has the members whose history the member can tell from its own.
	conflicts memberMask
	// isEpochPending means that the member has not yet stored the receiver's disk epoch.
	isEpochPending bool
	// lacksWrites means that its log lacks entries of the receiver that are or may be committed.
	lacksWrites bool
	detached    detachedTail
	// receivedTick counts the ticks of the protocolClock.
	receivedTick int
}

// requestReports asks for no fence if nonce is 0.
func (g *raftGroup) requestReports(nonce uint64) {
	last := g.log.getLast()
	lastID, _ := g.findHistoryID(last.index) // The ID is known from the checkpoint on.
	payload := HistoryPoint{last.index, lastID, last.term}.Append(newPayload(message.RecoveryRequest, g.ID, 32, nonce))
	for member := range g.Members {
		if member != g.self {
			g.sendToMember(member, payload)
		}
	}
}

func (g *raftGroup) sendReport(member int, nonce uint64) *recoveryReport {
	report := g.createReport()
	g.sendToMember(member, newPayload(message.RecoveryReport, g.ID, 8,
		nonce, g.host.incarnation, report.term, report.last.term, report.last.index, report.commit, uint64(report.damage), uint64(report.conflicts),
		report.detached.last.term, report.detached.last.index, report.detached.minCheckpointIndex,
		encodeBool(report.isLeader), encodeBool(report.isVerified), encodeBool(report.hasKnownLoss), encodeBool(report.hasRolledBackDisk),
		encodeBool(g.host.syncedSequence < g.peers[member].epochSequence), encodeBool(g.lacksEntry(g.peers[member].committed) || g.hasMissedTail(member)),
		encodeBool(report.detached.isIntact)))
	return report
}

func (g *raftGroup) createReport() *recoveryReport {
	state := g.log.hardState
	if g.detached != nil {
		state.Damage = raftlog.Corrupt
	}
	conflicts, _ := g.listConflicts()
	return &recoveryReport{
		term: state.Term, last: g.log.getLast(), isLeader: g.role == raft.StateLeader, commit: state.Commit, damage: state.Damage,
		isVerified: state.IsVerified && g.detached == nil, hasKnownLoss: state.HasKnownLoss, hasRolledBackDisk: g.set.hasKnownLoss(),
		conflicts: conflicts, recoveryTerm: state.RecoveryTerm, detached: g.getDetachedTail(),
	}
}

func (g *raftGroup) receiveRecoveryReport(member int, reader *codec.Reader, sender *trailer) {
	nonce, incarnation := reader.ReadUint(), reader.ReadUint()
	report := &recoveryReport{term: reader.ReadUint(), last: position{reader.ReadUint(), reader.ReadUint()}, commit: reader.ReadUint()}
	report.damage, report.conflicts = raftlog.Damage(reader.ReadUint8()), memberMask(reader.ReadUint8())
	report.detached = detachedTail{last: position{reader.ReadUint(), reader.ReadUint()}, minCheckpointIndex: reader.ReadUint()}
	report.isLeader, report.isVerified, report.hasKnownLoss, report.hasRolledBackDisk = reader.ReadBool(), reader.ReadBool(), reader.ReadBool(), reader.ReadBool()
	report.isEpochPending, report.lacksWrites, report.detached.isIntact = reader.ReadBool(), reader.ReadBool(), reader.ReadBool()
	report.recoveryTerm, report.receivedTick = sender.recoveryTerm, g.set.clock.tickCount
	if reader.Err() != nil {
		return
	}
	switch g.observeConflict(member, report); {
	case g.hasConflict(member):
		g.observeOwnEpoch(sender, false)
	case g.isStale(member, sender):
		g.mergeDiskEpochs(sender)
		g.sendNotice(member)
		return
	default:
		g.mergeDiskEpochs(sender)
	}
	if report.isLeader && report.hasKnownLoss && report.term == g.log.hardState.Term {
		g.setKnownLoss(true)
	}
	if g.isAwaitingFloor(nonce, reader) {
		g.recovery.reports[member], g.recovery.incarnations[member] = report, incarnation
		g.recovery.reporters |= 1 << member
		g.adoptReports()
	}
}

// expireLeaderReports forgets a leader that has stopped replying.
func (g *raftGroup) expireLeaderReports() {
	for member, report := range g.recovery.reports {
		if report != nil && report.isLeader && g.set.clock.tickCount-report.receivedTick > recoveryRestartTicks/2 {
			g.recovery.reports[member] = nil
		}
	}
}

// reportSummary combines the reports with this replica's own.
type reportSummary struct {
	// term, commit, recoveryTerm and floor are the highest values.
	term, commit, recoveryTerm       uint64
	floor                            position
	hasLeader                        bool
	silentMembers, rolledBackMembers []layout.NodeID
	damageCounts                     map[raftlog.Damage]int
	verifiedCount, pendingEpochCount int
	// isExcluded means that a quorum or a leader has another history than this replica.
	isExcluded bool
	// contestedMembers have a conflict that no quorum decides.
	contestedMembers []layout.NodeID
	// overruledMembers have the floor, but lack writes of this replica. Their leader was elected by old disks.
	overruledMembers []layout.NodeID
	// detachedMembers have a detached log that ends after floor, and that the floor must cover.
	detachedMembers []layout.NodeID
}

func (g *raftGroup) summarizeReports() reportSummary {
	g.recovery.reports[g.self] = g.createReport()
	s := reportSummary{damageCounts: map[raftlog.Damage]int{}}
	var maxCheckpointIndex uint64 // The highest index at which a member can write a checkpoint.
	conflicts, excluded := combineConflicts(&g.recovery.reports)
	ignored := (excluded | conflicts[g.self]) &^ (1 << g.self)
	s.isExcluded = excluded.contains(g.self) || g.recovery.isContradictedByQuorum()
	for member, report := range g.recovery.reports {
		if report == nil {
			s.silentMembers = append(s.silentMembers, g.Members[member])
			continue
		}
		if report.hasRolledBackDisk {
			s.rolledBackMembers = append(s.rolledBackMembers, g.Members[member])
		}
		if !excluded.contains(member) && conflicts[member]&^excluded != 0 {
			s.contestedMembers = append(s.contestedMembers, g.Members[member])
		}
		if ignored.contains(member) {
			s.isExcluded = s.isExcluded || report.isLeader && !excluded.contains(member)
			continue
		}
		s.term, s.commit, s.hasLeader = max(s.term, report.term), max(s.commit, report.commit), s.hasLeader || report.isLeader
		s.recoveryTerm = max(s.recoveryTerm, report.recoveryTerm)
		maxCheckpointIndex = max(maxCheckpointIndex, min(report.commit, report.last.index))
		s.verifiedCount += int(encodeBool(report.isVerified))
		s.pendingEpochCount += int(encodeBool(report.isEpochPending))
		if s.floor.isBefore(report.last) {
			s.floor = report.last
		}
	}
	for member, report := range g.recovery.reports {
		if report != nil && report.lacksWrites && report.last == s.floor && !ignored.contains(member) {
			s.overruledMembers = append(s.overruledMembers, g.Members[member])
		}
		if report != nil && !ignored.contains(member) && s.floor.isBefore(report.detached.last) &&
			report.detached.isAwaited(maxCheckpointIndex, g.recovery.isTrusted) {
			s.detachedMembers = append(s.detachedMembers, g.Members[member])
		}
		switch {
		case report == nil:
		case ignored.contains(member):
			s.damageCounts[raftlog.Corrupt]++
		case report.damage == raftlog.Empty && report.term >= createdTerm && s.floor.term <= createdTerm && s.commit == 0:
			s.damageCounts[raftlog.Undamaged]++ // It has created or joined the group, which has had no leader as far as any member knows.
		default:
			s.damageCounts[report.damage]++
		}
	}
	return s
}

// describeReportWait returns the reason for which the reports give no floor, or "".
func (g *raftGroup) describeReportWait(s *reportSummary) string {
	damagedCount, emptyCount := layout.ReplicaCount-len(s.silentMembers)-s.damageCounts[raftlog.Undamaged], s.damageCounts[raftlog.Empty]
	switch {
	case (s.hasLeader || s.isExcluded) && s.rolledBackMembers != nil:
		return g.describeRollbackWait(s.rolledBackMembers)
	case s.isExcluded:
		return divergenceAdvice
	case s.hasLeader && s.overruledMembers != nil:
		return g.describeRollbackWait(s.overruledMembers)
	case s.hasLeader:
		return "the leader to commit an entry without this replica"
	case g.recovery.isTrusted:
		return g.describeTrustedWait(s)
	case s.term == 0:
		return emptyGroupWait
	case s.silentMembers != nil && (failpoint.Active != failpoint.FloorFromTwoReports || len(s.silentMembers) > 2):
		return fmt.Sprintf("a leader, or replies from %s, or trust-disk", g.host.FormatNodes(s.silentMembers))
	case s.rolledBackMembers != nil && g.recovery.hasEndangeredLog():
		return g.describeRollbackWait(s.rolledBackMembers)
	case s.contestedMembers != nil:
		return fmt.Sprintf("the latest disks, or trust-disk: the disks of %s have committed different histories", g.host.FormatNodes(s.contestedMembers))
	case s.pendingEpochCount > layout.ReplicaCount-1-quorumSize:
		return "three other members to write to their disks"
	case emptyCount > maxDamagedDiskCount && s.term == createdTerm:
		return "bootstrap or restore to create the group on three members"
	case emptyCount > maxDamagedDiskCount:
		return fmt.Sprintf("trust-disk: %d of %d disks are empty, so acknowledged writes may be lost", emptyCount, layout.ReplicaCount)
	case damagedCount > maxDamagedDiskCount:
		return fmt.Sprintf("trust-disk: %d of %d disks are damaged, so acknowledged writes may be lost", damagedCount, layout.ReplicaCount)
	case s.overruledMembers != nil:
		return g.describeRollbackWait(s.overruledMembers)
	case s.commit > s.floor.index:
		return fmt.Sprintf("trust-disk: log entry %d was committed, but no intact disk has it", s.commit)
	case s.detachedMembers != nil:
		return fmt.Sprintf("a checkpoint for %s, or trust-disk: no other log has the last entries", g.host.FormatNodes(s.detachedMembers))
	}
	return ""
}

// describeTrustedWait is describeReportWait after trust-disk, which gives up missing members, but not slow ones.
func (g *raftGroup) describeTrustedWait(s *reportSummary) string {
	hasExpired := g.set.clock.tickCount-g.recovery.startTick > maxReportWaitTicks
	if slices.ContainsFunc(s.detachedMembers, func(node layout.NodeID) bool { return !hasExpired || g.mayBeRunning(g.FindMember(node)) }) {
		return fmt.Sprintf("a checkpoint for %s, or trust-disk there, which gives up the longest log", g.host.FormatNodes(s.detachedMembers))
	}
	var slowMembers []layout.NodeID
	for member, report := range g.recovery.reports {
		// A member that has reported before can do so again, however long that takes on its link.
		if report == nil && g.mayBeRunning(member) && (!hasExpired || g.recovery.reporters.contains(member)) {
			slowMembers = append(slowMembers, g.Members[member])
		}
	}
	if slowMembers == nil {
		return ""
	}
	return "replies from " + g.host.FormatNodes(slowMembers)
}

func (g *raftGroup) adoptReports() {
	r, summary, state := g.recovery, g.summarizeReports(), &g.log.hardState
	switch {
	case g.describeReportWait(&summary) != "":
	case r.isTrusted:
		if g.set.clock.tickCount-r.startTick >= trustedReportTicks {
			term := summary.term + trustedTermGap
			state.RaiseRecoveryTerm(term)
			state.TrustedTerm = term
			g.adoptFloor(term, summary.floor)
		}
	case r.incarnations == r.previousIncarnations && summary.floor.term == r.previousFloorTerm || failpoint.Active == failpoint.FloorFromOneRound:
		term := max(summary.term, firstRecoveredTerm)
		if summary.verifiedCount < quorumSize { // A verified quorum has every write, or the recovery term of its own members.
			summary.recoveryTerm, state.TrustedTerm = max(summary.recoveryTerm, summary.floor.term, firstRecoveredTerm), 0
		}
		state.ConfirmedTerm = min(state.ConfirmedTerm, summary.floor.term)
		state.RaiseRecoveryTerm(summary.recoveryTerm)
		g.adoptFloor(term, summary.floor)
	default:
		// Each holder of an entry may have reported while it was the damaged one, at different times.
		*r = recovery{
			nonce: g.host.Random.Uint64(), startTick: g.set.clock.tickCount,
			initial: r.initial, reporters: r.reporters, previousIncarnations: r.incarnations, previousFloorTerm: summary.floor.term,
		}
		g.requestReports(r.nonce)
	}
}
