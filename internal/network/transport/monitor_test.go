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

func TestRepairsOfManyLinksAreLimitedAndSpareReplicaLinks(t *testing.T) {
	nodes, _ := createNodes(t, "a")
	node := nodes[0]
	for i := range 1000 {
		node.options.Peers = append(node.options.Peers, Peer{Name: fmt.Sprint("peer", i)})
	}
	startNodes(t, node)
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
