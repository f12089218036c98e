package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	baseLatency = 10 * time.Millisecond
	leaderNode  = 1
)

type senderFunc func(message.Message)

func (f senderFunc) Send(m message.Message) { f(m) }

type startedRequest struct {
	caller    rpc.Caller
	startedAt time.Time
}

// queueModel is a gateway and one leader that answers the requests that it has started in order, at a limited rate, on
// a simulated clock.
type queueModel struct {
	gateway   *Gateway
	server    *rpc.Server
	responder *rpc.Responder
	now       time.Time
	latency   time.Duration
	started   []startedRequest
	isStarted map[uint64]bool
	// lastProbe is the caller of the latest schema.Ping, which run does not answer.
	lastProbe rpc.Caller
	// duplicatesResponses delivers each of the leader's messages twice.
	duplicatesResponses bool

	countsByCode                map[schema.Code]int
	maxLatency                  time.Duration
	earlyShedCount, resendCount int
}

func newQueueModel() *queueModel {
	m := &queueModel{now: time.Unix(1000, 0), latency: baseLatency, isStarted: map[uint64]bool{}, countsByCode: map[schema.Code]int{}}
	l := layout.New([]layout.Group{{Kind: layout.Order, EndSlot: layout.SlotCount, Members: [5]layout.NodeID{leaderNode}}}, 0)
	m.gateway = New(l, message.Outbox{Sender: senderFunc(func(sent message.Message) {
		if messageType, reader := sent.Open(); messageType == message.Requests {
			m.server.Receive(m.now, 0, &reader)
		}
	})}, rand.New(rand.NewPCG(1, 1)))
	m.responder = rpc.NewResponder(message.Outbox{
		Self: message.Address{Node: leaderNode, Port: message.GetGroupPort(0)}, Sender: senderFunc(func(sent message.Message) {
			m.gateway.Receive(m.now, sent)
			if m.duplicatesResponses {
				m.gateway.Receive(m.now, sent)
			}
		}),
	})
	m.server = rpc.NewServer(&l.Groups[0], m.responder, func(now time.Time, request rpc.Request) {
		if schema.PeekOperation(request.Body) == schema.Ping {
			if !request.Caller.IsResent {
				m.lastProbe = request.Caller
			}
			return
		}
		if m.isStarted[request.Caller.ID] {
			m.resendCount++
			request.Caller.Discard()
			return
		}
		m.isStarted[request.Caller.ID], m.started = true, append(m.started, startedRequest{request.Caller, now})
	})
	return m
}

func (m *queueModel) submitCheckouts(count int) *Submission {
	const typicalSize = 64
	submission, start := &Submission{Calls: make([]Call, count), Timeout: DefaultTimeout}, m.now
	for i := range submission.Calls {
		submission.Calls[i].Request = []byte{byte(schema.Checkout), typicalSize - 1: 0}
	}
	submission.OnDone = func() {
		for _, call := range submission.Calls {
			m.countsByCode[call.Response.Code]++
		}
		m.maxLatency = max(m.maxLatency, m.now.Sub(start))
	}
	if m.gateway.IsShedding(submission.getPriority(), 0, 0) {
		m.earlyShedCount += count
	}
	m.gateway.Receive(m.now, message.Message{Event: []*Submission{submission}})
	return submission
}

// run clears the counters and advances the clock. Rates are per millisecond.
func (m *queueModel) run(duration time.Duration, offeredRate, capacity int) {
	m.countsByCode, m.maxLatency, m.earlyShedCount, m.resendCount = map[schema.Code]int{}, 0, 0, 0
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(time.Millisecond) {
		for range offeredRate {
			m.submitCheckouts(1)
		}
		for i := 0; i < capacity && len(m.started) > 0 && m.now.Sub(m.started[0].startedAt) >= m.latency; i++ {
			m.responder.RespondCode(m.started[0].caller, schema.OK)
			m.started = m.started[1:]
		}
		m.gateway.Flush(m.now)
		m.gateway.StartRound(m.now)
		m.server.Flush(m.now)
		m.responder.Flush(m.now)
	}
}

func TestStallShedsNothingEvenWithRetries(t *testing.T) {
	type phase struct {
		duration              time.Duration
		offeredRate, capacity int
	}
	for _, stall := range []phase{{2 * time.Second, 15, 0}, {copyLifetime * 3 / 4, 40, 0}} {
		m := newQueueModel()
		m.run(time.Second, 5, 100)
		for _, phase := range []phase{stall, {time.Second, 5, 200}} {
			m.run(phase.duration, phase.offeredRate, phase.capacity)
			if m.countsByCode[schema.Overloaded] > 0 {
				t.Errorf("%d calls were shed in the phase %+v of the stall %+v", m.countsByCode[schema.Overloaded], phase, stall)
			}
		}
	}
}

func TestLongStallShedsOnArrivalAndLeavesNoBacklog(t *testing.T) {
	m := newQueueModel()
	m.run(time.Second, 5, 100)
	m.run(3*time.Second, 15, 0)
	m.run(time.Second, 15, 0)
	if m.earlyShedCount < 14_000 {
		t.Errorf("IsShedding predicted %d refusals of 15000 calls", m.earlyShedCount)
	}
	m.run(200*time.Millisecond, 15, 100)
	m.run(time.Second, 15, 100)
	if m.countsByCode[schema.Overloaded] > 0 || m.maxLatency > 2*baseLatency {
		t.Errorf("after the stall the results are %v and the longest wait is %v", m.countsByCode, m.maxLatency)
	}
}

func TestOverloadKeepsThroughputWhenLatencyExceedsServiceTime(t *testing.T) {
	m := newQueueModel()
	m.latency = 200 * time.Millisecond
	m.run(5*time.Second, 40, 4)
	m.run(2*time.Second, 40, 4)
	if m.countsByCode[schema.OK] < 7500 || m.maxLatency > 400*time.Millisecond {
		t.Errorf("at a capacity of 8000 the results are %v and the longest wait is %v", m.countsByCode, m.maxLatency)
	}
}

// The clients of a failover at a high rate give up their first attempts, and their retries must not get 429.
func TestAbandonedBacklogOfStallShedsNothing(t *testing.T) {
	m := newQueueModel()
	m.run(time.Second, 5, 100)
	var submissions []*Submission
	for range 20 {
		submissions = append(submissions, m.submitCheckouts(1000))
	}
	m.run(500*time.Millisecond, 0, 0)
	for _, submission := range submissions {
		submission.IsCancelled.Store(true)
	}
	m.run(50*time.Millisecond, 0, 0)
	m.run(time.Second, 50, 100)
	if m.countsByCode[schema.Overloaded] > 0 {
		t.Errorf("the results are %v", m.countsByCode)
	}
}

func TestTimeoutsLimitGatewayOnlyWithLateAnswers(t *testing.T) {
	for _, test := range []struct {
		checkoutInterval, capacity int
		isShedding                 bool
	}{{1, 0, false}, {1, 100, true}, {16, 100, false}} { // So few shoppers do not cause their own timeouts.
		m := newQueueModel()
		m.run(time.Second, 1, 100)
		submissions, isShedding := map[int]*Submission{}, false
		for millisecond := range 1500 {
			m.latency = time.Duration(900+millisecond) * time.Millisecond / 3 // The queue grows.
			if millisecond%test.checkoutInterval == 0 {
				submissions[millisecond] = m.submitCheckouts(1)
			}
			if submission := submissions[millisecond-500]; submission != nil {
				submission.IsCancelled.Store(true)
			}
			m.run(time.Millisecond, 0, test.capacity)
			isShedding = isShedding || m.gateway.IsShedding(admission.Write, 0, 0)
		}
		// A limit that does not bind yet would shed the next burst.
		if isLimited := len(m.gateway.limitedCredits) > 0; isShedding != test.isShedding || isLimited != test.isShedding {
			t.Errorf("%+v: IsShedding is %t, and isLimited %t", test, isShedding, isLimited)
		}
	}
}

func TestGreedyCustomerIsShedAlone(t *testing.T) {
	m := newQueueModel()
	greedyCounts := map[schema.Code]int{}
	request := (&schema.Request{Operation: schema.Checkout, Owner: []byte("greedy"), Key: []byte("key")}).Append(nil)
	for range 3000 {
		calls := slices.Repeat([]Call{{Request: request}}, 100)
		for i := range calls {
			onDone := func() { greedyCounts[calls[i].Response.Code]++ }
			m.gateway.Receive(m.now, message.Message{Event: []*Submission{{Calls: calls[i : i+1], Timeout: DefaultTimeout, OnDone: onDone}}})
		}
		m.run(time.Millisecond, 5, 50)
		if m.countsByCode[schema.Overloaded] > 0 || m.maxLatency > 50*time.Millisecond {
			t.Fatalf("other customers have the results %v and the longest wait %v", m.countsByCode, m.maxLatency)
		}
	}
	if len(greedyCounts) != 2 || greedyCounts[schema.OK] < 130_000 || greedyCounts[schema.Overloaded] < 160_000 {
		t.Errorf("the greedy customer has the results %v, expected the spare capacity and otherwise code overloaded", greedyCounts)
	}
}

func TestShrinkingBacklogIsNeitherShedNorSentAgain(t *testing.T) {
	m := newQueueModel()
	m.run(350*time.Millisecond, 90, 0)
	m.run(time.Second, 90, 100)
	if m.countsByCode[schema.Overloaded] > 0 || m.countsByCode[schema.OK] < 95_000 || m.resendCount > 1000 {
		t.Errorf("the results are %v, with %d resends", m.countsByCode, m.resendCount)
	}
}

func TestOverloadKeepsThroughputAndBoundsLatency(t *testing.T) {
	m := newQueueModel()
	m.run(time.Second, 5, 10)
	m.run(2*time.Second, 100, 10)
	if m.maxLatency > 500*time.Millisecond {
		t.Errorf("the longest wait at the start of the overload is %v", m.maxLatency)
	}
	m.run(3*time.Second, 100, 10)
	if m.countsByCode[schema.OK] < 29_700 || m.maxLatency > 150*time.Millisecond+baseLatency {
		t.Errorf("a lasting overload has the results %v and the longest wait %v", m.countsByCode, m.maxLatency)
	}
	if 100*m.earlyShedCount < 95*m.countsByCode[schema.Overloaded] {
		t.Errorf("IsShedding predicted %d of %d refusals", m.earlyShedCount, m.countsByCode[schema.Overloaded])
	}
	m.run(time.Second, 5, 10)
	m.run(time.Second, 5, 10)
	if m.countsByCode[schema.Overloaded] > 0 || m.maxLatency > 2*baseLatency || m.gateway.IsShedding(admission.Write, 0, 0) {
		t.Errorf("after the overload the results are %v and the longest wait is %v", m.countsByCode, m.maxLatency)
	}
}

func TestIdleGatewayAcceptsLargestBatch(t *testing.T) {
	m := newQueueModel()
	m.submitCheckouts(1000)
	m.run(time.Second, 0, 10)
	if m.countsByCode[schema.OK] != 1000 {
		t.Errorf("the results are %v, expected 1000 of code ok", m.countsByCode)
	}
}

func TestUnansweredCallTimesOut(t *testing.T) {
	m := newQueueModel()
	m.submitCheckouts(1)
	m.run(DefaultTimeout+time.Second, 0, 0)
	if m.countsByCode[schema.Unavailable] != 1 {
		t.Errorf("the results are %v, expected 1 of code unavailable", m.countsByCode)
	}
}

func TestCancelledCallLeavesQueueWithoutStarting(t *testing.T) {
	m := newQueueModel()
	m.submitCheckouts(1)
	m.run(time.Second, 0, 1) // The response tells the leader's clock.
	clear(m.isStarted)
	for range 10 {
		m.submitCheckouts(1000)
	}
	cancelled := m.submitCheckouts(1000)
	m.run(baseLatency, 0, 0)
	cancelled.IsCancelled.Store(true)
	m.run(copyLifetime, 0, 0)
	m.run(time.Second, 0, 100)
	if len(m.isStarted) != 10_000 || m.countsByCode[schema.OK] != 10_000 {
		t.Errorf("%d calls started with the results %v, expected the 10000 that were not cancelled", len(m.isStarted), m.countsByCode)
	}
}

func TestNewLeaderAcceptsItsGroupsBacklog(t *testing.T) {
	m := newQueueModel()
	for range 100 {
		m.submitCheckouts(100)
	}
	m.run(time.Second, 0, 100)
	if m.countsByCode[schema.OK] != 10_000 {
		t.Errorf("the results are %v, expected 10000 of code ok", m.countsByCode)
	}
}

func TestIsolatedNodeRefusesCallsToSilentGroupOnly(t *testing.T) {
	m := newQueueModel()
	m.gateway.Receive(m.now, message.Message{Event: message.IsolationChanged{IsIsolated: true}})
	m.run(time.Second, 5, 100)
	if m.countsByCode[schema.Unavailable] > 0 {
		t.Errorf("%d calls to a group that answers were refused", m.countsByCode[schema.Unavailable])
	}
	m.run(250*time.Millisecond, 5, 0)
	m.run(time.Second, 5, 0)
	if m.countsByCode[schema.Unavailable] != 5000 {
		t.Errorf("%d of 5000 calls to a silent group were refused", m.countsByCode[schema.Unavailable])
	}
	m.gateway.Receive(m.now, message.Message{Event: message.IsolationChanged{}})
	m.run(time.Second, 5, 100)
	if len(m.countsByCode) > 1 || m.countsByCode[schema.OK] < 5000 {
		t.Errorf("after the isolation the results are %v, expected only code ok", m.countsByCode)
	}
}

func TestBulkWorkPausesOnlyWhileShoppersAreSlow(t *testing.T) {
	countPages := func(shopperRate int) (pageCount int) {
		m, isPending := newQueueModel(), false
		m.latency = 50 * time.Millisecond
		request := (&schema.Request{Operation: schema.ListOrders, Limit: schema.MaxPageSize}).Append(nil)
		for range 3000 {
			if !isPending {
				isPending = true
				calls := []Call{{Request: request}}
				m.gateway.Receive(m.now, message.Message{Event: []*Submission{{Calls: calls, Timeout: DefaultTimeout, OnDone: func() {
					isPending = false
					if calls[0].Response.Code == schema.OK {
						pageCount++
					}
				}}}})
			}
			m.run(time.Millisecond, shopperRate, 100)
		}
		return pageCount
	}
	if aloneCount, sharedCount := countPages(0), countPages(5); aloneCount < 55 || sharedCount > aloneCount*2/3 || sharedCount < 10 {
		t.Errorf("%d pages were served without shoppers and %d with slow ones", aloneCount, sharedCount)
	}
}
