package api

import (
	"container/list"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/network/eventloop"
)

const acceptBackoff = 50 * time.Millisecond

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

// ComputeStorageReserve returns the descriptors that client connections leave to the log and the stores.
func ComputeStorageReserve(descriptorLimit int) int { return min(3000, descriptorLimit/2) }

// computeConnectionLimit returns the descriptors that remain after the reserve for storage and, for each node, two
// peer connections and the status page's.
func computeConnectionLimit(descriptorLimit, nodeCount int) int {
	const minimum, maximum = 16, 65536
	return min(max(descriptorLimit-ComputeStorageReserve(descriptorLimit)-3*nodeCount, minimum), maximum)
}

// listener accepts connections, and hands them to the workers after their TLS handshakes. At its limit, a new
// connection replaces the oldest one that has never presented a token, so clients without a token cannot lock the
// storefront out.
type listener struct {
	net.Listener
	server *Server
	limit  int

	openCount, refusedCount atomic.Int64

	mutex           sync.Mutex
	unauthenticated list.List
}

// acceptConnections runs until Close.
func (l *listener) acceptConnections() {
	for {
		accepted, err := l.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			l.refusedCount.Add(1)
			time.Sleep(acceptBackoff) // An error such as EMFILE is transient.
		default:
			l.addConnection(accepted.(*net.TCPConn))
		}
	}
}

func (l *listener) addConnection(accepted *net.TCPConn) {
	if l.openCount.Load() >= int64(l.limit) {
		l.refusedCount.Add(1)
		if !l.evictUnauthenticated() {
			_ = accepted.Close()
			return
		}
	}
	c := &connection{worker: selectWorker(l.server.workers), socket: eventloop.NewSocket(accepted)}
	l.openCount.Add(1)
	c.worker.assignedCount.Add(1)
	l.mutex.Lock()
	c.element = l.unauthenticated.PushBack(c)
	l.mutex.Unlock()
	if config := l.server.settings.Load().serverTLS; config != nil {
		l.server.startHandshake(c, config)
	} else {
		c.worker.loop.Post(func() { c.adopt(nil) })
	}
}

func (l *listener) evictUnauthenticated() bool {
	l.mutex.Lock()
	oldest := l.unauthenticated.Front()
	l.mutex.Unlock()
	if oldest != nil {
		oldest.Value.(*connection).closeFromOutside()
	}
	return oldest != nil
}

// abortHandshakes closes the sockets that no Loop has adopted.
func (l *listener) abortHandshakes() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for element := l.unauthenticated.Front(); element != nil; element = element.Next() {
		_ = element.Value.(*connection).socket.Close() // It fails after Adopt.
	}
}

func (l *listener) exemptFromEviction(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unauthenticated.Remove(c.element)
}

// releaseConnection stops counting c against the limit. It can be repeated.
func (l *listener) releaseConnection(c *connection) {
	l.exemptFromEviction(c)
	if !c.isReleased.Swap(true) {
		c.worker.assignedCount.Add(-1)
		l.openCount.Add(-1)
	}
}
