package gateway

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A message costs a leader ten times as much as a checkout in it. When it hears from too many gateways, it asks them to
// send through its followers, which have idle time and combine their requests.

// relayDuration is how long a gateway follows one such request.
const relayDuration = 2 * time.Second

// relayRoute is how a gateway uses the followers of one group.
type relayRoute struct {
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
	leader, route, group := g.tracker.GetLeader(p.group), &g.groups[p.group].relay, &g.layout.Groups[p.group]
	if g.now >= route.until || p.isResent || p.priority == admission.Urgent || p.priority == admission.Bulk || group.FindMember(g.self) >= 0 {
		return leader
	}
	distance := 1 + (int(g.self)+route.failureCount)%(layout.ReplicaCount-1)
	return message.Address{Node: group.Members[(group.FindMember(leader.Node)+distance)%layout.ReplicaCount], Port: message.GatewayPort}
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
	r.callArray[0] = Call{}
	r.gateway.freeRelayedCalls.Put(r)
}
