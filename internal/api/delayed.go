package api

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

// A write that has waited in a socket precedes the news of its client's departure, which may also be lost. If it started
// at once, it could store a decline whose cause arose after that departure.

const (
	// maxUnprobedAge exceeds the error of an arrivalLog and the backlog of a busy connection.
	maxUnprobedAge = 500 * time.Millisecond
	// acknowledgmentPollInterval is needed because a TCP acknowledgment causes no event.
	acknowledgmentPollInterval = time.Millisecond
	// checkIntervalPerWrite keeps the checks of a backlog from taking the time that would drain it.
	checkIntervalPerWrite = time.Microsecond
	// minUploadReadSize exceeds a few control frames, and is below one TCP segment.
	minUploadReadSize = 512
)

// delayedWrite has a complete body, and starts once its client has proved to wait.
type delayedWrite struct {
	*pendingRequest
	probedAt time.Time
}

func (r *route) canStoreDecline() bool {
	return r.class == write || r.isBatch
}

// needsProbe does not use the Loop's time, which can predate a pause.
func (r *pendingRequest) needsProbe() bool {
	return r.route.canStoreDecline() && time.Since(message.GetLater(r.getWaitStart(), r.connection.livenessCheckedAt)) > maxUnprobedAge
}

// getWaitStart does not count a steady upload as a wait. On a slow link, a probe's answer would follow all queued uploads.
func (r *pendingRequest) getWaitStart() time.Time {
	c := r.connection
	if r.startedAt.Before(c.steadySince) || r.startedAt.Sub(r.earliestArrival) > maxUnprobedAge {
		return r.earliestArrival
	}
	return c.arrivals.getEarliest(c.session.GetState().QueuedBytes)
}

func (w *worker) addDelayedWrite(e *exchange) {
	if w.retainBody(e) {
		e.stream.StartProbe()
		w.delayedWrites = append(w.delayedWrites, delayedWrite{e.pendingRequest, time.Now()})
	}
}

// getTimeoutStart excludes the time in which the probe's answer can be queued behind the client's other uploads.
func (d delayedWrite) getTimeoutStart() time.Time {
	c := d.connection
	return message.GetEarlier(message.GetLater(d.probedAt, c.uploadedAt), d.probedAt.Add(c.worker.server.timeouts.transfer))
}

// checkProbe accepts a half-closed client, which acknowledges output. A closed socket answers it with a reset.
func (d delayedWrite) checkProbe(now time.Time) (probe protocol.ProbeState, isAbandoned bool) {
	c := d.connection
	if d.IsCancelled.Load() || c.isClosed || now.Sub(d.getTimeoutStart()) >= d.Timeout {
		return protocol.ProbeFinished, true
	}
	if probe = d.stream.GetProbeState(); probe != protocol.ProbeAwaitsDelivery {
		return probe, false
	}
	isDelivered, isReset := c.checkDelivery()
	if isDelivered {
		probe = protocol.ProbeFinished
	}
	return probe, isReset
}

// checkDelivery reports whether TCP has acknowledged all output, which means nothing after a reset.
func (c *connection) checkDelivery() (isDelivered, isReset bool) {
	if c.isClosed {
		return false, true
	}
	state, err := rawsocket.GetTCPState(c.conn.GetDescriptor())
	return state.IsOutputAcknowledged && c.conn.CountUnsentBytes() == 0, err != nil || state.IsReset
}

// runDelayedWrites returns when it must run again, or zero if input and the worker's sweeps suffice.
func (w *worker) runDelayedWrites(now time.Time) (pollAt time.Time) {
	if len(w.delayedWrites) > 0 && now.Before(w.delayedWritesDueAt) {
		return w.delayedWritesDueAt
	}
	w.delayedWritesDueAt = now.Add(time.Duration(len(w.delayedWrites)) * checkIntervalPerWrite)
	w.delayedWrites = slices.DeleteFunc(w.delayedWrites, func(d delayedWrite) bool {
		switch probe, isAbandoned := d.checkProbe(now); {
		case isAbandoned:
			e := w.exchange.bindRequest(d.pendingRequest)
			e.failCode(schema.Unavailable)
			w.sendResponse(e, nil)
		case probe == protocol.ProbeFinished:
			e := w.exchange.bindRequest(d.pendingRequest)
			e.content, e.connection.livenessCheckedAt = e.body, d.probedAt
			// The answer may have waited in the socket too, ahead of a close or a reset.
			if c := e.connection; !c.mayHideClose.Load() && rawsocket.CountUnreadBytes(c.conn.GetDescriptor()) > 0 {
				c.mayHideClose.Store(true)
			}
			e.Timeout -= max(now.Sub(d.getTimeoutStart()), 0)
			w.admitRequest(e)
		case probe == protocol.ProbeAwaitsDelivery:
			pollAt = now.Add(acknowledgmentPollInterval)
			return false
		default:
			return false
		}
		return true
	})
	return pollAt
}
