package loadsim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
)

// Six slow nodes with a core each remain, and hold survivorCapacity for unrouted Go clients.
func TestSurvivorsOfZoneLossDrainBacklogAndKeepGoodputAboveCapacity(t *testing.T) {
	t.Parallel()
	const survivorCapacity = 50_000
	c := Start(Options{Seed: *seed, CoreCount: 1, HasPipelinedRounds: true})
	c.SetConditions(Conditions{Slowdown: 4}, slices.Concat(c.SelectNodes(config.RoleOrder), c.SelectNodes(config.RolePayment))...)
	run := func(capacityShare float64, duration time.Duration) Phase {
		c.SetLoad(Load{Rate: capacityShare * survivorCapacity, IsBench: true, HasRetryBudget: true, IsUnrouted: true, KeepsHTTP2: true})
		return c.Run(duration)
	}
	run(0.6, 2*time.Second) // The leaders spread.
	run(0.85, time.Second)
	c.Isolate(c.SelectNodes("a")...)
	loss := run(0.85, 2*time.Second)
	run(1.3, 2*time.Second)
	overload := run(1.3, 2*time.Second).Summarize()
	s := loss.Summarize()
	expectSummary(t, "the loss", s, s.ShedCount == 0 && s.Max < time.Second && s.FailoverCount > 0)
	expectSummary(t, "the overload", overload, overload.ShedCount > 0 && overload.CommitRate >= 0.85*survivorCapacity)
}
