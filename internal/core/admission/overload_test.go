package admission

import (
	"testing"
	"time"
)

// leaderModel feeds a detector one interval at a time. Work is in percent of the usual arrivals of an interval.
type leaderModel struct {
	overloadDetector
	now        time.Time
	queuedWork Work
}

const modelInterval = serviceTime / 2

func newBusyLeaderModel() *leaderModel {
	m := &leaderModel{now: time.Unix(1000, 0)}
	for range 100 {
		m.runInterval(100, 100)
	}
	return m
}

func (m *leaderModel) runInterval(arrivedPercent, completedPercent Work) (isOverloaded bool) {
	const workPerPercent = 4 << 10
	m.now = m.now.Add(modelInterval)
	m.arrivedWork += arrivedPercent * workPerPercent
	m.queuedWork += (arrivedPercent - completedPercent) * workPerPercent
	m.observe(m.now, serviceTime, completedPercent*workPerPercent, m.queuedWork)
	return m.isOverloaded(m.now)
}

// A pause of 200 ms leaves its arrivals in the sockets. Completions resume slowly while the node reads them.
func TestBacklogOfShortPauseIsNoOverload(t *testing.T) {
	m := newBusyLeaderModel()
	m.now = m.now.Add(4 * modelInterval)
	for index, completedPercent := range []Work{40, 60, 70, 80} {
		if m.runInterval(200, completedPercent) {
			t.Fatalf("interval %d after the pause counts as an overload", index)
		}
	}
}

// A zone's loss replaces the order leader, which then waits for the new inventory leader. Its usual demand is still low.
func TestRetriesAfterStallOfNewLeaderAreNoOverload(t *testing.T) {
	m := &leaderModel{now: time.Unix(1000, 0)}
	m.runInterval(10, 10)
	m.now = m.now.Add(ClientTimeout - modelInterval - 10*time.Millisecond)
	m.runInterval(10, 10)
	for index := range 12 {
		if m.runInterval(100, 50) {
			t.Fatalf("interval %d after the stall counts as an overload", index)
		}
	}
	for range 12 {
		if m.runInterval(100, 50) {
			return
		}
	}
	t.Errorf("a queue of %d is no overload", m.queuedWork)
}

func TestThreefoldDemandIsOverloadWithin250Milliseconds(t *testing.T) {
	m := newBusyLeaderModel()
	for range 250 * time.Millisecond / modelInterval {
		if m.runInterval(300, 100) {
			return
		}
	}
	t.Errorf("a queue of %d is no overload", m.queuedWork)
}

func TestGrowingQueueIsOverloadDespiteBurstsOfCompletions(t *testing.T) {
	m := newBusyLeaderModel()
	for index := range 20 {
		if m.runInterval(150, []Work{40, 160}[index%2]) {
			return
		}
	}
	t.Errorf("a queue of %d is no overload", m.queuedWork)
}

// A starved leader's window holds all arrivals until their clients have left.
func TestSteepGrowthOfStartedWorkIsOverloadWithoutQueue(t *testing.T) {
	const usualWork = 8 << 10
	d, now := overloadDetector{startedWork: 2 * usualWork}, time.Unix(1000, 0)
	runInterval := func(arrivedWork Work) {
		now, d.arrivedWork = now.Add(modelInterval), arrivedWork
		d.hasLatencyRisen = arrivedWork > usualWork
		d.startedWork += arrivedWork - usualWork
		d.observe(now, serviceTime, usualWork, 0)
	}
	for range 100 {
		runInterval(usualWork)
	}
	for range 4 {
		runInterval(3 * usualWork)
	}
	if !d.isOverloaded(now) {
		t.Errorf("a started work of %d is no overload", d.startedWork)
	}
}

func TestCapacityBelowSteadyDemandIsOverloadWithinOneSecond(t *testing.T) {
	m := newBusyLeaderModel()
	for range time.Second / modelInterval {
		if m.runInterval(100, 70) {
			return
		}
	}
	t.Errorf("a queue of %d is no overload", m.queuedWork)
}
