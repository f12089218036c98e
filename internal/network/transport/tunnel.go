package transport

import (
	"slices"
	"time"
)

// Each hop of a route between two replica sets can itself need a relay, as when a leader has no direct link to the only member
// of its replica set that reaches the other set. That hop carries the frame as the payload of a tunnelFrame.
// A tunnelFrame has a single relay, so tunnels never nest, and a route has at most five relays.

// sendOnHop sends a relayed frame to p, the next node of its route.
func (p *peer) sendOnHop(f frame, now time.Duration) {
	if p.relay == nil || p.secondRelay != 0 || !p.mayTunnelFrame(&f) {
		p.sendFrame(f, now)
		return
	}
	outer := p.newProbeFrame(tunnelFrame)
	outer.Payload = append(appendFrameHeader(make([]byte, 0, frameHeaderSize+len(f.Payload)), &f), f.Payload...)
	p.relay.sendFrame(outer, now)
}

// mayTunnelFrame allows each hop of a route with two relays. Of a route with one, it allows a hop within a replica set
// if the route leaves that set.
func (p *peer) mayTunnelFrame(f *frame) bool {
	if f.otherRelay != 0 {
		return true
	}
	peers := p.transport.getDirectory()
	return f.kind != tunnelFrame && slices.Contains(peers[p.id].Neighbors, p.transport.self.Node) &&
		!slices.Contains(peers[f.origin.Node].Neighbors, f.To.Node)
}

// handleTunnelFrame processes the payload of outer as if its origin p had sent it on the direct link.
func (p *peer) handleTunnelFrame(outer *frame, now time.Duration) {
	t := p.transport
	var parser frameParser
	frames, err := parser.parseFrames(nil, outer.Payload)
	if err != nil || len(frames) != 1 || frames[0].kind > probeReplyFrame {
		t.counters.countDrop(outer)
		return
	}
	p.handleAddressedFrame(&frames[0], now)
}
