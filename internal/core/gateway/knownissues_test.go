package gateway

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The client still waits, and its patch has 4.5 s left for another attempt.
func TestSlowPatchFailsAfterConflictAsExpected(t *testing.T) {
	const roundTrip = 450 * time.Millisecond
	m, isDone := newQueueModel(), false
	request := schema.Request{Operation: schema.PatchSKU, Owner: []byte("tent"), Patch: schema.Patch{HasPrice: true}}
	submission := &Submission{Calls: []Call{{Request: request.Append(nil)}}, Timeout: DefaultTimeout, OnDone: func() { isDone = true }, OnVersionRead: func() {}}
	exchangeStep := func(response schema.Response, delay time.Duration) {
		m.gateway.Receive(m.now, message.Message{Event: []*Submission{submission}})
		m.run(baseLatency, 0, 0)
		m.responder.Respond(m.started[len(m.started)-1].caller, response)
		m.run(delay, 0, 0)
	}
	exchangeStep(schema.Response{Body: new(schema.Availability).Append(nil)}, roundTrip)
	exchangeStep(schema.Response{Code: schema.PreconditionFailed}, baseLatency)
	switch code := submission.Calls[0].Response.Code; {
	case !isDone && len(m.started) == 3:
		t.Log("the bug did not show; remove the test if it is fixed")
	case isDone && len(m.started) == 2 && code == schema.Unavailable:
		t.Log("expected failure: the patch got Unavailable after its first conflict")
	default:
		t.Errorf("the patch has sent %d requests and has the code %v, expected a second read or Unavailable", len(m.started), code)
	}
}
