package admission

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// linkModel answers each request after the latency that its operation had at its start.
type linkModel struct {
	*queueModel
	latencies map[schema.Operation]time.Duration
	answers   map[time.Time][]func()
}

const modelPageSize = 100 << 10

func newLinkModel(checkoutLatency, pageLatency time.Duration) *linkModel {
	latencies := map[schema.Operation]time.Duration{schema.Checkout: checkoutLatency, schema.ListOrders: pageLatency}
	m := &linkModel{newQueueModel(), latencies, map[time.Time][]func(){}}
	m.onStart = func(operation schema.Operation, ticket *Ticket) {
		at, size := m.now.Add(m.latencies[operation]), map[schema.Operation]int{schema.ListOrders: modelPageSize}[operation]
		m.answers[at] = append(m.answers[at], func() { ticket.Finish(size) })
	}
	return m
}

// runLoad takes rates per second. It returns the number of pages that have started.
func (m *linkModel) runLoad(duration time.Duration, checkoutRate, pageRate int) int {
	clear(m.started)
	for millisecond := range int(duration.Milliseconds()) {
		countDue := func(rate int) int { return (millisecond+1)*rate/1000 - millisecond*rate/1000 }
		for _, answer := range m.answers[m.now] {
			answer()
		}
		delete(m.answers, m.now)
		m.addRequests(testCheckout, countDue(checkoutRate))
		m.addRequests(schema.Request{Operation: schema.ListOrders, Owner: []byte("ann"), Limit: schema.DefaultPageSize}, countDue(pageRate))
		m.run(time.Millisecond)
	}
	return len(m.started[schema.ListOrders])
}

func TestRisingDemandAtConstantLatencyIsNoOverload(t *testing.T) {
	for latency := 40 * time.Millisecond; latency <= 240*time.Millisecond; latency += 20 * time.Millisecond {
		for _, peakRate := range []int{2000, 6000, 12_000} {
			m := newLinkModel(latency, 0)
			m.runLoad(3*time.Second+latency, 400, 0)
			if m.runLoad(time.Second, peakRate, 0); len(m.shedCodes) > 0 {
				t.Errorf("a rise to %d checkouts per second was shed at a latency of %v", peakRate, latency)
			}
		}
	}
}

// The leader completes 2,000 checkouts per second, in order, and its window has room for the excess.
func TestRisingDemandAtRisingLatencyIsOverload(t *testing.T) {
	const baseLatency, checkoutsPerMillisecond, peakRate = 40 * time.Millisecond, 2, 4000
	m := newLinkModel(baseLatency, 0)
	m.runLoad(3*time.Second, 1000, 0)
	for millisecond := 0; m.latencies[schema.Checkout] < ClientTimeout; millisecond++ {
		m.latencies[schema.Checkout] = baseLatency + time.Duration(millisecond*(peakRate/1000-checkoutsPerMillisecond)/checkoutsPerMillisecond)*time.Millisecond
		if m.runLoad(time.Millisecond, peakRate, 0); len(m.shedCodes) > 0 {
			return
		}
	}
	t.Errorf("nothing was shed at a latency of %v", m.latencies[schema.Checkout])
}

func TestLargePagesDoNotPauseForLatencyOfLink(t *testing.T) {
	for _, initialLatency := range []time.Duration{5 * time.Millisecond, 120 * time.Millisecond} {
		m := newLinkModel(initialLatency, 40*time.Millisecond)
		m.runLoad(time.Second, 1000, 20)
		m.latencies[schema.Checkout] = 120 * time.Millisecond
		m.runLoad(baseLifetime+2*time.Second, 1000, 20)
		if count := m.runLoad(5*time.Second, 1000, 20); count < 100 || len(m.shedCodes) > 0 {
			t.Errorf("after an initial latency of %v, %d of 100 pages have started, and the shed codes are %v", initialLatency, count, m.shedCodes)
		}
	}
}

// Each page takes 10 ms on a node that the checkouts need too, and they offer twice its capacity.
func TestLargePagesKeepPausingForLatencyThatTheyCause(t *testing.T) {
	const pageCost, stepDuration, stepCount, maxMeanBacklog = 10 * time.Millisecond, 5 * time.Millisecond, 12_000, 200 * time.Millisecond
	for _, linkLatency := range []time.Duration{5 * time.Millisecond, 60 * time.Millisecond} {
		m := newLinkModel(linkLatency, 2*time.Millisecond)
		m.runLoad(time.Second, 1000, 0)
		var backlog, backlogSum time.Duration
		for range stepCount {
			backlog = max(backlog+pageCost*time.Duration(m.runLoad(stepDuration, 1000, 200))-stepDuration, 0)
			m.latencies[schema.Checkout], backlogSum = linkLatency+backlog, backlogSum+backlog
		}
		if mean := backlogSum / stepCount; mean > maxMeanBacklog {
			t.Errorf("with a link latency of %v, pages add %v to a checkout, expected at most %v", linkLatency, mean, maxMeanBacklog)
		}
	}
}
