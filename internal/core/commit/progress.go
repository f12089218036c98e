package commit

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
)

// progressInterval bounds the log entries that a sell-out's declines, or a series of patches, cause at the peers.
const progressInterval = 100 * time.Millisecond

// ProgressTimer schedules a leader's reports of its applied position. No tally covers a decline, a cancellation or a
// catalog write, so only a peer that has logged a position beyond such a write can show that it was rolled back.
type ProgressTimer struct {
	// IsPending makes Advance repeat the report. Its owner clears it once the delivery is certain.
	IsPending bool
	dueAt     time.Time
}

// Advance calls report if one is due, and returns the time of its next call.
func (t *ProgressTimer) Advance(now time.Time, history replication.History, report func(replication.HistoryPoint)) (wakeAt time.Time) {
	if !t.IsPending {
		return time.Time{}
	}
	if now.Before(t.dueAt) {
		return t.dueAt
	}
	if point, isApplied := history.GetAppliedPoint(); isApplied { // Otherwise the next applied entry causes a call.
		t.dueAt = now.Add(progressInterval)
		if report(point); t.IsPending {
			return t.dueAt
		}
	}
	return time.Time{}
}
