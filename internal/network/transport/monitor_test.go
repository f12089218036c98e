package transport

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

func TestAnsweredMessagesCauseNoOtherWrite(t *testing.T) {
	const roundCount = 200
	nodes, _ := createNodes(t, "ab")
	nodes[0].options.ZoneRoundTrip = 2 * time.Millisecond
	countWrites := func() int { return int(nodes[0].GetStatistics().WriteCalls + nodes[1].GetStatistics().WriteCalls) }
	var startCount int
	durations := runRounds(t, nodes, 100, roundCount, func() { startCount = countWrites() })
	limit := 2*roundCount + 2 // The new connection's pongs may be late.
	for _, duration := range durations {
		limit += 4 * int(duration/minTimeout) // A busy machine causes timeouts.
	}
	if count := countWrites() - startCount; count > limit {
		t.Fatalf("%d writes, expected at most %d", count, limit)
	}
}

func TestTimeoutFollowsTheRoundTrip(t *testing.T) {
	const delay = 3 * minTimeout
	nodes := startCluster(t, "aa")
	nodes[1].SetFaults(Faults{Delay: delay})
	requireCondition(t, "the timeout exceeds the round trip", func() bool {
		nodes[0].sendSequence(nodes[1], 8)
		var timeout time.Duration
		nodes[0].options.Loop.Call(func() { timeout = nodes[0].peers[1].getTimeout() })
		return timeout > delay
	})
}

// startAmongSilentPeers returns node 0 of a cluster in which no other runs. Node 1 is in its replica set.
func startAmongSilentPeers(t *testing.T, peerCount int) *testNode {
	nodes, _ := createNodes(t, "a")
	node := nodes[0]
	node.options.Peers[0].Neighbors = []layout.NodeID{1}
	for i := range peerCount {
		node.options.Peers = append(node.options.Peers, Peer{Name: fmt.Sprint("peer", i)})
	}
	startNodes(t, node)
	return node
}

func TestRepairsOfManyLinksAreLimitedAndSpareReplicaLinks(t *testing.T) {
	node := startAmongSilentPeers(t, 1000)
	node.options.Loop.Call(func() {
		node.isClosed = true // no dials
		start := node.readClock()
		for _, p := range node.peers[2:] {
			node.Send([]message.Message{{To: message.Address{Node: p.id, Port: message.GatewayPort}}})
		}
		node.Send([]message.Message{{To: message.Address{Node: layout.NodeID(1), Port: message.ReplicationPort}}})
		for now := start; now < start+time.Second; {
			now = node.monitorLinks(now)
		}
		repairCount := 0
		for _, p := range node.peers[2:] {
			repairCount += p.timeoutCount
		}
		if limit := int(time.Second/repairInterval) + repairBurstCount + 1; repairCount == 0 || repairCount > limit {
			t.Errorf("%d repairs of gateway links in a second, expected 1 to %d", repairCount, limit)
		}
		replicaLink := node.peers[1]
		if expected := int((start + time.Second - replicaLink.lastMessageTime) / (2 * minTimeout)); replicaLink.timeoutCount < expected {
			t.Errorf("%d repairs of the replica link, expected at least %d", replicaLink.timeoutCount, expected)
		}
	})
}

func TestRepairsBackOffWithTheClusterSize(t *testing.T) {
	for _, c := range []struct {
		name               string
		nodeCount          int
		to                 message.Address
		minCount, maxCount int
	}{
		{"another set of a small cluster", 10, message.Address{Node: 2, Port: message.GetGroupPort(0)}, 160, 170},
		{"the own set", 1000, message.Address{Node: 1, Port: message.ReplicationPort}, 160, 170},
		{"another set", 1000, message.Address{Node: 2, Port: message.GetGroupPort(0)}, 8, 10},
		{"only reports", 1000, message.Address{Node: 2, Port: message.TopologyPort}, 5, 6},
	} {
		node := startAmongSilentPeers(t, c.nodeCount-1)
		node.options.Loop.Call(func() {
			node.isClosed = true // no dials
			p, m, start := node.peers[c.to.Node], message.Message{From: message.Address{Port: c.to.Port}, To: c.to}, node.readClock()
			for now := start; now < start+10*time.Second; now += time.Millisecond {
				p.recordMessage(&m, now)
				p.recordTraffic(now)
				node.monitorLinks(now)
			}
			if p.timeoutCount < c.minCount || p.timeoutCount > c.maxCount {
				t.Errorf("%s: %d repairs in 10 s, expected %d to %d", c.name, p.timeoutCount, c.minCount, c.maxCount)
			}
		})
	}
}

func TestSlowPeerOfLargeClusterGetsNoEarlyPingOrHandshake(t *testing.T) {
	for _, c := range []struct {
		nodeCount                              int
		pingDelay, handshakeDelay, ownSetDelay time.Duration
	}{
		{10, minTimeout, outageTimeout, 0},
		{100, 200 * time.Millisecond, outageTimeout, 0},
		{1000, 200 * time.Millisecond, 10 * time.Second, 8 * time.Second},
	} {
		node := startAmongSilentPeers(t, c.nodeCount-1)
		node.options.Loop.Call(func() {
			node.isClosed = true // no dials
			p, start := node.peers[2], node.readClock()
			p.recordTraffic(start)
			if delay := p.repairTime - start; delay != c.pingDelay {
				t.Errorf("%d nodes: the first repair is after %v, expected %v", c.nodeCount, delay, c.pingDelay)
			}
			p.beginHandshake(t.Context(), start)
			if delay := (p.nextHandshakeTime - start).Truncate(time.Second); delay != c.handshakeDelay {
				t.Errorf("%d nodes: the second handshake is after %v, expected %v", c.nodeCount, delay, c.handshakeDelay)
			}
			if c.ownSetDelay > 0 && p.mayUseOwnSet(start+c.ownSetDelay-1) || !p.mayUseOwnSet(start+c.ownSetDelay) {
				t.Errorf("%d nodes: the own set does not start to relay after %v", c.nodeCount, c.ownSetDelay)
			}
		})
	}
}
