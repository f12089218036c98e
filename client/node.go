package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/cpu"
)

const (
	probeInterval       = 250 * time.Millisecond
	silenceTimeout      = 200 * time.Millisecond
	maxExtensionCount   = 8
	lateResponseTimeout = 4 * time.Second
	maxResponseBytes    = 1 << 30
)

// errNotSent marks an attempt that failed before any byte of the request was written.
var errNotSent = errors.New("request not sent")

// errNoResponse marks an attempt that timed out before any byte of the response.
var errNoResponse = fmt.Errorf("no response: %w", os.ErrDeadlineExceeded)

// node is the connections, health and pending batch of one server.
type node struct {
	client               *Client
	url, scheme, address string
	// headers is the constant part of a request, from the end of the path.
	headers     string
	isAvoided   atomic.Bool
	_           cpu.CacheLinePad // Every checkout reads the fields above and writes those below.
	activeCount atomic.Int64
	// lateCount is the number of connections in discardLateResponse.
	lateCount     atomic.Int64
	hasLateAnswer atomic.Bool
	// answeredAt is the client's age at the last response to an attempt, or 0.
	answeredAt atomic.Int64
	pool       connectionPool
	queue      batchQueue
	_          cpu.CacheLinePad
}

// exchange performs one attempt. It can fail on a connection that the server closed while it was idle.
func (n *node) exchange(ctx context.Context, r *request, timeout time.Duration, response *fasthttp.Response) error {
	n.activeCount.Add(1)
	defer n.activeCount.Add(-1)
	getConnection := n.acquireConnection
	if r.isSentOnce {
		getConnection = n.dial // A stale idle connection would make the outcome unknown.
	}
	conn, err := getConnection(ctx, time.Now().Add(timeout))
	if err != nil {
		if ctx.Err() == nil && !n.isOnlySlow() {
			n.avoid()
		}
		return fmt.Errorf("%s: %w: %w", n.url, errNotSent, err)
	}
	// With one deadline for both steps, a queue of waiters would time out, and so close, every connection that it got.
	deadline := time.Now().Add(timeout)
	isIntact, err := conn.roundTrip(ctx, n, r, deadline, response)
	switch {
	case r.isSentOnce:
		conn.closeSocket()
	case err == nil && isIntact && !response.ConnectionClose():
		conn.isReused = true
		n.releaseConnection(conn)
	case errors.Is(err, errNoResponse) && isIntact && n.client.isScaledOut():
		n.lateCount.Add(1)
		go n.discardLateResponse(conn)
	default:
		n.closeConnection(conn)
	}
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	case conn.isReused && time.Now().Before(deadline):
		n.closeIdleConnections()
	case !n.isOnlySlow():
		n.avoid()
	}
	return fmt.Errorf("%s: %w", n.url, err)
}

// discardLateResponse keeps the connection of an attempt that has timed out. When a large cluster stalls, replacing all such
// connections and probing their nodes would cost far more than the requests.
func (n *node) discardLateResponse(conn *connection) {
	defer n.lateCount.Add(-1)
	defer context.AfterFunc(n.client.lifetime, conn.closeSocket)()
	var response fasthttp.Response
	if conn.SetDeadline(time.Now().Add(lateResponseTimeout)) != nil || response.ReadLimitBody(conn.reader, maxResponseBytes) != nil ||
		response.ConnectionClose() || response.StatusCode() >= 500 {
		n.closeConnection(conn)
		return
	}
	n.recordAnswer()
	n.hasLateAnswer.Store(n.isAvoided.Load())
	conn.isReused = true
	n.releaseConnection(conn)
}

func (n *node) recordAnswer() { n.answeredAt.Store(int64(n.client.getAge())) }

// isSilent reports whether the node has answered nothing for silenceTimeout.
func (n *node) isSilent() bool {
	answeredAt := time.Duration(n.answeredAt.Load())
	return answeredAt == 0 || n.client.getAge()-answeredAt > silenceTimeout
}

// isOnlySlow reports whether a node of a large cluster still answers other requests. A late one is then waiting
// for a participant, and moving all of the node's traffic to another member would add handshakes and a hop.
func (n *node) isOnlySlow() bool { return n.client.isScaledOut() && !n.isSilent() }

// roundTrip returns isIntact false if a cancellation may have changed the connection's deadline.
func (c *connection) roundTrip(ctx context.Context, n *node, r *request, deadline time.Time, response *fasthttp.Response) (isIntact bool, err error) {
	if err := c.SetDeadline(deadline); err != nil {
		return false, err
	}
	if ctx.Done() != nil {
		stop := context.AfterFunc(ctx, func() { _ = c.SetDeadline(time.Unix(1, 0)) })
		defer func() { isIntact = stop() && isIntact }()
	}
	buffer := append(append(append(append(c.buffer[:0], r.method...), ' '), r.path...), n.headers...)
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
	if err := c.awaitResponse(ctx, n); err != nil {
		return writeErr == nil, err
	}
	return writeErr == nil, response.ReadLimitBody(c.reader, maxResponseBytes)
}

// awaitResponse extends the deadline while the node is only slow. It resends by itself, so a retry would add only load.
func (c *connection) awaitResponse(ctx context.Context, n *node) error {
	for extensionCount := 0; ; extensionCount++ {
		_, err := c.reader.Peek(1)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if extensionCount == maxExtensionCount || !n.isOnlySlow() {
			return errNoResponse
		}
		// A cancellation before this call had set an earlier deadline.
		if err := cmp.Or(c.SetDeadline(time.Now().Add(n.client.config.AttemptTimeout)), ctx.Err()); err != nil {
			return err
		}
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
			// A request that has timed out serves as the probe.
			if n.hasLateAnswer.Swap(false) {
				return
			}
			if n.lateCount.Load() > 0 {
				continue
			}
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
