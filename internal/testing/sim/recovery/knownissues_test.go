package recovery

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// These seeds of TestSeedRange have shown waits that were known issues. A seed replays its faults only on one commit, so
// package replication has a test of each cause.

func requireProgress(t *testing.T, seed uint64) {
	if err := sim.Run(seed, sim.GetTraceWriter()).Err; err != nil {
		t.Fatalf("seed %d failed: %v", seed, err)
	}
}

func TestLostTargetAfterDiskStallDelaysRecovery(t *testing.T) { requireProgress(t, 1110003980) }

func TestThreeLostStoresWaitForUnknownCommit(t *testing.T) { requireProgress(t, 1110020737) }
