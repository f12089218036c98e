package transport

import "time"

// HandleInput implements eventloop.Handler.
func (c *connection) HandleInput(data []byte) {
	t := c.peer.transport
	now := t.readClock()
	c.lastReadTime, c.silence, c.isConfirmed = now, 0, true
	if c.hasInputEnded {
		return
	}
	t.emulator.limitInput(c, len(data), now)
	frames, err := c.parser.parseFrames(t.frames, data)
	c.handleFrames(frames, now)
	clear(frames)
	t.frames = frames[:0]
	if err != nil {
		c.rejectInput(err)
	}
}

func (c *connection) handleFrames(frames []frame, now time.Duration) {
	t := c.peer.transport
	for i := range frames {
		if c.isSaving {
			c.heldFrames = append(c.heldFrames, frames[i:]...)
			break
		}
		c.handleFrame(&frames[i], now)
	}
	if len(t.messages) > 0 {
		t.counters.messagesReceived.Add(uint64(len(t.messages)))
		t.options.Deliver(t.messages)
		clear(t.messages)
		t.messages = t.messages[:0]
	}
}

func (c *connection) handleFrame(f *frame, now time.Duration) {
	p := c.peer
	t := p.transport
	if f.origin.Node == p.id {
		f.origin = c.remote
	}
	replacedErr := t.checkGeneration(t.generations.Load(), t.self, c.remote)
	switch {
	case c.hasInputEnded || c.isClosed:
		t.counters.countDrop(f)
	case replacedErr != nil:
		t.counters.countDrop(f)
		c.rejectInput(replacedErr)
	case f.kind == closeFrame:
		c.endInput()
	case f.kind == generationsFrame:
		c.handleGenerations(f.Payload)
	case t.faults.Load().DropFrom[p.id]:
		t.counters.countDrop(f)
	case f.kind == pingFrame || f.kind == urgentPingFrame:
		p.handlePing(f, now)
	case f.kind == pongFrame:
		p.handlePong(f, now)
	default:
		p.handleAddressedFrame(f, now)
	}
}

// handleAddressedFrame forwards or consumes a frame for f.To.Node, whose previous hop is p.
func (p *peer) handleAddressedFrame(f *frame, now time.Duration) {
	t := p.transport
	switch {
	case !t.hasNodesOf(f) || f.origin.Node == t.self.Node || t.checkGeneration(t.generations.Load(), f.origin) != nil:
		t.counters.countDrop(f)
	case f.To.Node != t.self.Node:
		p.forwardFrame(f, now)
	default:
		if f.origin.Node != p.id {
			t.peers[f.origin.Node].handleRelayedFrame(f.kind, route{p, f.otherRelay}, now)
		}
		switch f.kind {
		case messageFrame:
			t.messages = append(t.messages, f.Message)
		case tunnelFrame:
			t.peers[f.origin.Node].handleTunnelFrame(f, now)
		}
	}
}

// handleGenerations holds the connection's further frames until the announced generations are saved.
func (c *connection) handleGenerations(encoded []byte) {
	t := c.peer.transport
	c.isSaving = true
	c.updateReadPause()
	t.startGoroutine(func() {
		err := t.adoptGenerations(encoded)
		t.options.Loop.Post(func() { c.finishSaving(err) })
	})
}

func (c *connection) finishSaving(err error) {
	frames := c.heldFrames
	c.isSaving, c.heldFrames = false, nil
	c.updateReadPause()
	if err != nil {
		c.rejectInput(err)
	}
	c.handleFrames(frames, c.peer.transport.readClock())
}

func (c *connection) updateReadPause() { c.conn.SetReadPaused(c.isSaving || c.resumeTime != 0) }
