package admission

import (
	"testing"
	"time"
)

func TestInputBacklogShedsOnlyWhileItLasts(t *testing.T) {
	const requestCount = 10 * admittedShare
	var backlog InputBacklog
	now := time.Unix(1000, 0)
	for i, step := range []struct {
		elapsed           time.Duration
		hasMoreInput      bool
		expectedShedCount int
	}{
		{0, true, 0}, {maxBacklogDuration / 2, true, 0}, {maxBacklogDuration / 2, true, requestCount - 10},
		{time.Millisecond, false, 0}, {time.Second, true, 0},
	} {
		now = now.Add(step.elapsed)
		backlog.ObserveRead(now, step.hasMoreInput)
		shedCount := 0
		for range requestCount {
			if backlog.ShedRequest() {
				shedCount++
			}
		}
		if shedCount != step.expectedShedCount {
			t.Errorf("read %d shed %d requests, expected %d", i, shedCount, step.expectedShedCount)
		}
	}
}
