package replication

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// leaderReportTicks is the time after which the report of a leader that has stopped replying is discarded.
const leaderReportTicks = recoveryRestartTicks / 2

// reportRound collects the replies to one nonce.
type reportRound struct {
	nonce   uint64
	reports [layout.ReplicaCount]*recovery.Report
	// receivedTicks count the ticks of the liveness.Clock.
	receivedTicks [layout.ReplicaCount]int
	// hasPermit is explained in permit.go.
	hasPermit bool
	// previousFingerprint is that of the last round that gave a target.
	previousFingerprint recovery.Fingerprint
}

// requestReports asks for no fence if nonce is 0.
func (g *raftGroup) requestReports(nonce uint64) {
	last := g.log.getLast()
	lastID, _ := g.findHistoryID(last.Index) // The ID is known from the checkpoint on.
	payload := HistoryPoint{last.Index, lastID, last.Term}.Append(newPayload(message.RecoveryRequest, g.ID, 32, nonce))
	for member := range g.Members {
		if member != g.self {
			g.sendToMember(member, payload)
		}
	}
}

func (g *raftGroup) answerRecoveryRequest(now time.Time, member int, reader *codec.Reader) {
	nonce, last := reader.ReadUint(), ReadHistoryPoint(reader)
	if reader.Err() != nil {
		return
	}
	g.processReady(now) // The report must include what raft has accepted but not yet emitted in a Ready.
	disk := &g.peers[member].disk
	disk.last, disk.hasGivenUpTail = last, g.isGivenUpTail(last)
	g.observeLogEnd(member, raftlog.Position{Term: last.Term, Index: last.Index})
	g.storePendingEpoch(member)
	g.sendReport(member, nonce)
	if nonce != 0 && g.isLeader() && !g.hasConflict(member) && !g.set.hasKnownLoss() && !g.hasMissedTail(member) {
		g.offerFence(member, nonce)
	}
}

func (g *raftGroup) sendReport(member int, nonce uint64) {
	report, p := g.createReport(), &g.peers[member]
	report.LogLacksEpoch = g.host.syncedSequence < p.epochSequence
	report.IsEpochPending = report.LogLacksEpoch && !p.isEpochSaved
	report.LacksWrites = g.lacksEntry(p.disk.committed) || g.hasMissedTail(member)
	g.sendToMember(member, report.Append(newPayload(message.RecoveryReport, g.ID, 64, nonce)))
}

// createReport leaves out the fields that depend on the receiver.
func (g *raftGroup) createReport() *recovery.Report {
	stored := &g.log.state
	conflicts, _ := g.listConflicts()
	report := &recovery.Report{
		Incarnation: g.host.incarnation, Term: stored.Term, Last: g.getReportedLast(), Commit: stored.Commit, IsLeader: g.isLeader(),
		IsVerified: stored.IsVerified, Damage: stored.Damage, HasKnownLoss: stored.HasKnownLoss, HasRolledBackDisk: g.set.hasKnownLoss(),
		IsGivenUp: stored.IsGivenUp, Conflicts: conflicts, Returning: g.findReturningMembers(), RecoveryTerm: stored.RecoveryTerm,
	}
	if g.state == recovery.Detached {
		report.IsVerified, report.Damage, report.Detached = false, raftlog.Corrupt, g.getDetachedTail()
	}
	return report
}

func (g *raftGroup) receiveRecoveryReport(member int, reader *codec.Reader, sender *trailer) {
	nonce, report := reader.ReadUint(), recovery.ReadReport(reader)
	if reader.Err() != nil {
		return
	}
	report.RecoveryTerm = sender.recoveryTerm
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
	if report.IsLeader && report.HasKnownLoss && report.Term == g.log.state.Term {
		g.setKnownLoss(true)
	}
	if round := &g.verification.round; g.isAwaitingTarget(nonce) {
		round.reports[member], round.receivedTicks[member] = report, g.set.Clock.TickCount
		g.adoptReports()
	}
}

func (g *raftGroup) expireLeaderReports() {
	round := &g.verification.round
	for member, report := range round.reports {
		if report != nil && report.IsLeader && g.set.Clock.TickCount-round.receivedTicks[member] > leaderReportTicks {
			round.reports[member] = nil
		}
	}
}

func (g *raftGroup) evaluateReports() recovery.Decision {
	v := &g.verification
	v.round.reports[g.self] = g.createReport()
	return recovery.Evaluate(&recovery.Round{
		Self: g.self, Reports: v.round.reports, Committed: v.initial.committed, GivenUp: g.findGivenUpEpochs(), IsRecomputable: g.isMetadata(),
		NeedsPermit: g.needsPermit(), HasPermit: v.round.hasPermit,
	})
}

// adoptReports takes the target of the second of two equal rounds.
func (g *raftGroup) adoptReports() {
	round, decision := &g.verification.round, g.evaluateReports()
	switch {
	case decision.Wait.Reason != recovery.NoWait:
	case decision.Fingerprint == round.previousFingerprint || failpoint.Active == failpoint.TargetFromOneRound:
		stored := &g.log.state
		stored.ConfirmedTerm = min(stored.ConfirmedTerm, decision.Target.Term)
		stored.RaiseRecoveryTerm(decision.RecoveryTerm)
		if decision.IsGroupNew && stored.Damage == raftlog.Empty {
			stored.Damage = raftlog.Undamaged // It may now vote, and once a leader has an entry, no round could show this.
		}
		g.adoptTarget(decision.Term, decision.Target)
	default:
		*round = reportRound{nonce: g.host.Random.Uint64(), previousFingerprint: decision.Fingerprint}
		g.requestReports(round.nonce)
	}
}
