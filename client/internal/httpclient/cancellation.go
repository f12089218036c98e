package httpclient

import (
	"slices"
	"time"

	"golang.org/x/net/http2"
)

// Closure is a stream's reset or a connection's close, until the kernel has it.
type Closure struct {
	done      chan struct{}
	startedAt time.Duration
}

func newClosure() *Closure { return &Closure{done: make(chan struct{}), startedAt: Now()} }

// Wait gives up at the age StallThreshold. The socket's send buffer is full then, so the network delays the closure anyway.
func (c *Closure) Wait() {
	select {
	case <-c.done:
	case <-time.After(c.startedAt + StallThreshold - Now()):
	}
}

// CloseCancelled ends the cancelled exchanges that have a stream or connection, and appends the closures of all exchanges
// that have ended without a response. No other cancelled exchange is sent later: each is checked under its connection's mutex.
func (h *Host) CloseCancelled(closures []*Closure) []*Closure {
	h.mutex.Lock()
	http1Connections, http2Connections := slices.Clone(h.http1Connections), h.http2Connections
	h.mutex.Unlock()
	var cancelled failures
	for _, c := range http1Connections {
		c.mutex.Lock()
		if c.exchange != nil && cancelled.add(c.exchange, c.exchange.checkCancellation()) {
			c.cancelExchange()
		}
		if c.closure != nil {
			closures = append(closures, c.closure)
		}
		c.mutex.Unlock()
	}
	for _, c := range http2Connections {
		c.mutex.Lock()
		for id, e := range c.streams.All() {
			if cancelled.add(e, e.checkCancellation()) {
				c.cancelStream(id)
			}
		}
		if c.lastReset != nil {
			closures = append(closures, c.lastReset)
		}
		c.mutex.Unlock()
	}
	cancelled.notifyHandlers()
	return closures
}

// cancelExchange needs the mutex.
func (c *http1Connection) cancelExchange() {
	closure := newClosure()
	c.exchange, c.closure = nil, closure
	go func() { // Close waits until the reader has run.
		closeSocket(c.socket)
		close(closure.done)
	}()
}

// cancelStream needs the mutex.
func (c *http2Connection) cancelStream(id uint32) {
	_ = c.writer.WriteRSTStream(id, http2.ErrCodeCancel)
	if c.bufferedReset == nil {
		c.bufferedReset = newClosure()
		c.lastReset = c.bufferedReset
	}
	c.wakeWriter()
	c.removeStream(id)
}
