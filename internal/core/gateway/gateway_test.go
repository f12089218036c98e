package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const baseLatency = 10 * time.Millisecond

type senderFunc func(message.Message)

func (f senderFunc) Send(m message.Message) { f(m) }

type queuedRequest struct {
	caller     rpc.Caller
	receivedAt time.Time
}

// queueModel is a gateway and one group that answers in order, at a limited rate, on a simulated clock.
type queueModel struct {
	gateway   *Gateway
	responder *rpc.Responder
	now       time.Time
	queue     []queuedRequest
	isQueued  map[rpc.Caller]bool

	countsByCode map[schema.Code]int
	maxLatency   time.Duration
}

func newQueueModel() *queueModel {
	m := &queueModel{now: time.Unix(1000, 0), isQueued: map[rpc.Caller]bool{}, countsByCode: map[schema.Code]int{}}
	l := layout.New([]layout.Group{{Kind: layout.Order, EndSlot: layout.SlotCount}}, 0)
	m.gateway = New(l, message.Outbox{Sender: senderFunc(func(sent message.Message) {
		if messageType, reader := sent.Open(); messageType == message.Requests {
			for request := range rpc.ReadRequests(0, &reader) {
				caller := request.Caller
				if !m.isQueued[caller] {
					m.isQueued[caller], m.queue = true, append(m.queue, queuedRequest{caller, m.now})
				}
			}
		}
	})}, rand.New(rand.NewPCG(1, 1)), 1)
	m.responder = rpc.NewResponder(message.Outbox{Sender: senderFunc(func(sent message.Message) { m.gateway.Receive(m.now, sent) })})
	return m
}

func (m *queueModel) submitCheckouts(count int) {
	submission, start := &Submission{Calls: make([]Call, count), Timeout: DefaultTimeout}, m.now
	for i := range submission.Calls {
		submission.Calls[i].Request = []byte{byte(schema.Checkout)}
	}
	submission.OnDone = func() {
		m.countsByCode[submission.Calls[0].Response.Code] += count
		m.maxLatency = max(m.maxLatency, m.now.Sub(start))
	}
	m.gateway.Receive(m.now, message.Message{Event: []*Submission{submission}})
}

// run clears the counters and advances the clock. Rates are per millisecond.
func (m *queueModel) run(duration time.Duration, offeredRate, capacity int) {
	m.countsByCode, m.maxLatency = map[schema.Code]int{}, 0
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(time.Millisecond) {
		for range offeredRate {
			m.submitCheckouts(1)
		}
		for i := 0; i < capacity && len(m.queue) > 0 && m.now.Sub(m.queue[0].receivedAt) >= baseLatency; i++ {
			m.responder.RespondCode(m.queue[0].caller, schema.OK)
			m.queue = m.queue[1:]
		}
		m.responder.Flush(m.now)
		m.gateway.Flush(m.now)
	}
}

func TestStallShedsNothingEvenWithRetries(t *testing.T) {
	m := newQueueModel()
	m.run(time.Second, 5, 100)
	for _, phase := range []struct {
		duration              time.Duration
		offeredRate, capacity int
	}{{2 * time.Second, 15, 0}, {time.Second, 5, 200}} {
		if m.run(phase.duration, phase.offeredRate, phase.capacity); m.countsByCode[schema.Overloaded] > 0 {
			t.Errorf("%d calls were shed in the phase %+v", m.countsByCode[schema.Overloaded], phase)
		}
	}
}

func TestOverloadKeepsThroughputAndBoundsLatency(t *testing.T) {
	m := newQueueModel()
	m.run(time.Second, 5, 10)
	if m.run(2*time.Second, 100, 10); m.maxLatency > 500*time.Millisecond {
		t.Errorf("the longest wait at the start of the overload is %v", m.maxLatency)
	}
	if m.run(time.Second, 100, 10); m.countsByCode[schema.OK] < 9900 || m.maxLatency > overloadHorizon+baseLatency {
		t.Errorf("a lasting overload has the results %v and the longest wait %v", m.countsByCode, m.maxLatency)
	}
	if m.run(time.Millisecond, 100, 0); !m.gateway.IsSaturated() {
		t.Error("IsSaturated is false while the only group is full")
	}
	m.run(time.Second, 5, 10)
	if m.run(time.Second, 5, 10); m.countsByCode[schema.Overloaded] > 0 || m.maxLatency > 2*baseLatency || m.gateway.IsSaturated() {
		t.Errorf("after the overload the results are %v, the longest wait is %v and IsSaturated is %t", m.countsByCode, m.maxLatency, m.gateway.IsSaturated())
	}
}

func TestIdleGatewayAcceptsLargestBatch(t *testing.T) {
	m := newQueueModel()
	m.submitCheckouts(1000)
	if m.run(time.Second, 0, 10); m.countsByCode[schema.OK] != 1000 {
		t.Errorf("the results are %v, expected 1000 of code ok", m.countsByCode)
	}
}

func TestUnansweredCallTimesOut(t *testing.T) {
	m := newQueueModel()
	m.submitCheckouts(1)
	if m.run(DefaultTimeout+time.Second, 0, 0); m.countsByCode[schema.Unavailable] != 1 {
		t.Errorf("the results are %v, expected 1 of code unavailable", m.countsByCode)
	}
}

func TestNewLeaderAcceptsItsGroupsBacklog(t *testing.T) {
	m := newQueueModel()
	m.gateway.Receive(m.now, message.Message{Event: message.TrafficExpected{CallsPerSecond: 30_000, IsFailover: true}})
	for range 100 {
		m.submitCheckouts(100)
	}
	if m.run(time.Second, 0, 100); m.countsByCode[schema.OK] != 10_000 {
		t.Errorf("the results are %v, expected 10000 of code ok", m.countsByCode)
	}
}

func TestIsolatedNodeRefusesCallsToSilentGroupOnly(t *testing.T) {
	m := newQueueModel()
	m.gateway.Receive(m.now, message.Message{Event: message.IsolationChanged{IsIsolated: true}})
	if m.run(time.Second, 5, 100); m.countsByCode[schema.Overloaded] > 0 {
		t.Errorf("%d calls to a group that answers were refused", m.countsByCode[schema.Overloaded])
	}
	m.run(firstResendDelay+time.Millisecond, 5, 0)
	if m.run(time.Second, 5, 0); m.countsByCode[schema.Overloaded] != 5000 {
		t.Errorf("%d of 5000 calls to a silent group were refused", m.countsByCode[schema.Overloaded])
	}
	m.gateway.Receive(m.now, message.Message{Event: message.IsolationChanged{}})
	if m.run(time.Second, 5, 100); m.countsByCode[schema.Overloaded] > 0 || m.countsByCode[schema.OK] < 5000 {
		t.Errorf("after the isolation the results are %v, expected only code ok", m.countsByCode)
	}
}
