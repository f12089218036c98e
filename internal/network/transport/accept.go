package transport

import (
	"errors"
	"net"
	"slices"
	"time"
)

const (
	// spareHandshakeCount, plus one for each peer, is the limit on unauthenticated connections.
	spareHandshakeCount = 256
	acceptRetryDelay    = 20 * time.Millisecond
)

func (t *Transport) acceptConnections() {
	for {
		conn, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.options.Logger.Warn("accepting a peer connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		if s, err := t.registerSocket(conn); err == nil {
			t.addUnauthenticated(s)
			t.startGoroutine(func() { t.serveSocket(s) })
		}
	}
}

// addUnauthenticated evicts the oldest socket at the limit, so that silent clients cannot lock out peers.
func (t *Transport) addUnauthenticated(s *socket) {
	var evicted *socket
	t.mutex.Lock()
	if len(t.unauthenticated) >= spareHandshakeCount+len(t.peers) {
		evicted = t.unauthenticated[0]
		t.unauthenticated = removePrefix(t.unauthenticated, 1)
	}
	t.unauthenticated = append(t.unauthenticated, s)
	t.mutex.Unlock()
	if evicted != nil {
		_ = evicted.Close()
	}
}

// removeUnauthenticated returns false if s has been evicted.
func (t *Transport) removeUnauthenticated(s *socket) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.Index(t.unauthenticated, s)
	if index >= 0 {
		t.unauthenticated = slices.Delete(t.unauthenticated, index, index+1)
	}
	return index >= 0
}

func (t *Transport) serveSocket(s *socket) {
	established, err := t.performServerHandshake(s)
	if err != nil {
		// Dialers routinely abandon surplus attempts, and they log their own failures.
		t.options.Logger.Debug("incoming handshake failed", "address", s.RemoteAddr(), "error", err)
		_ = s.Close()
		return
	}
	p := t.peers[established.remote.Node]
	if established.received.IsStream {
		t.serveStream(&stream{session: established, peer: p})
		return
	}
	p.addConnection(p.newConnection(established, established.received.Sequence, false))
}
