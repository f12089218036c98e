package message

import "time"

// RoundInterval is the latency for which a Pipeline allows one round, and the least duration of busy rounds that do not overlap.
const RoundInterval = 2 * time.Millisecond

// RoundTimeout ends a round whose answers are late, so that a distant or dead peer adds little to the latency of work that
// does not need it. Up to here, slow or saturated machines lengthen their rounds, which lowers their cost per checkout.
const RoundTimeout = 12 * time.Millisecond

// FullBatchBytes is the held work that ends a round early, as a full segment does in Nagle's algorithm. Its checkouts cost
// more than the messages and syncs of a round.
const FullBatchBytes = 10 << 10

// Batcher is an Actor that holds new work back until a round starts. It sends answers at once, in Flush.
//
// A message or a sync costs far more than a checkout in it. A driver therefore starts a round, for all of its Batchers
// together, only when an earlier one has been answered (see Pipeline). An idle node sends at once, and a slow one makes larger
// batches, without measuring any rate (journal/decisions/performance/rounds.md).
type Batcher interface {
	// StartRound sends what was held back, and reports whether there was anything. If so, Flush follows.
	StartRound(now time.Time) bool
	// GetRoundDeadline returns until when the next round waits for the answers to this one, or the zero time once they have arrived.
	GetRoundDeadline() time.Time
}

// GetLater returns the later of two round deadlines.
func GetLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
