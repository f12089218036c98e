package transport

import (
	"cmp"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// probeCount is the number of candidates that one repair probes: the best one, and others in turn.
const probeCount = 3

// route is a path to a peer through one or two other nodes.
type route struct {
	// relay is the next hop, or nil while messages take the direct link.
	relay       *peer
	secondRelay optionalNode
}

func (r route) relayFrame(f frame, now time.Duration) {
	f.otherRelay = r.secondRelay
	r.relay.sendOnHop(f, now)
}

// relayState tracks the search for a relay to one peer.
type relayState struct {
	route
	// unansweredProbeCount counts the repairs that have sent probes since the last reply.
	unansweredProbeCount int
}

func (p *peer) newProbeFrame(kind frameKind) frame {
	return frame{kind: kind, origin: p.transport.self, Message: message.Message{To: message.Address{Node: p.id}}}
}

// isConnecting reports whether a handshake may still end the wait. Probing would only add handshakes when nodes are already
// slow to complete them. A proxy accepts connections for an unreachable peer, and a firewall refuses them for a running one,
// so neither ends the search.
func (p *peer) isConnecting(now time.Duration) bool {
	t := p.transport
	// The address of a replaced machine says nothing about its replacement.
	if now-p.awaitStartTime > p.getSlowPeerTimeout() || p.addressGeneration < t.generations.Load().byNode.Get(p.id) || t.isCut(p.id) {
		return false
	}
	return p.relay == nil && p.connection == nil && p.handshakeCount > 0
}

func (p *peer) probeRelays(now time.Duration) {
	if now-p.lastMessageTime > outageTimeout || p.isConnecting(now) {
		return
	}
	for _, candidate := range p.selectProbedRoutes(p.mayUseOwnSet(now)) {
		candidate.relayFrame(p.newProbeFrame(probeFrame), now)
	}
	p.unansweredProbeCount++
}

func (p *peer) selectProbedRoutes(includesOwnSet bool) []route {
	if p.relay != nil && p.unansweredProbeCount == 0 {
		return []route{p.route}
	}
	candidates := p.listRelayCandidates(includesOwnSet)
	if len(candidates) == 0 {
		return nil
	}
	selected, others := []route{{relay: candidates[0]}}, candidates[1:]
	for i := range min(probeCount-1, len(others)) {
		candidate := others[(p.unansweredProbeCount*(probeCount-1)+i)%len(others)]
		// A short pause of the peer is not worth several handshakes.
		if candidate.connection != nil || p.unansweredProbeCount > 0 {
			selected = append(selected, route{relay: candidate})
		}
	}
	if round := p.unansweredProbeCount - len(candidates)/(probeCount-1); round >= 0 && includesOwnSet {
		selected = p.appendTwoRelayRoute(selected, round)
	}
	return selected
}

// appendTwoRelayRoute tries each link between the replica sets of the two ends in turn, since both ends may reach only their own set.
func (p *peer) appendTwoRelayRoute(routes []route, round int) []route {
	t := p.transport
	local, remote := t.getDirectory()[t.self.Node].Neighbors, t.getDirectory()[p.id].Neighbors
	if len(local) == 0 || len(remote) == 0 || slices.Contains(local, p.id) {
		return routes
	}
	first, second := local[round%len(local)], remote[(round%len(local)+round/len(local))%len(remote)]
	return append(routes, route{t.peers[first], newOptionalNode(second)})
}

// listRelayCandidates orders the neighbors of both ends: third zone first, then those already connected.
func (p *peer) listRelayCandidates(includesOwnSet bool) []*peer {
	t := p.transport
	self := t.peers[t.self.Node]
	ids := t.getDirectory()[p.id].Neighbors
	if includesOwnSet {
		ids = slices.Concat(ids, t.getDirectory()[self.id].Neighbors)
	}
	var candidates []*peer
	for _, id := range ids {
		if candidate := t.peers[id]; candidate != p && candidate != self && !slices.Contains(candidates, candidate) {
			candidates = append(candidates, candidate)
		}
	}
	computeCost := func(candidate *peer) (cost int) {
		if candidate.zone == p.zone || candidate.zone == self.zone {
			cost += 2
		}
		if candidate.connection == nil {
			cost++
		}
		return cost
	}
	slices.SortStableFunc(candidates, func(a, b *peer) int { return cmp.Compare(computeCost(a), computeCost(b)) })
	return candidates
}

// forwardFrame relays a frame received from p. Only the first relay of a route passes it to another.
func (p *peer) forwardFrame(f *frame, now time.Duration) {
	t := p.transport
	forwarded, nextHop, isFirstRelay := *f, f.To.Node, f.origin.Node == p.id
	if second, exists := f.otherRelay.getNode(); exists && isFirstRelay {
		nextHop, forwarded.otherRelay = second, newOptionalNode(t.self.Node)
	}
	if !isFirstRelay && f.otherRelay != newOptionalNode(p.id) || nextHop == p.id || nextHop == t.self.Node {
		t.counters.countDrop(f)
		return
	}
	if f.kind == messageFrame {
		t.counters.messagesForwarded.Add(1)
	}
	t.peers[nextHop].sendOnHop(forwarded, now)
}

// handleRelayedFrame processes the routing information in a frame that p sent along the reverse of r.
func (p *peer) handleRelayedFrame(kind frameKind, r route, now time.Duration) {
	switch {
	case kind == probeFrame:
		r.relayFrame(p.newProbeFrame(probeReplyFrame), now)
	case r == p.route:
		if kind == probeReplyFrame {
			p.unansweredProbeCount = 0
		}
	case p.relay != nil && p.unansweredProbeCount <= 1: // The current relay has not missed a probe.
	case now-p.pongReceiveTime < 2*p.getTimeout(): // The frame predates the direct link's recovery.
	case kind == messageFrame || p.isAwaitingPong:
		// The sender of a relayed message has verified this route in both directions, and the answer would be lost on the
		// direct link.
		p.useRelay(r, now)
	}
}

func (p *peer) useRelay(r route, now time.Duration) {
	t := p.transport
	p.relayState = relayState{route: r}
	p.lastTrafficTime = now
	p.awaitPong(now)
	for len(p.queue) > 0 {
		f := p.dequeueFrame()
		if f.kind == messageFrame && f.origin == t.self && f.To.Node == p.id {
			t.counters.messagesRelayed.Add(1)
			r.relayFrame(f, now)
		} else {
			t.counters.countDrop(&f) // Its origin chose another route.
		}
	}
}
