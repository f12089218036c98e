package transport

import (
	"errors"
	"io"
	"sync"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

// readBuffers is the scratch space of one read. A reader holds none while it waits.
type readBuffers struct {
	ciphertext [256 << 10]byte
	plaintext  [maxRecordSize]byte
	frames     []frame
	messages   []message.Message
	outgoing   sendBatch
}

var readBufferPool = sync.Pool{New: func() any { return new(readBuffers) }}

// readFrames is the connection's reader goroutine.
func (c *connection) readFrames() {
	p := c.peer
	t := p.transport
	parser := frameParser{nodeCount: len(t.peers)}
	var (
		size    int
		readErr error
	)
	// The first iteration decodes what crypto/tls read beyond the handshake.
	buffers := readBufferPool.Get().(*readBuffers)
	readOnce := func(descriptor uintptr) bool {
		buffers = readBufferPool.Get().(*readBuffers)
		if size, readErr = rawsocket.ReadDescriptor(descriptor, buffers.ciphertext[:]); errors.Is(readErr, errWouldBlock) {
			readBufferPool.Put(buffers)
			buffers = nil
			return false
		}
		if size == 0 && readErr == nil {
			readErr = io.EOF
		}
		return true
	}
	for {
		c.socket.input = buffers.ciphertext[:size]
		err := c.decryptFrames(&parser, buffers)
		closed := c.handleFrames(buffers)
		readBufferPool.Put(buffers)
		buffers = nil
		if err != nil {
			t.options.Logger.Warn("closing a peer connection after invalid input", "peer", p.name, "error", err)
		}
		if closed || err != nil {
			p.mutex.Lock()
			p.retireLocked(c)
			p.mutex.Unlock()
			c.finishDirection()
			return
		}
		if err = c.socket.raw.Read(readOnce); err == nil {
			err = readErr
		}
		if err != nil {
			p.removeConnection(c, err)
			return
		}
		t.counters.readCalls.Add(1)
		t.counters.bytesReceived.Add(uint64(size))
	}
}

// decryptFrames consumes the socket's input and appends the completed frames to b.frames.
func (c *connection) decryptFrames(parser *frameParser, b *readBuffers) error {
	for {
		size, readErr := c.tls.Read(b.plaintext[:])
		var err error
		if b.frames, err = parser.parseFrames(b.frames, b.plaintext[:size]); err != nil {
			return err
		}
		if errors.Is(readErr, errWouldBlock) {
			return nil
		}
		if readErr != nil {
			return readErr
		}
	}
}

// handleFrames consumes b.frames and reports whether the connection must be read no further.
func (c *connection) handleFrames(b *readBuffers) (closed bool) {
	p := c.peer
	t := p.transport
	now := t.readClock()
	c.lastReadTime.Store(int64(now))
	if len(b.frames) == 0 {
		return false
	}
	c.confirmed.Store(true)
	discard, mustFlush := p.dropFrom.Load(), false
	for _, f := range b.frames {
		if f.origin == p.id {
			f.originGeneration = c.remote.Generation
		}
		switch {
		case f.kind == closeFrame:
			closed = true
		case t.checkGeneration(t.generations.Load(), t.self, c.remote) != nil:
			t.counters.countDrop(&f)
			closed = true
		case f.kind == generationsFrame:
			if err := t.adoptGenerations(f.Payload); err != nil {
				t.options.Logger.Warn("closing a peer connection", "peer", p.name, "error", err)
				closed, discard = true, true
			}
		case discard:
			t.counters.countDrop(&f)
		case f.kind == pingFrame || f.kind == urgentPingFrame:
			p.handlePing()
			mustFlush = mustFlush || f.kind == urgentPingFrame
		case f.kind == pongFrame:
			p.handlePong(now)
		case t.checkGeneration(t.generations.Load(), machine{f.origin, f.originGeneration}) != nil:
			t.counters.countDrop(&f)
		case f.To.Node != t.options.Self:
			p.forwardFrame(f, &b.outgoing)
		case f.origin == t.options.Self:
			t.counters.countDrop(&f)
		default:
			if f.origin != p.id {
				t.peers[f.origin].handleRelayedFrame(f.kind, p, now, &b.outgoing)
			}
			if f.kind == messageFrame {
				b.messages = append(b.messages, f.Message)
			}
		}
	}
	if len(b.messages) > 0 {
		t.counters.messagesReceived.Add(uint64(len(b.messages)))
		t.options.Deliver(b.messages)
	}
	b.frames = removePrefix(b.frames, len(b.frames))
	b.messages = removePrefix(b.messages, len(b.messages))
	t.sendBatch(&b.outgoing)
	if mustFlush {
		p.flush(now)
	}
	return closed
}
