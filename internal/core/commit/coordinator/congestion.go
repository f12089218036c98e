package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// In a scaled-out cluster an inventory leader hears from up to hundreds of coordinators. After a failover their backlogs
// and resends would fill its network, delay its heartbeats and depose it, again and again (journal/scaling.md).
// Each stream therefore has a window, and new transactions are shed while it is full.
const (
	// maxBacklog keeps answers well within the clients' 500 ms timeout.
	maxBacklog = 200 * time.Millisecond
	// participantWindowBytes is shared by the streams to one participant, which applies it in about maxBacklog.
	participantWindowBytes = 3 << 20
	// shedTimeout is the silence after which new transactions are shed instead of parked. A failover is shorter.
	shedTimeout = 400 * time.Millisecond
	// scaledOutResendInterval replaces minResendInterval.
	scaledOutResendInterval = 150 * time.Millisecond
)

// window limits a stream's unanswered batches. The zero value has no limit.
type window struct{ maxBatchCount, maxBytes int }

func newWindow(l *layout.Layout, isPayment bool) window {
	if !l.IsScaledOut() {
		return window{}
	}
	w := window{maxBatchCount: int(maxBacklog / message.RoundTimeout), maxBytes: participantWindowBytes}
	if !isPayment {
		w.maxBytes /= len(l.ListGroups(layout.Order))
	}
	return w
}

func (s *outgoingStream) hasWindow() bool { return s.window != window{} }

func (s *outgoingStream) hasMaxBatchCount() bool {
	return s.hasWindow() && len(s.unanswered) > s.window.maxBatchCount
}

func (s *outgoingStream) isWindowFull() bool {
	return s.hasMaxBatchCount() || s.hasWindow() && s.unansweredBytes+len(s.items) > s.window.maxBytes
}

// mustShed reports whether a new transaction would wait for too long. Gateways do not see this overload, because the
// checkouts that use other participants stay fast.
func (s *outgoingStream) mustShed(now time.Time) bool {
	if !s.hasWindow() || len(s.unanswered) == 0 {
		return false
	}
	silence := now.Sub(s.progressAt)
	return silence > shedTimeout || silence < unreachableTimeout && s.isWindowFull()
}
