package api

import (
	"container/list"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/network/eventloop"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

const (
	acceptBackoff = 50 * time.Millisecond
	// maxEvictionCount bounds the evicted connections that their Loops have yet to close, and so the descriptors above the limit.
	maxEvictionCount = 16
	// A Loop adopts up to maxAdoptionCount connections in an iteration, and minAdoptionCount while it is behind with those that it has.
	minAdoptionCount, maxAdoptionCount = 4, 64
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
	*net.TCPListener
	server *Server
	limit  int

	openCount, refusedCount atomic.Int64
	// evictionSlots has an element for each of maxEvictionCount.
	evictionSlots chan struct{}

	mutex           sync.Mutex
	unauthenticated list.List
}

// acceptConnections runs until Close. It accepts only as fast as the handshakes and the Loops take the connections.
func (l *listener) acceptConnections() {
	for controller := (backlogController{backlog: maxBacklog}); ; {
		var deadline time.Time
		if controller.backlog < maxBacklog {
			deadline = time.Now().Add(acceptWindow)
		}
		_ = l.SetDeadline(deadline) // It fails only after Close, as AcceptTCP then does.
		accepted, err := l.AcceptTCP()
		isIdle := errors.Is(err, os.ErrDeadlineExceeded)
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err == nil:
			socket, config := eventloop.NewSocket(accepted), l.server.settings.Load().serverTLS
			state, isAbandoned := checkAbandonment(socket, config != nil)
			controller.observeAccept(time.Now(), state.SendIdleTime, !isAbandoned)
			if state.IsPeerClosed && !isAbandoned {
				controller.observeClose(state.SendIdleTime)
			}
			if isAbandoned {
				_ = socket.Close()
			} else {
				l.addConnection(socket, config)
				if config != nil && needsSlowHandshakes(l.server.workers, controller.backlog < maxBacklog) && l.server.pacer.allowPacing(time.Now()) {
					time.Sleep(stormHandshakeInterval)
				}
			}
		case !isIdle:
			l.refusedCount.Add(1)
			time.Sleep(acceptBackoff) // An error such as EMFILE is transient.
			continue
		}
		if controller.updateBacklog(time.Now(), isIdle) {
			rawsocket.SetBacklog(l.TCPListener, controller.backlog)
		}
	}
}

// checkAbandonment precedes the server's first output. After its FIN, a client can still await the response to a plain
// request, but cannot finish a handshake.
func checkAbandonment(socket *eventloop.Socket, requiresTLS bool) (state rawsocket.TCPState, isAbandoned bool) {
	state, err := socket.GetTCPState()
	if err != nil || state.IsReset || !state.IsPeerClosed {
		return state, err != nil || state.IsReset
	}
	var firstByte [1]byte
	size, _ := socket.PeekInput(firstByte[:]) // It does not wait after a FIN.
	return state, size == 0 || requiresTLS && firstByte[0] != plainCheckByte
}

// addConnection takes a nil config for plain HTTP.
func (l *listener) addConnection(socket *eventloop.Socket, config *tls.Config) {
	if l.openCount.Load() >= int64(l.limit) {
		l.refusedCount.Add(1)
		if !l.evictUnauthenticated() {
			_ = socket.Close()
			return
		}
	}
	c := &connection{worker: selectWorker(l.server.workers), socket: socket}
	l.openCount.Add(1)
	c.worker.assignedCount.Add(1)
	l.mutex.Lock()
	c.element = l.unauthenticated.PushBack(c)
	l.mutex.Unlock()
	if config != nil {
		l.server.startHandshake(c, config)
	} else {
		c.worker.postAdoption(c, nil)
	}
}

// postAdoption blocks until the worker has an adoption slot, so that new connections cannot keep it from reading the others.
func (w *worker) postAdoption(c *connection, session *tls.Conn) {
	w.adoptionSlots <- struct{}{}
	w.loop.Post(func() {
		c.adopt(session)
		if w.adoptedCount++; w.adoptedCount == 1 {
			w.loop.Defer(w.releaseAdoptionSlots)
		}
	})
}

func (w *worker) releaseAdoptionSlots() {
	count := w.adoptedCount
	if w.loop.HasUnreadSockets() {
		count = min(count, minAdoptionCount)
	}
	for range count {
		<-w.adoptionSlots
	}
	if w.adoptedCount -= count; w.adoptedCount > 0 {
		w.loop.Defer(w.releaseAdoptionSlots)
	}
}

func (l *listener) evictUnauthenticated() bool {
	l.mutex.Lock()
	oldest := l.unauthenticated.Front()
	l.mutex.Unlock()
	if oldest == nil {
		return false
	}
	if c := oldest.Value.(*connection); !c.closeUnadopted() {
		l.evictionSlots <- struct{}{}
		l.releaseConnection(c)
		c.worker.loop.Post(func() {
			c.close()
			<-l.evictionSlots
		})
	}
	return true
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
