package transport

import (
	"errors"
	"slices"
	"sync"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

const (
	// maxWriteSize is the plaintext size at which a write stops taking frames from the queue.
	maxWriteSize = 256 << 10
	// maxRecordSize is the plaintext limit of a TLS record.
	maxRecordSize = 16 << 10
)

// writeBuffers is the scratch space of one write.
type writeBuffers struct {
	frames                []frame
	plaintext, ciphertext []byte
	// writtenSize is the length of the prefix of ciphertext that the socket has accepted.
	writtenSize int
	// writeOnce is a RawConn callback, kept here to avoid allocating a closure for each write.
	writeOnce func(descriptor uintptr) bool
	err       error
}

var writeBufferPool = sync.Pool{New: func() any {
	b := new(writeBuffers)
	b.writeOnce = func(descriptor uintptr) bool {
		b.writtenSize, b.err = rawsocket.WriteDescriptor(descriptor, b.ciphertext)
		return true
	}
	return b
}}

func (b *writeBuffers) release() {
	if cap(b.ciphertext) <= 8*maxWriteSize {
		writeBufferPool.Put(b)
	}
}

// encryptFrames moves b.frames into b.ciphertext.
func (c *connection) encryptFrames(b *writeBuffers) error {
	// The table is loaded after the frames were produced, so it is at least as new as their content.
	t := c.peer.transport
	table := t.generations.Load()
	if err := t.checkGeneration(table, t.self, c.remote); err != nil {
		b.frames = removePrefix(b.frames, len(b.frames))
		return err
	}
	if table != c.announced && len(b.frames) > 0 {
		c.announced = table
		b.frames = slices.Insert(b.frames, 0, frame{kind: generationsFrame, Message: message.Message{Payload: table.encoded}})
	}
	c.socket.swapOutput(b.ciphertext[:0])
	var err error
	plaintext := b.plaintext[:0]
	for i := range b.frames {
		payload := b.frames[i].Payload
		plaintext = appendFrameHeader(plaintext, &b.frames[i])
		if len(payload) < 2*maxRecordSize {
			plaintext = append(plaintext, payload...)
			continue
		}
		// For a large payload, an extra record is cheaper than a copy.
		if _, err = c.tls.Write(plaintext); err != nil {
			break
		}
		if _, err = c.tls.Write(payload); err != nil {
			break
		}
		plaintext = plaintext[:0]
	}
	if err == nil && len(plaintext) > 0 {
		_, err = c.tls.Write(plaintext)
	}
	b.frames = removePrefix(b.frames, len(b.frames))
	b.plaintext, b.ciphertext, b.writtenSize, b.err = plaintext, c.socket.swapOutput(nil), 0, nil
	t.counters.bytesSent.Add(uint64(len(b.ciphertext)))
	return err
}

// writeWithoutBlocking writes b.frames with one system call and leaves any backlog to a goroutine.
func (c *connection) writeWithoutBlocking(b *writeBuffers) {
	p := c.peer
	err := c.encryptFrames(b)
	if err == nil && len(b.ciphertext) > 0 {
		p.transport.counters.writeCalls.Add(1)
		if err = c.socket.raw.Write(b.writeOnce); err == nil && !errors.Is(b.err, errWouldBlock) {
			err = b.err
		}
	}
	if err != nil {
		p.transport.startGoroutine(func() { c.handleWriteError(err) })
		return
	}
	p.mutex.Lock()
	hasBacklog := b.writtenSize < len(b.ciphertext) || c.retired || p.hasFramesLocked() && !p.flushPending
	c.writing = hasBacklog
	p.mutex.Unlock()
	if hasBacklog {
		p.transport.startGoroutine(func() { c.drainQueue(b) })
	} else {
		b.release()
	}
}

// drainQueue writes the rest of b, if any, and then the queue until it is empty or the connection is retired.
func (c *connection) drainQueue(b *writeBuffers) {
	p := c.peer
	var err error
	if b == nil {
		b = writeBufferPool.Get().(*writeBuffers)
	} else {
		err = c.writeCiphertext(b)
	}
	defer b.release()
	for err == nil {
		p.mutex.Lock()
		retired := c.retired
		switch {
		case retired:
			b.frames = append(b.frames, frame{kind: closeFrame})
		case p.hasFramesLocked():
			b.frames = p.takeFramesLocked(b.frames)
		default:
			c.writing = false
			p.mutex.Unlock()
			return
		}
		p.mutex.Unlock()
		if err = c.encryptFrames(b); err == nil {
			err = c.writeCiphertext(b)
		}
		if err == nil && retired {
			c.finishDirection()
			return
		}
	}
	c.handleWriteError(err)
}

func (c *connection) writeCiphertext(b *writeBuffers) error {
	if b.writtenSize == len(b.ciphertext) {
		return nil
	}
	c.peer.transport.counters.writeCalls.Add(1)
	_, err := c.socket.Conn.Write(b.ciphertext[b.writtenSize:])
	return err
}

// handleWriteError leaves writing set, so that nothing else is written to c.
func (c *connection) handleWriteError(err error) {
	if isConnectionReset(err) {
		// The reader reports the reset after any unread input, which may include a closeFrame.
		c.finishDirection()
		return
	}
	c.peer.removeConnection(c, err)
}
