package liveness

import (
	"testing"
	"time"
)

// runIterations gives a loadMeter one tick for each iteration of a loop.
func runIterations(m *loadMeter, count int, duration, cpuTime, runQueueWait time.Duration) {
	if m.iteratedAt.IsZero() {
		m.observeIteration(time.Unix(1, 0), func() time.Duration { return 0 })
	}
	for range count {
		m.observeIteration(m.iteratedAt.Add(duration), func() time.Duration { return m.cpuTime + cpuTime })
		m.endTick(duration, runQueueWait)
	}
}

func TestOnlyOwnWorkEarnsLoadAllowance(t *testing.T) {
	const iteration = 100 * time.Millisecond
	for name, c := range map[string]struct {
		cpuTime, runQueueWait time.Duration
		isAllowed             bool
	}{
		"saturated":      {iteration, 0, true},
		"shared cores":   {iteration / 5, iteration * 4 / 5, true},
		"fifth of a CPU": {iteration / 5, 0, false},
		"paused":         {0, 0, false},
	} {
		var m loadMeter
		runIterations(&m, 3, iteration, c.cpuTime, c.runQueueWait)
		if (c.isAllowed && m.allowance < 4*iteration) || (!c.isAllowed && m.allowance > 0) {
			t.Errorf("%s: the allowance is %v after iterations of %v", name, m.allowance, iteration)
		}
	}
}

func TestOnlyRepeatedStopsExceedMarginOfExternalDelay(t *testing.T) {
	const iteration = 100 * time.Millisecond
	for name, c := range map[string]struct {
		count                           int
		duration, cpuTime, runQueueWait time.Duration
		isExcessive                     bool
	}{
		"idle":           {100, TickInterval, 0, 0, false},
		"saturated":      {100, iteration, iteration, 0, false},
		"shared cores":   {100, iteration, iteration / 5, iteration * 4 / 5, false},
		"one pause":      {1, time.Minute, 0, 0, false},
		"fifth of a CPU": {4, iteration, iteration / 5, 0, true},
	} {
		var m loadMeter
		runIterations(&m, c.count, c.duration, c.cpuTime, c.runQueueWait)
		if delay := time.Duration(m.stoppedShare * float64(fullStopDelay)); (delay > externalDelayMargin) != c.isExcessive {
			t.Errorf("%s: the delay is %v, against a margin of %v", name, delay, externalDelayMargin)
		}
	}
}

func TestLoadAllowanceIsBoundedAndEndsWithLoad(t *testing.T) {
	var m loadMeter
	runIterations(&m, 10, 5*time.Second, 5*time.Second, 0)
	if m.allowance != maxAllowance {
		t.Errorf("the allowance is %v, expected %v", m.allowance, maxAllowance)
	}
	runIterations(&m, int(2*maxAllowance/TickInterval), TickInterval, time.Millisecond, 0)
	if m.allowance != 0 {
		t.Errorf("the allowance of an idle node is %v, expected 0", m.allowance)
	}
}
