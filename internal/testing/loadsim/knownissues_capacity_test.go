package loadsim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/commit/holds"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// Each generator is one client. The control is the time before the flood.
func TestFloodingClientShedsOtherShoppersAsExpected(t *testing.T) {
	t.Parallel()
	c := Start(Options{Seed: *seed, CoreCount: 1, GeneratorCount: 2})
	c.SetConditions(Conditions{Slowdown: 8}, slices.Concat(c.SelectNodes(config.RoleOrder), c.SelectNodes(config.RolePayment))...)
	c.SetLoad(Load{Rate: 2000, MaxAttemptCount: 1})
	before := c.Run(time.Second).Summarize()
	expectSummary(t, "the time before the flood", before, before.ShedCount+before.TimeoutCount == 0)
	shoppers, flooder := c.generators[0], c.generators[1]
	flooder.load.Rate = 60_000
	flood := c.Run(2 * time.Second)
	expectSummary(t, "the flood", flood.Summarize(), flood.Summarize().CommitRate > 4*shoppers.load.Rate)
	shedCount := flood.countTimes(shoppers.shedTimes)
	knownissue.ExpectFailure(t, knownissue.Deterministic, shedCount > 0, "%d requests of a client with 1,000 checkouts/s were shed", shedCount)
}

// The control has half of the bandwidth, at which the probes wait long enough.
func TestLeaderWithJustSaturatedLinkStaysAsExpected(t *testing.T) {
	t.Parallel()
	const maxP99 = 50 * time.Millisecond
	measureLaterSecond := func(mbitPerSecond float64) Summary {
		c := startWithStandardLoad(15_000)
		leader := c.GetLeader(0)
		c.SetConditions(Conditions{MbitPerSecond: mbitPerSecond}, leader)
		c.Run(2 * time.Second)
		later := c.Run(time.Second)
		c.Run(2 * maxP99)
		s := later.Summarize(leader)
		expectSummary(t, "the third second of the fault", s, s.ShedCount+s.TimeoutCount == 0)
		return s
	}
	control := measureLaterSecond(30)
	expectSummary(t, "the control", control, control.P99 <= maxP99)
	s := measureLaterSecond(60)
	knownissue.ExpectFailure(t, knownissue.Deterministic, s.P99 > maxP99, "a p99 of %v with 60 Mbit/s at the order leader", s.P99)
}

// The control has the same nodes without checkouts.
func TestCheckoutsOnStarvedNodesDelayExpiriesAsExpected(t *testing.T) {
	t.Parallel()
	const holdCount, maxDelay, maxRecoveryTime = 8, time.Second, time.Minute
	isExpiryLate := func(rate float64) bool {
		c := Start(Options{Seed: *seed, SharedCoreCount: 2, CoreCount: 1})
		hasActiveHold := func() bool {
			return slices.ContainsFunc(c.Layout.ListGroups(layout.Order), func(group *layout.Group) bool {
				active, _ := state.ScanPage(c.machines[c.GetLeader(group.ID)].process.stores[group.ID], state.Holds, nil, 1, holds.IsActive)
				return len(active) > 0
			})
		}
		createLargeCarts(c, schema.Hold, holdCount, c.now+2500*time.Millisecond)
		c.SetConditions(Conditions{Slowdown: 16}, slices.Concat(c.SelectNodes(config.RoleOrder), c.SelectNodes(config.RolePayment))...)
		c.SetLoad(Load{Rate: rate, MaxAttemptCount: 6})
		c.Run(3*time.Second + maxDelay)
		isLate := hasActiveHold()
		c.SetLoad(Load{MaxAttemptCount: 6})
		for deadline := c.now + maxRecoveryTime; hasActiveHold(); c.Run(time.Second) {
			if c.now > deadline {
				t.Fatalf("a hold is active %v after the end of %.0f checkouts/s", maxRecoveryTime, rate)
			}
		}
		return isLate
	}
	if isExpiryLate(0) {
		t.Errorf("a hold is active %v after its expires_at without checkouts", maxDelay)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, isExpiryLate(4000), "a hold is active %v after its expires_at", maxDelay)
}
