package gateway

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestCreationReportsOnlyCountsThatNoEarlierCopyChanged(t *testing.T) {
	for _, test := range []struct {
		isLeaderChanged bool
		createdCount    uint64
		expected        schema.Code
	}{{false, 0, schema.OK}, {true, 1, schema.OK}, {true, 0, schema.Unavailable}} {
		m := newQueueModel()
		request := schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: []byte("ann")}}}
		submission := &Submission{Calls: []Call{{Request: request.Append(nil)}}, Timeout: DefaultTimeout, OnDone: func() {}}
		m.gateway.Receive(m.now, message.Message{Event: []*Submission{submission}})
		m.run(100*time.Millisecond, 0, 0)
		if test.isLeaderChanged {
			m.gateway.sendToNewLeader(0)
		}
		m.responder.Respond(m.started[0].caller, schema.Response{Body: codec.AppendUint(nil, test.createdCount)})
		m.run(time.Millisecond, 0, 0)
		if code := submission.Calls[0].Response.Code; code != test.expected {
			t.Errorf("%+v: got the code %v", test, code)
		}
	}
}
