package loadsim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
)

// The seeds are the only ones of the first 120 that fail. A change of any message can move the bug to others.
func TestSuddenSaturationReplacesLeaderAsExpected(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{3, 62} {
		c := Start(Options{Seed: seed, SharedCoreCount: 2})
		c.SetConditions(Conditions{Slowdown: 4}, slices.Concat(c.SelectNodes(config.RoleOrder), c.SelectNodes(config.RolePayment))...)
		c.SetLoad(Load{Rate: 40_000, MaxAttemptCount: 2})
		switch count := len(c.Run(4 * time.Second).Summarize().LeaderChanges); {
		case count == 0:
			t.Logf("the bug did not show with seed %d; search with TestSaturationDoesNotKeepReplacingLeaders/shared_cores -seed N", seed)
		case count <= 3*len(c.Layout.Groups): // The third replacement reaches the longest backoff.
			t.Logf("expected failure: %d leader changes with seed %d", count, seed)
		default:
			t.Errorf("%d leader changes with seed %d, expected at most 3 per group", count, seed)
		}
	}
}
