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
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

const healthyGroup, stalledGroup = 0, 1

// otherNode has another gateway, whose responses the model discards.
const otherNode = 3

type delayedMessage struct {
	message.Message
	arrivesAt time.Time
}

// twoGroupModel is a gateway with two leaders, of which that of stalledGroup answers nothing that it starts while isStalled.
type twoGroupModel struct {
	gateway    *Gateway
	servers    [2]*rpc.Server
	responders [2]*rpc.Responder
	now        time.Time
	linkDelay  time.Duration
	// stalledGroupDelay is added to each request for stalledGroup, which lets later messages pass it.
	stalledGroupDelay time.Duration
	inFlight          []delayedMessage
	isStalled         bool
	lastStalledCaller rpc.Caller
	// probeResponse, unless it is nil, answers each schema.Ping, also while isStalled.
	probeResponse *schema.Response
	// suspendsCalls means that the unanswered calls wait for a row, outside the leader's window.
	suspendsCalls bool
	// stallsBothGroups extends isStalled to healthyGroup.
	stallsBothGroups bool
}

func newTwoGroupModel() *twoGroupModel {
	m := &twoGroupModel{now: time.Unix(1000, 0), isStalled: true}
	l := layout.New([]layout.Group{
		{Kind: layout.Order, EndSlot: 1, Members: [5]layout.NodeID{1}},
		{ID: 1, Kind: layout.Order, FirstSlot: 1, EndSlot: layout.SlotCount, Members: [5]layout.NodeID{2}},
	}, 0)
	sender := senderFunc(func(sent message.Message) {
		arrivesAt := m.now.Add(m.linkDelay)
		if sent.To.Port == message.GetGroupPort(stalledGroup) {
			arrivesAt = arrivesAt.Add(m.stalledGroupDelay)
		}
		m.inFlight = append(m.inFlight, delayedMessage{sent, arrivesAt})
		slices.SortStableFunc(m.inFlight, func(a, b delayedMessage) int { return a.arrivesAt.Compare(b.arrivesAt) })
	})
	m.gateway = New(l, message.Outbox{Sender: sender}, rand.New(rand.NewPCG(1, 1)))
	for i := range m.servers {
		group := &l.Groups[i]
		m.responders[i] = rpc.NewResponder(message.Outbox{Self: message.Address{Node: group.Members[0], Port: message.GetGroupPort(group.ID)}, Sender: sender})
		m.servers[i] = rpc.NewServer(group, m.responders[i], func(_ time.Time, request rpc.Request) {
			if m.probeResponse != nil && schema.PeekOperation(request.Body) == schema.Ping {
				m.responders[i].Respond(request.Caller, *m.probeResponse)
				m.responders[i].Respond(request.Caller, *m.probeResponse) // A leader answers each copy.
			} else if i == healthyGroup && !m.stallsBothGroups || !m.isStalled {
				m.responders[i].RespondCode(request.Caller, schema.OK)
			} else {
				if m.suspendsCalls {
					request.Caller.Suspend()
				}
				m.lastStalledCaller = request.Caller
			}
		})
	}
	return m
}

func (m *twoGroupModel) run(duration time.Duration) {
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(time.Millisecond) {
		for len(m.inFlight) > 0 && !m.now.Before(m.inFlight[0].arrivesAt) {
			sent := m.inFlight[0].Message
			m.inFlight = m.inFlight[1:]
			switch messageType, reader := sent.Open(); messageType {
			case message.Requests:
				m.servers[sent.To.Node-1].Receive(m.now, 0, &reader)
			case message.Responses:
				if sent.To.Node != otherNode {
					m.gateway.Receive(m.now, sent)
				}
			}
		}
		m.gateway.Flush(m.now)
		m.gateway.StartRound(m.now)
		for i, server := range m.servers {
			server.Flush(m.now)
			m.responders[i].Flush(m.now)
		}
	}
}

// submit sends request once to each of groups. A call has the code schema.NotLeader until it completes.
func (m *twoGroupModel) submit(request schema.Request, groups ...layout.GroupID) *Submission {
	submission, encoded := &Submission{Timeout: DefaultTimeout, OnDone: func() {}}, request.Append(nil)
	for _, group := range groups {
		submission.Calls = append(submission.Calls, Call{Group: group, Request: encoded, Response: schema.Response{Code: schema.NotLeader}})
	}
	m.gateway.Receive(m.now, message.Message{Event: []*Submission{submission}})
	return submission
}

var emptyCheckout = schema.Request{Operation: schema.Checkout}

func TestOutageOfOneGroupShedsNoRequestOfAnother(t *testing.T) {
	for name, test := range map[string]struct {
		request   schema.Request
		callCount int
	}{"batches": {emptyCheckout, 100}, "lists": {schema.Request{Operation: schema.ListCharges, Limit: 1000}, 1}} {
		m := newTwoGroupModel()
		for step := range 1500 {
			m.submit(test.request, slices.Repeat([]layout.GroupID{stalledGroup}, test.callCount)...)
			healthy := m.submit(test.request, slices.Repeat([]layout.GroupID{healthyGroup}, test.callCount)...)
			m.run(10 * time.Millisecond)
			if code := healthy.Calls[0].Response.Code; code != schema.OK {
				t.Errorf("%s: request %d for the healthy group has the code %v", name, step, code)
				break
			}
		}
	}
}

// startOtherCalls sends checkouts to stalledGroup from otherNode.
func (m *twoGroupModel) startOtherCalls(count int) {
	sender := senderFunc(func(sent message.Message) {
		_, reader := sent.Open()
		m.servers[stalledGroup].Receive(m.now, otherNode, &reader)
	})
	requester := rpc.NewRequester(message.Outbox{Self: message.Address{Node: otherNode}, Sender: sender}, rand.New(rand.NewPCG(2, 2)))
	request := rpc.Request{Group: stalledGroup, Priority: admission.Write, Deadline: rpc.NewTimestamp(m.now.Add(copyLifetime)), Body: emptyCheckout.Append(nil)}
	for range count {
		requester.Request(message.Address{Port: message.GetGroupPort(stalledGroup)}, request)
	}
	requester.Flush()
}

// The leader sheds because of other gateways' calls, so this gateway has not seen any call fail.
func TestRefusalsOfGroupInOutageShedNoBatchOfAnother(t *testing.T) {
	m := newTwoGroupModel()
	for range 300 {
		m.startOtherCalls(100)
		m.run(10 * time.Millisecond)
	}
	var refusedCounts [2]int
	for range 200 {
		m.startOtherCalls(100)
		for _, group := range []layout.GroupID{stalledGroup, healthyGroup} {
			batch := m.submit(emptyCheckout, group, group)
			m.run(5 * time.Millisecond)
			if batch.Calls[0].Response.Code == schema.Overloaded {
				refusedCounts[group]++
			}
		}
	}
	if refusedCounts[stalledGroup] == 0 || refusedCounts[healthyGroup] > 0 {
		t.Errorf("of 200 batches each, the stalled group refused %d and the healthy one %d, expected some and none", refusedCounts[stalledGroup], refusedCounts[healthyGroup])
	}
}

func TestRefusalOfAvailableGroupLimitsSharedCredit(t *testing.T) {
	for _, reachesParticipants := range []bool{true, false} {
		m := newTwoGroupModel()
		m.isStalled = false
		m.servers[stalledGroup].SetReachesParticipants(true)
		m.submit(emptyCheckout, stalledGroup, stalledGroup)
		m.run(10 * time.Millisecond)
		m.isStalled = true
		m.servers[stalledGroup].SetReachesParticipants(reachesParticipants)
		m.submit(emptyCheckout, stalledGroup, stalledGroup)
		m.run(10 * time.Millisecond)
		m.responders[stalledGroup].RespondCode(m.lastStalledCaller, schema.Overloaded)
		m.run(10 * time.Millisecond)
		if !slices.Contains(m.gateway.limitedCredits, m.gateway.getCredit(admission.Batch, 0)) {
			t.Errorf("with reachesParticipants %t, the shared credit has no limit", reachesParticipants)
		}
	}
}

func TestBatchWaitsAtStartOfOutageAsExpected(t *testing.T) {
	m := newTwoGroupModel()
	batch := m.submit(emptyCheckout, healthyGroup, stalledGroup)
	m.run(admission.ClientTimeout)
	if code := batch.Calls[0].Response.Code; code != schema.OK {
		t.Fatalf("the healthy group's item has the code %v", code)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, batch.remainingCount > 0, "a batch with a committed item is unanswered after %v", admission.ClientTimeout)
}

func TestBatchDoesNotWaitForGroupInOutage(t *testing.T) {
	const clientTimeout = 500 * time.Millisecond
	m := newTwoGroupModel()
	for step := range 12 {
		batch := m.submit(emptyCheckout, healthyGroup, stalledGroup)
		m.run(clientTimeout)
		// A stall of 2 s is no outage.
		if isAnswered := batch.remainingCount == 0; step < 4 && isAnswered || step >= 6 && !isAnswered {
			t.Errorf("batch %d has the responses %+v after %v", step, batch.Calls, clientTimeout)
		}
		batch.IsCancelled.Store(true)
	}
	retry := m.submit(emptyCheckout, stalledGroup, stalledGroup)
	m.run(clientTimeout)
	m.isStalled = false
	m.run(clientTimeout)
	if retry.Calls[0].Response.Code != schema.OK || retry.Calls[1].Response.Code != schema.OK {
		t.Errorf("a batch without a healthy item has the responses %+v, expected it to wait", retry.Calls)
	}
}

func TestPartialAnswerOfBatchPrecedesResendByProxy(t *testing.T) {
	const proxyTimeout, linkDelay = 250 * time.Millisecond, 2 * time.Millisecond
	m := newTwoGroupModel()
	m.linkDelay = linkDelay
	answeredCount := 0
	for range 40 {
		batch := m.submit(emptyCheckout, healthyGroup, stalledGroup)
		m.run(proxyTimeout - 2*linkDelay)
		if batch.remainingCount == 0 {
			answeredCount++
		}
		batch.IsCancelled.Store(true)
		m.run(proxyTimeout)
	}
	if answeredCount < 25 {
		t.Errorf("%d of 40 batches were answered in time, expected all but those that detect and confirm the outage", answeredCount)
	}
}

func TestShortTimeoutsLastAsLongAsTheOutage(t *testing.T) {
	const clientTimeout = 500 * time.Millisecond
	m := newTwoGroupModel()
	m.isStalled, m.stalledGroupDelay = false, 350*time.Millisecond
	// countBatches sends batches for duration, and counts those that were unanswered and those whose distant item committed.
	countBatches := func(duration time.Duration) (unansweredCount, committedCount int) {
		for range duration / clientTimeout {
			batch := m.submit(emptyCheckout, healthyGroup, stalledGroup)
			m.run(clientTimeout)
			if batch.remainingCount > 0 {
				unansweredCount++
			} else if batch.Calls[1].Response.Code == schema.OK {
				committedCount++
			}
			batch.IsCancelled.Store(true)
		}
		return unansweredCount, committedCount
	}
	countBatches(time.Second)
	m.isStalled = true
	countBatches(5 * time.Second)
	if unansweredCount, _ := countBatches(30 * time.Second); unansweredCount > 8 {
		t.Errorf("%d of 60 batches waited for the group in an outage, expected at most one in 4 s", unansweredCount)
	}
	m.isStalled = false
	countBatches(11 * time.Second)
	if _, committedCount := countBatches(5 * time.Second); committedCount != 10 {
		t.Errorf("%d of 10 items committed after the outage", committedCount)
	}
}

func TestOneLongWaitShortensLaterBatchesOnlyIfParticipantIsUnreachable(t *testing.T) {
	for reachesParticipants, expectedCode := range map[bool]schema.Code{true: schema.OK, false: schema.Unavailable} {
		m := newTwoGroupModel()
		m.servers[stalledGroup].SetReachesParticipants(reachesParticipants)
		m.submit(emptyCheckout, healthyGroup, stalledGroup)
		m.run(3 * time.Second)
		m.isStalled, m.stalledGroupDelay = false, 350*time.Millisecond
		slow := m.submit(emptyCheckout, healthyGroup, stalledGroup)
		m.run(10 * time.Millisecond)
		m.stalledGroupDelay = 0
		m.submit(emptyCheckout, healthyGroup, stalledGroup)
		m.run(10 * time.Millisecond)
		m.stalledGroupDelay = 350 * time.Millisecond
		m.run(500 * time.Millisecond)
		if code := slow.Calls[1].Response.Code; code != expectedCode {
			t.Errorf("with reachesParticipants %t, the slow item has the code %v", reachesParticipants, code)
		}
	}
}

// The gateway has no other write for the group.
func TestOneLongWaitShortensLaterBatches(t *testing.T) {
	for unreachableGroups, expectedCode := range map[string]schema.Code{"": schema.OK, "\x02": schema.Unavailable} {
		m := newTwoGroupModel()
		m.servers[stalledGroup].SetReachesParticipants(unreachableGroups == "")
		m.probeResponse = &schema.Response{Body: []byte(unreachableGroups)}
		m.submit(emptyCheckout, healthyGroup, stalledGroup)
		m.run(3 * time.Second)
		m.isStalled, m.stalledGroupDelay = false, 350*time.Millisecond
		batch := m.submit(emptyCheckout, healthyGroup, stalledGroup)
		m.run(500 * time.Millisecond)
		if code := batch.Calls[1].Response.Code; code != expectedCode {
			t.Errorf("with the unreachable groups %q, the slow item has the code %v, expected %v", unreachableGroups, code, expectedCode)
		}
	}
}

func TestCallsCompleteWhenRoundTripExceedsCopyLifetime(t *testing.T) {
	for _, roundTrip := range []time.Duration{1100 * time.Millisecond, 2 * time.Second} {
		m := newTwoGroupModel()
		m.linkDelay = roundTrip / 2
		for i := range 3 {
			submission := m.submit(emptyCheckout, healthyGroup)
			m.run(DefaultTimeout)
			if code := submission.Calls[0].Response.Code; code != schema.OK {
				t.Errorf("with a round trip of %v call %d has the code %v", roundTrip, i, code)
			}
		}
	}
}

func TestDistantGroupCommitsBatchItemsRightAfterOutage(t *testing.T) {
	m := newTwoGroupModel()
	m.stalledGroupDelay = 350 * time.Millisecond
	sendBatches := func(count int) (batches []*Submission) {
		for range count {
			batches = append(batches, m.submit(emptyCheckout, healthyGroup, stalledGroup))
			m.run(100 * time.Millisecond)
		}
		return batches
	}
	sendBatches(120)
	m.isStalled, m.probeResponse = false, &schema.Response{}
	m.servers[stalledGroup].SetReachesParticipants(true)
	sendBatches(5)
	batches := sendBatches(50)
	m.run(time.Second)
	for i, batch := range batches {
		if code := batch.Calls[1].Response.Code; code != schema.OK {
			t.Errorf("the distant item of batch %d after the outage has the code %v", i, code)
		}
	}
}

func TestBatchesOfGroupInOutageNeitherFloodNorExhaustSharedCredit(t *testing.T) {
	const stepDuration = 10 * time.Millisecond
	m := newTwoGroupModel()
	checkout := schema.Request{Operation: schema.Checkout, Key: make([]byte, 1000)} // 10 MB/s would exhaust the credit within 5 s.
	for elapsed := time.Duration(0); elapsed < 12*time.Second; elapsed += stepDuration {
		isFlooded := m.gateway.IsFlooded(0)
		if elapsed == time.Second && !isFlooded || elapsed > admission.MaxStallDuration+100*time.Millisecond && isFlooded {
			t.Fatalf("IsFlooded is %t after %v", isFlooded, elapsed)
		}
		if !isFlooded {
			stalled := m.submit(checkout, slices.Repeat([]layout.GroupID{stalledGroup}, 100)...)
			if elapsed < admission.MaxStallDuration && stalled.remainingCount == 0 {
				t.Fatalf("a stall of %v refused a batch", elapsed)
			}
		}
		healthy := m.submit(emptyCheckout, healthyGroup, healthyGroup)
		m.run(stepDuration)
		if code := healthy.Calls[0].Response.Code; code != schema.OK {
			t.Fatalf("after %v the healthy group's batch has the code %v", elapsed, code)
		}
		if work := m.gateway.getCredit(admission.Batch, 0).GetPendingWork(); work > maxOutageBatchWork+admission.MaxBatchWork {
			t.Fatalf("after %v the pending work is %d", elapsed, work)
		}
	}
}

// A group that misses one inventory group has an outage too, although only a few of its items wait.
func TestOutageBoundRefusesNoItemsOfGroupBelowItsShare(t *testing.T) {
	m := newTwoGroupModel()
	m.stallsBothGroups = true
	checkout := schema.Request{Operation: schema.Checkout, Key: make([]byte, 200)}
	refusedCounts := map[layout.GroupID]int{}
	submitBatch := func(group layout.GroupID, itemCount int) {
		if m.submit(checkout, slices.Repeat([]layout.GroupID{group}, itemCount)...).remainingCount == 0 {
			refusedCounts[group]++
		}
	}
	for step := range 800 {
		if submitBatch(stalledGroup, 100); step%10 == 0 {
			submitBatch(healthyGroup, 2)
		}
		m.run(10 * time.Millisecond)
	}
	if refusedCounts[stalledGroup] == 0 || refusedCounts[healthyGroup] != 0 {
		t.Errorf("the refused batches by group are %v, expected only some of group %d", refusedCounts, stalledGroup)
	}
}

// sendLists sends one of a customer's lists to stalledGroup every 5 ms.
func (m *twoGroupModel) sendLists(count int) (lists []*Submission) {
	for range count {
		lists = append(lists, m.submit(schema.Request{Operation: schema.ListOrders, Owner: []byte("ann"), Limit: schema.DefaultPageSize}, stalledGroup))
		m.run(5 * time.Millisecond)
	}
	return lists
}

func TestFewListsWaitForSilentGroup(t *testing.T) {
	m := newTwoGroupModel()
	m.stalledGroupDelay = time.Hour
	if m.sendLists(480); m.gateway.CountPending() != 480 {
		t.Fatalf("%d of 480 lists are pending after a stall of 2.4 s", m.gateway.CountPending())
	}
	for step := range 50 {
		if m.sendLists(40); m.gateway.CountPending() > 100 {
			t.Fatalf("%d lists are pending in step %d of the outage, expected at most 100", m.gateway.CountPending(), step)
		}
	}
}

func TestListsKeepWaitingAtGroupThatAnswersOtherCalls(t *testing.T) {
	m := newTwoGroupModel()
	m.probeResponse, m.suspendsCalls = &schema.Response{}, true
	var lists []*Submission
	for range 9 {
		m.submit(schema.Request{Operation: schema.Ping}, stalledGroup)
		lists = append(lists, m.sendLists(8)...)
		m.run(450 * time.Millisecond)
	}
	if pendingCount := m.gateway.CountPending(); pendingCount != int64(len(lists)) {
		t.Errorf("%d of %d lists are pending", pendingCount, len(lists))
	}
}

func TestListsOfDistantGroupSucceedAfterOutage(t *testing.T) {
	m := newTwoGroupModel()
	m.stalledGroupDelay = 350 * time.Millisecond
	m.sendLists(2000)
	m.isStalled = false
	m.sendLists(200)
	lists := m.sendLists(200)
	m.run(time.Second)
	for i, list := range lists {
		if code := list.Calls[0].Response.Code; code != schema.OK {
			t.Fatalf("list %d after the outage has the code %v", i, code)
		}
	}
}
