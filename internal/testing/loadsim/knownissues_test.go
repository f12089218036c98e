package loadsim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// About 1 seed of 50 replaces a leader, during or after the overload, and a change of any message can move the bug to others.
// Search with TestSaturationDoesNotKeepReplacingLeaders/shared_cores -seed N.
func TestSuddenSaturationReplacesLeaderAsExpected(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{82, 119} {
		c := Start(Options{Seed: seed, SharedCoreCount: 2})
		c.SetConditions(Conditions{Slowdown: 4}, slices.Concat(c.SelectNodes(config.RoleOrder), c.SelectNodes(config.RolePayment))...)
		c.SetLoad(Load{Rate: 40_000, MaxAttemptCount: 2})
		count := len(c.Run(4 * time.Second).Summarize().LeaderChanges)
		if count > 3*len(c.Layout.Groups) { // The third replacement reaches the longest backoff.
			t.Fatalf("%d leader changes with seed %d, expected at most 3 per group", count, seed)
		}
		knownissue.ExpectFailure(t, knownissue.DependsOnTiming("each group changes its leader at most 3 times"), count > 0, "leader changes with seed %d", seed)
	}
}

// The same return on separate machines is the control.
func TestZoneReturnOnSharedCoresDelaysCheckoutsAsExpected(t *testing.T) {
	t.Parallel()
	const maxWait = 150 * time.Millisecond
	measureWait := func(sharedCoreCount int) time.Duration {
		c := Start(Options{SharedCoreCount: sharedCoreCount})
		c.Run(3 * time.Second) // The groups reach their preferred leaders.
		c.SetLoad(Load{Rate: 15_000, IsUnrouted: true, MaxAttemptCount: 6})
		c.Run(300 * time.Millisecond)
		zone := c.SelectNodes("b")
		c.Kill(zone...)
		c.Run(3 * time.Second)
		c.Restart(zone...)
		returned := c.Run(2 * time.Second)
		c.Run(200 * time.Millisecond)
		return returned.Summarize(zone...).Max
	}
	if wait := measureWait(0); wait > maxWait {
		t.Errorf("a wait of %v on separate machines, expected at most %v", wait, maxWait)
	}
	wait := measureWait(2)
	knownissue.ExpectFailure(t, knownissue.Deterministic, wait > maxWait, "a wait of %v on 2 shared cores", wait)
}

// Three order nodes carry the load of five. They have a third of the real speed, which lowers the rate that is simulated.
// The longest wait after a cut varies from 0.5 to 1.4 s with the seed, so the strict limits are on the elections, and on a crash,
// which needs no detection.
func TestZoneLossNearCapacityRaisesLaterP99AsExpected(t *testing.T) {
	t.Parallel()
	const rate, maxP99, maxWait, cutCount, crashCount = 52_000, 100 * time.Millisecond, time.Second, 4, 2
	startCluster := func(seed uint64) *Cluster {
		c := Start(Options{Seed: seed, CoreCount: 1, HasPipelinedRounds: true})
		c.SetConditions(Conditions{Slowdown: 3}, c.SelectNodes(config.RoleOrder)...)
		c.SetLoad(Load{Rate: rate, IsBench: true, HasRetryBudget: true})
		c.Run(3 * time.Second) // The leaders spread.
		before := c.Run(time.Second)
		c.Run(maxP99)
		expectSummary(t, "the time before the loss", before.Summarize(), before.Summarize().P99 < maxP99)
		return c
	}
	var longestWaits, laterP99s, cutElectionTimes, crashWaits, crashElectionTimes []time.Duration
	for seed := range uint64(cutCount) {
		c := startCluster(seed)
		c.Isolate(c.SelectNodes("a")...)
		loss, later := c.Run(3*time.Second), c.Run(time.Second)
		c.Run(2 * maxP99)
		expectSummary(t, "the loss", loss.Summarize(), loss.Summarize().Max <= 2*maxWait)
		s := later.Summarize()
		expectSummary(t, "3 s after the loss", s, s.CommitRate >= 0.9*rate && s.ShedCount == 0)
		longestWaits, laterP99s = append(longestWaits, loss.Summarize().Max), append(laterP99s, s.P99)
		cutElectionTimes = append(cutElectionTimes, measureLastFailover(t, loss))
	}
	for seed := range uint64(crashCount) {
		c := startCluster(seed)
		c.Kill(c.SelectNodes("a")...)
		crash := c.Run(600 * time.Millisecond)
		crashWaits, crashElectionTimes = append(crashWaits, crash.Summarize().Max), append(crashElectionTimes, measureLastFailover(t, crash))
	}
	expectMean(t, "the last election after a cut", cutElectionTimes, 300*time.Millisecond)
	expectMean(t, "the longest wait after a cut", longestWaits, 1500*time.Millisecond)
	expectMean(t, "the last election after a crash", crashElectionTimes, 75*time.Millisecond)
	expectMean(t, "the longest wait after a crash", crashWaits, 270*time.Millisecond)
	knownissue.ExpectFailure(t, knownissue.DependsOnTiming("no wait exceeds 2 s"), slices.Max(longestWaits) > maxWait, "longest waits of %v", longestWaits)
	knownissue.ExpectFailure(t, knownissue.Deterministic, slices.Max(laterP99s) >= maxP99, "p99s of %v, 3 s after the loss", laterP99s)
}

// measureLastFailover returns the time from the start of phase to its last leader change that is no transfer.
func measureLastFailover(t *testing.T, phase Phase) (elapsed time.Duration) {
	t.Helper()
	s := phase.Summarize()
	expectSummary(t, "the failover", s, s.FailoverCount > 0)
	for _, change := range s.LeaderChanges {
		if !change.IsTransfer {
			elapsed = max(elapsed, change.At-phase.Start)
		}
	}
	return elapsed
}

func expectMean(t *testing.T, name string, durations []time.Duration, maxMean time.Duration) {
	t.Helper()
	var sum time.Duration
	for _, duration := range durations {
		sum += duration
	}
	t.Logf("%s: %v", name, durations)
	if mean := sum / time.Duration(len(durations)); mean > maxMean {
		t.Errorf("%s takes a mean of %v, expected at most %v", name, mean, maxMean)
	}
}

// These are the loads of the scenarios `retries` and `overload`. The cluster must recover from them. The threefold
// one commits about 85%, although the first of its four seconds passes before anything is shed.
func TestOverloadOfStarvedNodesLosesGoodputAsExpected(t *testing.T) {
	for name, test := range map[string]struct {
		loadFactor, minGoodputShare float64
		isMet                       bool
	}{"threefold": {3, 0.85, true}, "tenfold": {10, 0.8, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const heldRate, maxAttemptCount, maxRecoverySeconds = 4000, 6, 30
			c := Start(Options{Seed: *seed - 1, SharedCoreCount: 2, CoreCount: 1})
			c.SetConditions(Conditions{Slowdown: 4}, slices.Concat(c.SelectNodes(config.RoleOrder), c.SelectNodes(config.RolePayment))...)
			isServed := func(s Summary, rate float64) bool {
				return s.CommitRate >= 0.9*rate && s.ShedCount+s.TimeoutCount == 0 && s.Max < AttemptTimeout
			}
			c.SetLoad(Load{Rate: heldRate, MaxAttemptCount: maxAttemptCount})
			c.Run(AttemptTimeout)
			before := c.Run(time.Second).Summarize()
			expectSummary(t, "the held rate", before, isServed(before, heldRate))
			c.SetLoad(Load{Rate: test.loadFactor * heldRate, MaxAttemptCount: maxAttemptCount})
			during := c.Run(4 * time.Second).Summarize()
			if test.isMet {
				expectSummary(t, "the overload", during, during.CommitRate >= test.minGoodputShare*heldRate)
			} else {
				knownissue.ExpectFailure(t, knownissue.Deterministic, during.CommitRate < test.minGoodputShare*heldRate, "low goodput: %v", during)
			}
			c.SetLoad(Load{Rate: heldRate / 4, MaxAttemptCount: maxAttemptCount})
			for second := range maxRecoverySeconds {
				if isServed(c.Run(time.Second).Summarize(), heldRate/4) {
					t.Logf("recovered after %d s", second)
					return
				}
			}
			t.Errorf("requests still fail %d s after the overload", maxRecoverySeconds)
		})
	}
}

// The default cost is that of literal headers. BenchmarkHTTP2ShedCheckouts takes at least 500 ns for Huffman-coded ones.
func TestCostlyRefusalsLoseGoodputAsExpected(t *testing.T) {
	t.Parallel()
	costs := NewLoopbackCosts()
	costs.UnroutedRefusal = 500
	share := measureOverloadGoodput(t, costs)
	knownissue.ExpectFailure(t, knownissue.Deterministic, share < minOverloadGoodputShare, "the overload committed %.2f of the sustained rate", share)
}

// The simulator has no cold start. Its successor is slowed by the system and steal time of a measured one, and the
// control is not. These clients send to the leader: those that relieve it through followers stay within maxWait.
func TestSlowedSuccessorDelaysCheckoutsAsExpected(t *testing.T) {
	t.Parallel()
	const rate, systemShare, stealShare, slowdownDuration, maxWait = 50_000, 0.4, 0.17, 3 * time.Second, time.Second
	measureWait := func(slowdown float64) time.Duration {
		costs := NewMeasuredVMCosts()
		costs.SpeedRatio = 0
		groups := config.GroupCounts{OrderGroups: 1, InventoryGroups: 1, PaymentGroups: 1}
		c := Start(Options{Seed: *seed, OrderNodeCount: 10, CoreCount: 2, Costs: costs, HasPipelinedRounds: true, GroupCounts: groups})
		c.SetLoad(Load{Rate: rate, IsBench: true, IsDirect: true, HasRetryBudget: true})
		c.Run(1500 * time.Millisecond)
		failedLeader := c.GetLeader(0)
		c.PowerOff(failedLeader)
		takeover := c.Run(leaderPollInterval)
		for c.GetLeader(0) == failedLeader {
			if takeover.End = c.Run(leaderPollInterval).End; takeover.End-takeover.Start > maxWait {
				t.Fatalf("group 0 has no new leader after %v", maxWait)
			}
		}
		successor := c.GetLeader(0)
		c.SetConditions(Conditions{Slowdown: slowdown}, successor)
		takeover.End = c.Run(slowdownDuration).End
		c.SetConditions(Conditions{}, successor)
		later := c.Run(time.Second).Summarize()
		expectSummary(t, "the second after the slowdown", later, later.CommitRate >= 0.9*rate && later.Max < maxWait)
		return takeover.Summarize().Max
	}
	if wait := measureWait(1); wait > AttemptTimeout {
		t.Errorf("a wait of %v without a slowdown, expected at most %v", wait, AttemptTimeout)
	}
	wait := measureWait(1 / (1 - systemShare - stealShare))
	knownissue.ExpectFailure(t, knownissue.Deterministic, wait > maxWait, "a wait of %v with a slowed successor, expected at most %v", wait, maxWait)
}

// A loop's load includes its wait for a core, so each node starts a second thread although no core is idle.
func TestHiddenNeighborsRaiseP99AsExpected(t *testing.T) {
	t.Parallel()
	p99 := checkGoodputInEachSecond(t, 2, 2*normalP99)
	knownissue.ExpectFailure(t, knownissue.DependsOnTiming("the goodput is kept, and p99 is at most twice the normal one"), p99 > normalP99, "a p99 of %v without an overload", p99)
}

// The nodes commit at most about 55,000/s. The model has the retries of a storm, but not its connections.
func TestRetriesDelayRecoveryFromPauseAsExpected(t *testing.T) {
	t.Parallel()
	const clientTimeout = 500 * time.Millisecond
	c := Start(Options{Seed: 1, SharedCoreCount: 2})
	nodes := slices.Concat(c.SelectNodes(config.RoleOrder), c.SelectNodes(config.RolePayment))
	c.SetLoad(Load{Rate: 28_000, IsUnrouted: true, KeepsHTTP2: true, MaxAttemptCount: 6})
	c.Run(2 * time.Second)
	c.SetConditions(Conditions{StoppedPercent: 100}, nodes...)
	c.Run(2 * time.Second)
	c.SetConditions(Conditions{}, nodes...)
	c.Run(3 * time.Second)
	fourthSecond := c.Run(time.Second)
	c.Run(3 * time.Second)
	last := c.Run(time.Second).Summarize()
	expectSummary(t, "the eighth second", last, last.P99 < clientTimeout)
	s := fourthSecond.Summarize()
	knownissue.ExpectFailure(t, knownissue.Deterministic, s.P99 > clientTimeout, "the fourth second after the pause: %v, expected a p99 within %v", s, clientTimeout)
}
