package api

import (
	"container/list"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/rawsocket"
)

const (
	lingerTimeout  = 5 * time.Second
	maxLingerBytes = 8 * maxBulkBodySize
)

// connection is a client's socket, below TLS. It counts against the listener's limit until it is released.
type connection struct {
	net.Conn
	listener *listener
	element  *list.Element
	// isAuthenticated belongs to the connection's goroutine.
	isAuthenticated             bool
	hasUnreadInput, isClosed    atomic.Bool
	readDeadline, writeDeadline lazyDeadline
	writeMutex                  sync.Mutex
}

func unwrapConnection(conn net.Conn) *connection {
	if tlsConn, isTLS := conn.(*tls.Conn); isTLS {
		conn = tlsConn.NetConn()
	}
	return conn.(*connection)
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

// Close first discards any input that the client is still sending. Closing a socket with unread input sends a reset,
// which makes the client lose the response that explains the refusal.
func (c *connection) Close() error {
	if socket, isTCP := c.Conn.(*rawsocket.Conn); isTCP && c.hasUnreadInput.Swap(false) {
		if socket.CloseWrite() == nil && socket.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
			_, _ = io.CopyN(io.Discard, socket, maxLingerBytes)
		}
	}
	return c.release()
}

func (c *connection) release() error {
	if c.isClosed.Swap(true) {
		return nil
	}
	c.exemptFromEviction()
	defer c.listener.openCount.Add(-1)
	return c.Conn.Close()
}
