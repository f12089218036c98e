package transport

import (
	"cmp"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

const (
	// The probe interval grows from minProbeInterval to maxProbeInterval while no candidate replies.
	minProbeInterval = 35 * time.Millisecond
	maxProbeInterval = 150 * time.Millisecond
	// relayTimeout is how long a relay may yield no reply before another one can replace it.
	relayTimeout = 100 * time.Millisecond
	// probesPerRound includes the best candidate; the others take turns.
	probesPerRound = 3
)

// relayState tracks the search for a relay to one peer.
type relayState struct {
	// probeRound counts the rounds of probes since the last reply.
	probeRound                   int
	nextProbeTime, lastRelayTime time.Duration
}

// selectNextHop returns the peer whose connection carries the next message for p.
func (p *peer) selectNextHop() *peer {
	relay := p.relay.Load()
	if relay == nil {
		return p
	}
	now := p.transport.readClock()
	p.transport.counters.messagesRelayed.Add(1)
	p.mutex.Lock()
	p.lastMessageTime = now
	p.recordTrafficLocked(now)
	p.mutex.Unlock()
	return relay
}

func (p *peer) clearRelayLocked() {
	p.relay.Store(nil)
	p.relayState = relayState{}
}

func (p *peer) newControlFrame(kind frameKind) frame {
	t := p.transport
	return frame{kind: kind, origin: t.options.Self, originGeneration: t.self.Generation, Message: message.Message{To: message.Address{Node: p.id}}}
}

func (p *peer) probeRelaysLocked(now time.Duration, batch *sendBatch) {
	relay := p.relay.Load()
	// A peer that refuses or accepts TCP connections is reachable. Probing for it would only add handshakes when
	// nodes are already slow to complete them.
	isReachable := p.down || relay == nil && p.connection == nil && p.handshakeCount > 0
	// The address of a replaced machine says nothing about its replacement.
	isAddressCurrent := p.addressGeneration >= p.transport.generations.Load().byNode[p.id]
	if isReachable && isAddressCurrent && !p.hasInjectedFault() && now-p.lastConnectTime < silenceTimeout {
		return
	}
	if now < p.nextProbeTime || now-p.lastMessageTime > trafficTimeout {
		return
	}
	p.nextProbeTime = now + min(minProbeInterval*time.Duration(1+p.probeRound/2), maxProbeInterval)
	probe := p.newControlFrame(probeFrame)
	if relay != nil && now-p.lastRelayTime < relayTimeout+p.getRepairInterval() {
		batch.addFrame(relay, probe)
		return
	}
	if candidates := p.listRelayCandidates(); len(candidates) > 0 {
		batch.addFrame(candidates[0], probe)
		others := candidates[1:]
		for i := range min(probesPerRound-1, len(others)) {
			candidate := others[(p.probeRound*(probesPerRound-1)+i)%len(others)]
			// A short pause of the peer is not worth several handshakes.
			if candidate.connected.Load() || p.probeRound > 0 {
				batch.addFrame(candidate, probe)
			}
		}
	}
	p.probeRound++
}

// listRelayCandidates orders the neighbors of both ends: third zone first, then those already connected.
func (p *peer) listRelayCandidates() []*peer {
	t := p.transport
	self := t.peers[t.options.Self]
	var candidates []*peer
	costs := map[*peer]int{}
	for _, end := range []layout.NodeID{p.id, self.id} {
		for _, id := range t.options.Peers[end].Neighbors {
			candidate := t.peers[id]
			if candidate == p || candidate == self || slices.Contains(candidates, candidate) {
				continue
			}
			candidates = append(candidates, candidate)
			if candidate.zone == p.zone || candidate.zone == self.zone {
				costs[candidate] += 2
			}
			if !candidate.connected.Load() {
				costs[candidate]++
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b *peer) int { return cmp.Compare(costs[a], costs[b]) })
	return candidates
}

// forwardFrame relays a frame received from p. Requiring p to be its origin limits a route to one relay.
func (p *peer) forwardFrame(f frame, batch *sendBatch) {
	t := p.transport
	if f.origin != p.id || f.To.Node == p.id {
		t.counters.countDrop(&f)
		return
	}
	if f.kind == messageFrame {
		t.counters.messagesForwarded.Add(1)
	}
	batch.addFrame(t.peers[f.To.Node], f)
}

// handleRelayedFrame processes the routing information in a frame that p sent through relay.
func (p *peer) handleRelayedFrame(kind frameKind, relay *peer, now time.Duration, batch *sendBatch) {
	if kind == probeFrame {
		batch.addFrame(relay, p.newControlFrame(probeReplyFrame))
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.relay.Load()
	switch {
	case current == relay:
		if kind == probeReplyFrame {
			p.lastRelayTime, p.probeRound = now, 0
		}
		return
	case current != nil && now-p.lastRelayTime < relayTimeout, now-p.lastPongTime < suspectTimeout:
		return
	case kind == probeReplyFrame && p.unansweredSince == 0:
		return
	}
	// A relayed message also selects the relay: its sender has verified this route in both directions, and the
	// response would otherwise be lost on the direct link.
	p.relay.Store(relay)
	p.lastRelayTime, p.probeRound = now, 0
	p.recordTrafficLocked(now)
	p.queue = slices.DeleteFunc(p.queue, func(queued queuedFrame) bool {
		if !p.isLocalMessage(&queued.frame) {
			return false
		}
		p.queuedBytes -= queued.getSize()
		p.transport.counters.messagesRelayed.Add(1)
		batch.addFrame(relay, queued.frame)
		return true
	})
}
