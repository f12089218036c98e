package pacing

import (
	"testing"
	"time"
)

func TestIntervalFollowsLateTimers(t *testing.T) {
	var pacer DelayPacer
	for _, step := range []struct {
		count           int
		delay, expected time.Duration
	}{
		{1000, lateDelay, 0},
		{2, time.Minute, 0}, // A paused process is not short of CPU.
		{1, lateDelay + 1, intervalIncrease},
		{4, 0, 0}, // Four punctual timers cancel a late one.
		{1000, time.Second, maxInterval - 2*intervalIncrease},
		{int(maxInterval / intervalDecrease), 0, 0},
	} {
		for range step.count {
			pacer.Observe(step.delay)
		}
		if actual := pacer.GetInterval(); actual != step.expected {
			t.Fatalf("after %d delays of %v: expected the interval %v, got %v", step.count, step.delay, step.expected, actual)
		}
		if actual := pacer.GetEntryInterval(); actual < step.expected || actual > 2*step.expected || step.expected > maxInterval/2 && actual < maxInterval {
			t.Fatalf("at the interval %v: got the entry interval %v", step.expected, actual)
		}
	}
}
