package transport

import (
	"crypto/tls"
	"sync"
	"sync/atomic"
)

// connection is an authenticated message connection. It has one reader goroutine, and a writer goroutine only
// while there is a backlog.
type connection struct {
	peer   *peer
	socket *socket
	tls    *tls.Conn
	// peerIncarnation, generation and dialedByLowerID rank the connections of one pair of nodes.
	peerIncarnation, generation uint64
	dialedByLowerID             bool
	remote                      machine
	// announced is the last table sent to the peer. Only the writer uses it.
	announced *generationTable
	// confirmed is true once the peer is known to have completed the handshake. Before that, EOF may only mean
	// that its handshake timed out.
	confirmed    atomic.Bool
	lastReadTime atomic.Int64
	// finishedDirections counts the directions, read and write, that have passed their closeFrame.
	finishedDirections atomic.Int32
	closeOnce          sync.Once

	// These fields are guarded by peer.mutex. The goroutine that sets writing is the only writer until it clears it.
	writing, retired bool
}

func (p *peer) newConnection(s *session, generation uint64, dialed bool) *connection {
	s.socket.buffered = true
	c := &connection{
		peer:            p,
		socket:          s.socket,
		tls:             s.tls,
		peerIncarnation: s.received.Incarnation,
		generation:      generation,
		remote:          s.remote,
		announced:       s.announced,
		dialedByLowerID: dialed == (p.transport.options.Self < p.id),
	}
	c.confirmed.Store(dialed)
	return c
}

// outranks reports whether c stays in use although a newer connection has been established.
func (c *connection) outranks(newer *connection) bool {
	if c.peerIncarnation != newer.peerIncarnation {
		return false
	}
	if c.generation != newer.generation {
		return c.generation > newer.generation
	}
	return c.dialedByLowerID
}

func (c *connection) finishDirection() {
	if c.finishedDirections.Add(1) == 2 {
		c.close()
	}
}

func (c *connection) close() {
	c.closeOnce.Do(func() {
		_ = c.socket.Close()
		c.peer.transport.counters.connections.Add(-1)
	})
}
