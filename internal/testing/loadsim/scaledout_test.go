package loadsim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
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
	if setCount := len(c.Nodes) / layout.ReplicaCount; len(leaders) != setCount {
		t.Errorf("%d nodes lead, expected one for each of the %d sets", len(leaders), setCount)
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
