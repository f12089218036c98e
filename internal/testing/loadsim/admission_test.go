package loadsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
)

const (
	standardRate = 15_000
	normalP99    = 50 * time.Millisecond

	minOverloadGoodputShare = 0.85
)

func expectSummary(t *testing.T, phaseName string, s Summary, isExpected bool) {
	t.Helper()
	if isExpected {
		t.Logf("%s: %v", phaseName, s)
	} else {
		t.Errorf("%s is outside its limits: %v", phaseName, s)
	}
}

func TestOverloadKeepsGoodputAndEndsWithItsLoad(t *testing.T) {
	t.Parallel()
	if share := measureOverloadGoodput(t, NewLoopbackCosts()); share < minOverloadGoodputShare {
		t.Errorf("the overload committed %.2f of the sustained rate, expected at least %.2f", share, minOverloadGoodputShare)
	}
}

// measureOverloadGoodput returns the commits of a threefold overload as a share of the sustained rate, and checks the recovery.
func measureOverloadGoodput(t *testing.T, costs Costs) (share float64) {
	// The nodes hold heldRate, and just miss sustainedRate, which makes the overload a little harder than required.
	const heldRate, sustainedRate, maxAttemptCount = 35_000, 40_000, 6
	// A real node runs one thread when ten share two cores.
	c := Start(Options{Seed: *seed, SharedCoreCount: 2, CoreCount: 1, Costs: costs})
	c.SetLoad(Load{Rate: heldRate})
	c.Run(AttemptTimeout)
	before := c.Run(time.Second).Summarize()
	expectSummary(t, "the held rate", before, before.P99 <= normalP99)
	c.SetLoad(Load{Rate: 3 * sustainedRate, MaxAttemptCount: maxAttemptCount})
	during := c.Run(10 * time.Second).Summarize()
	expectSummary(t, "the overload", during, during.ShedCount > 0 && len(during.LeaderChanges) == 0)
	c.SetLoad(Load{Rate: sustainedRate / 2, MaxAttemptCount: maxAttemptCount})
	retries := c.Run((maxAttemptCount-1)*AttemptTimeout + 2*time.Second).Summarize()
	expectSummary(t, "the remaining retries", retries, len(retries.LeaderChanges) == 0)
	after := c.Run(time.Second).Summarize()
	expectSummary(t, "2 s after the last retry", after, after.P99 <= normalP99 && after.ShedCount == 0)
	return during.CommitRate / sustainedRate
}

// A node that knows of its nine neighbors on two cores runs one thread. TestHiddenNeighborsRaiseP99AsExpected has two.
func TestOverloadKeepsGoodputInEachSecond(t *testing.T) {
	t.Parallel()
	checkGoodputInEachSecond(t, 1, normalP99)
}

// checkGoodputInEachSecond returns the higher of the p99s before and after the overload.
func checkGoodputInEachSecond(t *testing.T, maxThreadCount int, maxP99 time.Duration) time.Duration {
	const sustainedRate, maxAttemptCount = 30_000, 2
	c := Start(Options{Seed: *seed, SharedCoreCount: 2, CoreCount: maxThreadCount})
	c.SetLoad(Load{Rate: sustainedRate})
	before := c.Run(time.Second).Summarize()
	expectSummary(t, "the sustained rate", before, before.P99 <= maxP99)
	c.SetLoad(Load{Rate: 3 * sustainedRate, MaxAttemptCount: maxAttemptCount})
	for second := range 4 {
		s := c.Run(time.Second).Summarize()
		isOverloaded := s.ShedCount > 0 || second == 0 // The queue takes a second to reach its limit.
		expectSummary(t, "the overload", s, s.CommitRate >= 0.85*sustainedRate && isOverloaded && len(s.LeaderChanges) == 0)
	}
	c.SetLoad(Load{Rate: sustainedRate / 2, MaxAttemptCount: maxAttemptCount})
	c.Run((maxAttemptCount-1)*AttemptTimeout + 2*time.Second)
	after := c.Run(time.Second).Summarize()
	expectSummary(t, "2 s after the last retry", after, after.P99 <= maxP99 && after.ShedCount == 0)
	return max(before.P99, after.P99)
}

func TestStallOfTwoSecondsWithRetriesShedsNothing(t *testing.T) {
	for name, startStall := range map[string]func(c *Cluster){
		"order nodes paused": func(c *Cluster) { c.SetConditions(Conditions{StoppedPercent: 100}, c.SelectNodes(config.RoleOrder)...) },
		"payment nodes paused": func(c *Cluster) {
			c.SetConditions(Conditions{StoppedPercent: 100}, c.SelectNodes(config.RolePayment)...)
		},
		"databases cut": func(c *Cluster) { c.Partition(c.SelectNodes(config.RolePayment)...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := Start(Options{Seed: *seed})
			c.SetLoad(Load{Rate: 3000})
			c.Run(time.Second)
			startStall(c)
			during := c.Run(2 * time.Second).Summarize()
			expectSummary(t, "the stall", during, during.ShedCount == 0 && during.CommitRate < 100)
			c.Heal()
			c.SetConditions(Conditions{}, slices.Concat(c.SelectNodes(config.RoleOrder), c.SelectNodes(config.RolePayment))...)
			after := c.Run(time.Second).Summarize()
			expectSummary(t, "the next second", after, after.ShedCount == 0 && after.CommitRate >= 8000)
		})
	}
}

func TestStallOfTwoSecondsAtStandardRateShedsNothing(t *testing.T) {
	for _, role := range []string{config.RoleOrder, config.RolePayment} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := Start(Options{Seed: *seed})
			c.SetLoad(Load{Rate: standardRate, MaxAttemptCount: 6})
			c.Run(time.Second)
			c.SetConditions(Conditions{StoppedPercent: 100}, c.SelectNodes(role)...)
			stall := c.Run(2 * time.Second)
			c.SetConditions(Conditions{}, c.SelectNodes(role)...)
			stall.End = c.Run(time.Second).End
			s := stall.Summarize()
			expectSummary(t, "the stall and the next second", s, s.ShedCount == 0 && s.CommitRate >= 0.97*standardRate)
		})
	}
}

// These nodes have a third of the usual speed. They need more than admission.MaxLateDuration to read their sockets.
func TestPauseOfSlowNodesShedsNothing(t *testing.T) {
	t.Parallel()
	c := Start(Options{Seed: *seed})
	c.SetConditions(Conditions{Slowdown: 3}, slices.Concat(c.SelectNodes(config.RoleOrder), c.SelectNodes(config.RolePayment))...)
	c.SetLoad(Load{Rate: standardRate, MaxAttemptCount: 6, HasRetryBudget: true})
	c.Run(2 * time.Second)
	c.SetConditions(Conditions{StoppedPercent: 100}, c.SelectNodes(config.RoleOrder)...)
	c.Run(2 * time.Second)
	c.SetConditions(Conditions{Slowdown: 3}, c.SelectNodes(config.RoleOrder)...)
	backlog, later := c.Run(1500*time.Millisecond).Summarize(), c.Run(500*time.Millisecond).Summarize()
	expectSummary(t, "1.5 s after the pause", later, later.ShedCount == 0 && later.CommitRate >= 0.9*standardRate)
	expectSummary(t, "the backlog", backlog, backlog.ShedCount == 0)
}

func TestStepFromIdleAndFailoverShedNothing(t *testing.T) {
	t.Parallel()
	c := Start(Options{Seed: *seed, CoreCount: 16, AccountCount: 50_000})
	c.SetLoad(Load{Rate: 300_000})
	step := c.Run(time.Second).Summarize()
	expectSummary(t, "the step", step, step.ShedCount == 0 && step.P99 <= 100*time.Millisecond && step.Max < AttemptTimeout/2)
	c.Kill(c.GetLeader(0))
	failover := c.Run(600 * time.Millisecond).Summarize()
	expectSummary(t, "the failover", failover, failover.ShedCount == 0 && failover.Max < AttemptTimeout && len(failover.LeaderChanges) > 0)
}

func TestCommitsResumeAfterDatabasesWereCutFromEachOther(t *testing.T) {
	t.Parallel()
	c := Start(Options{Seed: *seed})
	c.SetLoad(Load{Rate: standardRate})
	c.Run(500 * time.Millisecond)
	c.Partition(c.SelectNodes(config.RolePayment)...)
	cut := c.Run(10 * time.Second).Summarize()
	expectSummary(t, "the partition", cut, len(cut.LeaderChanges) == 0)
	c.Heal()
	healed := c.Run(5 * time.Second).Summarize()
	expectSummary(t, "the first commit after "+healed.FirstCommit.String(), healed, healed.FirstCommit <= 300*time.Millisecond)
	after := c.Run(time.Second).Summarize()
	expectSummary(t, "5 s later", after, after.P99 <= normalP99 && after.ShedCount == 0)
}

func TestGreedyClientsDoNotDelayShoppers(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]Load{
		"feed": {FeedConsumerCount: 1000}, "batches": {BatchClientCount: 60}, "one customer": {GreedyCustomerRate: 150_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := Start(Options{Seed: *seed})
			c.SetLoad(Load{Rate: standardRate})
			c.Run(time.Second)
			load.Rate = standardRate
			c.SetLoad(load)
			s := c.Run(2 * time.Second).Summarize()
			expectSummary(t, fmt.Sprint(s.BulkCount, " bulk calls"), s,
				s.P99 <= 100*time.Millisecond && s.ShedCount == 0 && s.BulkCount > 0 && s.FailoverCount == 0 && len(s.LeaderChanges) <= len(c.Layout.Groups))
		})
	}
}

// These nodes take 80 ms for a checkout at any load, and commit at most about 15,000/s.
func TestStarvedNodesKeepCommittingForUnroutedClients(t *testing.T) {
	t.Parallel()
	c := Start(Options{Seed: *seed, SharedCoreCount: 2, CoreCount: 1})
	c.SetConditions(Conditions{Slowdown: 2}, slices.Concat(c.SelectNodes(config.RoleOrder), c.SelectNodes(config.RolePayment))...)
	c.SetLoad(Load{Rate: 25_000, IsUnrouted: true, KeepsHTTP2: true, MaxAttemptCount: 6})
	c.Run(time.Second)
	s := c.Run(4 * time.Second).Summarize()
	expectSummary(t, "the overload", s, s.CommitRate >= 5000)
}
