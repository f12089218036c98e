package message

import (
	"testing"
	"time"
)

func countOverlappingRounds(p *Pipeline, now time.Time) int {
	count := 1
	for p.GetRoundDeadline(now, count).Before(now.Add(RoundTimeout)) {
		count++
	}
	return count
}

func TestDistanceAddsOverlappingRoundsAndLoadRemovesThem(t *testing.T) {
	var p Pipeline
	now := time.Unix(1, 0)
	if deadline := p.GetRoundDeadline(now, 0); !deadline.IsZero() || countOverlappingRounds(&p, now) != 1 {
		t.Fatalf("a new pipeline has the deadline %v, expected none, and then one round at a time", deadline)
	}
	for _, step := range []struct {
		name              string
		latency, duration time.Duration
		expectedCount     int
	}{
		{"one zone", 700 * time.Microsecond, time.Second, 1},
		{"near zones", 2600 * time.Microsecond, 2 * latencyPeriod, 2},
		{"moderate load", 4 * time.Millisecond, time.Second, 2},
		{"saturation", 9 * time.Millisecond, time.Second, 1},
		{"distant zones", 7 * time.Millisecond, 2 * latencyPeriod, 4},
		{"distant zones under load", 12 * time.Millisecond, time.Second, 1},
	} {
		for end := now.Add(step.duration); now.Before(end); now = now.Add(step.latency) {
			p.ObserveAnswer(now, step.latency)
		}
		if count := countOverlappingRounds(&p, now); count != step.expectedCount {
			t.Errorf("%s: %d rounds overlap at a latency of %v, expected %d", step.name, count, step.latency, step.expectedCount)
		}
	}
}
