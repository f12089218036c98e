package loadsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// countOrderSetGroups returns how many order and inventory groups each node leads.
func countOrderSetGroups(c *Cluster) map[layout.NodeID]int {
	counts := map[layout.NodeID]int{}
	for _, group := range c.Layout.Groups {
		if group.Kind != layout.Payment {
			counts[c.GetLeader(group.ID)]++
		}
	}
	return counts
}

// One order node of this speed commits about 25,000/s when it leads all groups.
func TestBusyLeaderSpreadsItsGroupsAlsoThroughZoneFailure(t *testing.T) {
	t.Parallel()
	const rate = 32_000
	c := Start(Options{Seed: *seed, CoreCount: 1})
	c.SetConditions(Conditions{Slowdown: 3}, c.SelectNodes(config.RoleOrder)...)
	c.SetLoad(Load{Rate: rate, IsBench: true, HasRetryBudget: true})
	expectLeaders := func(phaseName string, duration time.Duration, leaderCount int) {
		t.Helper()
		t.Logf("%s: %v", phaseName, c.Run(duration).Summarize())
		phase := c.Run(500 * time.Millisecond)
		c.Run(100 * time.Millisecond)
		s, counts := phase.Summarize(), countOrderSetGroups(c)
		expectSummary(t, "the time after "+phaseName, s, s.P99 < 100*time.Millisecond && s.CommitRate >= 0.9*rate && len(s.LeaderChanges) == 0)
		if len(counts) != leaderCount {
			t.Errorf("after %s the nodes lead %v groups, expected %d leaders", phaseName, counts, leaderCount)
		}
	}
	expectLeaders("the step", 2*time.Second, 5)
	c.Isolate(c.SelectNodes("a")...)
	expectLeaders("the loss", 3*time.Second, 3)
	c.Heal()
	expectLeaders("the return", 4*time.Second, 5)
}

func TestSaturatedLeaderOnSlowLinkLosesItsGroups(t *testing.T) {
	t.Parallel()
	c := Start(Options{CoreCount: 1})
	c.Run(3 * time.Second)
	leader := c.GetLeader(0)
	c.SetLoad(Load{Rate: 15_000, MaxAttemptCount: 6})
	c.SetConditions(Conditions{Slowdown: 6, MbitPerSecond: 16.8}, leader)
	t.Log(c.Run(5 * time.Second).Summarize())
	phase := c.Run(500 * time.Millisecond)
	c.Run(100 * time.Millisecond)
	s := phase.Summarize(leader)
	expectSummary(t, "5 s after the fault", s, s.P99 <= normalP99 && countOrderSetGroups(c)[leader] == 0)
}

// No member has room, so only the failure detector can replace these leaders.
func TestSlowLeaderOnSaturatedSharedCoresIsReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		rate, slowdown float64
		fault          Conditions
		maxDuration    time.Duration
	}{
		"slow link": {60_000, 1, Conditions{MbitPerSecond: 16.8}, 1500 * time.Millisecond},
		"quota":     {7000, 4, Conditions{Slowdown: 4, StoppedPercent: 80}, 5 * time.Second},
	} {
		for seed := uint64(4); seed < 7 || *isFullMatrix && seed < 28; seed++ {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				c := Start(Options{Seed: seed, SharedCoreCount: 2, CoreCount: 1})
				c.Run(3 * time.Second)
				c.SetConditions(Conditions{Slowdown: test.slowdown}, slices.Concat(c.SelectNodes(config.RoleOrder), c.SelectNodes(config.RolePayment))...)
				c.SetLoad(Load{Rate: test.rate, MaxAttemptCount: 6})
				leader, faultTime := c.GetLeader(0), c.Run(time.Second).End
				c.SetConditions(test.fault, leader)
				for countOrderSetGroups(c)[leader] > 0 {
					if c.Run(100*time.Millisecond).End-faultTime > test.maxDuration {
						t.Fatalf("the slow node leads %d groups after %v, expected none", countOrderSetGroups(c)[leader], test.maxDuration)
					}
				}
			})
		}
	}
}

// Each order set has one group, so there is nothing to spread.
func TestSlowSoleLeaderYieldsToFastestMember(t *testing.T) {
	t.Parallel()
	c := Start(Options{Seed: *seed, OrderNodeCount: 20, CoreCount: 1, GroupCounts: config.GroupCounts{OrderGroups: 3, PaymentGroups: 1}})
	members := c.Layout.Groups[0].ListRankedMembers()
	c.SetConditions(Conditions{Slowdown: 3}, members[0], members[1])
	c.SetLoad(Load{Rate: 50_000, MaxAttemptCount: 6})
	t.Log(c.Run(2500 * time.Millisecond).Summarize())
	s := c.Run(time.Second).Summarize()
	expectSummary(t, "the next seconds", s, len(s.LeaderChanges) == 0 && s.P99 <= normalP99 && slices.Contains(members[2:], c.GetLeader(0)))
}
