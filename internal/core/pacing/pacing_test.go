package pacing

import (
	"testing"
	"time"
)

func TestIntervalFollowsTheRateOfTheLastWindow(t *testing.T) {
	pacer, now := newPacer(1000, 3000, time.Millisecond, 5*time.Millisecond), time.Unix(1_000_000, 0)
	pacer.Count(now, 0)
	for _, step := range []struct {
		elapsed  time.Duration
		count    int
		expected time.Duration
	}{
		{time.Second, 500, time.Millisecond},
		{time.Second, 2000, 3 * time.Millisecond},
		{window - 1, 0, 3 * time.Millisecond}, // The window has not ended.
		{1, 0, time.Millisecond},
		{minWindow - 1, 1_000_000, time.Millisecond},
		{1, 0, 5 * time.Millisecond}, // A step ends it early.
		{time.Minute, 1, time.Millisecond},
	} {
		now = now.Add(step.elapsed)
		if pacer.Count(now, step.count); pacer.GetInterval() != step.expected {
			t.Fatalf("count %d after %v: expected the interval %v, got %v", step.count, step.elapsed, step.expected, pacer.GetInterval())
		}
	}
}
