package gateway

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// A proxy cancels its readiness checks after 250 ms, and the leader answers them after 500 ms.
func TestLateAnswersToProbesShedNoCheckoutOfStall(t *testing.T) {
	m := newQueueModel()
	m.run(time.Second, 1, 100)
	ping := (&schema.Request{Operation: schema.Ping}).Append(nil)
	probes, pings := map[int]*Submission{}, map[int]rpc.Caller{}
	for millisecond := range 2000 {
		if millisecond%100 == 0 {
			probes[millisecond] = &Submission{Calls: []Call{{Request: ping}}, Timeout: DefaultTimeout, IsUrgent: true, OnDone: func() {}}
			m.gateway.Receive(m.now, message.Message{Event: []*Submission{probes[millisecond]}})
			m.run(time.Millisecond, 0, 0)
			pings[millisecond] = m.lastProbe
		}
		if probe := probes[millisecond-250]; probe != nil {
			probe.IsCancelled.Store(true)
		}
		if caller, exists := pings[millisecond*2/3-200]; exists {
			m.responder.RespondCode(caller, schema.OK)
		}
		if m.run(time.Millisecond, 1, 0); m.countsByCode[schema.Overloaded] > 0 {
			t.Fatalf("a checkout was shed %d ms after the start of the stall", millisecond)
		}
	}
}

func TestLinkThatBecomesSlowShedsNothing(t *testing.T) {
	for _, latency := range []time.Duration{550 * time.Millisecond, 800 * time.Millisecond, 950 * time.Millisecond} {
		m := newQueueModel()
		m.run(time.Second, 1, 100)
		m.latency = latency
		var submissions []*Submission
		for millisecond := range 5000 {
			submissions = append(submissions, m.submitCheckouts(1))
			if m.countsByCode[schema.Overloaded] > 0 {
				t.Fatalf("with the latency %v, a checkout was shed after %d ms", latency, millisecond)
			}
			if millisecond >= 500 {
				submissions[millisecond-500].IsCancelled.Store(true)
			}
			m.run(time.Millisecond, 0, 100)
		}
	}
}

// At 500 checkouts per second, no queue forms in front of the leader's window.
func TestSlowLinkWithVaryingDelayShedsNothing(t *testing.T) {
	for _, step := range []int{100, 280} {
		m := newQueueModel()
		m.run(time.Second, 1, 100)
		var submissions []*Submission
		for index := range 2500 {
			m.latency = time.Duration(600+index/500%2*step) * time.Millisecond
			submissions = append(submissions, m.submitCheckouts(1))
			if m.countsByCode[schema.Overloaded] > 0 {
				t.Fatalf("with steps of %d ms, a checkout was shed after %d ms", step, 2*index)
			}
			if index >= 250 {
				submissions[index-250].IsCancelled.Store(true)
			}
			m.run(2*time.Millisecond, 0, 100)
		}
	}
}

// The leader has the capacity for all checkouts. The link with one step is the control.
func TestLinkDelayThatRisesTwiceShedsCheckoutsAsExpected(t *testing.T) {
	countShed := func(stepCount int) (shedCount int) {
		m := newQueueModel()
		m.run(time.Second, 1, 100)
		var submissions []*Submission
		for index := range 2500 {
			m.latency = time.Duration(600+100*min(index/500, stepCount)) * time.Millisecond
			submissions = append(submissions, m.submitCheckouts(1))
			shedCount += m.countsByCode[schema.Overloaded]
			if index >= 250 {
				submissions[index-250].IsCancelled.Store(true)
			}
			m.run(2*time.Millisecond, 0, 100)
		}
		return shedCount
	}
	if shedCount := countShed(1); shedCount > 0 {
		t.Errorf("%d checkouts were shed with one step, expected 0", shedCount)
	}
	shedCount := countShed(2)
	knownissue.ExpectFailure(t, knownissue.Deterministic, shedCount > 0, "%d of 2500 checkouts were shed with two steps", shedCount)
}

func TestRisingDemandOnSlowLeaderShedsNothing(t *testing.T) {
	m := newQueueModel()
	m.latency = 400 * time.Millisecond
	for _, rate := range []int{1, 1, 2, 2} {
		if m.run(time.Second, rate, 100); m.countsByCode[schema.Overloaded] > 0 {
			t.Fatalf("at %d checkouts per millisecond, the results are %v", rate, m.countsByCode)
		}
	}
}
