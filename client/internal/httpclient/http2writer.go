package httpclient

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"golang.org/x/net/http2"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

// A write costs both ends far more than a request in it. A server that answers within unloadedLatency can afford that.
// Any further latency comes from load or from a cluster's size, and 1/writesPerLatency of it is spent on combining
// requests (journal/decisions/client/go-client.md).
const (
	unloadedLatency  = 10 * time.Millisecond
	writesPerLatency = 5
	maxWriteInterval = 15 * time.Millisecond
	// fullWriteCount requests cost more than their write, so they do not wait.
	fullWriteCount = 128
	// A connection with minCombinedCount requests per millisecond combines them at any latency. Its writer would
	// otherwise take them a few at a time, as fast as it can write.
	minCombinedCount = 20
	// latencySmoothing is the number of responses over which the latency is averaged.
	latencySmoothing = 16
)

var errStreamIDsExhausted = errors.New("the connection has used all stream IDs")

// enqueue returns false if the connection takes no further exchange.
func (c *http2Connection) enqueue(e *Exchange) bool {
	c.arrivalMutex.Lock()
	if c.isDraining {
		c.arrivalMutex.Unlock()
		return false
	}
	c.arrivals = append(c.arrivals, e)
	wasIdle := c.load.Add(e.getLoad()) == e.getLoad()
	arrivalCount, isBatch, delay := len(c.arrivals), e.BatchSize > 0, time.Duration(c.nextWriteAt.Load())-e.StartedAt
	c.arrivalMutex.Unlock()
	switch {
	case isBatch: // A batch has already waited for its items.
		c.wakeWriter()
	case arrivalCount == fullWriteCount:
		c.wakeWriter()
	case arrivalCount > 1: // The first exchange has scheduled the write.
	case delay <= 0 || wasIdle:
		c.wakeWriter()
	default:
		c.writeTimer.Reset(delay)
	}
	return true
}

func (c *http2Connection) getWriteInterval() time.Duration {
	interval := min((c.smoothedLatency-unloadedLatency)/writesPerLatency, maxWriteInterval)
	if time.Duration(c.streams.Len())*time.Millisecond >= minCombinedCount*c.smoothedLatency && c.smoothedLatency > 0 { // Little's law
		interval = max(interval, time.Millisecond)
	}
	return interval.Truncate(time.Millisecond) // An idle process rounds a timer up to a millisecond.
}

func (c *http2Connection) wakeWriter() {
	select {
	case c.wakeups <- struct{}{}:
	default:
	}
}

func (c *http2Connection) runWriter() {
	var frames bytes.Buffer
	for {
		select {
		case <-c.wakeups:
		case <-c.writeTimer.C:
		case <-c.closed:
			return
		}
		var cancelled failures
		c.mutex.Lock()
		c.writeTimer.Stop()
		c.takeArrivals()
		c.blockedIDs = slices.DeleteFunc(c.blockedIDs, func(id uint32) bool {
			e := c.streams.Find(id)
			return e == nil || c.writeBody(id, e)
		})
		c.startStreams(&cancelled)
		isExhausted := c.nextStreamID > maxStreamID
		frames, c.output = c.output, frames
		reset := c.bufferedReset
		c.bufferedReset = nil
		c.mutex.Unlock()
		cancelled.notifyHandlers()
		if isExhausted {
			c.drain(maxStreamID, errStreamIDsExhausted)
		}
		_, err := frames.WriteTo(c.socket)
		if reset != nil {
			close(reset.done)
		}
		if err != nil {
			c.drain(maxStreamID, err) // The reader still gets the responses that have arrived.
			return
		}
	}
}

// prefetchRequests overlaps the cache misses on requests that other cores have written.
func prefetchRequests(exchanges []*Exchange) {
	exchanges = exchanges[:min(len(exchanges), targetLoad)]
	for _, e := range exchanges {
		cpucache.PrefetchForWrite(e)
	}
	for _, e := range exchanges {
		cpucache.PrefetchBytes(e.Path)
		cpucache.PrefetchBytes(e.Body)
		cpucache.PrefetchString(e.IdempotencyKey)
	}
}

// startStreams encodes as much of the queue as the server's stream limit allows. The caller holds the mutex.
// It does not touch the rest, which under overload can be a hundred thousand exchanges at each wake-up.
func (c *http2Connection) startStreams(cancelled *failures) {
	if c.isAtStreamLimit() {
		return
	}
	now, count, firstID := Now(), 0, c.nextStreamID
	hasRoom := func() bool { return !c.isAtStreamLimit() && c.nextStreamID <= maxStreamID }
	prefetchRequests(c.queue[:min(int64(len(c.queue)), c.maxStreams.Load()-int64(c.streams.Len()))])
	for ; count < len(c.queue) && hasRoom(); count++ {
		if e := c.queue[count]; e.isOverdue(now) {
			c.overdue = append(c.overdue, e)
		} else {
			c.startStream(now, e, cancelled)
		}
	}
	clear(c.queue[:count])
	if count == len(c.queue) {
		c.queue = c.queue[:0]
	} else {
		c.queue = c.queue[count:]
	}
	for last := len(c.overdue) - 1; last >= 0 && hasRoom(); last-- {
		c.startStream(now, c.overdue[last], cancelled)
		c.overdue[last], c.overdue = nil, c.overdue[:last]
	}
	if c.nextStreamID != firstID {
		c.nextWriteAt.Store(int64(now + c.getWriteInterval()))
	}
}

func (c *http2Connection) startStream(now time.Duration, e *Exchange, cancelled *failures) {
	if cancelled.add(e, e.checkCancellation()) {
		c.load.Add(-e.getLoad())
		return
	}
	id := c.nextStreamID
	c.nextStreamID += 2
	c.streams.Add(id, e)
	e.sentAt, e.sendWindow, e.lastMarker = now, c.initialStreamWindow, c.markers.sent
	c.writeHeaders(id, e)
	if !c.writeBody(id, e) {
		c.blockedIDs = append(c.blockedIDs, id)
	}
}

func (c *http2Connection) writeHeaders(id uint32, e *Exchange) {
	block := c.headers.encode(&e.Request)
	size := min(len(block), maxFrameBytes)
	_ = c.writer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block[:size], EndStream: len(e.Body) == 0, EndHeaders: size == len(block)})
	for block = block[size:]; len(block) > 0; block = block[size:] {
		size = min(len(block), maxFrameBytes)
		_ = c.writer.WriteContinuation(id, size == len(block), block[:size])
	}
}

// writeBody writes what flow control allows, and reports whether that was the rest of the body.
func (c *http2Connection) writeBody(id uint32, e *Exchange) bool {
	for e.sentBytes < len(e.Body) {
		rest := e.Body[e.sentBytes:]
		size := min(len(rest), maxFrameBytes, e.sendWindow, c.sendWindow)
		if size <= 0 {
			return false
		}
		_ = c.writer.WriteData(id, size == len(rest), rest[:size])
		if e.IsTransfer {
			_ = c.writer.WritePing(false, c.markers.encodeNext())
			e.lastMarker = c.markers.sent
		}
		e.sentBytes += size
		e.sendWindow -= size
		c.sendWindow -= size
	}
	return true
}
