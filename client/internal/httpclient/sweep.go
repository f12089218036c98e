package httpclient

import (
	"net"
	"time"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/base/retrybudget"
)

const (
	// SweepInterval is the resolution of timeouts, cancellations and retries.
	SweepInterval = retrybudget.TickInterval
	// StallThreshold is the age at which an exchange counts as stalled: twice the p99 of a healthy cluster.
	StallThreshold = 100 * time.Millisecond
	// A sweep stops after maxInspectedWaiting exchanges that keep waiting, since the rest are younger. A scan of a whole
	// backlog would hold the host's mutex for most of the time, and so keep the backlog from draining.
	maxInspectedWaiting = 2048
	// The handlers of more than maxInlineFailureCount failures run in a goroutine. Under overload they would delay the next
	// sweep, which would then find more timeouts, until the sweeps are seconds apart.
	maxInlineFailureCount = 1024
)

// Activity is what a sweep observed.
type Activity struct {
	// IsBusy is set if an exchange was in progress, and OldestAge is the age of the oldest.
	IsBusy    bool
	OldestAge time.Duration
	// MeanLatency covers the responses since the previous sweep. It is 0 if there were none.
	MeanLatency time.Duration
	// IsPingOverdue means that a ping has been unanswered for a SweepInterval. The server may be about to count as silent.
	IsPingOverdue bool
}

type latencySum struct {
	total time.Duration
	count int64
}

func (s *latencySum) add(other latencySum) {
	s.total += other.total
	s.count += other.count
}

type sweep struct {
	now, answeredAt time.Duration
	activity        Activity
	latency         latencySum
	failures        failures
	isHTTP1Silent   bool
}

// Sweep ends the exchanges that have timed out or were cancelled, and reports stalled ones to their handlers.
// Only one goroutine may call it.
func (h *Host) Sweep(now time.Duration) Activity {
	s := sweep{now: now}
	h.mutex.Lock()
	if h.latency.count > 0 {
		s.latency, h.latency, h.answeredAt = h.latency, latencySum{}, now
	}
	s.answeredAt = h.answeredAt
	s.activity.IsBusy = h.handoverCount.Load() > 0
	spare := h.advanceSilence(&s)
	h.sweepWaiting(&s)
	connections := h.http2Connections
	h.sweptConnections = append(h.sweptConnections[:0], h.http1Connections...)
	h.mutex.Unlock()
	if spare != nil && !spare.send(&h.ping) {
		h.ping.fail(net.ErrClosed)
	}
	for i, c := range h.sweptConnections {
		cpucache.PrefetchValue(&h.sweptConnections[min(i+2*prefetchDistance, len(h.sweptConnections)-1)].inspectAt)
		c.sweepExchange(&s)
	}
	clear(h.sweptConnections)
	for _, c := range connections {
		c.sweepStreams(&s)
	}
	h.updateSpread()
	if failed := s.failures; len(failed) > maxInlineFailureCount {
		go failed.notifyHandlers()
	} else {
		s.failures.notifyHandlers()
	}
	s.activity.MeanLatency = s.latency.total / time.Duration(max(s.latency.count, 1))
	return s.activity
}

// inspect reports whether the caller must remove e.
func (s *sweep) inspect(e *Exchange, isSilent bool) bool { return s.inspectStream(e, isSilent, nil) }

// inspectStream lets backlog, if not nil, defer the timeout of a transfer.
func (s *sweep) inspectStream(e *Exchange, isSilent bool, backlog *backlogProbe) bool {
	age := s.now - e.StartedAt
	s.activity.IsBusy, s.activity.OldestAge = true, max(s.activity.OldestAge, age)
	waitStartedAt := max(e.StartedAt, e.sentAt)
	if e.sentAt == 0 && s.now < e.QueueDeadline {
		waitStartedAt = max(waitStartedAt, s.answeredAt)
	}
	isDeferred := false
	if e.IsTransfer && s.now < e.QueueDeadline {
		waitStartedAt = max(waitStartedAt, e.progressAt)
		isDeferred = backlog != nil && backlog.deferTimeout(s.now, waitStartedAt+e.Timeout)
	}
	err := e.checkCancellation()
	switch {
	case err != nil:
	case s.now-waitStartedAt >= e.Timeout && !isDeferred:
		err = ErrTimeout
	case isSilent || age >= StallThreshold:
		err = e.Handler.HandleStall(isSilent)
	}
	return s.failures.add(e, err)
}

// sweepWaiting covers the exchanges that wait for a connection. The caller holds the mutex.
func (h *Host) sweepWaiting(s *sweep) {
	if h.dialCount > 0 && h.countConnections() == 0 {
		h.dialSilence += SweepInterval
	}
	kept, inspectedCount := h.waiting[:0], 0
	for ; inspectedCount < len(h.waiting) && len(kept) < maxInspectedWaiting; inspectedCount++ {
		if e := h.waiting[inspectedCount]; !s.inspect(e, h.dialSilence >= maxSilence || s.isHTTP1Silent) {
			kept = append(kept, e)
		}
	}
	removedCount := inspectedCount - len(kept)
	copy(h.waiting[removedCount:], kept)
	clear(h.waiting[:removedCount])
	h.setWaiting(h.waiting[removedCount:])
	if s.now < time.Duration(h.pool.evictUntil.Load()) {
		h.closeIdleConnections((len(h.idle) - h.countSpareConnections() + 7) / 8)
	}
	if len(h.waiting) > 0 {
		h.dialForWaiting()
	}
}

func (c *http1Connection) sweepExchange(s *sweep) {
	if inspectAt := time.Duration(c.inspectAt.Load()); inspectAt == 0 || s.now < inspectAt && !s.isHTTP1Silent {
		s.activity.IsBusy = s.activity.IsBusy || inspectAt != 0
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.exchange != nil && s.inspect(c.exchange, s.isHTTP1Silent) {
		c.cancelExchange()
	}
}

func (c *http2Connection) sweepStreams(s *sweep) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.silence.advance(c.hasReceived.Swap(false), c.load.Load() > 0) {
		c.sendPing()
	}
	isSilent, previousCount := c.silence.isSilent(), len(s.failures)
	s.activity.IsPingOverdue = s.activity.IsPingOverdue || c.silence.duration > pingDelay && c.load.Load() > 0
	c.takeArrivals() // The writer may be blocked in a write.
	c.removeQueued(func(e *Exchange) bool { return s.inspect(e, isSilent) })
	for id, e := range c.streams.All() {
		c.markers.updateProgress(e)
		backlog := &c.backlog
		if c.silence.duration >= e.Timeout/2 { // Nothing arrives that its response could be behind.
			backlog = nil
		}
		if s.inspectStream(e, isSilent, backlog) {
			c.cancelStream(id)
		} else if !isSilent && s.now-e.sentAt < min(e.Timeout, StallThreshold) {
			break // The later streams are younger.
		}
	}
	c.markers.swept = c.markers.acknowledged
	if c.backlog.isPingDue {
		c.sendPing()
	}
	// TCP's retransmission backoff would delay the recovery of a silent connection.
	if isSilent && len(s.failures) > previousCount && (c.load.Load() == 0 || c.silence.duration >= redialTimeout) {
		closeSocket(c.socket)
	}
	s.latency.add(c.latency)
	c.latency = latencySum{}
}

// sendPing needs the mutex.
func (c *http2Connection) sendPing() {
	c.backlog.sentAt, c.backlog.isPingDue = Now(), false
	_ = c.writer.WritePing(false, encodePingTime(c.backlog.sentAt))
	c.wakeWriter()
}
