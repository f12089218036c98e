package httpclient

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Pool is the settings and the connection limit that a client's hosts share.
type Pool struct {
	Authorization string
	TLS           *tls.Config
	DisableHTTP2  bool
	DialTimeout   time.Duration
	// MaxConnections is exceeded only by first connections: with more hosts than half of it, or of a host that is created at the limit.
	MaxConnections int

	// connectionCount includes dials.
	connectionCount atomic.Int64
	// unconnectedHostCount is the number of hosts without a connection or a dial.
	unconnectedHostCount atomic.Int64
	// evictUntil is the time until which sweeps close idle connections, because a host has met the limit.
	evictUntil atomic.Int64
}

// Host is the connections to one server. It is safe for concurrent use.
type Host struct {
	// HasLoopbackPeer is set once the address has resolved to loopback for a connection.
	HasLoopbackPeer atomic.Bool

	pool            *Pool
	scheme, address string
	// sessionCache is not shared, because crypto/tls keys it by host name and nodes can differ only in their ports.
	sessionCache tls.ClientSessionCache
	// lifetime ends at Close.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// accepting is the HTTP/2 connections that take new streams. It is replaced under mutex.
	accepting atomic.Pointer[[]*http2Connection]
	// spreadShift is the binary logarithm of the number of those that the load needs. Only Sweep changes it.
	spreadShift atomic.Int32
	// waitingCount is the length of waiting.
	waitingCount atomic.Int64
	// queueRatio is the result of GetQueueRatio.
	queueRatio atomic.Int64
	// handoverCount counts the goroutines that hold exchanges between waiting and a connection. It rises under mutex.
	handoverCount atomic.Int64

	// mutex is never held together with that of a connection.
	mutex            sync.Mutex
	waiting          []*Exchange
	http2Connections []*http2Connection
	http1Connections []*http1Connection
	idle             []*http1Connection
	dialState
	resolutionState
	pingState
	// latency covers the HTTP/1.1 responses since the last sweep. answeredAt is the time of the last sweep that found one.
	latency    latencySum
	answeredAt time.Duration

	// sweptConnections is the copy of http1Connections that Sweep uses.
	sweptConnections []*http1Connection
}

// NewHost returns a Host that connects on demand. scheme is "http" or "https".
func (p *Pool) NewHost(scheme, address string) *Host {
	h := &Host{pool: p, scheme: scheme, address: address, sessionCache: tls.NewLRUClientSessionCache(1)}
	h.lifetime, h.endLifetime = context.WithCancel(context.Background())
	h.accepting.Store(new([]*http2Connection))
	p.unconnectedHostCount.Add(1)
	return h
}

// Send starts e without blocking. The caller must call Sweep every SweepInterval until e has ended.
func (h *Host) Send(e *Exchange) {
	e.StartedAt, e.sentAt, e.sentBytes, e.response = Now(), 0, 0, partialResponse{}
	h.dispatch(e)
}

func (h *Host) dispatch(e *Exchange) {
	for isAccepted := false; !isAccepted; {
		if c := h.selectHTTP2Connection(e.Affinity); c != nil {
			isAccepted = c.enqueue(e)
		} else {
			isAccepted = h.enqueue(e)
		}
	}
}

// enqueue gives e to an idle HTTP/1.1 connection, or lets it wait for a connection. It returns false if an HTTP/2
// connection has opened meanwhile, or the idle connection has closed.
func (h *Host) enqueue(e *Exchange) bool {
	h.mutex.Lock()
	switch {
	case h.lifetime.Err() != nil:
		h.mutex.Unlock()
		e.fail(net.ErrClosed)
	case len(*h.accepting.Load()) > 0:
		h.mutex.Unlock()
		return false
	case len(h.idle) > h.countSpareConnections():
		c := h.takeIdleConnection()
		h.mutex.Unlock()
		return c.send(e)
	default:
		h.setWaiting(append(h.waiting, e))
		h.dialForWaiting()
		h.mutex.Unlock()
	}
	return true
}

// takeIdleConnection returns the one that was used last. The caller holds the mutex.
func (h *Host) takeIdleConnection() *http1Connection {
	c := h.idle[len(h.idle)-1]
	h.idle = h.idle[:len(h.idle)-1]
	return c
}

// setWaiting requires the mutex.
func (h *Host) setWaiting(waiting []*Exchange) {
	h.waiting = waiting
	h.waitingCount.Store(int64(len(waiting)))
	h.updateQueueRatio()
}

// updateQueueRatio requires the mutex.
func (h *Host) updateQueueRatio() {
	const scale = 1 << 20
	if ratio := int64(max(len(h.waiting)-h.dialCount, 0)) * scale / int64(h.countConnections()+1); ratio != h.queueRatio.Load() {
		h.queueRatio.Store(ratio)
	}
}

// GetQueueRatio is proportional to the waiting exchanges without a dial per connection, and so to a further one's wait.
func (h *Host) GetQueueRatio() int64 { return h.queueRatio.Load() }

// GetBacklog returns the number of waiting exchanges beyond those for which the host can be dialing.
func (h *Host) GetBacklog() int64 { return max(0, h.waitingCount.Load()-maxHTTP1Dials) }

// IsConnected reports whether a connection is open.
func (h *Host) IsConnected() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.countConnections() > 0
}

// stopSelecting keeps further exchanges from c.
func (h *Host) stopSelecting(c *http2Connection) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.accepting.Store(new(cloneWithout(*h.accepting.Load(), c)))
}

func cloneWithout(connections []*http2Connection, removed *http2Connection) []*http2Connection {
	return slices.DeleteFunc(slices.Clone(connections), func(c *http2Connection) bool { return c == removed })
}

// Close ends all connections, dials and exchanges.
func (h *Host) Close() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.endLifetime()
	for _, c := range h.http2Connections {
		closeSocket(c.socket)
	}
	for _, c := range h.http1Connections {
		closeSocket(c.socket)
	}
}

func closeSocket(socket net.Conn) {
	if tlsSocket, isTLS := socket.(*tls.Conn); isTLS {
		socket = tlsSocket.NetConn() // The closing alert can block for seconds on a paused peer.
	}
	_ = socket.Close()
}
