package node

import (
	"testing"
	"time"
)

func TestNodeStaysBusyUntilItsLoadHasEnded(t *testing.T) {
	var meter utilizationMeter
	now, cpuTime := time.Unix(0, 0), time.Hour
	for i, step := range []struct {
		percent  int
		expected bool
	}{{100, false}, {busyPercent - 1, false}, {busyPercent, true}, {idlePercent, true}, {idlePercent - 1, false}} {
		now, cpuTime = now.Add(time.Second), cpuTime+time.Duration(step.percent)*time.Second/100
		if actual := meter.observe(now, cpuTime); actual != step.expected {
			t.Errorf("sample %d at %d%%: isBusy is %t, expected %t", i, step.percent, actual, step.expected)
		}
	}
}
