package api

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

// acknowledgmentPollInterval is needed because a TCP acknowledgment causes no event.
const acknowledgmentPollInterval = time.Millisecond

// pendingPatch is a PATCH, which has no key to order it against others. It may write only over a version that was read
// while its client still waited. A patch that follows the client's departure then makes that write's condition fail.
type pendingPatch struct {
	*pendingRequest
	expiresAt time.Time
	// isConditional means that the client has named the versions, which orders the patch instead.
	isConditional bool
}

// isConditionalPatchAfterFIN reports whether only a probe can tell if the client of a patch with an ETag has left.
func (r *pendingRequest) isConditionalPatchAfterFIN() bool {
	if versions, _ := parseIfMatch(r.ifMatch); len(versions) == 0 {
		return false
	}
	state, _ := rawsocket.GetTCPState(r.connection.conn.GetDescriptor())
	return state.IsClosed
}

// startPatch is exempt from shedding, so that an operator can take a SKU off sale during the overload that it causes.
func (e *exchange) startPatch() {
	e.IsUrgent = true
	if !e.decodeBody((*decode.Decoder).DecodePatch) {
		return
	}
	versions, err := parseIfMatch(e.ifMatch)
	if err != nil {
		e.failInvalid(err.Error())
		return
	}
	// The request may have waited in the socket of a paused process, or behind pipelined requests.
	c := e.connection
	arrival := c.arrivals.getEarliest(c.session.GetState().QueuedBytes)
	if c.hasEnded { // The session has discarded its queue, so that time can be a later request's.
		arrival = e.earliestArrival
	}
	patch := pendingPatch{e.pendingRequest, arrival.Add(e.Timeout), len(versions) > 0}
	if _, isAbandoned := patch.inspectSocket(); isAbandoned {
		e.fail(render.Outcome(schema.Unavailable), "the patch was dropped, because its connection closed or its deadline passed before it started")
		return
	}
	e.Timeout = time.Until(patch.expiresAt)
	e.OnVersionRead = func() { c.worker.loop.Post(patch.probeClient) }
	e.request.Patch.ExpectedVersions = versions
	e.addSlotCall(schema.PatchSKU, layout.Inventory)
}

func (e *exchange) finishPatch() { e.finishRow((*render.Renderer).AppendSKU) }

// inspectSocket takes the half-close of an unconditional patch for a departure: a proxy that passes on its client's FIN
// still acknowledges a probe. It does not use the Loop's time or events, which can predate a pause.
func (p pendingPatch) inspectSocket() (state rawsocket.TCPState, isAbandoned bool) {
	if p.hasEnded(time.Now()) {
		return state, true
	}
	state, err := rawsocket.GetTCPState(p.connection.conn.GetDescriptor())
	return state, err != nil || state.IsReset || state.IsClosed && !p.isConditional
}

func (p pendingPatch) hasEnded(now time.Time) bool {
	return p.IsCancelled.Load() || p.connection.isClosed || p.connection.hasEnded && !p.isConditional || !now.Before(p.expiresAt)
}

func (p pendingPatch) probeClient() {
	p.stream.StartProbe()
	p.worker.probedPatches = append(p.worker.probedPatches, p)
}

// resumePatches returns patches to the gateway once their clients have proved to wait, or have left. It returns when it
// must run again, or zero if input and the worker's sweeps suffice.
func (w *worker) resumePatches(now time.Time) (pollAt time.Time) {
	w.probedPatches = slices.DeleteFunc(w.probedPatches, func(p pendingPatch) bool {
		probe := p.stream.GetProbeState()
		if probe == protocol.ProbeAwaitsInput && !p.hasEnded(now) {
			return false
		}
		switch state, isAbandoned := p.inspectSocket(); {
		case isAbandoned:
			p.Cancel()
		case probe == protocol.ProbeAwaitsDelivery && (p.connection.conn.CountUnsentBytes() > 0 || !state.IsOutputAcknowledged):
			pollAt = now.Add(acknowledgmentPollInterval)
			return false
		}
		w.submissions = append(w.submissions, &p.Submission)
		return true
	})
	return pollAt
}
