package rtt

import (
	"testing"
	"time"
)

func TestTimeoutFollowsSamplesWithinItsBounds(t *testing.T) {
	const ms = time.Millisecond
	var e Estimator
	for _, step := range []struct {
		sample   time.Duration
		count    int
		expected time.Duration
	}{{0, 0, 50 * ms}, {40 * ms, 1, 120 * ms}, {40 * ms, 100, 80 * ms}, {200 * ms, 1, 220 * ms}, {time.Minute, 1, time.Second}, {ms, 200, 50 * ms}} {
		for range step.count {
			e.Observe(step.sample)
		}
		if actual := e.GetTimeout(50*ms, time.Second).Round(ms); actual != step.expected {
			t.Errorf("the timeout after %+v is %v", step, actual)
		}
	}
}
