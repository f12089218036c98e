package transport

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
)

// connection is an authenticated message connection in the Loop. It implements eventloop.Handler.
type connection struct {
	peer         *peer
	conn         *eventloop.Conn
	remote       machine
	versionOffer version.Offer
	// peerIncarnation, sequence and isDialedByLowerID rank the connections of one pair of nodes.
	peerIncarnation, sequence uint64
	isDialedByLowerID         bool

	parser frameParser
	// heldFrames were received after a generation table that is being saved.
	heldFrames   []frame
	isSaving     bool
	lastReadTime time.Duration
	// silence is the sum of the peer's timeouts since the last read. Unlike elapsed time, it excludes this process's pauses.
	silence time.Duration
	// isConfirmed is true once the peer is known to have completed the handshake. Before that, EOF may only mean
	// that its handshake timed out.
	isConfirmed bool

	// announced is the last table sent to the peer.
	announced *generationTable
	// remainder is the part of the last frame's payload for which there was no room.
	remainder []byte
	emulatedPath

	isRetired, hasSentClose, hasInputEnded, isClosed bool
}

// adoptSession moves s into the Loop, or closes it.
func (t *Transport) adoptSession(s *session, sequence uint64, isDialed bool) error {
	if t.isClosed {
		_ = s.socket.Close()
		return net.ErrClosed
	}
	// ActivateVersion may have run since the handshake.
	if err := t.getVersionOffer().CheckPeer(s.received.Versions); err != nil {
		_ = s.socket.Close()
		return err
	}
	now := t.readClock()
	c := &connection{
		peer:              t.peers[s.remote.Node],
		remote:            s.remote,
		peerIncarnation:   s.received.Incarnation,
		sequence:          sequence,
		isDialedByLowerID: isDialed == (t.self.Node < s.remote.Node),
		versionOffer:      s.received.Versions,
		lastReadTime:      now,
		isConfirmed:       isDialed,
		announced:         s.announced,
	}
	s.socket.unregister()
	var err error
	c.conn, err = t.options.Loop.Adopt(s.socket.Socket, s.tls, c)
	if err != nil {
		return err
	}
	t.connections[c] = struct{}{}
	t.counters.connections.Add(1)
	t.counters.handshakes.Add(1)
	c.peer.addConnection(c, now)
	return nil
}

// outranks reports whether c stays in use although a newer connection has been established.
func (c *connection) outranks(newer *connection) bool {
	if c.peerIncarnation != newer.peerIncarnation {
		return false
	}
	if c.sequence != newer.sequence {
		return c.sequence > newer.sequence
	}
	return c.isDialedByLowerID
}

// retire closes c without losing messages: each side sends closeFrame and reads until it gets the other's.
func (c *connection) retire() {
	c.isRetired = true
	c.peer.detachConnection(c)
	c.writePending(c.peer.transport.readClock())
}

// HandleEnd implements eventloop.Handler.
func (c *connection) HandleEnd(err error) {
	isReset := errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
	isPeerDown := isReset && c.isConfirmed && !c.isRetired
	c.close()
	if isPeerDown {
		c.peer.markDown(err)
	}
}

// rejectInput ignores all further input. It retires c, because the peer would take a close for the end of this process.
func (c *connection) rejectInput(cause error) {
	c.peer.transport.options.Logger.Warn("closing a peer connection", "peer", c.peer.name, "error", cause)
	c.endInput()
}

func (c *connection) endInput() {
	c.hasInputEnded = true
	c.retire()
}

func (c *connection) close() {
	if c.isClosed {
		return
	}
	t := c.peer.transport
	c.isClosed = true
	c.conn.Close()
	delete(t.connections, c)
	t.counters.connections.Add(-1)
	c.peer.detachConnection(c)
}
