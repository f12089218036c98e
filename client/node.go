package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/cpu"
)

const (
	probeInterval       = 250 * time.Millisecond
	silenceTimeout      = 200 * time.Millisecond
	lateResponseTimeout = 4 * time.Second
)

// errNotSent marks an attempt that failed before any byte of the request was written.
var errNotSent = errors.New("request not sent")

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
	wasReused := conn.isReused // Another goroutine can own conn by the end of this function.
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
	case wasReused && time.Now().Before(deadline):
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
