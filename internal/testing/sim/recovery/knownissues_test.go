package recovery

import (
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// expectWait runs a seed of TestSeedRange, which may fail only by a member's wait with waitReason.
func expectWait(t *testing.T, seed uint64, waitReason string) {
	err := sim.Run(seed, sim.GetTraceWriter()).Err
	if err != nil && (!strings.Contains(err.Error(), "no progress") || !strings.Contains(err.Error(), "WaitReason:"+waitReason)) {
		t.Fatalf("seed %d failed %v, expected at most a wait with the reason %s", seed, err, waitReason)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, err != nil, "a member waits with %s for over %v", waitReason, sim.ProgressTimeout)
}

// Four members take their target from the fifth's unsynced entries, and then have a log write of 0.4 s.
// The fifth loses power. The group elects a leader 33 s later.
func TestLostTargetAfterDiskStallDelaysRecoveryAsExpected(t *testing.T) {
	expectWait(t, 1110003980, "target_entry")
}

// Two members lose stores that had applied entry 52, and a third its whole disk. An intact member has that entry, but not its commit.
func TestThreeLostStoresWaitForUnknownCommitAsExpected(t *testing.T) {
	expectWait(t, 1110020737, "checkpoint")
}
