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
	patch := pendingPatch{e.pendingRequest, c.arrivals.getEarliest(c.session.GetState().QueuedBytes).Add(e.Timeout)}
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

// inspectSocket takes a half-close for a departure too, since the FIN is the same. It does not use the Loop's time or
// events, which can predate a pause.
func (p pendingPatch) inspectSocket() (state rawsocket.TCPState, isAbandoned bool) {
	if p.hasEnded(time.Now()) {
		return state, true
	}
	state, err := rawsocket.GetTCPState(p.connection.conn.GetDescriptor())
	return state, err != nil || state.IsClosed
}

func (p pendingPatch) hasEnded(now time.Time) bool {
	return p.IsCancelled.Load() || p.connection.isClosed || p.connection.hasEnded || !now.Before(p.expiresAt)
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
