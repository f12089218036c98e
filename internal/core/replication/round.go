package replication

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

var _ message.Batcher = (*Replica)(nil)

// BatchingMachine is a StateMachine that holds messages of its own for the next round.
type BatchingMachine interface {
	message.Batcher
	// CountHeldBytes returns the mean size of those messages.
	CountHeldBytes() int
}

// BurstPredictor is a StateMachine that starts work of its own.
type BurstPredictor interface {
	// ExpectsBurst reports whether that work is about to need a thread.
	ExpectsBurst() bool
}

// ExpectsBurst is that of a BurstPredictor, or false.
func (r *Replica) ExpectsBurst() bool {
	predictor, isPredictor := r.machine.(BurstPredictor)
	return isPredictor && predictor.ExpectsBurst()
}

// IsFollowing reports whether the replica only applies entries, for which no request waits.
func (r *Replica) IsFollowing() bool { return r.electedTerm == 0 }

// StartRound implements message.Batcher for the leader's proposals, and for a StateMachine that is a BatchingMachine.
func (r *Replica) StartRound(now time.Time) bool {
	if r.proposer == nil {
		return false
	}
	batcher, isBatcher := r.machine.(BatchingMachine)
	hasSent := isBatcher && batcher.StartRound(now)
	hasProposed := r.proposer.startRound(now, r.expectsCommands())
	return hasSent || hasProposed
}

// GetRoundDeadline implements message.Batcher.
func (r *Replica) GetRoundDeadline() time.Time {
	if r.proposer == nil {
		return time.Time{}
	}
	deadline, heldBytes := r.proposer.getRoundDeadline(), len(r.proposer.data)
	if batcher, isBatcher := r.machine.(BatchingMachine); isBatcher {
		deadline, heldBytes = message.GetLater(deadline, batcher.GetRoundDeadline()), max(heldBytes, batcher.CountHeldBytes())
	}
	if heldBytes >= message.FullBatchBytes {
		return time.Time{}
	}
	return deadline
}

// expectsCommands reports whether a transaction awaits its decision.
func (r *Replica) expectsCommands() bool {
	count, _ := r.machine.CountInDoubt()
	return count > 0
}

// getReadWakeTime returns when reads that wait for a command need a round of their own, or the zero time.
func (r *Replica) getReadWakeTime(now time.Time) time.Time {
	if deadline := r.proposer.getReadDeadline(r.expectsCommands()); now.Before(deadline) {
		return deadline
	}
	return time.Time{}
}
