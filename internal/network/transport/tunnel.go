package transport

import "time"

// Each hop of a route with two relays can itself need a relay, as when a leader has no direct link to the only member
// of its replica set that reaches the other set. That hop carries the frame as the payload of a tunnelFrame.
// A tunnelFrame has a single relay, so tunnels never nest, and a route has at most five relays.

// sendOnHop sends a relayed frame to p, the next node of its route.
func (p *peer) sendOnHop(f frame, now time.Duration) {
	if f.otherRelay == 0 || p.relay == nil || p.secondRelay != 0 {
		p.sendFrame(f, now)
		return
	}
	outer := p.newProbeFrame(tunnelFrame)
	outer.Payload = append(appendFrameHeader(make([]byte, 0, frameHeaderSize+len(f.Payload)), &f), f.Payload...)
	p.relay.sendFrame(outer, now)
}

// handleTunnelFrame processes the payload of outer as if its origin p had sent it on the direct link.
func (p *peer) handleTunnelFrame(outer *frame, now time.Duration) {
	t := p.transport
	parser := frameParser{nodeCount: len(t.peers)}
	frames, err := parser.parseFrames(nil, outer.Payload)
	if err != nil || len(frames) != 1 || frames[0].kind > probeReplyFrame {
		t.counters.countDrop(outer)
		return
	}
	p.handleAddressedFrame(&frames[0], now)
}
