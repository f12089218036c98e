package loadsim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
)

func TestSaturationDoesNotKeepReplacingLeaders(t *testing.T) {
	for name, test := range map[string]struct {
		options    Options
		conditions Conditions
		load       Load
		// maxChangeCount is per group. Only a replacement shows that a lack of bandwidth follows the leadership.
		maxChangeCount int
	}{
		"one core":     {Options{CoreCount: 1, Costs: NewSmallVMCosts()}, Conditions{Slowdown: 4}, Load{Rate: 40_000}, 0},
		"two cores":    {Options{CoreCount: 2, Costs: NewSmallVMCosts()}, Conditions{Slowdown: 4}, Load{Rate: 40_000, IsUnrouted: true}, 0},
		"shared cores": {Options{SharedCoreCount: 2}, Conditions{Slowdown: 4}, Load{Rate: 40_000}, 0},
		"quota":        {Options{CoreCount: 1}, Conditions{StoppedPercent: 80}, Load{Rate: 40_000}, 3},
		"bandwidth":    {Options{}, Conditions{MbitPerSecond: 20}, Load{Rate: 15_000}, 3},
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
			if count, limit := len(overload.LeaderChanges)+len(after.LeaderChanges), test.maxChangeCount*len(c.Layout.Groups); count > limit {
				t.Errorf("%d leader changes, expected at most %d", count, limit)
			}
		})
	}
}

func TestSaturationDoesNotDelayReplacementOfLostMachine(t *testing.T) {
	t.Parallel()
	c := Start(Options{Seed: *seed, CoreCount: 1, Costs: NewSmallVMCosts()})
	c.SetConditions(Conditions{Slowdown: 4}, c.GetLeader(0))
	c.SetLoad(Load{Rate: 40_000, MaxAttemptCount: 2})
	overload := c.Run(2 * time.Second).Summarize()
	expectSummary(t, "the overload", overload, overload.P50 > AttemptTimeout/2 && len(overload.LeaderChanges) == 0)
	c.PowerOff(c.GetLeader(0))
	failover := c.Run(300 * time.Millisecond).Summarize()
	expectSummary(t, "the failover", failover, len(failover.LeaderChanges) > 0)
}

func TestSaturatedLeaderWithBlockedLogIsReplaced(t *testing.T) {
	t.Parallel()
	const maxBlockedTime, replacementTime = 2 * time.Second, 900 * time.Millisecond
	c := Start(Options{Seed: *seed, CoreCount: 1, Costs: NewSmallVMCosts()})
	c.SetConditions(Conditions{Slowdown: 4}, c.GetLeader(0))
	c.SetLoad(Load{Rate: 40_000, MaxAttemptCount: 2})
	overload := c.Run(2 * time.Second).Summarize()
	expectSummary(t, "the overload", overload, overload.P50 > AttemptTimeout/2 && len(overload.LeaderChanges) == 0)
	c.SetConditions(Conditions{Slowdown: 4, IOPS: 0.01}, c.GetLeader(0))
	failover := c.Run(maxBlockedTime + replacementTime).Summarize()
	expectSummary(t, "the failover", failover, len(failover.LeaderChanges) > 0)
}
