package liveness

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestMembersAgreeOnCondition(t *testing.T) {
	for name, c := range map[string]struct {
		prepare    func(n *testNode)
		expected   Condition
		canSucceed bool
	}{
		"healthy":         {func(*testNode) {}, Healthy, true},
		"demoted":         {func(n *testNode) { n.Demote() }, Demoted, false},
		"demoted leader":  {func(n *testNode) { n.Demote(); n.health.IsLeading = true }, Demoted, true},
		"lagging":         {func(n *testNode) { n.health.IsLagging = true }, Lagging, false},
		"lagging leader":  {func(n *testNode) { n.health = Health{IsLagging: true, IsLeading: true} }, Healthy, true},
		"failing repair":  {func(n *testNode) { n.health.IsRepairFailing = true }, Degraded, false},
		"slow":            {func(n *testNode) { n.applyStall = 100 * time.Millisecond }, Degraded, false},
		"out of service":  {func(n *testNode) { n.health = Health{IsOutOfService: true, IsRepairFailing: true} }, Ineligible, false},
		"two relays":      {func(n *testNode) { n.monitor.sensors.IsRelayed = func(peer layout.NodeID) bool { return peer > 2 } }, Healthy, true},
		"relayed quorums": {func(n *testNode) { n.monitor.sensors.IsRelayed = func(peer layout.NodeID) bool { return peer > 0 } }, Degraded, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster()
			c.prepare(cluster.nodes[1])
			cluster.runFor(time.Second)
			for member, n := range cluster.nodes {
				if actual := n.GetCondition(1); actual != c.expected {
					t.Errorf("member %d sees the condition %d, expected %d", member, actual, c.expected)
				}
			}
			if actual := cluster.nodes[0].CanSucceed(1); actual != c.canSucceed {
				t.Errorf("CanSucceed is %t, expected %t", actual, c.canSucceed)
			}
		})
	}
}

func TestSilentMemberIsIneligible(t *testing.T) {
	c := newTestCluster()
	c.nodes[0].ObserveProcessEnd(1)
	if actual := c.nodes[0].GetCondition(1); actual != Ineligible {
		t.Errorf("the condition is %d, expected %d", actual, Ineligible)
	}
}

func TestDemotionExpires(t *testing.T) {
	c := newTestCluster()
	c.nodes[0].Demote()
	if c.runFor(time.Duration(demotionTicks) * TickInterval); c.nodes[0].GetCondition(0) != Healthy {
		t.Errorf("the condition is %d, expected %d", c.nodes[0].GetCondition(0), Healthy)
	}
}
