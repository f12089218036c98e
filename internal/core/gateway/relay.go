package gateway

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A message costs a leader ten times as much as a checkout in it. When it hears from too many gateways, it asks them to
// send through its followers, which have idle time and combine their requests. A gateway uses one relay for all groups of a
// replica set, whose requests then share packets.

// relayDuration is how long a gateway follows one such request.
const relayDuration = 2 * time.Second

// minRelayCount leaves a live relay after the loss of a zone.
const minRelayCount = 3

// relayRoute is how a gateway uses the followers of one replica set.
type relayRoute struct {
	// groups are those of the set that are active.
	groups             []layout.GroupID
	until, abandonedAt instant
	// failureCount selects the follower, so the gateway stays with the first that answers in time.
	failureCount int
}

// abandon sends directly until the leader asks again, and then through another follower.
func (r *relayRoute) abandon(now, sentAt instant) {
	if sentAt > r.abandonedAt {
		r.until, r.abandonedAt = 0, now
		r.failureCount++
	}
}

func (g *Gateway) selectDestination(p *pendingCall) message.Address {
	leader, route, group := g.tracker.GetLeader(p.group), g.groups[p.group].relay, &g.layout.Groups[p.group]
	if g.now >= route.until || p.isResent || p.priority == admission.Urgent || p.priority == admission.Bulk || group.FindMember(g.self) >= 0 {
		return leader
	}
	return message.Address{Node: g.selectRelay(route, group, leader.Node), Port: message.GatewayPort}
}

// selectRelay spares the leaders of the set's other groups, unless that leaves fewer than minRelayCount members.
func (g *Gateway) selectRelay(route *relayRoute, group *layout.Group, leader layout.NodeID) layout.NodeID {
	members := group.GetReplicaSet()
	relays := members[:]
	for _, id := range route.groups {
		relays = removeNode(relays, g.GetLeader(id))
	}
	if len(relays) < minRelayCount {
		members = group.GetReplicaSet()
		relays = removeNode(members[:], leader)
	}
	return relays[(int(g.self)+route.failureCount)%len(relays)]
}

func removeNode(nodes []layout.NodeID, node layout.NodeID) []layout.NodeID {
	return slices.DeleteFunc(nodes, func(other layout.NodeID) bool { return other == node })
}

// assignRelayRoutes gives the groups of each replica set a new, shared route.
func assignRelayRoutes(l *layout.Layout, groups []*groupState) {
	routes := map[[layout.ReplicaCount]layout.NodeID]*relayRoute{}
	for id := range l.Groups {
		set := l.Groups[id].GetReplicaSet()
		if routes[set] == nil {
			routes[set] = new(relayRoute)
		}
		if groups[id].relay = routes[set]; l.Groups[id].State == layout.ActiveGroup {
			routes[set].groups = append(routes[set].groups, layout.GroupID(id))
		}
	}
}

// startRelayedCalls gives each request its own Submission, so that a slow one does not delay the answers of the others.
func (g *Gateway) startRelayedCalls(from layout.NodeID, reader *codec.Reader) {
	for request := range rpc.ReadRequests(from, reader) {
		// The sender replaces a silent relay, but would pass the refusal of an isolated one to its client.
		if g.isIsolated || int(request.Group) >= len(g.groups) {
			continue
		}
		r := g.freeRelayedCalls.Take()
		if r.gateway == nil {
			r.gateway, r.Calls, r.origin, r.OnDone = g, r.callArray[:], &r.caller, r.respond
		}
		r.callArray[0], r.caller = Call{Group: request.Group, Request: request.Body}, request.Caller
		r.Timeout = min(request.GetRemainingTime(g.clock), copyLifetime)
		g.startCalls(&r.Submission, request.Priority)
	}
}

// relayedCall is another gateway's call. It is reused with its bound OnDone.
type relayedCall struct {
	Submission
	gateway   *Gateway
	caller    rpc.Caller
	callArray [1]Call
}

func (r *relayedCall) respond() {
	response := r.callArray[0].Response
	if response.Code == schema.Unavailable { // Only this copy has timed out.
		response.Code = schema.Expired
	}
	r.gateway.responder.Respond(r.caller, response)
	r.gateway.round.hasRelayTraffic = true
	r.callArray[0] = Call{}
	r.gateway.freeRelayedCalls.Put(r)
}
