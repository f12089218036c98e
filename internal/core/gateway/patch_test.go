package gateway

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestPatchWritesOnlyAfterItsCallerConfirmsEachVersionRead(t *testing.T) {
	m, readCount := newQueueModel(), 0
	request := schema.Request{Operation: schema.PatchSKU, Owner: []byte("tent"), Patch: schema.Patch{HasPrice: true}}
	submission := &Submission{
		Calls: []Call{{Request: request.Append(nil)}}, Timeout: DefaultTimeout, OnDone: func() {}, OnVersionRead: func() { readCount++ },
	}
	submit := func() {
		m.gateway.Receive(m.now, message.Message{Event: []*Submission{submission}})
		m.run(baseLatency, 0, 0)
	}
	respond := func(response schema.Response) {
		m.responder.Respond(m.started[len(m.started)-1].caller, response)
		m.run(baseLatency, 0, 0)
	}
	expectCounts := func(expectedReadCount, expectedRequestCount int) {
		t.Helper()
		if readCount != expectedReadCount || len(m.started) != expectedRequestCount {
			t.Fatalf("got %d calls of OnVersionRead and %d requests, expected %d and %d", readCount, len(m.started), expectedReadCount, expectedRequestCount)
		}
	}
	availability := schema.Response{Body: new(schema.Availability).Append(nil)}
	submit()
	respond(availability)
	expectCounts(1, 1)
	submit()
	respond(schema.Response{Code: schema.PreconditionFailed})
	respond(availability)
	expectCounts(2, 3)
	submission.IsCancelled.Store(true)
	submit()
	expectCounts(2, 3)
}

func TestConditionalPatchDoesNotWaitForItsClient(t *testing.T) {
	m := newQueueModel()
	request := schema.Request{Operation: schema.PatchSKU, Owner: []byte("tent"), Patch: schema.Patch{HasPrice: true, ExpectedVersions: []schema.Version{1}}}
	m.gateway.Receive(m.now, message.Message{Event: []*Submission{{
		Calls: []Call{{Request: request.Append(nil)}}, Timeout: DefaultTimeout, OnDone: func() {}, OnVersionRead: func() {},
	}}})
	m.run(baseLatency, 0, 0)
	m.responder.Respond(m.started[0].caller, schema.Response{Body: new(schema.Availability).Append(nil)})
	m.run(baseLatency, 0, 0)
	if len(m.started) != 2 {
		t.Fatalf("got %d requests, expected the read and the write", len(m.started))
	}
}

// A proxy that has lost its client's reset confirms every version read, so only the stall shows that the client may have left.
func TestStalledPatchIsNotRepeatedAfterConflict(t *testing.T) {
	for stall, expectedRequestCount := range map[time.Duration]int{300 * time.Millisecond: 3, 450 * time.Millisecond: 2} {
		m, isDone := newQueueModel(), false
		request := schema.Request{Operation: schema.PatchSKU, Owner: []byte("tent"), Patch: schema.Patch{HasPrice: true}}
		submission := &Submission{Calls: []Call{{Request: request.Append(nil)}}, Timeout: DefaultTimeout, OnDone: func() { isDone = true }, OnVersionRead: func() {}}
		for _, response := range []schema.Response{{Body: new(schema.Availability).Append(nil)}, {Code: schema.PreconditionFailed}} {
			m.gateway.Receive(m.now, message.Message{Event: []*Submission{submission}})
			m.run(stall, 0, 0)
			m.responder.Respond(m.started[len(m.started)-1].caller, response)
			m.run(baseLatency, 0, 0)
		}
		isDropped := isDone && submission.Calls[0].Response.Code == schema.Unavailable
		if len(m.started) != expectedRequestCount || isDropped != (expectedRequestCount == 2) {
			t.Errorf("after a stall of %v the patch has sent %d requests, expected %d, and has the response %+v", stall, len(m.started), expectedRequestCount, submission.Calls[0].Response)
		}
	}
}

// The second read can return the version of a patch that the client has sent after its timeout.
func TestPatchIsNotRepeatedAfterStalledRead(t *testing.T) {
	for _, c := range []struct {
		writeTime, readTime, queueTime time.Duration
		isDropped                      bool
	}{
		{readTime: 300 * time.Millisecond},
		{readTime: 450 * time.Millisecond, isDropped: true},
		{writeTime: 250 * time.Millisecond, readTime: 250 * time.Millisecond, isDropped: true},
		{readTime: 900 * time.Millisecond, queueTime: 800 * time.Millisecond},
		{readTime: 900 * time.Millisecond, queueTime: 300 * time.Millisecond, isDropped: true},
	} {
		m, isDone, readCount := newQueueModel(), false, 0
		request := schema.Request{Operation: schema.PatchSKU, Owner: []byte("tent"), Patch: schema.Patch{HasPrice: true}}
		submission := &Submission{
			Calls: []Call{{Request: request.Append(nil)}}, Timeout: DefaultTimeout, OnDone: func() { isDone = true }, OnVersionRead: func() { readCount++ },
		}
		respond := func(delay time.Duration, response schema.Response) {
			m.run(baseLatency+delay, 0, 0)
			m.responder.Respond(m.started[len(m.started)-1].caller, response)
			m.run(baseLatency, 0, 0)
		}
		m.gateway.Receive(m.now, message.Message{Event: []*Submission{submission}})
		respond(time.Second, schema.Response{Body: new(schema.Availability).Append(nil)})
		m.gateway.Receive(m.now, message.Message{Event: []*Submission{submission}})
		respond(c.writeTime, schema.Response{Code: schema.PreconditionFailed})
		respond(c.readTime, schema.Response{Body: (&schema.Availability{QueueTime: c.queueTime}).Append(nil)})
		if code := submission.Calls[0].Response.Code; isDone != c.isDropped || (code == schema.Unavailable) != c.isDropped || (readCount == 1) != c.isDropped {
			t.Errorf("%+v: got isDone=%v, the code %v and %d calls of OnVersionRead", c, isDone, code, readCount)
		}
	}
}
