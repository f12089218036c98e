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

func TestTwoRelaysJoinNodesThatReachOnlyTheirOwnReplicaSets(t *testing.T) {
	nodes, _ := createNodes(t, "abcabc")
	first, second := []layout.NodeID{0, 1, 2}, []layout.NodeID{3, 4, 5}
	for _, set := range [][]layout.NodeID{first, second} {
		for i, member := range set {
			nodes[0].options.Peers[member].Neighbors = slices.Delete(slices.Clone(set), i, i+1)
		}
	}
	startNodes(t, nodes...)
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
