package recovery

import (
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

const (
	// CreatedTerm is that of a new group's replicas. It has no leader, because a Decision has firstRecoveredTerm or a later one.
	CreatedTerm        = 1
	firstRecoveredTerm = 2
	// maxDamagedDiskCount leaves one intact disk in every quorum.
	maxDamagedDiskCount = layout.QuorumSize - 1
)

// Decision is the result of a Round. Its other fields may be used only if Wait.Reason is NoWait, and the previous round
// had the same Fingerprint.
type Decision struct {
	Wait        Wait
	Fingerprint Fingerprint
	// Term is the one in which the replica counts as having voted.
	Term   uint64
	Target raftlog.Position
	// RecoveryTerm is the minimum of raftlog.RecoveryState.RecoveryTerm from now on.
	RecoveryTerm uint64
	// IsGroupNew means that the group has committed nothing, so an empty disk has lost nothing.
	IsGroupNew bool
}

// Evaluate decides whether the reports of a round give a target. Every member must have replied, unless it is given up
// or a permit replaces its report.
// Two members may be damaged or given up. If more are, all of those must be given up, and one intact disk must remain
// unless the group is recomputable.
func Evaluate(round *Round) Decision {
	s := summarizeRound(round)
	decision := Decision{
		Wait: s.findWait(round), Fingerprint: round.computeFingerprint(s.target),
		Term: max(s.term, firstRecoveredTerm), Target: s.target, RecoveryTerm: s.recoveryTerm,
	}
	decision.Wait.HasNoIntactDisk = s.damaged|s.absent|decision.Wait.Members == layout.AllMembers
	hasEveryWrite := s.absent == 0 && s.damaged.Count() <= maxDamagedDiskCount
	decision.IsGroupNew = hasEveryWrite && s.hasNeverHadLeader()
	switch {
	case s.verified.IsQuorum(): // It has every write, or the recovery term of its own members.
	case hasEveryWrite:
		decision.RecoveryTerm = max(s.recoveryTerm, s.target.Term, firstRecoveredTerm)
	default: // A given-up disk may know later terms, and a confirmation in one of them.
		if !HasTermGap(s.target.Term, decision.Term) {
			decision.Term = skipTerms(decision.Term)
		}
		decision.RecoveryTerm = decision.Term
	}
	return decision
}

func (s *summary) findWait(round *Round) Wait {
	if s.leaders != 0 || s.isExcluded {
		return s.findWaitBesideLeader()
	}
	needsPermit := round.NeedsPermit && s.hasNeverHadLeader()
	// The three others can still store this replica's disk epoch.
	canOmitMember := needsPermit && (s.unresponsive|s.absent).Count() == 1
	switch {
	case s.term == 0:
		return Wait{Reason: EmptyGroup, Members: s.unresponsive}
	case s.unresponsive != 0 && !canOmitMember && (failpoint.Active != failpoint.TargetFromTwoReports || s.unresponsive.Count() > 2):
		return Wait{Reason: MissingReports, Members: s.unresponsive}
	case s.withKnownLoss != 0 && round.hasEntriesAtRiskOfTruncation():
		return Wait{Reason: OutdatedMembers, Members: s.withKnownLoss}
	case s.contested != 0:
		return Wait{Reason: ConflictingHistories, Members: s.contested}
	case s.pendingEpoch != 0 && s.uncounted.Count() > layout.ReplicaCount-1-layout.QuorumSize:
		return Wait{Reason: UnstoredEpoch, Members: s.pendingEpoch}
	case s.hasExcessDamage(round.IsRecomputable):
		return s.findDamageWait()
	case s.missingCommits != 0:
		return Wait{Reason: OutdatedMembers, Members: s.missingCommits}
	case s.awaitedDetached != 0:
		return Wait{Reason: DetachedLogs, Members: s.awaitedDetached}
	case !s.comparable.IsQuorum():
		return Wait{Reason: TooFewMembers, Members: layout.AllMembers &^ s.comparable}
	case needsPermit && !round.HasPermit:
		return Wait{Reason: CreationPermit}
	}
	return Wait{}
}

// findWaitBesideLeader also covers a quorum with another history, which can elect a leader without this replica.
func (s *summary) findWaitBesideLeader() Wait {
	switch {
	case s.withKnownLoss != 0:
		return Wait{Reason: OutdatedMembers, Members: s.withKnownLoss}
	case s.isExcluded:
		return Wait{Reason: DivergedHistory}
	case s.missingCommits != 0:
		return Wait{Reason: OutdatedMembers, Members: s.missingCommits}
	}
	return Wait{Reason: Fence}
}

// hasExcessDamage leaves the awaited detached logs to their own wait, because a checkpoint can still repair them.
func (s *summary) hasExcessDamage(isRecomputable bool) bool {
	faulty := s.damaged | s.absent
	lacksIntactDisk := faulty&^s.awaitedDetached == layout.AllMembers && !isRecomputable
	return faulty.Count() > maxDamagedDiskCount && s.damaged&^s.givenUp&^s.awaitedDetached != 0 || lacksIntactDisk
}

func (s *summary) findDamageWait() Wait {
	wait := Wait{Reason: DamagedDisks, Members: s.damaged &^ s.givenUp &^ s.awaitedDetached}
	switch {
	case s.empty.Count() > maxDamagedDiskCount && s.term == CreatedTerm:
		return Wait{Reason: UnfinishedCreation}
	case s.empty.Count() > maxDamagedDiskCount:
		wait.Reason = EmptyDisks
	case s.belowHighWaterMark.Count() > maxDamagedDiskCount:
		wait.Reason = OldDisks
	}
	wait.DamagedCount = (s.damaged | s.absent).Count()
	return wait
}
