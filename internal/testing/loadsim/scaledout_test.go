package loadsim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// startScaledOut returns two-core machines under load: 30, or with -full-matrix 100 at 60% of their capacity.
func startScaledOut() *Cluster {
	databaseNodeCount, rate := 15, 40_000.0
	if *isFullMatrix {
		databaseNodeCount, rate = 50, 270_000
	}
	c := Start(Options{Seed: *seed, OrderNodeCount: databaseNodeCount, PaymentNodeCount: databaseNodeCount, GeneratorCount: 8, Costs: NewSmallVMCosts()})
	c.SetLoad(Load{Rate: rate, MaxAttemptCount: 6})
	c.Run(500 * time.Millisecond)
	return c
}

func TestScaledOutClusterLosesAndRegainsZone(t *testing.T) {
	t.Parallel()
	c := startScaledOut()
	zone := c.SelectNodes(c.Nodes[c.GetLeader(c.GetHotSKUGroup())].Zone)
	c.PowerOff(zone...)
	lost := c.Run(1500 * time.Millisecond)
	var leaders []layout.NodeID
	for _, group := range c.Layout.Groups {
		leaders = append(leaders, c.GetLeader(group.ID))
	}
	slices.Sort(leaders)
	leaders = slices.Compact(leaders)
	countsByZone := map[string]int{}
	for _, leader := range leaders {
		countsByZone[c.Nodes[leader].Zone]++
	}
	t.Logf("leaders by zone: %v", countsByZone)
	if setCount := len(c.Nodes) / layout.ReplicaCount; len(leaders) < setCount || len(leaders) > setCount+1 {
		t.Errorf("%d nodes lead, expected one for each of the %d sets, and at most one more for the busy inventory group", len(leaders), setCount)
	}
	c.Restart(zone...)
	returned := c.Run(2 * time.Second)
	c.Run(200 * time.Millisecond)
	lostSummary, returnedSummary := lost.Summarize(zone...), returned.Summarize(zone...)
	expectSummary(t, "the loss", lostSummary, lostSummary.Max < AttemptTimeout)
	expectSummary(t, "the return", returnedSummary, returnedSummary.Max < 200*time.Millisecond && len(returnedSummary.LeaderChanges) > 0)
}

func TestScaledOutClusterHoldsItsRateWithDegradedLeaders(t *testing.T) {
	t.Parallel()
	c := startScaledOut()
	faulty := []layout.NodeID{c.GetLeader(c.GetHotSKUGroup()), c.GetLeader(c.Layout.ListGroups(layout.Payment)[0].ID)}
	c.SetConditions(slowMachines["cpu"], faulty[0])
	c.SetConditions(slowMachines["delay"], faulty[1])
	first, second := c.Run(2*time.Second), c.Run(time.Second)
	firstSummary, secondSummary := first.Summarize(faulty...), second.Summarize(faulty...)
	expectSummary(t, "the first 2 s", firstSummary, firstSummary.Max < AttemptTimeout)
	expectSummary(t, "the next second", secondSummary, secondSummary.P99 <= normalP99 && len(secondSummary.LeaderChanges) == 0)
}

func TestSlowInventoryLeaderGetsFewerBatches(t *testing.T) {
	t.Parallel()
	const coordinatorCount, rate = 25, 5000
	c := Start(Options{
		Seed: *seed, OrderNodeCount: (coordinatorCount + 1) * layout.ReplicaCount, GroupCounts: config.GroupCounts{InventoryGroups: 1},
		AccountCount: 20_000, Costs: NewSmallVMCosts(),
	})
	c.SetConditions(Conditions{Delay: 15 * time.Millisecond}, c.Layout.Groups[c.GetHotSKUGroup()].Members[:]...)
	c.SetLoad(Load{Rate: rate, IsBench: true})
	c.Run(500 * time.Millisecond)
	phase := c.Run(time.Second)
	summary := phase.Summarize()
	expectSummary(t, "the load", summary, summary.CommitRate > 0.95*rate && summary.Max < AttemptTimeout)
	// A reply for each round of each coordinator would take twice as many writes.
	const maxWriteCount = coordinatorCount * int(time.Second/message.RoundTimeout) / 2
	if count := phase.Usage[c.GetLeader(c.GetHotSKUGroup())].WriteCount; count > maxWriteCount {
		t.Errorf("the inventory leader made %d writes in 1 s, expected at most %d", count, maxWriteCount)
	}
}

func TestCatchUpOfReturnedZoneDelaysCheckoutsLittle(t *testing.T) {
	t.Parallel()
	costs := NewMeasuredVMCosts()
	costs.SpeedRatio = 0
	c := Start(Options{Seed: *seed, OrderNodeCount: 10, CoreCount: 1, Costs: costs, HasPipelinedRounds: true})
	c.SetLoad(Load{Rate: 20_000, IsBench: true})
	c.Isolate(c.SelectNodes("a")...)
	c.Run(8 * time.Second)
	c.Heal()
	summary := c.Run(4 * time.Second).Summarize()
	expectSummary(t, "the return", summary, summary.Max < 200*time.Millisecond)
	if lagBytes := c.measureMaxLagBytes(); lagBytes > 256<<10 {
		t.Errorf("a follower lags by %d bytes 4 s after the return, expected at most 256 KiB", lagBytes)
	}
}
