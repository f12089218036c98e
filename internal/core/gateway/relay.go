package gateway

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A node of a large cluster has too few checkouts for each leader to batch them, or to keep track of all leaders. It sends
// them to one relay, which combines those of many nodes. Any gateway can relay; selecting the leader of a payment group
// gives one that is alive and not on a contended machine. The values come from journal/scaling.md.
const (
	// MinRelayNodeCount is the cluster size from which relays are worth their 15 ms of latency.
	MinRelayNodeCount = 60
	nodesPerRelay     = 20
	// relayInterval is the least time between two messages on either hop.
	relayInterval = 10 * time.Millisecond
	// relayTimeout is the time after which a call goes directly to its leader. It is longer than a failover, during
	// which the relay resends for all of its nodes.
	relayTimeout = 1500 * time.Millisecond
	// maxRelayedCallCount excludes a submission that is a batch by itself.
	maxRelayedCallCount = 8
)

// relay is a gateway's state for both hops.
type relay struct {
	isEnabled bool
	layout    *layout.Layout
	self      layout.NodeID
	// The leader of groups[index] relays for this node. groups is empty if the node sends directly.
	groups    []*layout.Group
	index     int
	requester *rpc.Requester
	responder *rpc.Responder
	hasOutput bool
	flushAt   time.Time
}

func newRelay(l *layout.Layout, outbox message.Outbox) relay {
	return relay{layout: l, self: outbox.Self.Node, requester: rpc.NewRequester(outbox), responder: rpc.NewResponder(outbox)}
}

// EnableRelays makes the gateway send its single checkouts through a relay. It precedes the first Receive.
func (g *Gateway) EnableRelays() {
	r, l := &g.relay, g.relay.layout
	r.isEnabled = true
	// A node without groups exists to take many requests.
	if len(l.ListHostedGroups(r.self)) > 0 {
		groups, nodeCount := l.ListGroups(layout.Payment), l.CountStorageNodes()
		relayCount := min(len(groups), (nodeCount+nodesPerRelay-1)/nodesPerRelay)
		for i := range relayCount {
			r.groups = append(r.groups, groups[i*len(groups)/relayCount])
		}
		r.index = int(r.self) % relayCount
	}
}

// canCombine reports whether relayCall may send a call.
func (r *relay) canCombine(p *pendingCall) bool {
	return r.isEnabled && len(p.submission.Calls) <= maxRelayedCallCount &&
		schema.PeekOperation(p.call.Request) == schema.Checkout && r.layout.Groups[p.call.Group].FindMember(r.self) < 0
}

func (g *Gateway) relayCall(now time.Time, p *pendingCall, id uint64) {
	r, to := &g.relay, g.tracker.GetLeader(p.call.Group)
	if len(r.groups) > 0 && !p.submission.isRelayed {
		if group := r.groups[r.index]; g.GetLeader(group.ID) != r.self {
			to, p.relayGroup, p.resendAt = message.Address{Node: g.GetLeader(group.ID), Port: message.GatewayPort}, group, now.Add(relayTimeout)
		}
	}
	r.requester.Request(to, id, g.convertDeadline(p, to.Node), p.call.Request)
	r.hasOutput = true
}

// abandon selects another relay if group's has let a call time out. The group may have no leader.
func (r *relay) abandon(group *layout.Group) {
	if group != nil && group == r.groups[r.index] {
		r.index = (r.index + 1) % len(r.groups)
	}
}

// startRelayedCalls gives each request its own Submission, so that a slow group does not delay the answers of the others.
func (g *Gateway) startRelayedCalls(now time.Time, from layout.NodeID, reader *codec.Reader) {
	r := &g.relay
	for request := range r.responder.AcceptRequests(now, from, reader) {
		if operation, customer, _ := schema.PeekKey(request.Body); operation == schema.Checkout {
			calls := []Call{{Group: r.layout.FindGroup(layout.Order, layout.HashSlot(customer)), Request: request.Body}}
			g.startCalls(now, &Submission{Calls: calls, Timeout: DefaultTimeout, isRelayed: true, OnDone: func() {
				r.responder.Respond(request.Caller, calls[0].Response)
				r.hasOutput = true
			}})
		}
	}
}

func (r *relay) flush(now time.Time) (wakeAt time.Time) {
	if r.hasOutput && now.Before(r.flushAt) {
		return r.flushAt
	}
	if r.hasOutput {
		r.flushAt, r.hasOutput = now.Add(relayInterval), false
		r.requester.Flush()
		r.responder.Flush(now)
	}
	return time.Time{}
}
