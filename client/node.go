package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	probeInterval    = 250 * time.Millisecond
	maxResponseBytes = 1 << 30
)

// errNotSent marks an attempt that failed before any byte of the request was written.
var errNotSent = errors.New("request not sent")

// node is the connection pool and health of one server. The pool is not fasthttp's, because that one has
// neither cancellation nor a limit shared between hosts.
type node struct {
	client               *Client
	url, scheme, address string
	// headers is the constant part of a request, from the end of the path.
	headers     string
	isAvoided   atomic.Bool
	activeCount atomic.Int64
	idleMutex   sync.Mutex
	idle        []*connection
	queue       batchQueue
}

type connection struct {
	net.Conn
	reader *bufio.Reader
	buffer []byte
}

// exchange performs one attempt. It can fail on a connection that the server closed while it was idle.
func (n *node) exchange(ctx context.Context, r *request, timeout time.Duration, response *fasthttp.Response) error {
	n.activeCount.Add(1)
	defer n.activeCount.Add(-1)
	deadline := time.Now().Add(timeout)
	var conn *connection
	if !r.isSentOnce {
		conn = n.popIdleConnection()
	}
	isReused := conn != nil
	if !isReused {
		var err error
		if conn, err = n.dial(ctx, deadline); err != nil {
			if ctx.Err() == nil {
				n.avoid()
			}
			return fmt.Errorf("%s: %w: %w", n.url, errNotSent, err)
		}
	}
	isIntact, err := conn.roundTrip(ctx, n.headers, r, deadline, response)
	if err == nil && isIntact && !response.ConnectionClose() {
		n.pushIdleConnection(conn)
		return nil
	}
	n.closeConnection(conn)
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	case isReused && time.Now().Before(deadline):
		n.closeIdleConnections()
	default:
		n.avoid()
	}
	return fmt.Errorf("%s: %w", n.url, err)
}

// roundTrip returns isIntact false if a cancellation may have changed the connection's deadline.
func (c *connection) roundTrip(ctx context.Context, headers string, r *request, deadline time.Time, response *fasthttp.Response) (isIntact bool, err error) {
	if err := c.SetDeadline(deadline); err != nil {
		return false, err
	}
	if ctx.Done() != nil {
		stop := context.AfterFunc(ctx, func() { _ = c.SetDeadline(time.Unix(1, 0)) })
		defer func() { isIntact = stop() && isIntact }()
	}
	buffer := append(append(append(append(c.buffer[:0], r.method...), ' '), r.path...), headers...)
	if r.key != "" {
		buffer = append(appendKeyHeader(append(buffer, "Idempotency-Key: "...), r.key), "\r\n"...)
	}
	if r.method != http.MethodGet {
		buffer = append(buffer, "Content-Type: application/json\r\nContent-Length: "...)
		buffer = append(strconv.AppendInt(buffer, int64(len(r.body)), 10), "\r\n"...)
	}
	buffer = append(append(buffer, "\r\n"...), r.body...)
	if cap(buffer) <= maxBodyBytes {
		c.buffer = buffer
	}
	// A server that refuses a request may answer and close before it has read the body.
	_, writeErr := c.Write(buffer)
	if errors.Is(writeErr, os.ErrDeadlineExceeded) {
		return false, writeErr
	}
	return writeErr == nil, response.ReadLimitBody(c.reader, maxResponseBytes)
}

func (n *node) dial(ctx context.Context, deadline time.Time) (*connection, error) {
	c := n.client
	if c.connectionCount.Add(1) > int64(c.config.MaxConnections) {
		for _, other := range c.listNodes() {
			if evicted := other.popIdleConnection(); evicted != nil {
				other.closeConnection(evicted)
				break
			}
		}
	}
	dialer := &net.Dialer{Deadline: deadline}
	dialContext := dialer.DialContext
	if n.scheme == "https" {
		dialContext = (&tls.Dialer{NetDialer: dialer, Config: c.config.TLS}).DialContext
	}
	conn, err := dialContext(ctx, "tcp", n.address)
	if err != nil {
		c.connectionCount.Add(-1)
		return nil, err
	}
	return &connection{Conn: conn, reader: bufio.NewReader(conn)}, nil
}

func (n *node) popIdleConnection() *connection {
	n.idleMutex.Lock()
	defer n.idleMutex.Unlock()
	last := len(n.idle) - 1
	if last < 0 {
		return nil
	}
	conn := n.idle[last]
	n.idle[last], n.idle = nil, n.idle[:last]
	return conn
}

func (n *node) pushIdleConnection(conn *connection) {
	n.idleMutex.Lock()
	n.idle = append(n.idle, conn)
	n.idleMutex.Unlock()
	if n.client.lifetime.Err() != nil {
		n.closeIdleConnections()
	}
}

func (n *node) closeConnection(conn *connection) {
	socket := conn.Conn
	if tlsConn, ok := socket.(*tls.Conn); ok {
		socket = tlsConn.NetConn() // The closing alert can block for seconds on a paused peer.
	}
	_ = socket.Close()
	n.client.connectionCount.Add(-1)
}

func (n *node) closeIdleConnections() {
	for conn := n.popIdleConnection(); conn != nil; conn = n.popIdleConnection() {
		n.closeConnection(conn)
	}
}

// avoid takes the node out of rotation until it reports ready, so that no checkout serves as the probe.
func (n *node) avoid() {
	if n.isAvoided.Swap(true) {
		return
	}
	go func() {
		defer n.isAvoided.Store(false)
		probe := &request{method: http.MethodGet, path: []byte("/readyz")}
		var response fasthttp.Response
		for c := n.client; c.sleep(c.lifetime, probeInterval) == nil; {
			if n.exchange(c.lifetime, probe, 2*c.config.AttemptTimeout, &response) == nil && response.StatusCode() < 500 {
				return
			}
		}
	}()
}

// selectNode returns a random candidate other than excluded that is healthy, or nil. A node that holds
// a quarter of all connections is the last choice, so that a paused one cannot take them all.
func (c *Client) selectNode(candidates []*node, excluded *node) *node {
	var fallback *node
	index := 0
	for i := range 3 + len(candidates) {
		// Random draws spread an avoided node's share evenly; the scan after them misses no candidate.
		if index++; i < 3 {
			index = rand.IntN(len(candidates))
		}
		n := candidates[index%len(candidates)]
		if n == excluded || n.isAvoided.Load() {
			continue
		}
		if n.activeCount.Load() <= int64(c.config.MaxConnections/4) {
			return n
		}
		if fallback == nil {
			fallback = n
		}
	}
	return fallback
}

// selectEndpoint is selectNode for the configured endpoints, but always returns one.
func (c *Client) selectEndpoint(excluded *node) *node {
	if n := c.selectNode(c.endpoints, excluded); n != nil {
		return n
	}
	if excluded != nil && !excluded.isAvoided.Load() {
		return excluded
	}
	index := rand.IntN(len(c.endpoints))
	if c.endpoints[index] == excluded {
		index = (index + 1) % len(c.endpoints)
	}
	return c.endpoints[index]
}
