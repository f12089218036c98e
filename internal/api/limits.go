package api

import (
	"cmp"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
)

const (
	// maxHeldBytes bounds the memory of a node that waits for slow clients: incomplete requests and unread responses.
	// Large bodies and pages have reservations instead.
	maxHeldBytes = maxBufferedBytes
	// maxInlineBatchBytes bounds the batches that a Loop decodes in one iteration, to about half a millisecond.
	maxInlineBatchBytes = eventloop.MaxReadSize
	// A Loop spends about a tenth of its time on large reads at uploadBytesPerSecond, which exceeds what it can decode as
	// checkouts. Refused bodies are discarded slowly, because most clients stop sending once they have read the refusal.
	uploadBytesPerSecond  = 200 << 20
	discardBytesPerSecond = 25 << 20
	largeReadSize         = 32 << 10
)

// loopLimits is what a worker needs to keep some clients from taking the memory or the time of the others.
type loopLimits struct {
	heldBytes, maxHeldBytes int
	inlineBatchBytes        int
	uploads, discards       readThrottle
}

// readThrottle is a token bucket for large reads. Without tokens, connections are paused and resume at the same rate.
type readThrottle struct {
	bytesPerSecond int
	// emptyUntil is when the bucket has tokens again.
	emptyUntil, resumeAt time.Time
	paused               []*connection
}

func (t *readThrottle) countRead(c *connection, size int, now time.Time) {
	if size < largeReadSize {
		return
	}
	debt := max(t.emptyUntil.Sub(now), -t.getDuration(largeRequestBytes)) + t.getDuration(size)
	t.emptyUntil = now.Add(debt)
	if debt > 0 && !c.isThrottled {
		c.isThrottled, t.paused = true, append(t.paused, c)
		c.throttledReadSize = size
		c.touch()
	}
}

func (t *readThrottle) getDuration(size int) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(t.bytesPerSecond)
}

func (t *readThrottle) takeFirst() *connection {
	c := t.paused[0]
	t.paused[0], t.paused = nil, t.paused[1:]
	return c
}

// resumeNext returns when it must run again, or zero.
func (t *readThrottle) resumeNext(now time.Time) time.Time {
	if len(t.paused) == 0 {
		return time.Time{}
	}
	if now.Before(t.emptyUntil) {
		return t.emptyUntil
	}
	// A long iteration resumes several, or the last would wait beyond its client's timeout.
	t.resumeAt = message.GetLater(t.resumeAt, t.emptyUntil)
	for len(t.paused) > 0 && !now.Before(t.resumeAt) {
		c := t.takeFirst()
		c.isThrottled, t.resumeAt = false, t.resumeAt.Add(t.getDuration(c.throttledReadSize))
		c.touch()
	}
	return t.resumeAt
}

// closeExcessDiscards bounds the kernel's memory, since each refused upload that waits for its turn has full socket
// buffers. Only a client that reads nothing before it has sent everything can lose its refusal to the reset.
func (w *worker) closeExcessDiscards(now time.Time) {
	const maxDiscardCount, minLingerDuration = 4, 50 * time.Millisecond
	t := &w.discards
	for len(t.paused) > maxDiscardCount && now.Sub(t.paused[0].activeAt) > minLingerDuration {
		t.takeFirst().close()
	}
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
