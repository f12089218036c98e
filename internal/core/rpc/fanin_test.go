package rpc

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

func TestLeaderAsksForRelaysOnlyAgainstManyNodes(t *testing.T) {
	for _, test := range []struct {
		nodeCount     layout.NodeID
		interval      time.Duration
		expectsRelays bool
	}{
		{nodeCount: layout.ReplicaCount, interval: message.RoundInterval / message.MaxGatewayCount},
		{nodeCount: 100, interval: 50 * time.Millisecond},
		{nodeCount: 100, interval: 10 * time.Millisecond, expectsRelays: true},
		{nodeCount: 20, interval: message.RoundInterval / 2, expectsRelays: true},
	} {
		responder, start, hasAsked := NewResponder(message.Outbox{}), time.Unix(1000, 0), false
		server := NewServer(&layout.Group{Members: [layout.ReplicaCount]layout.NodeID{0, 1, 2, 3, 4}}, responder, nil)
		for elapsed := time.Duration(0); elapsed < time.Second; elapsed += test.interval {
			for node := range layout.ReplicaCount + test.nodeCount {
				server.Receive(start.Add(elapsed), node, new(codec.NewReader(nil)))
				hasAsked = hasAsked || responder.needsRelay
			}
		}
		if hasAsked != test.expectsRelays {
			t.Errorf("%+v: the leader has asked for relays: %v", test, hasAsked)
		}
	}
}
