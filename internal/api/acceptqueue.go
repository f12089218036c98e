package api

import (
	"math"
	"time"
)

const (
	// targetAcceptDelay is the wait in the kernel's accept queue that a lasting overload leaves to a connection.
	targetAcceptDelay = 50 * time.Millisecond
	acceptWindow      = 2 * targetAcceptDelay
	// maxUnlimitedDelay leaves a client with a timeout of 500 ms too little time for its request.
	maxUnlimitedDelay = 400 * time.Millisecond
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
	// timedOutCount connections were closed by their clients during a wait of over targetAcceptDelay.
	timedOutCount       int
	minDelay, lastDelay time.Duration
}

func (b *backlogController) observeAccept(now time.Time, delay time.Duration, isServed bool) {
	if b.acceptedCount == 0 {
		b.windowStart, b.minDelay = now, delay
	}
	b.acceptedCount++
	b.minDelay, b.lastDelay = min(b.minDelay, delay), delay
	if isServed {
		b.servedCount++
	} else {
		b.observeClose(delay)
	}
}

// observeClose also applies to a connection that is served after its FIN.
func (b *backlogController) observeClose(delay time.Duration) {
	if delay > targetAcceptDelay {
		b.timedOutCount++
	}
}

// areClientsLeaving must hold before the first reduction of backlog. A dropped SYN costs 1 s, so a queue serves clients that wait better.
// A short queue then hides the timeouts, and therefore stays short until the overload ends.
func (b *backlogController) areClientsLeaving() bool {
	return 10*b.timedOutCount > b.acceptedCount || b.minDelay > maxUnlimitedDelay
}

// updateBacklog reports whether it has changed backlog. isIdle means that the queue has been empty for acceptWindow.
func (b *backlogController) updateBacklog(now time.Time, isIdle bool) bool {
	previous, elapsed := b.backlog, now.Sub(b.windowStart)
	switch {
	case isIdle:
		b.backlog = maxBacklog
	case elapsed < acceptWindow:
		return false
	case b.minDelay > targetAcceptDelay && (b.backlog < maxBacklog || b.areClientsLeaving()):
		b.backlog = min(max(int(time.Duration(b.servedCount)*targetAcceptDelay/elapsed), minBacklog), maxBacklog)
	case b.lastDelay <= targetAcceptDelay && !b.areClientsLeaving(): // A queue that timeouts have emptied refills at once.
		b.backlog = min(2*b.backlog, maxBacklog)
	}
	b.acceptedCount, b.servedCount, b.timedOutCount = 0, 0, 0
	return b.backlog != previous
}
