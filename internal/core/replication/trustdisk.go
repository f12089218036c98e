package replication

import (
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

const (
	// trustedReportTicks gives every reachable member time to report before a trusted replica takes its target.
	trustedReportTicks = 8
	// trustedTermGap skips the terms that only missing disks knew. Participants have fenced them, and order IDs contain them.
	trustedTermGap = 1 << 12
	// maxReportWaitTicks bounds a trusted replica's wait for the first report of a running member.
	maxReportWaitTicks = 15 * recoveryRestartTicks
)

// trust is the state of trust-disk.
type trust struct {
	isTrusted bool
	startTick int
	// reporters have reported to this recovery, or to one that it has replaced.
	reporters layout.MemberSet
	// targetEpochs are the members' disk epochs as of the target's adoption.
	targetEpochs [layout.ReplicaCount]raftlog.DiskEpoch
}

func (g *raftGroup) trustDisk() {
	switch t := &g.verification.trust; g.state {
	case recovery.Verified:
	case recovery.Detached:
		g.logger.Warn("an operator has trusted this disk; its log is discarded unless a member sends its checkpoint")
		g.detached.isTrusted = true
	default:
		g.logger.Warn("an operator has trusted this disk; data that only the missing disks held is lost")
		if g.state == recovery.CatchingUp && (!t.isTrusted || g.isTrustedTargetStalled()) {
			g.startRecovery()
		}
		if !t.isTrusted { // The waits for slow members start now.
			t.isTrusted, t.startTick = true, g.set.Clock.TickCount
		}
	}
}

// isTrustedTargetStalled reports whether a repeated trust-disk replaces the target. That skips trustedTermGap again, which
// delays the election by seconds, so it is a last resort while a member that reported the target runs on the same disk.
func (g *raftGroup) isTrustedTargetStalled() bool {
	v := &g.verification
	for member, report := range v.round.reports {
		if report != nil && report.Last == v.targetPosition && v.trust.targetEpochs[member] == g.log.hardState.DiskEpochs[member] && g.mayBeRunning(member) {
			return g.set.Clock.TickCount-max(v.progressTick, v.appendTick) > maxReportWaitTicks
		}
	}
	return g.set.Clock.TickCount-v.progressTick > recoveryRestartTicks
}

// mayBeRunning tolerates a long silence: on a slow link, a member's own appends delay its probes by many seconds.
func (g *raftGroup) mayBeRunning(member int) bool {
	setMember, hasReported := g.getSetMember(member), g.verification.trust.reporters.Contains(member)
	if _, isHeard := g.set.GetLeaderRank(setMember); !isHeard && !hasReported { // It has not connected since the start of this process.
		return g.host.tickCount <= recoveryRestartTicks
	}
	// A reset does not prove the end of a process, and a member that has reported may have the only copy of a write.
	silentTicks := min(g.set.CountSilentTicks(setMember), g.host.tickCount-g.set.messageTicks[setMember])
	return (g.set.IsUp(setMember) || hasReported) && silentTicks <= maxReportWaitTicks
}

// isWaitingForLogOf reports whether this replica is trusted, and has long lacked a target that it took from member's report.
func (g *raftGroup) isWaitingForLogOf(member int) bool {
	v := &g.verification
	return g.state == recovery.CatchingUp && v.trust.isTrusted && g.set.Clock.TickCount-v.progressTick > recoveryRestartTicks &&
		g.log.getLast().IsBefore(v.targetPosition) && v.round.reports[member] != nil && v.round.reports[member].Last == v.targetPosition
}

// isTrustDecisive reports whether getTrustedWait replaces the wait of decision.
func (g *raftGroup) isTrustDecisive(decision *recovery.Decision) bool {
	hasLeader := false
	for _, report := range g.verification.round.reports {
		hasLeader = hasLeader || report != nil && report.IsLeader
	}
	return g.verification.trust.isTrusted && !hasLeader && decision.Wait.Reason != recovery.DivergedHistory
}

// getTrustedWait gives up missing members, but not slow ones.
func (g *raftGroup) getTrustedWait(decision *recovery.Decision) recovery.Wait {
	t := &g.verification.trust
	hasExpired := g.set.Clock.TickCount-t.startTick > maxReportWaitTicks
	var detached, slow layout.MemberSet
	for member, report := range g.verification.round.reports {
		switch {
		case report != nil && decision.Target.IsBefore(report.Detached.Last) && (!hasExpired || g.mayBeRunning(member)):
			detached |= 1 << member
		// A member that has reported before can do so again, however long that takes on its link.
		case report == nil && g.mayBeRunning(member) && (!hasExpired || t.reporters.Contains(member)):
			slow |= 1 << member
		}
	}
	switch {
	case detached != 0:
		return recovery.Wait{Reason: recovery.DetachedLogs, Members: detached}
	case slow != 0:
		return recovery.Wait{Reason: recovery.MissingReports, Members: slow}
	}
	return recovery.Wait{}
}

func (g *raftGroup) adoptTrustedReports(decision *recovery.Decision) {
	if g.getTrustedWait(decision).Reason != recovery.NoWait || g.set.Clock.TickCount-g.verification.trust.startTick < trustedReportTicks {
		return
	}
	term := decision.Term + trustedTermGap
	g.log.hardState.RaiseRecoveryTerm(term)
	g.log.hardState.TrustedTerm = term
	g.adoptTarget(term, decision.Target)
}

// clearTrustedTerm ends the consent at a later recovery without a verified quorum.
func (g *raftGroup) clearTrustedTerm() {
	var verified layout.MemberSet
	for member, report := range g.verification.round.reports {
		if report != nil && report.IsVerified {
			verified |= 1 << member
		}
	}
	if !verified.IsQuorum() {
		g.log.hardState.TrustedTerm = 0
	}
}
