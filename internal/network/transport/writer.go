package transport

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// maxUnsentBytes bounds a connection's output buffer, and so what one step of the Loop copies for it. Further frames stay
// in the peer's queue, from which they can still take another connection or a relay.
const maxUnsentBytes = 1 << 20

func (c *connection) countUnsentBytes() int { return c.conn.CountUnsentBytes() + c.delayedOutput.Len() }

func (c *connection) hasRoom() bool {
	return !c.isClosed && len(c.remainder) == 0 && c.countUnsentBytes() < maxUnsentBytes
}

// HandleDrain implements eventloop.Handler.
func (c *connection) HandleDrain() { c.writePending(c.peer.transport.readClock()) }

// writePending writes whatever waits for c, as far as there is room.
func (c *connection) writePending(now time.Duration) {
	if c.isClosed {
		return
	}
	c.writeRemainder()
	if !c.hasRoom() {
		return
	}
	if c.isRetired {
		c.writeEnd()
		return
	}
	p := c.peer
	if p.isUrgentPingPending || p.isPongUrgent || len(p.queue) > 0 {
		c.writeLinkFrames(now)
	}
	for len(p.queue) > 0 && c.hasRoom() {
		f := p.dequeueFrame()
		c.writeFrame(&f)
	}
}

// writeEnd sends EOF only after the peer's closeFrame. A peer that has not retired c would take it for this process's end.
func (c *connection) writeEnd() {
	if !c.hasSentClose {
		c.hasSentClose = true
		c.encodeFrame(&frame{kind: closeFrame})
	}
	if c.hasInputEnded && c.delayedOutput.Len() == 0 {
		c.conn.CloseWrite()
	}
}

// writeLinkFrames writes the pending ping and pong.
func (c *connection) writeLinkFrames(now time.Duration) {
	p := c.peer
	if p.isUrgentPingPending {
		c.writeFrame(&frame{kind: urgentPingFrame, timestamp: encodeTimestamp(now)})
	} else if p.isPingPending {
		c.writeFrame(&frame{kind: pingFrame, timestamp: encodeTimestamp(now)})
	}
	if p.isPongPending {
		c.writeFrame(&frame{kind: pongFrame, timestamp: p.receivedTimestamp + encodeTimestamp(now-p.pingReceiveTime)})
	}
	p.isPingPending, p.isUrgentPingPending, p.isPongPending, p.isPongUrgent = false, false, false, false
}

func (c *connection) writeFrame(f *frame) {
	t := c.peer.transport
	// The table is loaded after the frame was produced, so it is at least as new as the frame's content.
	table := t.generations.Load()
	if t.checkGeneration(table, t.self, c.remote) != nil {
		c.close()
	}
	if c.isClosed || t.faults.Load().DropTo[c.peer.id] {
		t.counters.countDrop(f)
		return
	}
	if table != c.announced {
		c.announced = table
		c.writeHeader(&frame{kind: generationsFrame, Message: message.Message{Payload: table.encoded}})
		c.writeBytes(table.encoded)
	}
	c.encodeFrame(f)
}

func (c *connection) encodeFrame(f *frame) {
	c.writeHeader(f)
	c.remainder = f.Payload
	c.writeRemainder()
}

func (c *connection) writeHeader(f *frame) {
	if len(c.remainder) > 0 {
		panic("transport: a frame starts inside the previous frame's payload")
	}
	var header [frameHeaderSize]byte
	c.writeBytes(appendFrameHeader(header[:0], f))
}

func (c *connection) writeRemainder() {
	if size := min(len(c.remainder), maxUnsentBytes-c.countUnsentBytes()); size > 0 {
		c.writeBytes(c.remainder[:size])
		c.remainder = c.remainder[size:]
	}
	if len(c.remainder) == 0 {
		c.remainder = nil
	}
}

func (c *connection) writeBytes(data []byte) {
	if emulator := &c.peer.transport.emulator; emulator.isDelayed(c) {
		emulator.delayOutput(c, data)
	} else {
		c.writeToSocket(data)
	}
}

func (c *connection) writeToSocket(data []byte) {
	counters := &c.peer.transport.counters
	if c.conn.CountUnsentBytes() == 0 {
		counters.writeCalls.Add(1)
	}
	counters.bytesSent.Add(uint64(len(data)))
	c.conn.Write(data)
}
