package gateway

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The first copy gets no response, so it may have been executed. Each later one gets its response twice.
func TestDuplicatedRefusalCountsForOneCopy(t *testing.T) {
	for _, responses := range [][]schema.Code{
		{schema.PreconditionFailed}, {schema.WritesStopped}, {schema.NotLeader, schema.PreconditionFailed}, {schema.Expired, schema.WritesStopped},
	} {
		m := newQueueModel()
		m.duplicatesResponses = true
		request := schema.Request{Operation: schema.PatchSKU, Owner: []byte("tent"), Patch: schema.Patch{HasPrice: true, ExpectedVersions: []schema.Version{1}}}
		submission := &Submission{Calls: []Call{{Request: request.Append(nil)}}, Timeout: DefaultTimeout, OnDone: func() {}}
		m.gateway.Receive(m.now, message.Message{Event: []*Submission{submission}})
		for _, code := range responses {
			m.run(time.Millisecond, 0, 0)
			clear(m.isStarted)
			m.gateway.resendCall(m.gateway.firstID, m.gateway.getCall(m.gateway.firstID))
			m.run(time.Millisecond, 0, 0)
			m.responder.RespondCode(m.started[len(m.started)-1].caller, code)
		}
		m.run(2*DefaultTimeout, 0, 0)
		if code := submission.Calls[0].Response.Code; code != schema.Unavailable {
			t.Errorf("after the duplicated responses %v the code is %v, expected %v", responses, code, schema.Unavailable)
		}
	}
}
