package gateway

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The copy that has applied makes every other one fail its condition.
func TestPatchFailsItsConditionOnlyIfEveryCopyDoes(t *testing.T) {
	const ok, failed = schema.OK, schema.PreconditionFailed
	for name, test := range map[string]struct {
		isResent, isLeaderChanged bool
		responses                 []schema.Code
		expected                  schema.Code
	}{
		"one copy":                       {responses: []schema.Code{failed}, expected: failed},
		"both copies fail":               {isResent: true, responses: []schema.Code{failed, failed}, expected: failed},
		"the failure precedes a success": {isResent: true, responses: []schema.Code{failed, ok}, expected: ok},
		"a new leader applies it":        {isLeaderChanged: true, responses: []schema.Code{ok}, expected: ok},
		"the former leader may have":     {isLeaderChanged: true, responses: []schema.Code{failed}, expected: schema.Unavailable},
	} {
		m := newQueueModel()
		request := schema.Request{Operation: schema.PatchSKU, Owner: []byte("tent"), Patch: schema.Patch{HasPrice: true, ExpectedVersions: []schema.Version{1}}}
		submission := &Submission{Calls: []Call{{Request: request.Append(nil)}}, Timeout: DefaultTimeout, OnDone: func() {}}
		m.gateway.Receive(m.now, message.Message{Event: []*Submission{submission}})
		m.run(time.Millisecond, 0, 0)
		clear(m.isStarted)
		if test.isResent {
			m.gateway.resendCall(m.gateway.firstID, m.gateway.getCall(m.gateway.firstID))
		} else if test.isLeaderChanged {
			m.gateway.sendToNewLeader(0)
		}
		m.run(time.Millisecond, 0, 0)
		for i, code := range test.responses {
			m.responder.Respond(m.started[len(m.started)-1-i].caller, schema.Response{Code: code})
			m.run(time.Millisecond, 0, 0)
		}
		if code := submission.Calls[0].Response.Code; code != test.expected || submission.remainingCount != 0 {
			t.Errorf("%s: got the code %v with remainingCount %d, expected %v and 0", name, code, submission.remainingCount, test.expected)
		}
	}
}
