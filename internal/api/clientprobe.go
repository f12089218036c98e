package api

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/api/http1"
	"heathmoor.example/checkoutdb/internal/api/http2"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

// A decline is stored only if its client still waits. The close of an HTTP/1.1 connection causes no event after a half-close, or
// behind unread input. Such a client must therefore acknowledge a byte that follows the leader's query. Unread input also hides an
// HTTP/2 client's RST_STREAM, so that client must answer a PING.

// probeClient is gateway.Submission.ProbeClient. The queries that precede a probe's byte share it.
func (r *pendingRequest) probeClient() *gateway.ClientProbe {
	c := r.connection
	if !c.mayHideClose.Load() {
		return nil
	}
	probe := new(gateway.ClientProbe)
	for !c.nextProbe.CompareAndSwap(nil, probe) {
		if shared := c.nextProbe.Load(); shared != nil {
			return shared
		}
	}
	c.worker.loop.Post(func() {
		if c.probe == nil && c.startNextProbe() {
			c.worker.probedConnections = append(c.worker.probedConnections, c)
		}
	})
	return probe
}

// updateMayHideClose extends a pause until the input that has accumulated in it has been read.
func (c *connection) updateMayHideClose(isInputStopped bool) {
	if c.mayHideClose.Load() != isInputStopped && !c.isClosed && (isInputStopped || rawsocket.CountUnreadBytes(c.conn.GetDescriptor()) == 0) {
		c.mayHideClose.Store(isInputStopped)
	}
}

// startNextProbe reports whether a probe is now in progress.
func (c *connection) startNextProbe() bool {
	c.probe, c.probedAt = c.nextProbe.Swap(nil), c.worker.loop.Now()
	if c.probe != nil && !c.sendProbe() {
		c.probe.Finish(false)
		c.probe = nil
	}
	return c.probe != nil
}

func (c *connection) sendProbe() (isSent bool) {
	if session, isHTTP2 := c.session.(*http2.Session); isHTTP2 {
		c.probeNumber = session.StartProbe()
		return c.probeNumber != 0
	}
	return c.session.(*http1.Session).RepeatProbe()
}

func (c *connection) checkProbeAnswer() (isAnswered, isReset bool) {
	if session, isHTTP2 := c.session.(*http2.Session); isHTTP2 {
		return session.IsProbeAnswered(c.probeNumber), session.GetState().IsFinished
	}
	return c.checkDelivery()
}

// runClientProbes returns when it must run again, or zero.
func (w *worker) runClientProbes(now time.Time) (pollAt time.Time) {
	if len(w.probedConnections) == 0 {
		return pollAt
	}
	if !now.Before(w.probesDueAt) {
		w.probesDueAt = now.Add(acknowledgmentPollInterval + time.Duration(len(w.probedConnections))*checkIntervalPerWrite)
		w.probedConnections = slices.DeleteFunc(w.probedConnections, func(c *connection) bool {
			isAnswered, isReset := c.checkProbeAnswer()
			if !isAnswered && !isReset && now.Sub(c.probedAt) < gateway.DefaultTimeout {
				return false
			}
			c.probe.Finish(isAnswered && !isReset)
			return !c.startNextProbe()
		})
	}
	return w.probesDueAt
}
