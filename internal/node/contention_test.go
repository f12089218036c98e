package node

import (
	"testing"
	"time"
)

func TestOnlyCheckoutsOnBusyCoresAreContention(t *testing.T) {
	var idleTime, cpuTime time.Duration
	var entryCount int64
	meter := contentionMeter{
		minIdlePercent: 50,
		readIdleTime:   func() time.Duration { return idleTime }, readCPUTime: func() time.Duration { return cpuTime },
		countEntries: func() int64 { return entryCount },
	}
	now := time.Now()
	for _, step := range []struct {
		name                    string
		idlePercent, cpuPercent int
		addedCount              int64
		expected                bool
	}{
		{"first sample", 100, 0, 0, true},
		{"import", 0, 90, 10, false},
		{"peak on a busy machine", 20, 10, 50_000, true},
		{"checkpoint in that peak", 20, 10, -40_000, true},
		{"peak at a CPU quota", 90, 80, 50_000, true},
		{"peak with spare cores", 70, 20, 50_000, false},
	} {
		now, entryCount = now.Add(time.Second), entryCount+step.addedCount
		idleTime, cpuTime = idleTime+time.Duration(step.idlePercent)*time.Second/100, cpuTime+time.Duration(step.cpuPercent)*time.Second/100
		if actual := meter.isContended(now); actual != step.expected || meter.isContended(now.Add(time.Millisecond)) != actual {
			t.Errorf("%s: isContended is %t, expected %t for the whole window", step.name, actual, step.expected)
		}
	}
}
