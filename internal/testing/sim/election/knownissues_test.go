package election

import (
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// About one seed of 3,000 fails, and a change of any message can move the bug to another.
// Search with TestFailoverKeepsLatency -failover-seed-count 3000.
func TestRareFailoverIsSlowAsExpected(t *testing.T) {
	const seed = 1158
	f := newFailover(seed, newDefaultPlacement(t))
	err := f.RunProtected(f.run).Err
	if err != nil && (!strings.Contains(err.Error(), "slow answer") || !strings.Contains(err.Error(), "(cut-input")) {
		t.Fatalf("seed %d failed %v, expected a slow answer after a cut input", seed, err)
	}
	knownissue.ExpectFailure(t, knownissue.DependsOnTiming("every other requirement of a failover holds"), err != nil, "a slow answer after a cut input with seed %d", seed)
}
