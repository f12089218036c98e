package api

import (
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	idleTimeout = 10 * time.Minute
	// readTimeout runs from a request's first byte. It covers the headers and a small body.
	readTimeout = 10 * time.Second
	// transferTimeout covers a large request body, and a response.
	transferTimeout = time.Minute
	lingerTimeout   = 5 * time.Second
	maxLingerBytes  = 8 * maxBulkBodySize
	acceptBackoff   = 50 * time.Millisecond
)

// listenTCP binds all interfaces for a host name, which can resolve to a load balancer's or a NAT's address.
func listenTCP(address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddr(host); err != nil && host != "localhost" {
		host = ""
	}
	return net.Listen("tcp", net.JoinHostPort(host, port))
}

func getDescriptorLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 1024
	}
	return int(min(limit.Cur, 1<<20))
}

// computeConnectionLimit returns the descriptors that remain after the reserve for storage and, for each node, two
// peer connections and the status page's.
func computeConnectionLimit(descriptorLimit, nodeCount int) int {
	// The upper bound limits the memory of connection buffers to about 2 GiB.
	const storageReserve, minimum, maximum = 3000, 16, 65536
	return min(max(descriptorLimit-min(storageReserve, descriptorLimit/2)-3*nodeCount, minimum), maximum)
}

// listener limits the number of open connections. At the limit, a new connection replaces the oldest one that has
// never presented a token, so clients without a token cannot lock the storefront out.
type listener struct {
	net.Listener
	limit  int
	getTLS func() *tls.Config

	isAccepting             atomic.Bool
	openCount, refusedCount atomic.Int64

	mutex           sync.Mutex
	unauthenticated list.List
}

// waitForAccept returns once fasthttp has registered the listener. An earlier shutdown would leave it open.
func (l *listener) waitForAccept() {
	for !l.isAccepting.Load() {
		time.Sleep(100 * time.Microsecond)
	}
}

func (l *listener) Accept() (net.Conn, error) {
	l.isAccepting.Store(true)
	for {
		socket, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		if err != nil {
			// fasthttp would stop serving for good after a transient error such as EMFILE.
			l.refusedCount.Add(1)
			time.Sleep(acceptBackoff)
			continue
		}
		if l.openCount.Load() >= int64(l.limit) && !l.evictUnauthenticated() {
			l.refusedCount.Add(1)
			_ = socket.Close()
			continue
		}
		c := l.addConnection(socket)
		if config := l.getTLS(); config != nil {
			return tls.Server(c, config), nil
		}
		return c, nil
	}
}

func (l *listener) addConnection(socket net.Conn) *connection {
	c := &connection{Conn: socket, listener: l}
	l.openCount.Add(1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c.element = l.unauthenticated.PushBack(c)
	return c
}

func (l *listener) evictUnauthenticated() bool {
	l.mutex.Lock()
	oldest := l.unauthenticated.Front()
	l.mutex.Unlock()
	if oldest == nil {
		return false
	}
	l.refusedCount.Add(1)
	_ = oldest.Value.(*connection).release()
	return true
}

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
	if socket, isTCP := c.Conn.(*net.TCPConn); isTCP && c.hasUnreadInput.Swap(false) {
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

// setReadDeadline replaces fasthttp's ReadTimeout, which would also close the unused new connections of a client's pool.
// It fails only on a closed connection, which the next read reports.
func setReadDeadline(conn net.Conn, state fasthttp.ConnState) {
	switch state {
	case fasthttp.StateNew, fasthttp.StateIdle:
		_ = conn.SetReadDeadline(time.Now().Add(idleTimeout))
	case fasthttp.StateActive:
		_ = conn.SetReadDeadline(time.Now().Add(readTimeout))
	}
}

func isTimeout(err error) bool {
	var timeoutErr interface{ Timeout() bool }
	return errors.As(err, &timeoutErr) && timeoutErr.Timeout()
}
