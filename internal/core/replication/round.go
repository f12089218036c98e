package replication

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

var _ message.Batcher = (*Replica)(nil)

// StartRound implements message.Batcher for the leader's proposals, and for a StateMachine that is a Batcher.
func (r *Replica) StartRound(now time.Time) bool {
	if r.proposer == nil {
		return false
	}
	batcher, isBatcher := r.machine.(message.Batcher)
	hasSent := isBatcher && batcher.StartRound(now)
	hasProposed := r.proposer.startRound(now, r.expectsCommands())
	return hasSent || hasProposed
}

// GetRoundDeadline implements message.Batcher.
func (r *Replica) GetRoundDeadline() time.Time {
	if r.proposer == nil {
		return time.Time{}
	}
	if batcher, isBatcher := r.machine.(message.Batcher); isBatcher {
		return message.GetLater(r.proposer.getRoundDeadline(), batcher.GetRoundDeadline())
	}
	return r.proposer.getRoundDeadline()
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
