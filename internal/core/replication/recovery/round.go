package recovery

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// Round has the replies to one nonce of a recovering replica.
type Round struct {
	// Self is the replica's member index. Its own report is in Reports too.
	Self int
	// Reports has nil for a member that has not replied.
	Reports [layout.ReplicaCount]*Report
	// Committed is the last entry that the replica knew to be committed when its recovery started.
	Committed raftlog.Position
	// GivenUp has the members whose disks an operator has given up, and that have not started a recovery since.
	GivenUp layout.MemberSet
	// IsRecomputable means that the group's state has copies elsewhere, so that it needs no intact disk.
	IsRecomputable bool
	// NeedsPermit means that the group's first election needs HasPermit, which is another group's proof that it has no writes.
	NeedsPermit, HasPermit bool
}

// selectMembers returns the members that have replied and satisfy isMatch.
func (r *Round) selectMembers(isMatch func(report *Report) bool) (members layout.MemberSet) {
	for member, report := range r.Reports {
		if report != nil && isMatch(report) {
			members |= 1 << member
		}
	}
	return members
}

// combineConflicts returns each member's conflicts according to either side, and the members that a quorum contradicts.
func (r *Round) combineConflicts() (conflicts [layout.ReplicaCount]layout.MemberSet, excluded layout.MemberSet) {
	for member, report := range r.Reports {
		for other := range r.Reports {
			if report != nil && report.Conflicts.Contains(other) {
				conflicts[member] |= 1 << other
				conflicts[other] |= 1 << member
			}
		}
	}
	for member, others := range conflicts {
		if others.IsQuorum() {
			excluded |= 1 << member
		}
	}
	return conflicts, excluded
}

// isContradictedByQuorum counts the verified members whose logs cannot contain r.Committed.
func (r *Round) isContradictedByQuorum() bool {
	return r.selectMembers(func(report *Report) bool {
		return report.IsVerified && (report.Last.Index < r.Committed.Index || report.Last.Term < r.Committed.Term)
	}).IsQuorum()
}

// hasEntriesAtRiskOfTruncation reports whether a member without a known loss may have entries that those with one would overwrite.
func (r *Round) hasEntriesAtRiskOfTruncation() bool {
	return r.selectMembers(func(report *Report) bool {
		return report.Damage != raftlog.Empty && r.selectMembers(func(other *Report) bool {
			return other.HasRolledBackDisk && other.Last == report.Last && other.Conflicts == report.Conflicts
		}) == 0
	}) != 0
}

// Fingerprint must be equal in two consecutive rounds. Otherwise each holder of an entry may have reported while it was
// the damaged one, at different times.
type Fingerprint struct {
	// incarnations are those of the other members. A disk can only be damaged between two processes.
	incarnations [layout.ReplicaCount]uint64
	// A leader of the previous round's targetTerm preceded this round, so it reports that it leads, or never leads in
	// that term again. It could not confirm a recovery term that is its own.
	targetTerm uint64
}

func (r *Round) computeFingerprint(target raftlog.Position) Fingerprint {
	fingerprint := Fingerprint{targetTerm: target.Term}
	for member, report := range r.Reports {
		if report != nil && member != r.Self {
			fingerprint.incarnations[member] = report.Incarnation
		}
	}
	return fingerprint
}
