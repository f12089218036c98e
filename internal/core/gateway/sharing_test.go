package gateway

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (m *queueModel) newRead(operation schema.Operation, sku string) *Submission {
	request := schema.Request{Operation: operation, Owner: []byte(sku)}
	submission := &Submission{Calls: []Call{{Request: request.Append(nil)}}, Timeout: DefaultTimeout}
	submission.OnDone = func() { m.countsByCode[submission.Calls[0].Response.Code]++ }
	return submission
}

// sendEvent lets the leader start the calls.
func (m *queueModel) sendEvent(submissions ...*Submission) {
	m.gateway.Receive(m.now, message.Message{Event: submissions})
	m.run(time.Millisecond, 0, 0)
}

func TestOnlyEqualReadsOfOneEventShareACall(t *testing.T) {
	m := newQueueModel()
	reads := []*Submission{
		m.newRead(schema.GetRow, "tent"), m.newRead(schema.GetRow, "tent"), m.newRead(schema.GetRow, "mat"), m.newRead(schema.GetAvailability, "tent"),
		m.newRead(schema.GetRow, "tent"), m.newRead(schema.GetRow, "tent"), m.newRead(schema.GetRow, "tent"),
	}
	m.sendEvent(reads[:5]...)
	m.sendEvent(reads[5:]...)
	for i, started := range m.started {
		m.responder.Respond(started.caller, schema.Response{Body: []byte{byte(i)}})
	}
	m.responder.Flush(m.now)
	var callIndexes []byte
	for _, read := range reads {
		callIndexes = append(callIndexes, read.Calls[0].Response.Body...)
	}
	if expected := []byte{0, 0, 1, 2, 0, 3, 3}; !slices.Equal(callIndexes, expected) || m.countsByCode[schema.OK] != len(reads) {
		t.Errorf("the reads got the responses of the calls %v and completed as %v, expected %v", callIndexes, m.countsByCode, expected)
	}
}

func TestSharedReadEndsOnlyWhenAllClientsHaveCancelled(t *testing.T) {
	m := newQueueModel()
	reads := []*Submission{m.newRead(schema.GetRow, "tent"), m.newRead(schema.GetRow, "tent"), m.newRead(schema.GetRow, "tent")}
	m.sendEvent(reads...)
	for i, read := range reads {
		read.IsCancelled.Store(true)
		m.run(2*sweepInterval, 0, 0)
		if expected := (i + 1) / len(reads) * len(reads); m.countsByCode[schema.Unavailable] != expected {
			t.Fatalf("%v have completed after %d cancellations, expected %d", m.countsByCode, i+1, expected)
		}
	}
}

func TestSharedReadsTakeAndReturnCredit(t *testing.T) {
	m := newQueueModel()
	findExhaustingWork := func() (work admission.Work) {
		for step := admission.Work(1 << 30); step > 0; step /= 2 {
			if !m.gateway.IsShedding(admission.Read, 0, work+step) {
				work += step
			}
		}
		return work
	}
	initial, first := findExhaustingWork(), m.newRead(schema.GetRow, "tent")
	m.sendEvent(first, m.newRead(schema.GetRow, "tent"))
	if taken := initial - findExhaustingWork(); taken != 2*first.MeasureWork() {
		t.Errorf("two reads took %d credit, expected %d", taken, 2*first.MeasureWork())
	}
	if m.run(2*baseLatency, 0, 1); findExhaustingWork() != initial {
		t.Errorf("%d credit is left after the response, expected %d", findExhaustingWork(), initial)
	}
}
