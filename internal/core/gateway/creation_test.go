package gateway

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/rpc"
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

func TestSlowCreationReportsCountOfItsFirstCopyOnly(t *testing.T) {
	for isFirstCopy, expected := range map[bool]schema.Code{true: schema.OK, false: schema.Unavailable} {
		m := newQueueModel()
		m.submitCheckouts(1)
		m.run(time.Second, 0, 1) // The response tells the leader's clock.
		request := schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: []byte("existing")}}}
		submission := &Submission{Calls: []Call{{Request: request.Append(nil)}}, Timeout: DefaultTimeout, OnDone: func() {}}
		m.gateway.Receive(m.now, message.Message{Event: []*Submission{submission}})
		m.run(time.Second, 0, 0)
		clear(m.isStarted)
		m.run(2*time.Second, 0, 0)
		if len(m.started) != 2 {
			t.Fatalf("%d copies started, expected 2", len(m.started))
		}
		caller := m.started[1].caller
		if isFirstCopy {
			caller = m.started[0].caller
		}
		m.responder.Respond(caller, rpc.EncodeCreatedCount(caller, 0))
		m.run(time.Millisecond, 0, 0)
		if code := submission.Calls[0].Response.Code; code != expected || submission.remainingCount != 0 {
			t.Errorf("with isFirstCopy=%v the code is %v, expected %v", isFirstCopy, code, expected)
		}
	}
}

func TestLargeMaintenanceRequestIsNotResentToItsLeader(t *testing.T) {
	for argumentSize, isResendExpected := range map[int]bool{16: true, 1 << 20: false} {
		m := newQueueModel()
		m.submitCheckouts(1)
		m.run(time.Second, 0, 1) // The response tells the leader's clock.
		request := schema.Request{Operation: schema.Maintain, Argument: make([]byte, argumentSize)}
		submission := &Submission{Calls: []Call{{Request: request.Append(nil)}}, Timeout: DefaultTimeout, OnDone: func() {}}
		m.gateway.Receive(m.now, message.Message{Event: []*Submission{submission}})
		m.run(3*time.Second, 0, 0)
		if len(m.started) != 1 || (m.resendCount > 0) != isResendExpected {
			t.Errorf("with argumentSize=%d, %d requests started and %d copies followed, expected 1 and isResendExpected=%t",
				argumentSize, len(m.started), m.resendCount, isResendExpected)
		}
	}
}
