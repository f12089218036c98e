package loadsim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
)

// With an order group on the inventory group's set, these nodes are at their capacity, and that group's backlog outlives the election.
func TestZoneFailureAtPeakLeavesNoBacklog(t *testing.T) {
	const rate, recoveryTime, maxRecoveredP99 = 70_000, 3 * time.Second, 100 * time.Millisecond
	for name, test := range map[string]struct {
		load    Load
		maxWait time.Duration
	}{
		"Go client": {Load{IsBench: true, HasRetryBudget: true}, time.Second},
		// Its first two attempts can go to the zone, and it leaves a node only at its timeout.
		"no retry budget": {Load{IsBench: true}, 2*AttemptTimeout + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			costs := NewMeasuredVMCosts()
			costs.SpeedRatio = 0
			c := Start(Options{Seed: *seed, OrderNodeCount: 20, CoreCount: 1, GeneratorCount: 2, Costs: costs, HasPipelinedRounds: true})
			c.SetConditions(Conditions{Slowdown: 3}, c.SelectNodes(config.RoleOrder)...) // This lowers the rate that is simulated.
			for _, test.load.Rate = range []float64{rate / 2, rate} {
				c.SetLoad(test.load)
				c.Run(500 * time.Millisecond)
			}
			zone := c.SelectNodes(c.Nodes[c.GetLeader(c.GetHotSKUGroup())].Zone)
			c.Isolate(zone...)
			loss, afterLoss := c.Run(recoveryTime), c.Run(500*time.Millisecond)
			c.Run(maxRecoveredP99)
			c.Heal()
			zoneReturn, afterReturn := c.Run(recoveryTime), c.Run(500*time.Millisecond)
			c.Run(maxRecoveredP99)
			for phaseName, phase := range map[string]Phase{"the loss": loss, "the return": zoneReturn} {
				s := phase.Summarize()
				expectSummary(t, phaseName, s, s.Max <= test.maxWait && phase.Summarize(zone...).Max <= time.Second)
			}
			for phaseName, phase := range map[string]Phase{"3 s after the loss": afterLoss, "3 s after the return": afterReturn} {
				s := phase.Summarize()
				expectSummary(t, phaseName, s, s.P99 < maxRecoveredP99 && s.CommitRate >= 0.9*rate)
			}
		})
	}
}
