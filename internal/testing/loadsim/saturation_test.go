package loadsim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestSaturationDoesNotKeepReplacingLeaders(t *testing.T) {
	for name, test := range map[string]struct {
		options    Options
		conditions Conditions
		load       Load
		// These are per group. Only a replacement shows that a lack of bandwidth follows the leadership.
		maxFailoverCount, maxChangeCount int
	}{
		"one core":     {Options{CoreCount: 1, Costs: NewSmallVMCosts()}, Conditions{Slowdown: 4}, Load{Rate: 60_000}, 0, 1},
		"two cores":    {Options{CoreCount: 2, Costs: NewSmallVMCosts()}, Conditions{Slowdown: 4}, Load{Rate: 40_000, IsUnrouted: true}, 0, 1},
		"shared cores": {Options{SharedCoreCount: 2}, Conditions{Slowdown: 4}, Load{Rate: 40_000}, 0, 0},
		"quota":        {Options{CoreCount: 1}, Conditions{StoppedPercent: 80}, Load{Rate: 40_000}, 3, 3},
		"bandwidth":    {Options{}, Conditions{MbitPerSecond: 20}, Load{Rate: 15_000}, 3, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.options.Seed, test.load.MaxAttemptCount = *seed, 2
			c := Start(test.options)
			c.SetConditions(test.conditions, slices.Concat(c.SelectNodes(config.RoleOrder), c.SelectNodes(config.RolePayment))...)
			c.SetLoad(test.load)
			overload := c.Run(4 * time.Second).Summarize()
			c.SetLoad(Load{Rate: 1000, MaxAttemptCount: 1})
			after := c.Run(2 * time.Second).Summarize()
			t.Logf("overload: %v\nafter: %v", overload, after)
			if overload.CommitRate > 0.9*test.load.Rate {
				t.Error("the load does not saturate the cluster")
			}
			failoverCount := overload.FailoverCount + after.FailoverCount
			if limit := test.maxFailoverCount * len(c.Layout.Groups); failoverCount > limit {
				t.Errorf("%d failovers, expected at most %d", failoverCount, limit)
			}
			if count, limit := len(overload.LeaderChanges)+len(after.LeaderChanges), test.maxChangeCount*len(c.Layout.Groups); count > limit {
				t.Errorf("%d leader changes, expected at most %d", count, limit)
			}
		})
	}
}

const saturatingSlowdown = 16

// startSaturatedLeader returns a saturated leader that placement leaves alone: its set has one group, and has just tried another leader.
func startSaturatedLeader(t *testing.T) (c *Cluster, leader layout.NodeID) {
	c = Start(Options{Seed: *seed, CoreCount: 1, Costs: NewSmallVMCosts(), GroupCounts: config.GroupCounts{PaymentGroups: 1}})
	c.SetLoad(Load{Rate: 40_000, MaxAttemptCount: 2})
	var overload Summary
	for range 2 {
		c.SetConditions(Conditions{}, c.SelectNodes(config.RolePayment)...)
		leader = c.GetLeader(c.Layout.ListGroups(layout.Payment)[0].ID)
		c.SetConditions(Conditions{Slowdown: saturatingSlowdown}, leader)
		overload = c.Run(2500 * time.Millisecond).Summarize()
	}
	expectSummary(t, "the overload", overload, overload.P50 > AttemptTimeout/2 && len(overload.LeaderChanges) == 0)
	return c, leader
}

func TestSaturationDoesNotDelayReplacementOfLostMachine(t *testing.T) {
	t.Parallel()
	c, leader := startSaturatedLeader(t)
	c.PowerOff(leader)
	failover := c.Run(300 * time.Millisecond).Summarize()
	expectSummary(t, "the failover", failover, failover.FailoverCount > 0)
}

func TestSaturatedLeaderWithBlockedLogIsReplaced(t *testing.T) {
	t.Parallel()
	const maxBlockedTime, replacementTime = 2 * time.Second, 900 * time.Millisecond
	c, leader := startSaturatedLeader(t)
	c.SetConditions(Conditions{Slowdown: saturatingSlowdown, IOPS: 0.01}, leader)
	failover := c.Run(maxBlockedTime + replacementTime).Summarize()
	expectSummary(t, "the failover", failover, failover.FailoverCount > 0)
}
