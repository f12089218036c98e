package transport

import (
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/slowdns"
)

func (n *testNode) setPeerAddress(to layout.NodeID, address string) {
	n.options.Peers = slices.Clone(n.options.Peers)
	n.options.Peers[to].Address = address
}

func TestRelayBypassesFirewallOrProxyThatAnswersConnects(t *testing.T) {
	for name, isRefusing := range map[string]bool{"refusing firewall": true, "accepting proxy": false} {
		t.Run(name, func(t *testing.T) {
			nodes, _ := createNodes(t, "abc")
			address := listenOnLoopback(t).Addr().String()
			if isRefusing {
				address = strings.Replace(address, "127.0.0.1", "127.0.0.2", 1)
			}
			nodes[0].setPeerAddress(1, address)
			nodes[1].setPeerAddress(0, address)
			startNodes(t, nodes...)
			sendUntilDelivered(t, nodes[0], nodes[1])
			sendUntilDelivered(t, nodes[1], nodes[0])
		})
	}
}

func startTwoReplicaSets(t *testing.T) (nodes []*testNode, first, second []layout.NodeID) {
	t.Helper()
	nodes, _ = createNodes(t, "abcabc")
	first, second = []layout.NodeID{0, 1, 2}, []layout.NodeID{3, 4, 5}
	for _, set := range [][]layout.NodeID{first, second} {
		for i, member := range set {
			nodes[0].options.Peers[member].Neighbors = slices.Delete(slices.Clone(set), i, i+1)
		}
	}
	startNodes(t, nodes...)
	return nodes, first, second
}

// The links form the chain 0-1-2-3-4-5, so each end reaches the link between the sets only through a relay.
func TestTwoRelayRouteUsesRelaysWithinEachReplicaSet(t *testing.T) {
	nodes, first, second := startTwoReplicaSets(t)
	for i, node := range nodes {
		cuts := slices.DeleteFunc(slices.Concat(first, second), func(id layout.NodeID) bool { return i-1 <= int(id) && int(id) <= i+1 })
		node.cutLinks(cuts, cuts)
	}
	for _, pair := range [][2]int{{0, 2}, {2, 0}, {3, 5}, {5, 3}, {0, 5}, {5, 0}} {
		sendUntilDelivered(t, nodes[pair[0]], nodes[pair[1]])
	}
	requireNoDuplicatesOrFailures(t, nodes...)
}

// The links form the chain 0-1-2-3, so the only link between the sets ends at node 3 and no second relay exists.
func TestOneRelayRouteUsesRelayWithinReplicaSet(t *testing.T) {
	nodes, _, _ := startTwoReplicaSets(t)
	for i, cuts := range [][]layout.NodeID{{2, 3, 4, 5}, {3, 4, 5}, {0, 4, 5}, {0, 1, 4, 5}} {
		nodes[i].cutLinks(cuts, cuts)
	}
	for _, pair := range [][2]int{{0, 2}, {2, 0}, {0, 3}, {3, 0}} {
		sendUntilDelivered(t, nodes[pair[0]], nodes[pair[1]])
	}
	requireNoDuplicatesOrFailures(t, nodes...)
}

func TestTwoRelaysJoinNodesThatReachOnlyTheirOwnReplicaSets(t *testing.T) {
	nodes, first, second := startTwoReplicaSets(t)
	nodes[0].cutLinks(second, second)
	nodes[3].cutLinks(first, first)
	// Only one link between the sets works at a time, so the second round must replace the route.
	for _, cuts := range [][2][]layout.NodeID{{{5}, second}, {second, {4}}} {
		nodes[1].cutLinks(cuts[0], cuts[0])
		nodes[2].cutLinks(cuts[1], cuts[1])
		sendUntilDelivered(t, nodes[0], nodes[3])
		sendUntilDelivered(t, nodes[3], nodes[0])
	}
	requireNoDuplicatesOrFailures(t, nodes...)
}

func TestStreamOpensAfterSlowNameResolution(t *testing.T) {
	nodes, _ := createNodes(t, "ab")
	nodes[0].setPeerAddress(1, strings.Replace(nodes[1].listener.Addr().String(), "127.0.0.1", slowdns.FormatHost(6*time.Second), 1))
	startNodes(t, nodes...)
	opened, err := nodes[0].OpenStream(t.Context(), 1)
	requireNoError(t, err)
	requireNoError(t, opened.Close())
}
