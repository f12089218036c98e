package api

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/api/http1"
	"heathmoor.example/checkoutdb/internal/core/gateway"
)

// A decline is stored only if its client still waits. The close of an HTTP/1.1 connection causes no event after a half-close, or
// behind unread input. Such a client must therefore acknowledge a byte that follows the leader's query.

// probeClient is gateway.Submission.ProbeClient. The queries that precede a probe's byte share it.
func (r *pendingRequest) probeClient() *gateway.ClientProbe {
	c := r.connection
	if !c.mayHideClose.Load() {
		return nil
	}
	if probe := c.nextProbe.Load(); probe != nil {
		return probe
	}
	probe := new(gateway.ClientProbe)
	c.nextProbe.Store(probe) // Only the gateway of the connection's one request stores it.
	c.worker.loop.Post(func() {
		if c.probe == nil && c.startNextProbe() {
			c.worker.probedConnections = append(c.worker.probedConnections, c)
		}
	})
	return probe
}

func (c *connection) setMayHideClose(mayHideClose bool) {
	if _, isHTTP1 := c.session.(*http1.Session); isHTTP1 && c.mayHideClose.Load() != mayHideClose {
		c.mayHideClose.Store(mayHideClose)
	}
}

// startNextProbe reports whether a probe is now in progress.
func (c *connection) startNextProbe() bool {
	c.probe, c.probedAt = c.nextProbe.Swap(nil), c.worker.loop.Now()
	if c.probe != nil && !c.session.(*http1.Session).RepeatProbe() {
		c.probe.Finish(false)
		c.probe = nil
	}
	return c.probe != nil
}

// runClientProbes returns when it must run again, or zero.
func (w *worker) runClientProbes(now time.Time) (pollAt time.Time) {
	if len(w.probedConnections) == 0 {
		return pollAt
	}
	if !now.Before(w.probesDueAt) {
		w.probesDueAt = now.Add(acknowledgmentPollInterval + time.Duration(len(w.probedConnections))*checkIntervalPerWrite)
		w.probedConnections = slices.DeleteFunc(w.probedConnections, func(c *connection) bool {
			isDelivered, isReset := c.checkDelivery()
			if !isDelivered && !isReset && now.Sub(c.probedAt) < gateway.DefaultTimeout {
				return false
			}
			c.probe.Finish(isDelivered && !isReset)
			return !c.startNextProbe()
		})
	}
	return w.probesDueAt
}
