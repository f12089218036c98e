package api

import (
	"cmp"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/api/protocol"
)

const (
	// maxHeldBytes bounds the memory of a node that waits for slow clients: incomplete requests and unread responses.
	// Large bodies and pages have reservations instead.
	maxHeldBytes = 128 << 20
	// maxInlineBatchBytes bounds the batches that a Loop decodes in one iteration, to about half a millisecond.
	maxInlineBatchBytes = 256 << 10
	// Once a Loop has read maxInputBytes in one iteration, each connection with a read of largeReadSize waits for its turn.
	// The turns are throttleInterval apart, so any number of uploads takes a bounded share of the Loop.
	maxInputBytes    = 1 << 20
	largeReadSize    = 32 << 10
	throttleInterval = time.Millisecond
)

// loopLimits is what a worker needs to keep some clients from taking the memory or the time of the others.
type loopLimits struct {
	heldBytes, maxHeldBytes      int
	inputBytes, inlineBatchBytes int
	// throttled is a queue, whose first connection is read again at resumeAt.
	throttled []*connection
	resumeAt  time.Time
}

func (w *worker) countInput(c *connection, size int) {
	w.inputBytes += size
	if size >= largeReadSize && w.inputBytes > maxInputBytes && !c.isThrottled {
		c.isThrottled = true
		w.throttled = append(w.throttled, c)
		c.touch()
	}
}

// renewLimits ends an iteration. It returns when it must run again, or zero.
func (w *worker) renewLimits(now time.Time) time.Time {
	w.inputBytes, w.inlineBatchBytes = 0, 0
	if len(w.throttled) == 0 {
		return time.Time{}
	}
	if !now.Before(w.resumeAt) {
		c := w.throttled[0]
		w.throttled[0], w.throttled, w.resumeAt = nil, w.throttled[1:], now.Add(throttleInterval)
		c.isThrottled = false
		c.touch()
	}
	return w.resumeAt
}

func (c *connection) updateHeldBytes(state protocol.State) {
	w, heldBytes := c.worker, state.BufferedBytes+c.bodyBytes+c.conn.CountUnsentBytes()
	w.heldBytes += heldBytes - c.heldBytes
	c.heldBytes = heldBytes
	if w.heldBytes > w.maxHeldBytes {
		w.closeLargestHolders()
	}
}

// closeLargestHolders frees a quarter of the limit, so that the sort is rare.
func (w *worker) closeLargestHolders() {
	holders := slices.Clone(w.connections)
	slices.SortFunc(holders, func(a, b *connection) int { return cmp.Compare(b.heldBytes, a.heldBytes) })
	for _, c := range holders {
		if w.heldBytes <= w.maxHeldBytes*3/4 {
			return
		}
		w.server.listener.refusedCount.Add(1)
		c.close()
	}
}
