package raftlog

import "heathmoor.example/checkoutdb/internal/model/layout"

// ReplicaState is what a replica must remember across restarts, apart from its entries.
type ReplicaState struct {
	HardState
	RecoveryState
}

// HardState is the part that Raft defines.
type HardState struct{ Term, Vote, Commit uint64 }

// RecoveryState is the part that tells whether the disk can be relied on.
type RecoveryState struct {
	// IsVerified is false while the replica may have lost writes that it acknowledged.
	IsVerified bool
	// Damage is the evidence that an unverified replica has lost writes. It lasts until the replica is verified.
	Damage Damage
	// IsGivenUp means that an operator has accepted the loss that Damage shows. It ends with Damage, and at new damage.
	IsGivenUp bool
	// RecoveryTerm is the last log term at the group's latest known recovery without a leader, or 0.
	RecoveryTerm uint64
	// FirstRecoveryTerm is the first RecoveryTerm since the group was last confirmed.
	FirstRecoveryTerm uint64
	// ConfirmedTerm is the last term in which the group's disks were shown not to be old copies.
	ConfirmedTerm uint64
	// HistoryID is the group's history ID as of HardState.Commit, and CommitTerm that entry's term. Either is 0 if unknown.
	HistoryID, CommitTerm uint64
	// DiskEpochs has, for each member, that of its latest known recovery.
	DiskEpochs [layout.ReplicaCount]DiskEpoch
	// SupersededEpochs has the given-up epoch of each member that has begun to return, until it is known to have got a target.
	SupersededEpochs [layout.ReplicaCount]DiskEpoch
	// HasKnownLoss means that the group runs on rolled-back disks, as a peer has proven.
	HasKnownLoss bool
}

// IsUnconfirmed reports whether the group may have recovered from old disks, as far as this replica knows.
func (s *RecoveryState) IsUnconfirmed() bool {
	return s.RecoveryTerm > 0 && s.ConfirmedTerm <= s.RecoveryTerm
}

// RaiseRecoveryTerm reports whether term is higher than RecoveryTerm was.
func (s *RecoveryState) RaiseRecoveryTerm(term uint64) (isRaised bool) {
	if term <= s.RecoveryTerm {
		return false
	}
	if !s.IsUnconfirmed() {
		s.FirstRecoveryTerm = term
	}
	s.RecoveryTerm = term
	return true
}

// Damage says how a log is known to have lost writes. The values are stored on disk, in ascending order of severity.
type Damage uint8

// A log without evidence of a loss is Undamaged, although it may be an old copy.
const (
	Undamaged Damage = iota
	// RolledBack is a log without corruption that ends before a write which is known to have completed.
	RolledBack
	Empty
	Corrupt
)
