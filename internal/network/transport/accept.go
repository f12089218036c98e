package transport

import (
	"errors"
	"net"
	"slices"
	"sync"
	"time"
)

// spareHandshakeCount, plus one for each peer, is the limit on unauthenticated connections.
const spareHandshakeCount = 256

func (t *Transport) acceptConnections() {
	for {
		conn, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.options.Logger.Warn("accepting a peer connection failed", "error", err)
			time.Sleep(minTimeout)
			continue
		}
		s := t.registerSocket(conn.(*net.TCPConn))
		t.unauthenticated.addSocket(s, spareHandshakeCount+len(t.getDirectory()))
		t.goroutines.Go(func() { t.serveSocket(s) })
	}
}

func (t *Transport) serveSocket(s *socket) {
	established, err := t.performServerHandshake(s)
	if err == nil && established.received.IsStream {
		t.serveStream(&stream{session: established, transport: t})
		return
	}
	if err == nil {
		t.options.Loop.Call(func() { err = t.adoptSession(established, established.received.Sequence, false) })
	}
	if err != nil {
		// Dialers routinely abandon surplus attempts, and they log their own failures.
		t.options.Logger.Debug("incoming handshake failed", "address", s.RemoteAddr(), "error", err)
		_ = s.Close()
	}
}

// socketList has its oldest socket first. It is safe for concurrent use.
type socketList struct {
	mutex   sync.Mutex
	sockets []*socket
}

// addSocket closes the oldest socket at the limit, so that silent clients cannot lock out peers.
func (l *socketList) addSocket(s *socket, limit int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.sockets) >= limit {
		_ = l.sockets[0].Close()
		l.sockets = slices.Delete(l.sockets, 0, 1)
	}
	l.sockets = append(l.sockets, s)
}

// removeSocket returns false if s has been evicted.
func (l *socketList) removeSocket(s *socket) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.sockets, s)
	if index >= 0 {
		l.sockets = slices.Delete(l.sockets, index, index+1)
	}
	return index >= 0
}
