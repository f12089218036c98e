package transport

import (
	"cmp"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// probeCount is the number of candidates that one repair probes: the best one, and others in turn.
const probeCount = 3

// relayState tracks the search for a relay to one peer.
type relayState struct {
	// relay is nil while messages take the direct link.
	relay *peer
	// unansweredProbeCount counts the repairs that have sent probes since the last reply.
	unansweredProbeCount int
}

func (p *peer) newProbeFrame(kind frameKind) frame {
	return frame{kind: kind, origin: p.transport.self, Message: message.Message{To: message.Address{Node: p.id}}}
}

// isReachable reports whether the peer's machine refuses or accepts TCP connections. Probing for it would only add handshakes
// when nodes are already slow to complete them.
func (p *peer) isReachable(now time.Duration) bool {
	t := p.transport
	// The address of a replaced machine says nothing about its replacement.
	if now-p.lastConnectTime > outageTimeout || p.addressGeneration < t.generations.Load().byNode[p.id] || t.isCut(p.id) {
		return false
	}
	return p.isDown || p.relay == nil && p.connection == nil && p.handshakeCount > 0
}

func (p *peer) probeRelays(now time.Duration) {
	if now-p.lastMessageTime > outageTimeout || p.isReachable(now) {
		return
	}
	for _, candidate := range p.selectProbedPeers() {
		candidate.sendFrame(p.newProbeFrame(probeFrame), now)
	}
	p.unansweredProbeCount++
}

func (p *peer) selectProbedPeers() []*peer {
	if p.relay != nil && p.unansweredProbeCount == 0 {
		return []*peer{p.relay}
	}
	candidates := p.listRelayCandidates()
	if len(candidates) == 0 {
		return nil
	}
	selected, others := []*peer{candidates[0]}, candidates[1:]
	for i := range min(probeCount-1, len(others)) {
		candidate := others[(p.unansweredProbeCount*(probeCount-1)+i)%len(others)]
		// A short pause of the peer is not worth several handshakes.
		if candidate.connection != nil || p.unansweredProbeCount > 0 {
			selected = append(selected, candidate)
		}
	}
	return selected
}

// listRelayCandidates orders the neighbors of both ends: third zone first, then those already connected.
func (p *peer) listRelayCandidates() []*peer {
	t := p.transport
	self := t.peers[t.self.Node]
	var candidates []*peer
	for _, id := range slices.Concat(t.options.Peers[p.id].Neighbors, t.options.Peers[self.id].Neighbors) {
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

// forwardFrame relays a frame received from p. Requiring p to be its origin limits a route to one relay.
func (p *peer) forwardFrame(f *frame, now time.Duration) {
	t := p.transport
	if f.origin.Node != p.id || f.To.Node == p.id {
		t.counters.countDrop(f)
		return
	}
	if f.kind == messageFrame {
		t.counters.messagesForwarded.Add(1)
	}
	t.peers[f.To.Node].sendFrame(*f, now)
}

// handleRelayedFrame processes the routing information in a frame that p sent through relay.
func (p *peer) handleRelayedFrame(kind frameKind, relay *peer, now time.Duration) {
	switch {
	case kind == probeFrame:
		relay.sendFrame(p.newProbeFrame(probeReplyFrame), now)
	case relay == p.relay:
		if kind == probeReplyFrame {
			p.unansweredProbeCount = 0
		}
	case p.relay != nil && p.unansweredProbeCount <= 1: // The current relay has not missed a probe.
	case now-p.pongReceiveTime < 2*p.getTimeout(): // The frame predates the direct link's recovery.
	case kind == messageFrame || p.isAwaitingPong:
		// The sender of a relayed message has verified this route in both directions, and the answer would be lost on the
		// direct link.
		p.useRelay(relay, now)
	}
}

func (p *peer) useRelay(relay *peer, now time.Duration) {
	t := p.transport
	p.relayState = relayState{relay: relay}
	p.lastTrafficTime = now
	p.awaitPong(now)
	for len(p.queue) > 0 {
		f := p.dequeueFrame()
		if f.kind == messageFrame && f.origin == t.self && f.To.Node == p.id {
			t.counters.messagesRelayed.Add(1)
			relay.sendFrame(f, now)
		} else {
			t.counters.countDrop(&f) // It would pass through two relays.
		}
	}
}
