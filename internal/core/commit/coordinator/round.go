package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
)

var _ replication.BatchingMachine = (*Coordinator)(nil)

// StartRound implements message.Batcher for a leader's streams.
func (c *Coordinator) StartRound(now time.Time) (hasSent bool) {
	if hasSent = c.leader != nil && c.leader.attempts.StartRound(now); hasSent {
		c.leader.liveness.StartEarlyChecks(now)
	}
	return hasSent
}

// GetRoundDeadline implements message.Batcher for a leader's streams.
func (c *Coordinator) GetRoundDeadline() time.Time {
	if c.leader == nil {
		return time.Time{}
	}
	return c.leader.attempts.GetRoundDeadline()
}

// CountHeldBytes implements replication.BatchingMachine.
func (c *Coordinator) CountHeldBytes() int {
	if c.leader == nil {
		return 0
	}
	return c.leader.attempts.CountHeldBytes()
}
