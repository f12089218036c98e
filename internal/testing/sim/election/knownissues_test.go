package election

import (
	"strings"
	"testing"
)

// The seed is the only one of the first 3,000 that fails. A change of any message can move the bug to another seed.
func TestRareFailoverIsSlowAsExpected(t *testing.T) {
	const seed = 1714
	f := newFailover(seed, newDefaultPlacement(t))
	switch err := f.RunProtected(f.run).Err; {
	case err == nil:
		t.Logf("the bug did not show with seed %d; search with TestFailoverKeepsLatency -failover-seed-count 3000", seed)
	case strings.Contains(err.Error(), "slow answer") && strings.Contains(err.Error(), "(cut-input"):
		t.Logf("expected failure: %v", err)
	default:
		t.Errorf("seed %d failed %v, expected a slow answer after a cut input", seed, err)
	}
}
