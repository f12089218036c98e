package recovery

import (
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// In this seed, four members take their target from the fifth's unsynced entries, and then have a log write of 0.4 s.
// The fifth loses power. The group elects a leader 33 s later.
func TestLostTargetAfterDiskStallDelaysRecoveryAsExpected(t *testing.T) {
	err := sim.Run(1110003980, sim.GetTraceWriter()).Err
	if err != nil && (!strings.Contains(err.Error(), "no progress") || !strings.Contains(err.Error(), "WaitReason:target_entry")) {
		t.Fatalf("the run failed with %v, expected at most a wait for a target", err)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, err != nil, "the members wait for a lost target for over %v", sim.ProgressTimeout)
}
