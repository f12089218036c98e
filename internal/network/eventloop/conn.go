package eventloop

import (
	"crypto/tls"
	"errors"
	"io"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

// Handler receives the events of a Conn, in its Loop. No method of the Conn calls it, and nothing does after Close.
type Handler interface {
	// HandleInput receives plaintext, which is valid only during the call.
	HandleInput(data []byte)
	// HandleDrain reports that output which had outlasted its iteration is now written.
	HandleDrain()
	// HandleEnd reports that no more input follows. After io.EOF the Conn is still writable. A later failure causes another
	// call, and so does a FIN that follows a TLS close_notify. After any other error the Conn is closed.
	HandleEnd(err error)
}

// Conn is a non-blocking connection, with or without TLS. Only its Loop may use it.
type Conn struct {
	loop       *Loop
	handler    Handler
	descriptor int
	socket     *Socket
	session    *tls.Conn
	// output[takenSize:] is plaintext that waits. unsent is what the kernel has not accepted of the last write.
	output, unsent []byte
	takenSize      int
	// flushFunction is flushOutput, bound once.
	flushFunction func()
	eventFlags    uint32
	arrival       arrivalBound

	isFlushScheduled, isBacklogged, isReadRepeated bool
	isPaused, hasEnded, isPeerClosed               bool
	isClosingWrite, isWriteClosed, isClosed        bool
}

// Adopt moves socket into the Loop, or closes it after an error. session is nil, or a tls.Conn on socket that has
// finished its handshake. No other goroutine may use either again.
func (l *Loop) Adopt(socket *Socket, session *tls.Conn, handler Handler) (*Conn, error) {
	descriptor, err := socket.takeDescriptor()
	if err != nil {
		return nil, err
	}
	c := &Conn{loop: l, handler: handler, descriptor: descriptor, socket: socket, session: session}
	c.flushFunction, c.eventFlags = c.flushOutput, c.computeEventFlags()
	if err := c.startArrivalBound(); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	if err := l.sockets.add(descriptor, c.eventFlags, c.handleEvent); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	l.buffers.allocateScratch()
	if session != nil {
		l.Post(func() { c.decryptInput(nil) }) // crypto/tls may have read beyond the handshake.
	}
	return c, nil
}

// GetDescriptor returns the socket, for socket options. It is valid until Close.
func (c *Conn) GetDescriptor() int { return c.descriptor }

// CountUnsentBytes returns the size of the output that the kernel has not accepted. The caller bounds it.
func (c *Conn) CountUnsentBytes() int { return len(c.output) - c.takenSize + len(c.unsent) }

// Write queues a copy of data for the end of the iteration.
func (c *Conn) Write(data []byte) { c.SetOutput(append(c.GetOutput(), data...)) }

// GetOutput returns the output buffer. The caller appends to it, and passes the result to SetOutput.
func (c *Conn) GetOutput() []byte {
	if c.output == nil {
		c.output = c.loop.buffers.takeOutput()
	}
	return c.output
}

// SetOutput queues what was appended to the result of GetOutput. After CloseWrite or Close it has no effect.
func (c *Conn) SetOutput(output []byte) {
	if !c.isClosingWrite && !c.isClosed {
		c.output = output
		c.scheduleFlush()
	}
}

// SetReadPaused stops or resumes reading from the socket. HandleInput still gets the rest of the current read.
func (c *Conn) SetReadPaused(isPaused bool) {
	switch {
	case isPaused == c.isPaused || c.isClosed:
	case isPaused:
		c.advanceArrivalBound()
	default:
		c.measureBacklog()
	}
	c.isPaused = isPaused
	c.updateEventFlags()
}

// RepeatRead, from HandleInput, writes the output and reads again in this iteration if more input waits. The caller bounds the repetitions.
func (c *Conn) RepeatRead() { c.isReadRepeated = true }

// CloseWrite ends the output once it is written. Reading continues.
func (c *Conn) CloseWrite() {
	c.isClosingWrite = true
	c.scheduleFlush()
}

// Close closes the socket at once, and discards the unsent output. It can be repeated.
func (c *Conn) Close() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.loop.sockets.remove(c.descriptor)
	_ = unix.Close(c.descriptor) // Linux releases the descriptor even if this fails.
	c.output, c.unsent, c.takenSize = nil, nil, 0
}

func (c *Conn) computeEventFlags() (flags uint32) {
	if !c.isPaused && !c.hasEnded {
		flags |= unix.EPOLLIN
	}
	if !c.isPeerClosed {
		flags |= unix.EPOLLRDHUP
	}
	if len(c.unsent) > 0 {
		flags |= unix.EPOLLOUT
	}
	return flags
}

func (c *Conn) updateEventFlags() {
	if flags := c.computeEventFlags(); flags != c.eventFlags && !c.isClosed {
		c.eventFlags = flags
		c.loop.sockets.modify(c.descriptor, flags)
	}
}

func (c *Conn) handleEvent(flags uint32) {
	isNewlyClosed := !c.isPeerClosed && flags&unix.EPOLLRDHUP != 0
	c.isPeerClosed = c.isPeerClosed || isNewlyClosed
	if flags&unix.EPOLLOUT != 0 {
		c.scheduleFlush()
	}
	switch {
	case flags&unix.EPOLLIN != 0 && c.eventFlags&unix.EPOLLIN != 0:
		for c.readInput() {
			if c.flushOutput(); c.isClosed || len(c.unsent) > 0 {
				break
			}
		}
	case flags&(unix.EPOLLERR|unix.EPOLLHUP) != 0: // These cannot be masked.
		c.endInput(unix.ECONNRESET)
	case isNewlyClosed && c.hasEnded:
		c.endInput(io.EOF)
	}
	c.updateEventFlags()
}

// readInput reports whether another read follows at once.
func (c *Conn) readInput() (isRepeated bool) {
	buffer := c.loop.buffers.received
	c.isReadRepeated = false
	c.advanceArrivalBound()
	size, err := rawsocket.ReadDescriptor(uintptr(c.descriptor), buffer)
	c.loop.hasBacklog = c.loop.hasBacklog || size == len(buffer)
	switch {
	case errors.Is(err, errWouldBlock):
		return false
	case c.session != nil:
		c.decryptInput(buffer[:size])
	case size > 0:
		c.handler.HandleInput(buffer[:size])
	}
	c.consumeBacklog(size, size < len(buffer))
	if err != nil {
		c.endInput(err)
	} else if size == 0 && !c.hasEnded {
		c.isPeerClosed = true
		c.endInput(io.EOF)
	}
	return c.isReadRepeated && size == len(buffer) && !c.hasEnded
}

func (c *Conn) decryptInput(ciphertext []byte) {
	c.socket.input = ciphertext
	var err error
	for plaintext := c.loop.buffers.decrypted; err == nil && !c.isClosed && !c.hasEnded; {
		size := 0
		for err == nil && size < len(plaintext) {
			var count int
			count, err = c.session.Read(plaintext[size:])
			size += count
		}
		if size > 0 {
			c.handler.HandleInput(plaintext[:size])
		}
	}
	c.socket.input = nil
	if len(c.socket.output) > 0 { // crypto/tls has answered a key update.
		c.unsent, c.socket.output = append(c.unsent, c.socket.output...), nil
		c.scheduleFlush()
		if len(c.unsent) > 2*maxTransferSize {
			err = errors.New("the peer requests TLS key updates and does not read the answers")
		}
	}
	if err != nil && !errors.Is(err, errWouldBlock) {
		c.endInput(err)
	}
}

func (c *Conn) endInput(err error) {
	if c.isClosed {
		return
	}
	c.hasEnded = true
	if !errors.Is(err, io.EOF) {
		c.Close()
	}
	c.updateEventFlags()
	c.handler.HandleEnd(err)
	c.loop.Wake()
}

func (c *Conn) scheduleFlush() {
	if !c.isFlushScheduled {
		c.isFlushScheduled = true
		c.loop.Defer(c.flushFunction)
	}
}

// flushOutput makes at most one write.
func (c *Conn) flushOutput() {
	c.isFlushScheduled = false
	if c.isClosed || c.isWriteClosed {
		return
	}
	err := c.writeOnce()
	c.updateEventFlags()
	switch {
	case err != nil:
		c.endInput(err)
	case len(c.unsent) > 0:
		c.isBacklogged = true
	case len(c.output) > 0:
		c.isBacklogged = true
		c.scheduleFlush()
	default:
		c.finishOutput()
	}
}

func (c *Conn) writeOnce() (err error) {
	data, isRetry := c.unsent, len(c.unsent) > 0
	if !isRetry {
		data, err = c.takeOutput()
		defer c.compactOutput()
	}
	if err != nil || len(data) == 0 {
		return err
	}
	size, err := rawsocket.WriteDescriptor(uintptr(c.descriptor), data)
	switch {
	case err != nil && !errors.Is(err, errWouldBlock):
		return err
	case size == len(data):
		c.unsent = nil
	case isRetry:
		c.unsent = data[size:]
	default:
		c.unsent = append([]byte(nil), data[size:]...)
	}
	return nil
}

// takeOutput returns the next bytes for the socket. They are valid until compactOutput or the Loop's next write.
func (c *Conn) takeOutput() ([]byte, error) {
	plaintext := c.output[c.takenSize:min(len(c.output), c.takenSize+maxTransferSize)]
	c.takenSize += len(plaintext)
	if c.session == nil {
		return plaintext, nil
	}
	buffers := &c.loop.buffers
	c.socket.output = buffers.encrypted[:0]
	_, err := c.session.Write(plaintext)
	if err == nil && c.isClosingWrite && c.takenSize == len(c.output) {
		err = c.session.CloseWrite()
	}
	buffers.encrypted, c.socket.output = c.socket.output, nil
	return buffers.encrypted, err
}

// compactOutput moves the rest of the output only when that is at most what was taken, so a backlog costs linear time.
func (c *Conn) compactOutput() {
	if c.takenSize == len(c.output) {
		c.loop.buffers.releaseOutput(c.output)
		c.output, c.takenSize = nil, 0
	} else if 2*c.takenSize >= len(c.output) {
		c.output, c.takenSize = append(c.output[:0], c.output[c.takenSize:]...), 0
	}
}

func (c *Conn) finishOutput() {
	if c.isClosingWrite {
		c.isWriteClosed = true
		_ = unix.Shutdown(c.descriptor, unix.SHUT_WR) // It fails only after a reset, which the next poll reports.
	}
	if c.isBacklogged {
		c.isBacklogged = false
		c.handler.HandleDrain()
		c.loop.Wake()
	}
}
