package transport

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestRelayBypassesCutLink(t *testing.T) {
	zoneB := []layout.NodeID{2, 3}
	for name, faults := range map[string]struct{ dropTo, dropFrom []layout.NodeID }{
		"both directions": {zoneB, zoneB},
		"outgoing":        {dropTo: zoneB},
		"incoming":        {dropFrom: zoneB},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := startCluster(t, "aabbc")
			for _, node := range nodes[:2] {
				node.cutLinks(faults.dropTo, faults.dropFrom)
			}
			sendUntilDelivered(t, nodes[0], nodes[2])
			sendUntilDelivered(t, nodes[2], nodes[0])
			if nodes[4].GetStatistics().MessagesForwarded == 0 {
				t.Fatal("the node in the third zone forwarded no message")
			}
			for _, node := range nodes[:2] {
				node.cutLinks(nil, nil)
			}
			requireCondition(t, "both ends use the direct link", func() bool {
				nodes[0].sendSequence(nodes[2], 8)
				nodes[2].sendSequence(nodes[0], 8)
				return nodes[0].getRelay(2) == nil && nodes[2].getRelay(0) == nil
			})
			requireNoDuplicatesOrFailures(t, nodes...)
		})
	}
}

func TestFailedRelayIsReplaced(t *testing.T) {
	nodes := startCluster(t, "abcc")
	nodes[0].cutLinks([]layout.NodeID{1}, []layout.NodeID{1})
	sendUntilDelivered(t, nodes[0], nodes[1])
	requireNoError(t, nodes[nodes[0].getRelay(1).id].Close())
	sendUntilDelivered(t, nodes[0], nodes[1])
}

func TestIsolatedNodeExchangesNothing(t *testing.T) {
	nodes := startCluster(t, "abc")
	nodes[0].cutLinks([]layout.NodeID{1, 2}, []layout.NodeID{1, 2})
	requireCondition(t, "many messages are dropped", func() bool {
		nodes[0].sendSequence(nodes[1], 8)
		nodes[1].sendSequence(nodes[0], 8)
		return nodes[0].GetStatistics().MessagesDropped > 400
	})
	if count := len(nodes[0].getReceived()) + len(nodes[1].getReceived()); count != 0 {
		t.Fatalf("%d messages were delivered, expected 0", count)
	}
	if _, err := nodes[0].OpenStream(t.Context(), 1); err == nil {
		t.Fatal("OpenStream succeeded on a cut link")
	}
	requireNoDuplicatesOrFailures(t, nodes...)
}

func TestStreamCarriesDataAndOrigin(t *testing.T) {
	for _, cut := range [][]layout.NodeID{nil, {0}} {
		nodes := startCluster(t, "abc")
		nodes[1].cutLinks(cut, cut)
		sendUntilDelivered(t, nodes[1], nodes[0])
		opened, err := nodes[1].OpenStream(t.Context(), 0)
		requireNoError(t, err)
		expected := make([]byte, 4<<20)
		_, _ = rand.Read(expected)
		expected[0] = 1 // the origin
		go func() { _, _ = opened.Write(expected[1:]) }()
		actual := make([]byte, len(expected))
		_, err = io.ReadFull(opened, actual)
		requireNoError(t, err)
		if !bytes.Equal(actual, expected) {
			t.Fatalf("cut %v: the echoed data differs", cut)
		}
		nodes[1].cutLinks([]layout.NodeID{0, 2}, nil)
		if _, err = opened.Write(expected); err == nil {
			t.Fatal("Write succeeded on a cut link")
		}
		requireNoError(t, opened.Close())
	}
}

// The link heals while it has no traffic. The next message may be the one that replaces the failed relay as a leader.
func TestIdleLinkDoesNotKeepItsRelay(t *testing.T) {
	nodes := startCluster(t, "abc")
	nodes[0].cutLinks([]layout.NodeID{1}, []layout.NodeID{1})
	sendUntilDelivered(t, nodes[0], nodes[1])
	time.Sleep(outageTimeout * 5 / 4)
	nodes[0].cutLinks(nil, nil)
	requireCondition(t, "both ends use the direct link", func() bool {
		return nodes[0].getRelay(1) == nil && nodes[1].getRelay(0) == nil
	})
	nodes[2].cutLinks([]layout.NodeID{0, 1}, []layout.NodeID{0, 1})
	expected := len(nodes[1].getReceived()) + 1
	nodes[0].sendSequence(nodes[1], 8)
	requireReceivedCount(t, nodes[1], expected)
}
