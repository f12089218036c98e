package api

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

const (
	// maxHeldBytes bounds the memory of a node that waits for slow clients: incomplete requests and unread responses.
	// Large bodies and pages have reservations instead.
	maxHeldBytes = maxBufferedBytes
	// maxAnonymousBytes is maxHeldBytes for the connections that have not sent a token.
	maxAnonymousBytes = maxHeldBytes / 4
	// maxDiscardBacklogBytes bounds the unread input of a Loop's refused uploads.
	maxDiscardBacklogBytes = 32 << 20
	// maxInlineBatchBytes bounds the batches that a Loop decodes in one iteration, to about half a millisecond.
	maxInlineBatchBytes = eventloop.MaxReadSize
	// A Loop spends about a tenth of its time on large reads at uploadBytesPerSecond, which exceeds what it can decode as
	// checkouts. Refused bodies are discarded slowly, because most clients stop sending once they have read the refusal.
	uploadBytesPerSecond  = 200 << 20
	discardBytesPerSecond = 25 << 20
	largeReadSize         = 32 << 10
	// refusalBytesPerSecond is about 800,000 shed checkouts, which take a fifth of a core.
	refusalBytesPerSecond = 150 << 20
	// maxStartedCount bounds the requests that a Loop decodes in one iteration, apart from the rest of a read.
	maxStartedCount = 1024
)

// loopLimits is what a worker needs to keep some clients from taking the memory or the time of the others.
type loopLimits struct {
	authenticatedMemory, anonymousMemory heldMemory
	inlineBatchBytes                     int
	uploads, discards, refusals          readThrottle
	discardsCheckedAt                    time.Time
}

// readThrottle is a token bucket for large reads. Without tokens, connections are paused and resume at the same rate.
type readThrottle struct {
	bytesPerSecond, burstBytes int
	// resumesNewest keeps some connections current, and leaves the others unread. With equal shares, all would be late.
	resumesNewest bool
	// emptyUntil is when the bucket has tokens again.
	emptyUntil, resumeAt time.Time
	paused               []*connection
}

func (t *readThrottle) countRead(c *connection, size int, now time.Time) {
	if size >= largeReadSize && t.addDebt(size, now) > 0 && !c.isThrottled {
		c.isThrottled, t.paused = true, append(t.paused, c)
		c.throttledReadSize = size
		c.scheduleStateUpdate()
	}
}

// countUnpausedRead takes tokens for a read that no lack of them delays, and so can cause only a short debt.
func (t *readThrottle) countUnpausedRead(size int, now time.Time) {
	const maxDebt = 10 * time.Millisecond
	t.emptyUntil = now.Add(min(t.addDebt(size, now), maxDebt))
}

// addDebt returns the time until the bucket has tokens again.
func (t *readThrottle) addDebt(size int, now time.Time) time.Duration {
	debt := max(t.emptyUntil.Sub(now), -t.getDuration(t.burstBytes)) + t.getDuration(size)
	t.emptyUntil = now.Add(debt)
	return debt
}

func (t *readThrottle) getDuration(size int) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(t.bytesPerSecond)
}

func (t *readThrottle) takeNext() (c *connection) {
	if last := len(t.paused) - 1; t.resumesNewest {
		c, t.paused[last], t.paused = t.paused[last], nil, t.paused[:last]
	} else {
		c, t.paused[0], t.paused = t.paused[0], nil, t.paused[1:]
	}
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
		c := t.takeNext()
		c.isThrottled, t.resumeAt = false, t.resumeAt.Add(t.getDuration(c.throttledReadSize))
		c.scheduleStateUpdate()
	}
	return t.resumeAt
}

// closeExcessDiscards bounds the kernel's memory, since each refused upload that waits for its turn has full socket
// buffers. Only a client that reads nothing before it has sent everything can lose its refusal to the reset.
func (w *worker) closeExcessDiscards(now time.Time) {
	const minLingerDuration = 50 * time.Millisecond
	t := &w.discards
	if len(t.paused) == 0 || now.Sub(w.discardsCheckedAt) < minLingerDuration {
		return
	}
	w.discardsCheckedAt = now
	excessCount := len(t.paused)
	for unreadBytes := 0; excessCount > 0 && unreadBytes < maxDiscardBacklogBytes; excessCount-- {
		if c := t.paused[excessCount-1]; !c.isClosed {
			unreadBytes += min(rawsocket.CountUnreadBytes(c.conn.GetDescriptor()), maxDiscardBacklogBytes)
		}
	}
	for ; excessCount > 0 && now.Sub(t.paused[0].activeAt) > minLingerDuration; excessCount-- {
		t.takeNext().close()
	}
}

// heldMemory is a worker's part of what one kind of connection holds on the whole node.
type heldMemory struct {
	// size changes only in the worker's Loop. Other workers read it while they exceed their share of nodeLimit.
	size      atomic.Int64
	nodeLimit int
}

// getHeldMemory separates the two kinds, so that clients without a token cannot get a storefront's connection closed.
func (w *worker) getHeldMemory(isAuthenticated bool) *heldMemory {
	if isAuthenticated {
		return &w.authenticatedMemory
	}
	return &w.anonymousMemory
}

func (c *connection) setHeldBytes(size int) {
	if size != c.heldBytes {
		c.worker.getHeldMemory(c.isAuthenticated).size.Add(int64(size - c.heldBytes))
		c.heldBytes = size
	}
}

func (c *connection) updateHeldBytes(state protocol.State) {
	if c.isClosed {
		return
	}
	c.setHeldBytes(state.BufferedBytes + c.bodyBytes + c.conn.CountUnsentBytes())
	if w := c.worker; w.isHoldingOver(c.isAuthenticated, w.getHeldMemory(c.isAuthenticated).nodeLimit) {
		w.closeLargestHolders(c.isAuthenticated)
	}
}

// isHoldingOver reports whether the node holds more than nodeLimit, and this worker more than its share of that.
func (w *worker) isHoldingOver(isAuthenticated bool, nodeLimit int) bool {
	workers, total := w.server.workers, 0
	if int(w.getHeldMemory(isAuthenticated).size.Load())*len(workers) <= nodeLimit {
		return false
	}
	for _, other := range workers {
		total += int(other.getHeldMemory(isAuthenticated).size.Load())
	}
	return total > nodeLimit
}

// closeLargestHolders frees a quarter of the limit, so that the sort is rare.
func (w *worker) closeLargestHolders(isAuthenticated bool) {
	holders := slices.DeleteFunc(slices.Clone(w.connections), func(c *connection) bool { return c.isAuthenticated != isAuthenticated })
	slices.SortFunc(holders, func(a, b *connection) int { return cmp.Compare(b.heldBytes, a.heldBytes) })
	for _, c := range holders {
		if !w.isHoldingOver(isAuthenticated, w.getHeldMemory(isAuthenticated).nodeLimit*3/4) {
			return
		}
		w.server.listener.refusedCount.Add(1)
		c.close()
	}
}
