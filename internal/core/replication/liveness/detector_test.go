package liveness

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// testCluster connects five Detectors by links without delay.
type testCluster struct {
	now   time.Time
	nodes [layout.ReplicaCount]*testNode
}

type testNode struct {
	*Detector
	cluster    *testCluster
	health     Health
	applyStall time.Duration
	isPaused   bool
	// blockedReceivers get no probes from this node.
	blockedReceivers layout.MemberSet
	endedMembers     []int
	degradedMembers  []int
}

func (n *testNode) GetHealth() Health            { return n.health }
func (n *testNode) GetApplyStall() time.Duration { return n.applyStall }
func (n *testNode) HandleProcessEnd(member int)  { n.endedMembers = append(n.endedMembers, member) }
func (n *testNode) HandleDegradation(member int) {
	n.degradedMembers = append(n.degradedMembers, member)
}

func (n *testNode) SendProbe(member int, probe Probe) {
	if receiver := n.cluster.nodes[member]; !receiver.isPaused && !n.blockedReceivers.Contains(member) {
		reader := codec.NewReader(probe.Append(nil))
		received := ReadProbe(&reader)
		received.ExternalDelay = probe.ExternalDelay
		receiver.ReceiveProbe(n.cluster.now, n.self, received)
	}
}

// saturateWithFullLinks makes n a saturated leader whose messages to receivers wait in the network.
func (n *testNode) saturateWithFullLinks(receivers layout.MemberSet) {
	n.health.IsLeading, n.monitor.load.allowance = true, maxAllowance
	n.monitor.sensors.MeasureQueueDelay = func(peer layout.NodeID) time.Duration {
		if receivers.Contains(int(peer)) {
			return 2 * externalDelayMargin
		}
		return externalDelayMargin
	}
}

// newTestCluster returns a cluster whose members have measured each other.
func newTestCluster() *testCluster {
	c := &testCluster{now: time.Unix(1, 0)}
	for member := range c.nodes {
		c.startNode(member, uint64(member+1))
	}
	c.runFor(2 * time.Second)
	return c
}

func (c *testCluster) startNode(member int, incarnation uint64) {
	n := &testNode{cluster: c}
	n.Detector = NewDetector(NewMonitor(Sensors{}, incarnation), n, &layout.Group{Members: [...]layout.NodeID{0, 1, 2, 3, 4}}, member)
	c.nodes[member] = n
}

func (c *testCluster) runFor(duration time.Duration) {
	for range duration / TickInterval {
		c.now = c.now.Add(TickInterval)
		for _, n := range c.nodes {
			if !n.isPaused {
				n.monitor.Tick(c.now, TickInterval)
				n.Tick(TickInterval)
				n.SendProbes(c.now)
			}
		}
	}
}

func TestQuorumDegradesOnlyFaultyMember(t *testing.T) {
	const faulty = 4
	for name, c := range map[string]struct {
		injectFault func(nodes []*testNode)
		expected    []int
	}{
		"no fault":                   {func([]*testNode) {}, nil},
		"paused member":              {func(nodes []*testNode) { nodes[faulty].isPaused = true }, []int{faulty}},
		"slow member":                {func(nodes []*testNode) { nodes[faulty].applyStall = 100 * time.Millisecond }, []int{faulty}},
		"slowness within the margin": {func(nodes []*testNode) { nodes[faulty].applyStall = latencyMargin / 2 }, nil},
		"silent to two members":      {func(nodes []*testNode) { nodes[faulty].blockedReceivers = 0b00011 }, nil},
		"silent to three members":    {func(nodes []*testNode) { nodes[faulty].blockedReceivers = 0b00111 }, []int{faulty}},
		"slow under its own load": {func(nodes []*testNode) {
			nodes[faulty].applyStall, nodes[faulty].monitor.load.allowance = 100*time.Millisecond, maxAllowance
		}, nil},
		"saturated leader with a full link": {func(nodes []*testNode) { nodes[faulty].saturateWithFullLinks(0b01111) }, []int{faulty}},
		"two followers with full links":     {func(nodes []*testNode) { nodes[faulty].saturateWithFullLinks(0b00011) }, nil},
		"all members equally slow": {func(nodes []*testNode) {
			for _, n := range nodes {
				n.applyStall = 100 * time.Millisecond
			}
		}, nil},
		"no quorum left": {func(nodes []*testNode) {
			for _, n := range nodes[2:] {
				n.isPaused = true
			}
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster()
			c.injectFault(cluster.nodes[:])
			if cluster.runFor(time.Second); !slices.Equal(cluster.nodes[0].degradedMembers, c.expected) {
				t.Errorf("the degraded members are %v, expected %v", cluster.nodes[0].degradedMembers, c.expected)
			}
		})
	}
}

func TestDegradationEndsWithFault(t *testing.T) {
	c := newTestCluster()
	for _, isPaused := range []bool{true, false} {
		c.nodes[1].isPaused = isPaused
		if c.runFor(2 * time.Second); c.nodes[0].IsDegraded(1) != isPaused {
			t.Fatalf("IsDegraded is %t with isPaused %t", !isPaused, isPaused)
		}
	}
	if c.nodes[1].suspects != 0 {
		t.Errorf("the paused member suspects the members %05b, expected none", c.nodes[1].suspects)
	}
}

func TestProbeOfNewProcessEndsPreviousOne(t *testing.T) {
	c := newTestCluster()
	c.startNode(2, 99)
	if c.runFor(time.Second); !slices.Equal(c.nodes[0].endedMembers, []int{2}) || !c.nodes[0].IsUp(2) {
		t.Errorf("the ended members are %v and IsUp is %t, expected [2] and true", c.nodes[0].endedMembers, c.nodes[0].IsUp(2))
	}
}

func TestClockFollowsLatencyOfQuorum(t *testing.T) {
	for _, c := range []struct {
		slowCount             int
		delay, minimum, limit time.Duration
	}{
		{0, 0, TickInterval, TickInterval},
		{2, time.Second, TickInterval, TickInterval},
		{3, 400 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond},
		{5, time.Minute, maxProtocolTick, maxProtocolTick},
	} {
		cluster := newTestCluster()
		for _, n := range cluster.nodes[:c.slowCount] {
			n.applyStall = c.delay
		}
		cluster.runFor(10 * time.Second)
		if interval := cluster.nodes[4].Clock.Interval; interval < c.minimum || interval > c.limit {
			t.Errorf("the interval is %v with %d members delayed by %v, expected %v to %v", interval, c.slowCount, c.delay, c.minimum, c.limit)
		}
	}
}

func TestDiskStallDuringSaturationDoesNotDelayLaterFailover(t *testing.T) {
	d := newTestCluster().nodes[0]
	d.links[1].last = Probe{localDelay: time.Minute, loadAllowance: maxAllowance}
	d.updateLoadAllowance(1)
	d.links[1].last = Probe{}
	const decayDuration = 16 * time.Second
	for range decayDuration / TickInterval {
		d.updateLoadAllowance(1)
	}
	if allowance := d.loadAllowances[1]; allowance != 0 {
		t.Fatalf("%v after the stall, the load allowance is %v, expected 0", decayDuration, allowance)
	}
}

// countTicksUntilDegraded runs the cluster until node 0 knows that a quorum suspects member.
func (c *testCluster) countTicksUntilDegraded(member int) (count int) {
	for ; !c.nodes[0].IsDegraded(member) && count < 1000; count++ {
		c.runFor(TickInterval)
	}
	return count
}

func TestBusyLeaderThatIsPausedIsDegradedAlmostAsSoonAsIdleOne(t *testing.T) {
	measure := func(allowance, applyStall time.Duration) int {
		c := newTestCluster()
		for range time.Second / TickInterval {
			for _, n := range c.nodes {
				n.health.IsLeading, n.applyStall, n.monitor.load.allowance = true, applyStall, allowance
			}
			c.runFor(TickInterval)
		}
		c.nodes[1].isPaused = true
		return c.countTicksUntilDegraded(1)
	}
	if idleCount, busyCount := measure(0, 0), measure(100*time.Millisecond, 40*time.Millisecond); busyCount > idleCount+2 {
		t.Errorf("the busy leader is degraded after %d ticks, and the idle one after %d", busyCount, idleCount)
	}
}

func TestLeadersThatFailTogetherGetNoBackoffFromEachOther(t *testing.T) {
	measure := func(isOtherReplaced bool) int {
		c := newTestCluster()
		c.nodes[1].health.IsLeading, c.nodes[2].health.IsLeading = true, true
		c.runFor(time.Second)
		c.nodes[1].isPaused, c.nodes[2].isPaused = true, true
		c.runFor(2 * TickInterval)
		for _, n := range c.nodes {
			if isOtherReplaced {
				n.IncreaseBackoff(2)
				n.IncreaseBackoff(1)
				n.IncreaseBackoff(2)
			}
		}
		return c.countTicksUntilDegraded(1)
	}
	if expected, actual := measure(false), measure(true); actual != expected {
		t.Errorf("the second leader is degraded after %d ticks, expected %d", actual, expected)
	}
}

func TestContendedCoresDelaySuspicionWithinBound(t *testing.T) {
	measure := func(idleShare float64) int {
		c := newTestCluster()
		getZero := func() time.Duration { return 0 }
		for _, n := range c.nodes {
			n.monitor.sensors = Sensors{
				CoreCount: 2, ReadCPUTime: getZero, ReadRunQueueTime: getZero,
				ReadIdleTime: func() time.Duration { return time.Duration(idleShare * float64(c.now.Sub(time.Unix(0, 0)))) },
			}
		}
		c.nodes[1].isPaused = true
		return c.countTicksUntilDegraded(1)
	}
	if idleCount, contendedCount := measure(0.5), measure(0); idleCount > 10 || contendedCount < 20 || contendedCount > 40 {
		t.Errorf("a silent member is degraded after %d ticks beside idle cores and %d on contended ones, expected at most 10, and 20 to 40", idleCount, contendedCount)
	}
}

// The member would otherwise lose its first election's result, and stay demoted.
func TestSilenceBeforeFirstProbeIsNoEvidence(t *testing.T) {
	c := &testCluster{now: time.Unix(1, 0)}
	for member := range c.nodes {
		c.startNode(member, uint64(member+1))
	}
	c.nodes[1].isPaused = true
	c.runFor(time.Second)
	c.nodes[1].isPaused = false
	if c.runFor((probeTicks + 1) * TickInterval); c.nodes[0].IsDegraded(1) {
		t.Error("the member is degraded after its first probe")
	}
}
