package loadsim

import (
	"fmt"
	"testing"
	"time"
)

// The quorum needs two members that have each missed 2 s of checkouts in all groups.
func TestCatchUpOverSlowLinksKeepsLeader(t *testing.T) {
	t.Parallel()
	for mbitPerSecond, duration := range map[float64]time.Duration{10: 15 * time.Second, 3: 50 * time.Second} {
		t.Run(fmt.Sprint(mbitPerSecond, " Mbit"), func(t *testing.T) {
			t.Parallel()
			c := Start(Options{Seed: *seed})
			c.Run(3 * time.Second)
			members := c.Layout.Groups[0].ListRankedMembers()
			c.Kill(members[1:3]...)
			c.SetLoad(Load{Rate: 15_000, MaxAttemptCount: 1})
			c.Run(2 * time.Second)
			c.SetLoad(Load{})
			c.Run(time.Second)
			c.SetConditions(Conditions{MbitPerSecond: mbitPerSecond}, members[:]...)
			c.Kill(members[3:]...)
			c.Restart(members[1:3]...)
			during := c.Run(duration).Summarize()
			expectSummary(t, "the catch-up", during, len(during.LeaderChanges) == 0)
			const rate = 200
			c.SetLoad(Load{Rate: rate, MaxAttemptCount: 1})
			after := c.Run(2 * time.Second).Summarize()
			expectSummary(t, "the time after it", after, after.CommitRate >= 0.8*rate)
		})
	}
}

func TestCatchUpOfLargeEntriesKeepsLeader(t *testing.T) {
	t.Parallel()
	c := Start(Options{Seed: *seed})
	c.Run(3 * time.Second)
	members := c.Layout.Groups[0].ListRankedMembers()
	c.Kill(members[1:3]...)
	c.SetLoad(Load{BatchClientCount: 2})
	c.Run(200 * time.Millisecond)
	c.SetLoad(Load{})
	c.Run(3 * time.Second)
	c.SetConditions(Conditions{MbitPerSecond: 2}, members[:]...)
	c.Kill(members[3:]...)
	c.Restart(members[1:3]...)
	during := c.Run(60 * time.Second).Summarize()
	expectSummary(t, "the catch-up", during, len(during.LeaderChanges) == 0)
	const rate = 100
	c.SetLoad(Load{Rate: rate, MaxAttemptCount: 1})
	after := c.Run(2 * time.Second).Summarize()
	expectSummary(t, "the time after it", after, after.CommitRate >= 0.8*rate)
}

// Each entry takes longer than a recovery waits for its log to grow.
func TestRecoveryOutlastsLargeEntriesOnSlowLink(t *testing.T) {
	t.Parallel()
	c := Start(Options{Seed: *seed})
	c.Run(3 * time.Second)
	node := c.Layout.Groups[0].ListRankedMembers()[4]
	c.Kill(node)
	c.SetLoad(Load{BatchClientCount: 2})
	c.Run(200 * time.Millisecond)
	c.SetLoad(Load{})
	c.Run(3 * time.Second)
	m := c.machines[node]
	for group, stored := range m.logs {
		stored.State.IsVerified = false // as after a reboot
		m.logs[group] = stored
	}
	c.SetConditions(Conditions{MbitPerSecond: 0.5}, node)
	c.Restart(node)
	c.Run(150 * time.Second)
	for group, stored := range m.logs {
		if !stored.State.IsVerified {
			t.Errorf("the replica of group %d is still recovering, and lags by up to %d bytes", group, c.measureMaxLagBytes())
		}
	}
}

// The follower's link carries a fraction of the live appends. Whatever follows them in its connection waits as long as they do.
func TestHeartbeatsDoNotWaitBehindLiveAppendsToSlowFollower(t *testing.T) {
	t.Parallel()
	const maxQueueDelay = 250 * time.Millisecond
	c := Start(Options{Seed: *seed})
	c.Run(3 * time.Second)
	c.SetLoad(Load{Rate: standardRate})
	c.Run(500 * time.Millisecond)
	follower := c.machines[c.Layout.Groups[0].ListRankedMembers()[1]]
	c.SetConditions(Conditions{MbitPerSecond: 10}, follower.ID)
	var queueDelay time.Duration
	for range 100 {
		c.Run(25 * time.Millisecond)
		for _, f := range follower.ingress.flows {
			queueDelay = max(queueDelay, f.freeAt-c.now)
		}
	}
	if queueDelay > maxQueueDelay {
		t.Errorf("a heartbeat waited for %v in the follower's link, expected at most %v", queueDelay, maxQueueDelay)
	}
	c.SetConditions(Conditions{}, follower.ID)
	after := c.Run(2 * time.Second).Summarize()
	expectSummary(t, "the time after the fault", after, after.P99 <= normalP99 && len(after.LeaderChanges) == 0)
	if lagBytes := c.measureMaxLagBytes(); lagBytes > 256<<10 {
		t.Errorf("a follower lags by %d bytes 2 s after its link has recovered, expected at most 256 KiB", lagBytes)
	}
}
