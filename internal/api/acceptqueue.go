package api

import (
	"math"
	"time"
)

const (
	// targetAcceptDelay is the wait in the kernel's accept queue that a lasting overload leaves to a connection.
	targetAcceptDelay = 50 * time.Millisecond
	acceptWindow      = 2 * targetAcceptDelay
	// The kernel reduces a backlog to net.core.somaxconn.
	minBacklog, maxBacklog = 16, math.MaxUint16
)

// backlogController bounds the kernel's accept queue by time. With a fixed length, an overload delays each connection until
// its client's timeout, and so serves none. The kernel drops the excess for far less than an accept and a close
// (journal/decisions/overload/connection-storms.md).
type backlogController struct {
	backlog     int
	windowStart time.Time
	// acceptedCount includes the abandoned connections of the window, and servedCount does not.
	acceptedCount, servedCount int
	minDelay                   time.Duration
}

func (b *backlogController) observeAccept(now time.Time, delay time.Duration, isServed bool) {
	if b.acceptedCount == 0 {
		b.windowStart, b.minDelay = now, delay
	}
	b.acceptedCount++
	b.minDelay = min(b.minDelay, delay)
	if isServed {
		b.servedCount++
	}
}

// updateBacklog reports whether it has changed backlog. isIdle means that the queue has been empty for acceptWindow.
func (b *backlogController) updateBacklog(now time.Time, isIdle bool) bool {
	previous, elapsed := b.backlog, now.Sub(b.windowStart)
	switch {
	case isIdle:
		b.backlog = maxBacklog
	case elapsed < acceptWindow:
		return false
	case b.minDelay > targetAcceptDelay:
		b.backlog = min(max(int(time.Duration(b.servedCount)*targetAcceptDelay/elapsed), minBacklog), maxBacklog)
	default:
		b.backlog = min(2*b.backlog, maxBacklog)
	}
	b.acceptedCount, b.servedCount = 0, 0
	return b.backlog != previous
}
