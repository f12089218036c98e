package loadsim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// These nodes would be at their capacity with an order group on the inventory group's set. Without a budget, the retries of
// the failover arrive as one burst every 500 ms, which must not keep a leader overloaded.
func TestZoneFailureAtPeakLeavesNoBacklog(t *testing.T) {
	const rate, recoveryTime, maxRecoveredP99 = 85_000, 3 * time.Second, 100 * time.Millisecond
	onePerSet := config.GroupCounts{OrderGroups: 5, PaymentGroups: 1} // Their leaders have less slack than the default's.
	for name, test := range map[string]struct {
		load    Load
		maxWait time.Duration
		groups  config.GroupCounts
	}{
		"Go client":      {Load{IsBench: true, HasRetryBudget: true}, time.Second, onePerSet},
		"default groups": {Load{IsBench: true, HasRetryBudget: true}, time.Second, config.GroupCounts{}},

		"no retry budget, at the leaders": {Load{IsBench: true, IsDirect: true}, time.Second, config.GroupCounts{}},
		// These clients relieve a busy leader through a follower, so two attempts can time out in the zone. The third must succeed.
		"no retry budget":                 {Load{IsBench: true}, 3 * AttemptTimeout, onePerSet},
		"no retry budget, default groups": {Load{IsBench: true}, 3 * AttemptTimeout, config.GroupCounts{}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			costs := NewMeasuredVMCosts()
			costs.SpeedRatio = 0
			c := Start(Options{Seed: *seed, OrderNodeCount: 30, CoreCount: 1, GeneratorCount: 2, Costs: costs, HasPipelinedRounds: true, GroupCounts: test.groups})
			c.SetConditions(Conditions{Slowdown: 3}, c.SelectNodes(config.RoleOrder)...) // This lowers the rate that is simulated.
			for _, test.load.Rate = range []float64{rate / 2, rate} {
				c.SetLoad(test.load)
				c.Run(500 * time.Millisecond)
			}
			c.Isolate(c.SelectNodes(c.Nodes[c.GetLeader(c.GetHotSKUGroup())].Zone)...)
			loss, afterLoss := c.Run(recoveryTime), c.Run(500*time.Millisecond)
			c.Run(maxRecoveredP99)
			c.Heal()
			zoneReturn, afterReturn := c.Run(recoveryTime), c.Run(500*time.Millisecond)
			c.Run(maxRecoveredP99)
			for phaseName, phase := range map[string]Phase{"the loss": loss, "the return": zoneReturn} {
				s := phase.Summarize()
				expectSummary(t, phaseName, s, s.Max <= test.maxWait)
			}
			if longestWait := loss.Summarize().Max; !test.load.HasRetryBudget && !test.load.IsDirect {
				knownissue.ExpectFailure(t, knownissue.Deterministic, longestWait > time.Second, "without a retry budget, a checkout waits for %v, expected at most 1 s", longestWait)
			}
			for phaseName, phase := range map[string]Phase{"3 s after the loss": afterLoss, "3 s after the return": afterReturn} {
				s := phase.Summarize()
				expectSummary(t, phaseName, s, s.P99 < maxRecoveredP99 && s.CommitRate >= 0.9*rate)
			}
		})
	}
}

// measureStallAtPeak pauses the nodes of a role at 88% of their capacity, and returns the following 1.2 s.
func measureStallAtPeak(role string, stallDuration time.Duration) Summary {
	costs := NewMeasuredVMCosts()
	costs.SpeedRatio = 0
	c := Start(Options{Seed: *seed, CoreCount: 2, Costs: costs, HasPipelinedRounds: true})
	c.SetLoad(Load{Rate: stallPeakRate / 2, IsBench: true, HasRetryBudget: true})
	c.Run(500 * time.Millisecond)
	c.SetLoad(Load{Rate: stallPeakRate, IsBench: true, HasRetryBudget: true})
	c.Run(1500 * time.Millisecond)
	c.SetConditions(Conditions{StoppedPercent: 100}, c.SelectNodes(role)...)
	c.Run(stallDuration)
	c.SetConditions(Conditions{}, c.SelectNodes(role)...)
	return c.Run(1200 * time.Millisecond).Summarize()
}

const stallPeakRate = 110_000

// The queues still grow for a while after the stall, as in an overload.
func TestShortStallAtPeakShedsNothing(t *testing.T) {
	for _, role := range []string{config.RoleOrder, config.RolePayment} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			after := measureStallAtPeak(role, 220*time.Millisecond)
			expectSummary(t, "the recovery", after, after.ShedCount == 0 && after.Max < AttemptTimeout && after.CommitRate > stallPeakRate)
		})
	}
}

// This backlog outlasts the clients' timeout, and their retries make it an overload.
func TestLongerStallAtPeakShedsCheckoutsAsExpected(t *testing.T) {
	t.Parallel()
	after := measureStallAtPeak(config.RoleOrder, 450*time.Millisecond)
	knownissue.ExpectFailure(t, knownissue.Deterministic, after.ShedCount > 0, "after a stall of 450 ms: %v, expected nothing shed", after)
}
