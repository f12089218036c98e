package recovery

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// summary classifies the members of a Round.
type summary struct {
	// comparable has the members that have replied and have this replica's history, as far as is known.
	comparable layout.MemberSet
	// These are the highest values among them. maxCheckpointIndex is the highest index at which one can write a checkpoint.
	term, commit, recoveryTerm, maxCheckpointIndex uint64
	target                                         raftlog.Position
	// isExcluded means that a quorum or a leader has another history than this replica.
	isExcluded bool
	// contested has the members with a conflict that no quorum decides.
	contested layout.MemberSet
	// givenUp has the members whose losses an operator has accepted. absent are those of them that have not replied, and
	// unresponsive the other members that have not.
	givenUp, absent, unresponsive layout.MemberSet
	// damaged includes the members with another history. empty and belowHighWaterMark are subsets of it.
	damaged, empty, belowHighWaterMark layout.MemberSet
	// withKnownLoss has the members that have served on disks which another group has shown to be old.
	withKnownLoss layout.MemberSet
	// missingCommits have the target, but lack writes of this replica. Their leader was elected by old disks.
	missingCommits layout.MemberSet
	// awaitedDetached have a detached log that the target must cover, and does not.
	awaitedDetached layout.MemberSet
	// pendingEpoch have yet to store this replica's disk epoch. uncounted includes them, and the others whose copy does not count.
	pendingEpoch, uncounted layout.MemberSet
	leaders, verified       layout.MemberSet
}

func summarizeRound(r *Round) *summary {
	s := new(summary)
	s.compareHistories(r)
	s.findMaximums(r)
	s.classifyDamage(r)
	selectComparable := func(isMatch func(report *Report) bool) layout.MemberSet {
		return r.selectMembers(isMatch) & s.comparable
	}
	s.leaders = selectComparable(func(report *Report) bool { return report.IsLeader })
	s.verified = selectComparable(func(report *Report) bool { return report.IsVerified })
	s.classifyEpochCopies(r)
	s.missingCommits = selectComparable(func(report *Report) bool { return report.LacksWrites && report.Last == s.target })
	s.awaitedDetached = selectComparable(s.isDetachedLogAwaited) &^ s.givenUp
	s.withKnownLoss = r.selectMembers(func(report *Report) bool { return report.HasRolledBackDisk })
	return s
}

func (s *summary) compareHistories(r *Round) {
	conflicts, excluded := r.combineConflicts()
	replied := r.selectMembers(func(*Report) bool { return true })
	s.givenUp = r.GivenUp | r.selectMembers(func(report *Report) bool { return report.IsGivenUp })
	s.absent, s.unresponsive = s.givenUp&^replied, layout.AllMembers&^replied&^s.givenUp
	s.comparable = replied&^(excluded|conflicts[r.Self]) | 1<<r.Self
	conflictingLeaders := r.selectMembers(func(report *Report) bool { return report.IsLeader }) &^ s.comparable &^ excluded
	s.isExcluded = excluded.Contains(r.Self) || conflictingLeaders != 0 || r.isContradictedByQuorum()
	for member, others := range conflicts {
		if others&^excluded != 0 {
			s.contested |= 1 << member & replied &^ excluded
		}
	}
}

func (s *summary) findMaximums(r *Round) {
	for member, report := range r.Reports {
		if !s.comparable.Contains(member) {
			continue
		}
		s.term, s.commit, s.recoveryTerm = max(s.term, report.Term), max(s.commit, report.Commit), max(s.recoveryTerm, report.RecoveryTerm)
		s.maxCheckpointIndex = max(s.maxCheckpointIndex, min(report.Commit, report.Last.Index))
		if s.target.IsBefore(report.Last) {
			s.target = report.Last
		}
	}
}

func (s *summary) hasNeverHadLeader() bool { return s.target.Term <= CreatedTerm && s.commit == 0 }

func (s *summary) classifyDamage(r *Round) {
	intact := s.comparable & r.selectMembers(func(report *Report) bool {
		// A replica that has created or joined a group without a leader has had nothing to lose.
		return report.Damage == raftlog.Undamaged || report.Damage == raftlog.Empty && report.Term >= CreatedTerm && s.hasNeverHadLeader()
	})
	s.damaged = layout.AllMembers &^ (s.unresponsive | s.absent | intact)
	s.empty = s.damaged & s.comparable & r.selectMembers(func(report *Report) bool { return report.Damage == raftlog.Empty })
	s.belowHighWaterMark = s.comparable & r.selectMembers(func(report *Report) bool { return report.Damage == raftlog.RolledBack })
}

// classifyEpochCopies is stricter for a replica that was given up. A later round that still has it as given up awaits
// neither it nor the other given-up members, so three logs of the rest must show its return, of which two may be old.
func (s *summary) classifyEpochCopies(r *Round) {
	var returning layout.MemberSet
	for member, report := range r.Reports {
		if s.comparable.Contains(member) {
			returning |= report.Returning
		}
	}
	isReturning := returning.Contains(r.Self)
	s.pendingEpoch = s.comparable & r.selectMembers(func(report *Report) bool { return report.IsEpochPending || isReturning && report.LogLacksEpoch })
	s.uncounted = s.pendingEpoch | s.absent | s.unresponsive
	if isReturning {
		s.uncounted |= returning &^ s.verified &^ (1 << r.Self)
	}
}

// isDetachedLogAwaited is false for a damaged log that no member's checkpoint can attach. That is one of the tolerated disks.
func (s *summary) isDetachedLogAwaited(report *Report) bool {
	tail := &report.Detached
	return report.Commit > s.target.Index || s.target.IsBefore(tail.Last) && (tail.IsIntact || tail.MinCheckpointIndex <= s.maxCheckpointIndex)
}
