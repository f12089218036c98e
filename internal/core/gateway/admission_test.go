package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestSlowBatchPausesAdmissionUnderOverloadOnly(t *testing.T) {
	now := time.Unix(1000, 0)
	for _, test := range []struct {
		shedAt                 time.Time
		pendingCount           int
		latency, expectedPause time.Duration
	}{
		{now, 1, overloadHorizon + 100*time.Millisecond, 200 * time.Millisecond},
		{now, 1, DefaultTimeout, maxPause},
		{now, 1, overloadHorizon, 0},
		{now, 2, DefaultTimeout, 0},
		{now.Add(-overloadMemory), 1, DefaultTimeout, 0},
	} {
		a := admission{baseCount: baseCountPerCore, bestLatency: baseLatency, shedAt: test.shedAt, pendingCount: test.pendingCount, pendingWriteCount: test.pendingCount}
		a.observeAnswer(now, test.latency, true)
		if end := now.Add(test.expectedPause); a.isFull(end) || test.expectedPause > 0 && !a.isFull(end.Add(-1)) {
			t.Errorf("%+v: the pause ends at %v", test, a.pausedUntil)
		}
	}
}

func TestStallAddsRoomOnlyAfterFastWrites(t *testing.T) {
	now := time.Unix(1000, 0)
	for _, test := range []struct {
		shedAt         time.Time
		latency        time.Duration
		isFullExpected bool
	}{{time.Time{}, baseLatency, false}, {time.Time{}, normalHorizon / 2, true}, {now, baseLatency, true}} {
		a := admission{baseCount: baseCountPerCore, bestLatency: baseLatency, shedAt: test.shedAt, updatedAt: now, recentCount: 1000, pendingCount: 2000}
		a.observeAnswer(now, test.latency, true)
		later := now.Add(normalHorizon)
		if a.advance(later); a.isFull(later) != test.isFullExpected {
			t.Errorf("%+v: the stall allowance is %.0f calls", test, a.stallCount)
		}
	}
}

func TestGroupRateAddsStallRoomOnlyAfterFailover(t *testing.T) {
	now := time.Unix(1000, 0)
	for _, isFailover := range []bool{false, true} {
		a := admission{baseCount: baseCountPerCore, updatedAt: now, progressAt: now, pendingCount: 10_000}
		a.expectTraffic(now, message.TrafficExpected{CallsPerSecond: 10_000, IsFailover: isFailover})
		later := now.Add(normalHorizon)
		if a.advance(later); a.isFull(later) == isFailover {
			t.Errorf("with IsFailover %t, the stall allowance is %.0f calls", isFailover, a.stallCount)
		}
	}
}

// followTimers calls Flush only when the gateway asks for it, until it is idle.
func (m *queueModel) followTimers() {
	for wakeAt := m.gateway.Flush(m.now); !wakeAt.IsZero(); wakeAt = m.gateway.Flush(m.now) {
		m.now = wakeAt
	}
}

func TestSaturationEndsWithoutTraffic(t *testing.T) {
	for name, saturate := range map[string]func(*queueModel){
		"unanswered calls": func(m *queueModel) { m.submitCheckouts(1000) },
		"pause":            func(m *queueModel) { m.gateway.groups[0].pausedUntil = m.now.Add(maxPause) },
	} {
		m := newQueueModel()
		saturate(m)
		if m.run(time.Millisecond, 1, 0); !m.gateway.IsSaturated() {
			t.Errorf("%s: IsSaturated is false while the only group is full", name)
		}
		if m.followTimers(); m.gateway.IsSaturated() {
			t.Errorf("%s: IsSaturated is true in an idle gateway", name)
		}
	}
}

func TestUnavailableGroupDoesNotSaturateNode(t *testing.T) {
	l := layout.New([]layout.Group{{Kind: layout.Order, EndSlot: 1}, {ID: 1, Kind: layout.Order, FirstSlot: 1, EndSlot: layout.SlotCount}}, 0)
	now := time.Unix(1000, 0)
	g := New(l, message.Outbox{Sender: senderFunc(func(message.Message) {})}, rand.New(rand.NewPCG(1, 1)), 1)
	g.groups[1].arrivalCount, g.arrivalCount = baseCountPerCore, baseCountPerCore
	for range baseCountPerCore + 1 {
		calls := []Call{{Request: []byte{byte(schema.Checkout)}}}
		g.Receive(now, message.Message{Event: []*Submission{{Calls: calls, Timeout: DefaultTimeout, OnDone: func() {}}}})
	}
	g.Flush(now)
	if g.Flush(now.Add(overloadMemory)); g.IsSaturated() {
		t.Error("IsSaturated is true because of a group that does not answer")
	}
}
