package client

import (
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
)

const healthPath = "/healthz"

// health orders nodes from the best to the worst.
type health int32

const (
	healthy health = iota
	// unready is a node that accepts requests, but gives no final answers.
	unready
	unreachable
)

// node is the connections, health and pending batch of one server.
type node struct {
	client               *Client
	url, scheme, address string
	// isEndpoint is set for the nodes in Config.Endpoints.
	isEndpoint bool
	// bulkHost has its own connections, so that a page of megabytes delays no checkout.
	host, bulkHost *httpclient.Host
	// reconnections and bulkReconnections belong to those two, and apply only to an endpoint.
	reconnections, bulkReconnections reconnectionSchedule

	health atomic.Int32
	// answeredAt is the time of the last final answer to a call, or of a 429 as a leader. An overloaded leader is working,
	// and the other members would only add the cost of forwarding to it.
	answeredAt atomic.Int64
	// expectedLatency is 0 until the node has answered. hasTrial lets one call measure a node that seems slow.
	expectedLatency atomic.Int64
	hasTrial        atomic.Bool
	// isPingOverdue is that of the last sweep.
	isPingOverdue atomic.Bool
	// isPolling is set while a probe or a request for routes is in progress.
	isPolling atomic.Bool
	probes    pollSchedule
	// These belong to the monitor.
	smoothedLatency, sampledAt, refreshedAt time.Duration

	batch batchQueue
	// isBusy is Routing.IsBusy of its last answer.
	isBusy atomic.Bool
}

func (n *node) getHealth() health   { return health(n.health.Load()) }
func (n *node) setHealth(to health) { n.health.Store(int32(to)) }

func (n *node) markUnready() { n.health.CompareAndSwap(int32(healthy), int32(unready)) }

func (n *node) trackName() {
	n.host.TrackName()
	n.bulkHost.TrackName()
}

func (n *node) send(host *httpclient.Host, e *httpclient.Exchange) {
	host.Send(e)
	n.client.wakeMonitor()
}

func (n *node) recordAnswer(now time.Duration) { storeCoarseTime(&n.answeredAt, now) }

// storeCoarseTime writes at most once per millisecond, because every call reads the cache line of target.
func storeCoarseTime(target *atomic.Int64, now time.Duration) {
	if now-time.Duration(target.Load()) > time.Millisecond {
		target.Store(int64(now))
	}
}

// recordFailure takes the node out of rotation until a probe succeeds. err is nil for a 5xx response. That, or a timeout,
// is not the fault of a node that has answered other calls since the attempt's start.
func (n *node) recordFailure(startedAt time.Duration, err error) {
	if err != nil && !errors.Is(err, httpclient.ErrTimeout) {
		n.setHealth(unreachable)
	} else if time.Duration(n.answeredAt.Load()) < startedAt {
		n.markUnready()
	}
}

// probe sets the node's health from its answer to path, so that no call serves as the probe.
func (n *node) probe(path string) {
	response, err := n.poll(path)
	switch {
	case err != nil:
		n.setHealth(unreachable)
	case response.StatusCode >= http.StatusInternalServerError:
		n.setHealth(unready)
	default:
		n.setHealth(healthy)
	}
}

// poll makes one attempt of a request of the client's own.
func (n *node) poll(path string) (httpclient.Response, error) {
	handler := &pollHandler{node: n, startedAt: httpclient.Now(), future: newFuture()}
	n.send(n.host, &httpclient.Exchange{
		Request: httpclient.Request{Method: http.MethodGet, Path: []byte(path)}, Handler: handler, Timeout: n.client.pool.DialTimeout,
	})
	<-handler.done
	return handler.response, handler.err
}

// startPoll runs poll in the background, unless the node's previous one is still in progress.
func (n *node) startPoll(poll func()) {
	if n.isPolling.CompareAndSwap(false, true) {
		go func() {
			defer n.isPolling.Store(false)
			poll()
		}()
	}
}

type pollHandler struct {
	node      *node
	startedAt time.Duration
	future
}

func (h *pollHandler) HandleResponse(response httpclient.Response, err error) {
	h.receive(response, err)
}

func (h *pollHandler) HandleStall(isSilent bool) error {
	if h.node.client.isClosed.Load() {
		return ErrClosed
	}
	// The node may be a leader, and may be busy with its other connections.
	if isSilent && httpclient.Now()-max(h.startedAt, time.Duration(h.node.answeredAt.Load())) >= electionTimeout {
		h.node.setHealth(unreachable)
	}
	return nil
}
