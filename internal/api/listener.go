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

	"heathmoor.example/checkoutdb/internal/rawsocket"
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
		socket, err := l.acceptSocket()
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

func (l *listener) acceptSocket() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return rawsocket.NewConn(socket.(*net.TCPConn))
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
