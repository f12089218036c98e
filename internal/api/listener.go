package api

import (
	"container/list"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/network/poller"
)

const acceptBackoff = 50 * time.Millisecond

// listenTCP binds all interfaces for a host name, which can resolve to a load balancer's or a NAT's address.
func listenTCP(address string) (*poller.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddr(host); err != nil && host != "localhost" {
		host = ""
	}
	return poller.Listen(net.JoinHostPort(host, port))
}

// computeConnectionLimit returns the descriptors that remain after the reserve for storage and, for each node, two
// peer connections and the status page's.
func computeConnectionLimit(descriptorLimit, nodeCount int) int {
	// The upper bound limits the memory of slow clients' buffers to about 2 GiB.
	const storageReserve, minimum, maximum = 3000, 16, 65536
	return min(max(descriptorLimit-min(storageReserve, descriptorLimit/2)-3*nodeCount, minimum), maximum)
}

// listener limits the number of open connections. At the limit, a new connection replaces the oldest one that has
// never presented a token, so clients without a token cannot lock the storefront out.
type listener struct {
	*poller.Listener
	server *Server
	poller *poller.Poller
	limit  int

	openCount, refusedCount atomic.Int64

	mutex           sync.Mutex
	unauthenticated list.List
}

// acceptConnections runs until Close.
func (l *listener) acceptConnections() {
	for {
		switch descriptor, err := l.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case errors.Is(err, syscall.ECONNABORTED):
		case err != nil:
			l.refusedCount.Add(1)
			time.Sleep(acceptBackoff) // An error such as EMFILE is transient.
		case l.openCount.Load() >= int64(l.limit) && !l.evictUnauthenticated():
			l.refusedCount.Add(1)
			_ = syscall.Close(descriptor)
		default:
			l.addConnection(descriptor)
		}
	}
}

func (l *listener) addConnection(descriptor int) {
	c := &connection{listener: l, activeAt: time.Now(), hasHandshake: true}
	c.Conn = &c.socket
	if config := l.server.settings.Load().serverTLS; config != nil {
		c.Conn, c.hasHandshake = tls.Server(&c.socket, config), false
	}
	l.openCount.Add(1)
	l.mutex.Lock()
	c.element = l.unauthenticated.PushBack(c)
	l.mutex.Unlock()
	if l.poller.Add(&c.socket, descriptor, c) != nil {
		l.refusedCount.Add(1)
		c.release()
	}
}

func (l *listener) evictUnauthenticated() bool {
	l.mutex.Lock()
	oldest := l.unauthenticated.Front()
	l.mutex.Unlock()
	if oldest == nil {
		return false
	}
	l.refusedCount.Add(1)
	oldest.Value.(*connection).release()
	return true
}

// closeIdleConnections closes the parked connections without activity since a time.
func (l *listener) closeIdleConnections(since time.Time) {
	for _, socket := range l.poller.ListSockets() {
		if c := socket.Owner.(*connection); socket.Unpark(func() bool { return c.activeAt.Before(since) }) {
			c.release()
		}
	}
}
