package api

import (
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"heathmoor.example/checkoutdb/internal/network/poller"
)

const (
	lingerTimeout  = 5 * time.Second
	maxLingerBytes = 8 * maxBulkBodySize
)

// timeouts limit how long a client may stall.
type timeouts struct {
	idle time.Duration
	// read runs from a request's first byte. It covers the headers and a small body.
	read time.Duration
	// transfer covers a large request body, and a response.
	transfer time.Duration
}

var defaultTimeouts = timeouts{idle: 10 * time.Minute, read: 10 * time.Second, transfer: time.Minute}

// connection is a client's connection. It is parked, or belongs to a worker, to its pending request, or to a goroutine
// in serveBlocking. It counts against the listener's limit until it is released.
type connection struct {
	// Conn is socket, or TLS over it.
	net.Conn
	// pending is set between a worker's two steps.
	pending  *pendingRequest
	activeAt time.Time
	// hasHandshake is true from the start without TLS.
	isAuthenticated, hasHandshake bool
	socket                        poller.Socket

	listener *listener
	element  *list.Element
	isClosed atomic.Bool

	// These fields belong to serveBlocking. unread is input that a worker has taken from Conn.
	unread                         []byte
	isIdle, isDone, hasUnreadInput bool
}

func (c *connection) markAuthenticated() {
	if !c.isAuthenticated {
		c.isAuthenticated = true
		c.exemptFromEviction()
	}
}

func (c *connection) exemptFromEviction() {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.listener.unauthenticated.Remove(c.element)
}

// serveBlocking lets fasthttp serve c in this goroutine until no request is left, and then parks it.
func (s *Server) serveBlocking(c *connection) {
	c.socket.IsBlocking, c.isDone = true, false
	_ = c.socket.SetDeadline(time.Now().Add(s.timeouts.transfer))
	err := c.socket.Flush()
	if err == nil && !c.hasHandshake {
		err, c.hasHandshake = c.Conn.(*tls.Conn).Handshake(), true
	}
	if err != nil {
		c.release()
		return
	}
	c.isIdle = true
	if err := s.httpServer.ServeConn(c); err != nil {
		s.logger.Debug("HTTP connection failed", "error", err)
	}
	if c.isDone {
		c.socket.IsBlocking = false
		s.parkConnection(c, time.Now())
	}
}

// observeState is fasthttp's ConnState hook.
func (s *Server) observeState(conn net.Conn, state fasthttp.ConnState) {
	switch c := conn.(*connection); state {
	case fasthttp.StateIdle:
		c.isIdle = true
	case fasthttp.StateActive:
		c.isIdle = false
		_ = c.SetReadDeadline(time.Now().Add(s.timeouts.read))
	}
}

// Read ends fasthttp's loop with io.EOF where it would wait for the next request.
func (c *connection) Read(buffer []byte) (int, error) {
	if len(c.unread) > 0 {
		count := copy(buffer, c.unread)
		if c.unread = c.unread[count:]; len(c.unread) == 0 {
			c.unread = nil
		}
		return count, nil
	}
	c.socket.IsBlocking = !c.isIdle
	count, err := c.Conn.Read(buffer)
	if c.socket.IsBlocking = true; count == 0 && errors.Is(err, poller.ErrWouldBlock) {
		c.isDone = true
		return 0, io.EOF
	}
	return count, err
}

// Close follows fasthttp's loop. It first discards any input that the client is still sending: closing a socket with
// unread input sends a reset, which makes the client lose the response that explains the refusal.
func (c *connection) Close() error {
	if c.isDone {
		return nil
	}
	if tlsConn, isTLS := c.Conn.(*tls.Conn); isTLS {
		_ = tlsConn.CloseWrite() // The client may be gone.
	}
	if c.hasUnreadInput && c.socket.CloseWrite() == nil {
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.CopyN(io.Discard, &c.socket, maxLingerBytes)
	}
	c.release()
	return nil
}

// release closes the socket at once. Any goroutine may call it.
func (c *connection) release() {
	if !c.isClosed.Swap(true) {
		c.exemptFromEviction()
		_ = c.socket.Close() // Nothing is left to do about an error.
		c.listener.openCount.Add(-1)
	}
}

// parkConnection follows a response, or a read without a request.
func (s *Server) parkConnection(c *connection, now time.Time) {
	switch c.activeAt = now; {
	case c.socket.HasUnsent():
		go s.serveBlocking(c)
	case !c.socket.Park():
		s.queue.addConnection(c)
	}
}
