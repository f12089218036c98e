package node

import (
	"testing"
	"time"
)

func TestCrowdedMachineHasNoMemoryToPrefault(t *testing.T) {
	if !hasMemoryForEachNode(0) || hasMemoryForEachNode(1<<16) {
		t.Error("expected enough memory for no nodes, and too little for 65,536")
	}
}

// Checkouts that wait for a core add no entries.
func TestPrefaultPausesOnSaturatedCoresWithoutEntries(t *testing.T) {
	for idlePercent, expected := range map[int]bool{0: true, 30: false} {
		var idleTime time.Duration
		meter, now := new(node).newPrefaultMeter(), time.Now()
		meter.readIdleTime, meter.readCPUTime = func() time.Duration { return idleTime }, func() time.Duration { return 0 }
		meter.isContended(now)
		idleTime = time.Duration(idlePercent) * time.Second / 100
		if actual := meter.isContended(now.Add(time.Second)); actual != expected {
			t.Errorf("with %d%% idle time, isContended is %t, expected %t", idlePercent, actual, expected)
		}
	}
}
