package api

import (
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/api/http2"
	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
)

const (
	http2Protocol, http1Protocol = "h2", "http/1.1"
	// lingerTimeout bounds how long a finished connection waits for input to discard. Closing a socket with unread input sends a
	// reset, which makes the client lose the response that explains a refusal.
	lingerTimeout         = 5 * time.Second
	shutdownLingerTimeout = 100 * time.Millisecond
	// maxUnsentBytes is the output above which a connection is not read, so a client cannot request more than it receives.
	maxUnsentBytes = 1 << 20
)

// timeouts limit how long a client may stall. See protocol.Limits for read and transfer.
type timeouts struct{ idle, read, transfer time.Duration }

var defaultTimeouts = timeouts{idle: 10 * time.Minute, read: 10 * time.Second, transfer: time.Minute}

// connection joins a socket to a protocol.Session. It is the eventloop.Handler of one and the protocol.Handler of the other.
type connection struct {
	worker     *worker
	socket     *eventloop.Socket
	element    *list.Element
	isReleased atomic.Bool
	// isSocketClaimed is set by the first of adopt and closeUnadopted.
	isSocketClaimed atomic.Bool
	// isPlainCheck is set, before adopt, if a connection to a TLS address starts with a HEAD request.
	isPlainCheck bool

	// mayHideClose and nextProbe are for probeClient.
	mayHideClose atomic.Bool
	nextProbe    atomic.Pointer[gateway.ClientProbe]

	// The other fields belong to the worker's Loop.
	conn *eventloop.Conn
	// session is nil until ALPN or the first bytes, which prefix collects, have selected the protocol.
	session  protocol.Session
	prefix   string
	arrivals arrivalLog
	// livenessCheckedAt is the start of the last probe that the client has answered for a delayedWrite.
	livenessCheckedAt time.Time
	// probe awaits the acknowledgment of the byte, or of the PING with probeNumber, that was sent at probedAt.
	probe       *gateway.ClientProbe
	probedAt    time.Time
	probeNumber uint64
	// steadySince is the end of the last stall: a time over maxUnprobedAge in which no input arrived, or none was read.
	steadySince time.Time
	// lastArrival is the earliest arrival of the last input.
	lastArrival time.Time
	// uploadedAt is the time of the last read of at least minUploadReadSize.
	uploadedAt time.Time
	// index is that in worker.connections.
	index int
	// activeAt is the time of the last input, response or completed write.
	activeAt time.Time
	// discardedAt is the time of the last input while the connection lingers.
	discardedAt time.Time
	// heldBytes is the connection's share of its heldMemory. It includes bodyBytes, the small incomplete bodies.
	heldBytes, bodyBytes int
	// throttledReadSize is that of the read after which a readThrottle paused the connection.
	throttledReadSize int

	// lateSince is for worker.backlog, and isReadShed its verdict on the last read.
	lateSince  time.Time
	isReadShed bool
	// hasShed means that a write of the last read was shed, which makes it worth testing the others before their heads are routed.
	hasShed bool

	isAuthenticated, isUpdateScheduled, isThrottled bool
	hasTLS                                          bool
	hasEnded, isLingering, isClosed                 bool
}

func (c *connection) adopt(tlsSession *tls.Conn) {
	if c.isSocketClaimed.Swap(true) {
		return
	}
	w := c.worker
	var err error
	c.conn, err = w.loop.Adopt(c.socket, tlsSession, c)
	if err != nil { // Descriptors have run out.
		w.server.listener.releaseConnection(c)
		return
	}
	c.activeAt, c.hasTLS = w.loop.Now(), tlsSession != nil
	w.addConnection(c)
	if tlsSession != nil && tlsSession.ConnectionState().NegotiatedProtocol == http2Protocol {
		c.session = w.http2Pool.NewSession(c, c.conn)
	}
}

// HandleInput implements eventloop.Handler.
func (c *connection) HandleInput(data []byte) {
	defer c.recoverFromPanic()
	now := c.worker.loop.Now()
	if c.isLingering {
		c.discardedAt = now
		c.worker.discards.countRead(c, len(data), now)
		return
	}
	w := c.worker
	shedCount, startedCount := w.shedCount, len(w.submissions)+len(w.delayedWrites)
	_, isMultiplexed := c.session.(*http2.Session) // Pipelined requests wait for each other, however idle the Loop is.
	c.isReadShed, c.hasShed = isMultiplexed && w.backlog.ShedRead(now, c.conn.GetEarliestArrival(), len(data), &c.lateSince), false
	if c.session == nil {
		data = c.selectProtocol(data)
	}
	if len(data) > 0 {
		if now.Sub(c.lastArrival) > maxUnprobedAge {
			c.steadySince = now
		}
		if len(data) >= minUploadReadSize {
			c.uploadedAt = now
		}
		c.lastArrival = c.conn.GetEarliestArrival()
		c.arrivals.addInput(c.lastArrival, len(data), c.session.GetState().QueuedBytes)
		c.session.Receive(now, data)
		c.markActive()
		c.updateHeldBytes(c.session.GetState())
	}
	if !c.lateSince.IsZero() {
		w.backlog.ObserveLateStarts(now, len(w.submissions)+len(w.delayedWrites)-startedCount)
	}
	switch {
	case w.shedCount == shedCount:
		w.uploads.countRead(c, len(data), now)
	case !c.isReadShed: // A connection that is current stays so.
		w.refusals.countUnpausedRead(len(data), now)
	default:
		w.backlog.ObserveShedWrites(now)
		if w.refusals.countRead(c, len(data), now); !c.isThrottled { // At one read per iteration, it might never catch up.
			c.conn.RepeatRead()
		}
	}
	if len(w.submissions) >= maxStartedCount {
		w.loop.SuspendInput()
	}
}

// selectProtocol returns all input so far, or nothing while that could start either protocol.
func (c *connection) selectProtocol(data []byte) []byte {
	marker := http2.Preface[:len("PRI ")]
	if c.prefix != "" {
		data = append([]byte(c.prefix), data...)
	}
	switch start := string(data[:min(len(data), len(marker))]); {
	case start == marker:
		c.session = c.worker.http2Pool.NewSession(c, c.conn)
	case strings.HasPrefix(marker, start):
		if c.prefix == "" {
			c.activeAt = c.worker.loop.Now()
		}
		c.prefix = marker[:len(start)]
		return nil
	case c.isPlainCheck:
		c.session = c.worker.http1Pool.NewSession(plainCheckHandler{c}, c.conn)
	default:
		c.session = c.worker.http1Pool.NewSession(c, c.conn)
	}
	return data
}

// HandleDrain implements eventloop.Handler.
func (c *connection) HandleDrain() { c.markActive() }

// HandleEnd implements eventloop.Handler.
func (c *connection) HandleEnd(err error) {
	c.hasEnded = true
	if !errors.Is(err, io.EOF) || c.session == nil {
		c.close()
		return
	}
	c.updateMayHideClose(true)
	c.session.EndInput()
	c.scheduleStateUpdate()
}

func (c *connection) markActive() {
	c.activeAt = c.worker.loop.Now()
	c.scheduleStateUpdate()
}

// scheduleStateUpdate makes the worker call updateState after its next write.
func (c *connection) scheduleStateUpdate() {
	if !c.isUpdateScheduled && !c.isClosed && c.session != nil {
		c.isUpdateScheduled = true
		c.worker.scheduled = append(c.worker.scheduled, c)
	}
}

// updateState follows the write of an iteration in which something happened to the connection.
func (c *connection) updateState(now time.Time) {
	defer c.recoverFromPanic()
	c.isUpdateScheduled = false
	if c.isClosed {
		return
	}
	backlogSize := c.conn.CountUnsentBytes()
	c.session.Resume(now)
	unsentSize, state := c.conn.CountUnsentBytes(), c.session.GetState()
	if unsentSize > backlogSize {
		c.markActive()
	}
	switch {
	case state.IsFinished && c.hasEnded && unsentSize == 0:
		c.close()
		return
	case state.IsFinished && !c.isLingering:
		c.isLingering = true
		c.conn.CloseWrite()
	}
	if backlogSize > maxUnsentBytes { // The client's own reading delays its input.
		c.lateSince = time.Time{}
	}
	isPaused := c.isThrottled || state.IsInputFull || backlogSize > maxUnsentBytes
	c.conn.SetReadPaused(isPaused)
	c.updateMayHideClose(isPaused || c.hasEnded)
	c.updateHeldBytes(state)
}

// checkTimeouts runs at least ten times in the shortest timeout, and continually while the server stops.
func (c *connection) checkTimeouts(now time.Time, isStopping bool) {
	timeouts, silence := &c.worker.server.timeouts, now.Sub(c.activeAt)
	hasUnsent := c.conn.CountUnsentBytes() > 0
	// A reload may have enabled TLS.
	mustEnd := isStopping || !c.hasTLS && !c.isPlainCheck && c.worker.server.settings.Load().serverTLS != nil
	switch {
	case hasUnsent && silence > timeouts.transfer:
		c.close()
	case c.session == nil && c.prefix != "" && silence > timeouts.read:
		c.session = c.worker.http1Pool.NewSession(c, c.conn)
		c.arrivals.addInput(c.activeAt, len(c.prefix), 0)
		c.session.Receive(c.activeAt, []byte(c.prefix))
		c.session.CheckTimeouts(now)
		c.markActive()
	case c.session == nil:
		if mustEnd || silence > timeouts.idle {
			c.close()
		}
	case c.isLingering:
		isUploading := silence < timeouts.transfer && (c.isThrottled || now.Sub(c.discardedAt) < lingerTimeout)
		if !hasUnsent && (silence > lingerTimeout && !isUploading || isStopping && silence > shutdownLingerTimeout) {
			c.close()
		}
	default:
		if mustEnd || silence > timeouts.idle && c.session.GetState().IsIdle {
			c.session.Shutdown(now)
		}
		c.session.CheckTimeouts(now)
		c.scheduleStateUpdate()
	}
}

// recoverFromPanic limits a parser's bug to one connection: clients retry at other nodes, so it would crash all of them.
func (c *connection) recoverFromPanic() {
	if value := recover(); value != nil {
		c.worker.server.logger.Error("HTTP connection failed", "panic", value, "stack", string(debug.Stack()))
		c.close()
	}
}

func (c *connection) close() {
	if c.isClosed || c.conn == nil {
		return
	}
	c.isClosed = true
	c.worker.server.listener.releaseConnection(c)
	c.conn.Close()
	if c.session != nil {
		c.session.Close()
	}
	c.worker.removeConnection(c)
}

// closeUnadopted is close for any goroutine, and also ends a handshake. It returns false after adopt or an earlier call.
func (c *connection) closeUnadopted() bool {
	if c.isSocketClaimed.Swap(true) {
		return false
	}
	_ = c.socket.Close() // Linux releases the descriptor even if this fails.
	c.worker.server.listener.releaseConnection(c)
	return true
}
