package admission

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// queueModel has a Queue whose requests are their operations, and never expire.
type queueModel struct {
	Queue[schema.Operation]
	now       time.Time
	started   map[schema.Operation][]*Ticket
	shedCodes map[schema.Operation]schema.Code
	// onStart may be nil.
	onStart func(schema.Operation, *Ticket)
}

func newQueueModel() *queueModel {
	m := &queueModel{now: time.Unix(1000, 0), started: map[schema.Operation][]*Ticket{}, shedCodes: map[schema.Operation]schema.Code{}}
	m.Start = func(_ time.Time, operation schema.Operation, ticket Ticket) {
		if m.started[operation] = append(m.started[operation], &ticket); m.onStart != nil {
			m.onStart(operation, &ticket)
		}
	}
	m.Shed = func(operation schema.Operation, code schema.Code) { m.shedCodes[operation] = code }
	m.DropIfExpired = func(time.Time, schema.Operation) bool { return false }
	return m
}

func (m *queueModel) addRequests(request schema.Request, count int) {
	encoded := request.Append(nil)
	for range count {
		m.Add(m.now, Classify(encoded, 1, MeasureWork(encoded)), encoded, request.Operation)
	}
}

func (m *queueModel) run(duration time.Duration) {
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(time.Millisecond) {
		m.Flush(m.now)
	}
}

var testCheckout = schema.Request{Operation: schema.Checkout}

func TestSlowRequestsKeepCountingUntilLaterOneCompletes(t *testing.T) {
	m := newQueueModel()
	m.addRequests(testCheckout, 20_000)
	m.run(rotationInterval / 2)
	windowCount := len(m.started[schema.Checkout])
	m.run(4 * rotationInterval)
	started := m.started[schema.Checkout]
	if len(started) > windowCount*11/10 {
		t.Fatalf("%d requests have started without a completion, expected about the window's %d", len(started), windowCount)
	}
	started[len(started)-1].Finish(0)
	if m.run(rotationInterval / 2); len(m.started[schema.Checkout]) < windowCount*19/10 {
		t.Errorf("%d requests have started after the first %d were overtaken", len(m.started[schema.Checkout]), windowCount)
	}
}

func TestLargeRefundsCountByTheirLinesAndDelayNoCheckout(t *testing.T) {
	m := newQueueModel()
	m.onStart = func(_ schema.Operation, ticket *Ticket) { ticket.SetHiddenWork(maxRecordWork) }
	for range 100 {
		m.addRequests(schema.Request{Operation: schema.Refund}, 100)
		m.addRequests(testCheckout, 1)
		m.run(time.Millisecond)
	}
	if refundCount, checkoutCount := len(m.started[schema.Refund]), len(m.started[schema.Checkout]); Work(refundCount) > minWindow/maxRecordWork || checkoutCount != 100 {
		t.Errorf("%d refunds and %d checkouts have started, expected at most %d and 100", refundCount, checkoutCount, minWindow/maxRecordWork)
	}
}

// A gateway answers schema.Overloaded with a limit on all requests of that Priority.
func TestShedRefundLimitsNoGateway(t *testing.T) {
	m := newQueueModel()
	m.addRequests(schema.Request{Operation: schema.Refund}, int(maxQueuedWork/requestWork))
	if code := m.shedCodes[schema.Refund]; code != schema.Throttled {
		t.Errorf("the excess has the code %v", code)
	}
}

func TestLargeResponsesStartFewPerStepAndDelayNoCheckout(t *testing.T) {
	for operation, responseSize := range map[schema.Operation]int{schema.ListOrders: schema.MaxPageBytes, schema.GetOrder: int(maxRecordWork)} {
		m := newQueueModel()
		m.onStart = func(_ schema.Operation, ticket *Ticket) { ticket.Finish(responseSize) }
		request := schema.Request{Operation: operation, Owner: []byte("ann"), Limit: schema.DefaultPageSize}
		m.addRequests(request, 1000)
		m.run(10 * time.Millisecond)
		clear(m.started)
		m.addRequests(request, 1000)
		m.addRequests(testCheckout, 1)
		m.run(time.Millisecond)
		if size := len(m.started[operation]) * responseSize; size == 0 || size > 2*schema.MaxPageBytes || len(m.started[schema.Checkout]) != 1 {
			t.Errorf("operation %d: one step has started responses of %d bytes and %d of 1 checkouts", operation, size, len(m.started[schema.Checkout]))
		}
	}
}
