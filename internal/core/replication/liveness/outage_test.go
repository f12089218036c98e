package liveness

import (
	"testing"
	"time"
)

// deliverLateProbes lets the followers 2 to 4 hear the leader 1 after gap, with a round trip that includes gap, while they have loadAllowance.
func (c *testCluster) deliverLateProbes(gap, loadAllowance time.Duration) {
	c.now = c.now.Add(gap)
	for _, n := range c.nodes[2:] {
		probe := n.links[1].last
		probe.sendTime++
		n.ReceiveProbe(c.now, 1, probe)
		n.monitor.load.allowance = loadAllowance
	}
}

func TestCatchingUpAfterOutageDoesNotDelayNextFailover(t *testing.T) {
	const catchUpAllowance = 400 * time.Millisecond
	measure := func(gap time.Duration) int {
		c := newTestCluster()
		c.nodes[1].health.IsLeading = true
		c.runFor(time.Second)
		c.deliverLateProbes(gap, catchUpAllowance)
		c.nodes[1].isPaused = true
		c.runFor(TickInterval)
		c.nodes[1].isPaused = false
		c.runFor(time.Second)
		c.nodes[1].isPaused = true
		return c.countTicksUntilDegraded(1)
	}
	expected := measure(0)
	for _, gap := range []time.Duration{500 * time.Millisecond, 6 * time.Second, time.Minute} {
		if actual := measure(gap); actual > expected+HeartbeatTicks {
			t.Errorf("after an outage of %v the leader is degraded in %d ticks, and without one in %d", gap, actual, expected)
		}
	}
}

func TestLastProbeOfPausedMemberStaysDistorted(t *testing.T) {
	c := newTestCluster()
	c.deliverLateProbes(6*time.Second, 0)
	d := c.nodes[2]
	d.links[1].last.loadAllowance, c.nodes[1].isPaused = maxBoundedAllowance, true
	if c.runFor(2 * maxOutageRecovery); d.loadAllowances[1] != maxBoundedAllowance {
		t.Errorf("the load allowance is %v, expected the reported %v", d.loadAllowances[1], maxBoundedAllowance)
	}
}

// A leader that serves the members which catch up is briefly saturated, and its log writes are much longer than its iterations.
func TestSlowLogOfBrieflySaturatedLeaderDoesNotMultiplyItsTimeout(t *testing.T) {
	const loadAllowance, localDelay, maxDuration = 300 * time.Millisecond, 650 * time.Millisecond, 1200 * time.Millisecond
	c := newTestCluster()
	leader := c.nodes[1]
	leader.health.IsLeading = true
	c.runFor(time.Second)
	leader.monitor.load.allowance, leader.applyStall = loadAllowance, localDelay
	c.runFor(HeartbeatTicks * TickInterval)
	leader.isPaused = true
	if duration := time.Duration(c.countTicksUntilDegraded(1)) * TickInterval; duration > maxDuration {
		t.Errorf("the paused leader is degraded after %v, expected at most %v", duration, maxDuration)
	}
}

func TestLatencyOfLongIterationIsExcused(t *testing.T) {
	const iteration = 200 * time.Millisecond
	c := newTestCluster()
	c.deliverLateProbes(iteration, loadGain*iteration)
	d := c.nodes[2]
	d.updateLoadAllowance(1)
	if expected := (loadGain + 1 + iterationGrowthFactor) * iteration; d.loadAllowances[1] < expected {
		t.Errorf("the load allowance is %v, expected at least %v", d.loadAllowances[1], expected)
	}
}
