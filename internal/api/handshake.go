package api

import (
	"container/list"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/api/protocol"
)

const (
	// A handshake in progress holds a goroutine, keys and its input. These two limits bound that to about 128 MiB.
	// The server requests no client certificate, so a client sends about 2 KiB.
	maxHandshakeCount     = 2048
	maxHandshakeInputSize = 16 << 10
	// handshakeStallThreshold is the total wait for its client after which a handshake is closed for a new one.
	handshakeStallThreshold = time.Second
)

var errHandshakeTooLarge = fmt.Errorf("the client sent more than %d bytes", maxHandshakeInputSize)

// handshakeConn holds one of the CPU slots during a handshake, except while it waits for the client. Thousands of
// runnable handshakes, as when a failed node's clients move, would otherwise be ahead of a preempted Loop in the run queue.
type handshakeConn struct {
	net.Conn
	// cpuSlots is nil after the handshake.
	cpuSlots  chan struct{}
	inputSize int
	// clientDelay is the time spent in reads and writes. It excludes the wait for a CPU slot.
	clientDelay time.Duration
	// stallsAt is when clientDelay reaches handshakeStallThreshold. It is nil outside of a read or write.
	stallsAt atomic.Pointer[time.Time]
}

func (c *handshakeConn) Read(buffer []byte) (int, error) {
	if c.cpuSlots == nil {
		return c.Conn.Read(buffer)
	}
	if c.inputSize == maxHandshakeInputSize {
		return 0, errHandshakeTooLarge
	}
	size, err := c.waitForClient(c.Conn.Read, buffer[:min(len(buffer), maxHandshakeInputSize-c.inputSize)])
	c.inputSize += size
	return size, err
}

func (c *handshakeConn) Write(data []byte) (int, error) {
	if c.cpuSlots == nil {
		return c.Conn.Write(data)
	}
	return c.waitForClient(c.Conn.Write, data)
}

func (c *handshakeConn) waitForClient(transfer func([]byte) (int, error), data []byte) (int, error) {
	<-c.cpuSlots
	start := time.Now()
	c.stallsAt.Store(new(start.Add(handshakeStallThreshold - c.clientDelay)))
	size, err := transfer(data)
	c.stallsAt.Store(nil)
	c.clientDelay += time.Since(start)
	c.cpuSlots <- struct{}{}
	return size, err
}

// handshakeSet is the handshakes in progress, oldest first.
type handshakeSet struct {
	// slots has one element for each.
	slots chan struct{}
	mutex sync.Mutex
	conns list.List
}

// addConn blocks while the set is full and no handshake has stalled. Further clients then wait in the kernel's accept queue.
func (s *handshakeSet) addConn(conn *handshakeConn) *list.Element {
	for hasSlot := false; !hasSlot; {
		if len(s.slots) == cap(s.slots) {
			s.closeOldestStalled(time.Now())
		}
		select {
		case s.slots <- struct{}{}:
			hasSlot = true
		case <-time.After(acceptBackoff):
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.conns.PushBack(conn)
}

func (s *handshakeSet) removeConn(element *list.Element) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.conns.Remove(element)
	<-s.slots
}

func (s *handshakeSet) closeOldestStalled(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for element := s.conns.Front(); element != nil; element = element.Next() {
		conn := element.Value.(*handshakeConn)
		if stallsAt := conn.stallsAt.Load(); stallsAt != nil && now.After(*stallsAt) {
			_ = conn.Close() // The handshake then fails, and frees its slot.
			return
		}
	}
}

// startHandshake blocks like handshakeSet.addConn, and until it has a CPU slot. Handshakes in progress therefore wait only for each other.
func (s *Server) startHandshake(c *connection, config *tls.Config) {
	conn := &handshakeConn{Conn: c.socket, cpuSlots: s.cpuSlots.handshakes}
	element := s.handshakes.addConn(conn)
	conn.cpuSlots <- struct{}{}
	go func() {
		defer func() { <-s.cpuSlots.handshakes }() // It outlasts postAdoption, so that a busy Loop slows the handshakes.
		session, err := c.runHandshake(conn, config)
		conn.cpuSlots = nil
		s.handshakes.removeConn(element)
		if err != nil {
			s.logger.Debug("TLS handshake failed", "error", err) // Clients could flood the default log.
			c.closeUnadopted()
			return
		}
		c.worker.postAdoption(c, session)
	}()
}

// runHandshake returns no session for a plain check.
func (c *connection) runHandshake(conn *handshakeConn, config *tls.Config) (*tls.Conn, error) {
	_ = conn.SetDeadline(time.Now().Add(c.worker.server.timeouts.transfer)) // It fails only on a closed socket, as the handshake then does.
	var firstByte [1]byte
	_, err := conn.waitForClient(c.socket.PeekInput, firstByte[:])
	if c.isPlainCheck = firstByte[0] == plainCheckByte; c.isPlainCheck || err != nil {
		return nil, err
	}
	if _, isAbandoned := checkAbandonment(c.socket, true); isAbandoned {
		return nil, io.ErrUnexpectedEOF
	}
	session := tls.Server(conn, config)
	return session, session.Handshake()
}

// plainCheckByte is the first byte of a HEAD request.
const plainCheckByte = 'H'

var missingTLS = &protocol.Refusal{Cause: protocol.Malformed, Detail: "this address requires TLS, except for HEAD /healthz and HEAD /readyz"}

// plainCheckHandler serves only health checks, on a connection that has skipped TLS. A proxy opens a connection for each
// check, and the handshakes would cost both ends several times as much as the rest (journal/decisions/api/haproxy.md).
type plainCheckHandler struct{ *connection }

// StartRequest implements protocol.Handler.
func (h plainCheckHandler) StartRequest(stream protocol.Stream, head *protocol.Head) protocol.Receiver {
	isCheck := string(head.Method) == http.MethodHead && (string(head.Path) == "/healthz" || string(head.Path) == "/readyz")
	if !isCheck && head.Refusal == nil {
		head.Refusal = missingTLS
	}
	return h.connection.StartRequest(stream, head)
}
