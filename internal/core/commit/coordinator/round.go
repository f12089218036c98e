package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// busyAttemptCount is the concurrency from which a round lasts a whole RoundInterval. Rounds that end with their answers would
// save 4 ms of latency, and cost a third more CPU time at 15,000 checkouts per second (journal/decisions/performance/rounds.md).
const busyAttemptCount = 12

// minSelfClockedFanIn is the number of coordinators from which a batch per round from each can saturate an inventory leader.
// With fewer, waiting for its replies only adds latency (journal/experiments/performance/fan-in.md).
const minSelfClockedFanIn = 24

var _ replication.BatchingMachine = (*Coordinator)(nil)

// StartRound implements message.Batcher for a leader's streams.
func (c *Coordinator) StartRound(now time.Time) (hasSent bool) {
	for _, s := range c.listStreams() {
		if len(s.items) > 0 && !now.Before(s.flushAt) && !s.isAwaitingReply(now) {
			s.sendBatch(now)
			hasSent = true
		}
	}
	return hasSent
}

// isAwaitingReply reports whether the stream skips rounds until its last batch is answered, as in Nagle's algorithm.
// A slow inventory leader then gets fewer and larger batches, and the other streams keep their pace.
func (s *outgoingStream) isAwaitingReply(now time.Time) bool {
	if s.isPayment || len(s.leader.layout.ListGroups(layout.Order)) < minSelfClockedFanIn {
		return false
	}
	return len(s.unanswered) > 0 && now.Sub(s.sentAt) < s.roundTrip.GetResendTimeout()
}

// GetRoundDeadline implements message.Batcher for a leader's streams.
func (c *Coordinator) GetRoundDeadline() (deadline time.Time) {
	for _, s := range c.listStreams() {
		if len(s.unanswered) > 0 {
			deadline = message.GetLater(deadline, s.sentAt.Add(message.RoundTimeout))
		} else if c.leader.attemptCount >= busyAttemptCount {
			deadline = message.GetLater(deadline, s.sentAt.Add(message.RoundInterval))
		}
	}
	return deadline
}

// CountHeldBytes implements replication.BatchingMachine.
func (c *Coordinator) CountHeldBytes() int {
	totalBytes := 0
	for _, s := range c.listStreams() {
		totalBytes += len(s.items)
	}
	return totalBytes / max(len(c.listStreams()), 1)
}

func (c *Coordinator) listStreams() []*outgoingStream {
	if c.leader == nil {
		return nil
	}
	return c.leader.streams
}
