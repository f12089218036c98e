package liveness

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestExternalDelayCountsOnlyAboveThatOfSuccessors(t *testing.T) {
	const leader, delay = 4, 2 * externalDelayMargin
	zones := [layout.ReplicaCount]int{0, 0, 1, 2, 2}
	for name, test := range map[string]struct {
		isDelayed        func(from, to int) bool
		leaderExtraDelay time.Duration
		isDegraded       bool
	}{
		"all links":                   {func(int, int) bool { return true }, 0, false},
		"links between zones":         {func(from, to int) bool { return zones[from] != zones[to] }, 0, false},
		"all links, and more its own": {func(int, int) bool { return true }, delay, true},
		"links to and from it":        {func(from, to int) bool { return from == leader || to == leader }, 0, true},
		"its own and a follower's":    {func(from, to int) bool { return from == leader || from == 0 || to == 0 }, 0, true},
	} {
		c := newTestCluster()
		c.nodes[leader].saturateWithFullLinks(0)
		for member, n := range c.nodes {
			n.monitor.sensors.MeasureQueueDelay = func(peer layout.NodeID) (queueDelay time.Duration) {
				if member == leader {
					queueDelay = test.leaderExtraDelay
				}
				if test.isDelayed(member, int(peer)) {
					queueDelay += delay
				}
				return queueDelay
			}
		}
		if c.runFor(time.Second); c.nodes[1].IsDegraded(leader) != test.isDegraded {
			t.Errorf("delay on %s: IsDegraded(leader) is %t, expected %t", name, !test.isDegraded, test.isDegraded)
		}
	}
}

func TestBackoffLastsWhileSuccessorHasSameExternalDelay(t *testing.T) {
	const replacedLeader, successor = 3, 4
	c := newTestCluster()
	for _, n := range c.nodes {
		n.IncreaseBackoff(replacedLeader)
	}
	runSaturated := func(receivers layout.MemberSet, duration time.Duration) {
		for range duration / TickInterval {
			c.nodes[successor].saturateWithFullLinks(receivers)
			c.runFor(TickInterval)
		}
	}
	if runSaturated(0b01111, 10*time.Second); len(c.nodes[0].degradedMembers) > 0 {
		t.Errorf("the degraded members are %v, expected none", c.nodes[0].degradedMembers)
	}
	if runSaturated(0, 10*time.Second); c.nodes[0].backoff >= latencyMargin {
		t.Errorf("the backoff is %v after the delay has ended, expected less than %v", c.nodes[0].backoff, latencyMargin)
	}
}
