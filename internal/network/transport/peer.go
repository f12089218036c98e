package transport

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

const (
	maxQueuedBytes = 64 << 20
	// maxQueuedFrames bounds the memory that tiny messages take.
	maxQueuedFrames = 1 << 19
	// queueTimeout is how long a frame waits for a connection, unless a handshake is in progress or this
	// process is overloaded.
	queueTimeout = time.Second
	// drainTimeout is how long a retired connection may take to deliver what was written to it.
	drainTimeout = 30 * time.Second
)

type queuedFrame struct {
	frame
	enqueueTime time.Duration
}

// peer is the state of the link to one node. Methods with the suffix Locked require mutex.
type peer struct {
	transport        *Transport
	id               layout.NodeID
	name, zone       string
	delayed          bool
	isRepairLimited  bool
	dropTo, dropFrom atomic.Bool
	// relay is nil while messages take the direct link. It is written under mutex.
	relay atomic.Pointer[peer]
	// connected mirrors connection != nil, for ranking relay candidates without their mutexes.
	connected atomic.Bool

	mutex             sync.Mutex
	address           string
	addressGeneration uint32
	// connection carries new frames. Retired connections are still read until they are drained.
	connection *connection
	// generation is the highest one that either side has proposed.
	generation  uint64
	queue       []queuedFrame
	queuedBytes int
	// flushPending is true while some goroutine is about to call flush.
	flushPending bool
	// down is true from evidence that the process is gone until the next connection.
	down bool
	linkState
	dialState
	relayState
}

func newPeer(t *Transport, id layout.NodeID) *peer {
	description := t.options.Peers[id]
	return &peer{
		transport:         t,
		id:                id,
		name:              description.Name,
		zone:              description.Zone,
		address:           description.Address,
		addressGeneration: description.AddressGeneration,
		isRepairLimited:   len(t.options.Peers) > maxUnlimitedPeerCount && !slices.Contains(t.options.Peers[t.options.Self].Neighbors, id),
		delayed:           t.options.ZoneDelay > 0 && description.Zone != t.options.Peers[t.options.Self].Zone,
	}
}

func (p *peer) hasInjectedFault() bool { return p.dropTo.Load() || p.dropFrom.Load() }

// enqueueFrames reports whether the caller must call flush.
func (p *peer) enqueueFrames(frames []routedFrame, now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for i := range frames {
		f := &frames[i].frame
		if p.isLocalMessage(f) {
			p.lastMessageTime = now
			p.carriesStream = p.carriesStream || min(f.From.Port, f.To.Port) >= message.GetGroupPort(0)
		}
		if p.queuedBytes+f.getSize() > maxQueuedBytes || len(p.queue) >= maxQueuedFrames {
			p.transport.counters.countDrop(f)
			continue
		}
		p.queue = append(p.queue, queuedFrame{frame: *f, enqueueTime: now})
		p.queuedBytes += f.getSize()
	}
	p.recordTrafficLocked(now)
	mustFlush := !p.flushPending
	p.flushPending = true
	return mustFlush
}

// isLocalMessage reports whether f is a message from this node to p, as opposed to relay traffic.
func (p *peer) isLocalMessage(f *frame) bool {
	return f.kind == messageFrame && f.origin == p.transport.options.Self && f.To.Node == p.id
}

// flush writes the queue on the calling goroutine as far as that does not block.
func (p *peer) flush(now time.Duration) {
	p.mutex.Lock()
	p.flushPending = false
	c := p.connection
	if c == nil && len(p.queue) > 0 {
		p.dialIfDueLocked(now)
	}
	if c == nil || c.writing || !p.hasFramesLocked() {
		p.mutex.Unlock()
		return
	}
	c.writing = true
	if p.queuedBytes > maxWriteSize {
		// Encrypting this much would delay the caller's event loop.
		p.mutex.Unlock()
		p.transport.startGoroutine(func() { c.drainQueue(nil) })
		return
	}
	buffers := writeBufferPool.Get().(*writeBuffers)
	buffers.frames = p.takeFramesLocked(buffers.frames)
	p.mutex.Unlock()
	c.writeWithoutBlocking(buffers)
}

func (p *peer) hasFramesLocked() bool {
	return len(p.queue) > 0 || p.pingPending || p.urgentPingPending || p.pongPending
}

// takeFramesLocked appends the pending link frames and about maxWriteSize bytes of the queue to frames.
func (p *peer) takeFramesLocked(frames []frame) []frame {
	if p.urgentPingPending {
		frames = append(frames, frame{kind: urgentPingFrame})
	} else if p.pingPending {
		frames = append(frames, frame{kind: pingFrame})
	}
	if p.pongPending {
		frames = append(frames, frame{kind: pongFrame})
	}
	p.pingPending, p.urgentPingPending, p.pongPending = false, false, false
	count, size := 0, 0
	for ; count < len(p.queue) && size < maxWriteSize; count++ {
		frames = append(frames, p.queue[count].frame)
		size += p.queue[count].getSize()
	}
	p.queue = removePrefix(p.queue, count)
	p.queuedBytes -= size
	if p.dropTo.Load() {
		for i := range frames {
			p.transport.counters.countDrop(&frames[i])
		}
		return removePrefix(frames, len(frames))
	}
	return frames
}

func (p *peer) expireFramesLocked(now time.Duration) {
	count := 0
	for ; count < len(p.queue) && now-p.queue[count].enqueueTime > queueTimeout; count++ {
		p.queuedBytes -= p.queue[count].getSize()
		p.transport.counters.countDrop(&p.queue[count].frame)
	}
	p.queue = removePrefix(p.queue, count)
}

// addConnection starts using c, or retires it if the current connection outranks it. Both ends compute the same
// ranking, so simultaneous dials converge on one connection.
func (p *peer) addConnection(c *connection) {
	t := p.transport
	now := t.readClock()
	c.lastReadTime.Store(int64(now))
	t.counters.connections.Add(1)
	t.counters.handshakes.Add(1)

	p.mutex.Lock()
	p.generation = max(p.generation, c.generation)
	p.down = false
	p.attemptCount, p.handshakeFailureCount = 0, 0
	if previous := p.connection; previous != nil && previous.outranks(c) {
		p.retireLocked(c)
	} else {
		if previous != nil {
			p.retireLocked(previous)
		}
		p.setConnectionLocked(c)
		p.urgentPingPending = true
		if p.unansweredSince != 0 && p.probeRound == 0 {
			p.unansweredSince = now // the handshake's duration says nothing about the link
		}
	}
	p.mutex.Unlock()
	t.startGoroutine(c.readFrames)
	p.flush(now)
}

func (p *peer) setConnectionLocked(c *connection) {
	p.connection = c
	p.connected.Store(c != nil)
}

// retireLocked closes c without losing messages: each side sends closeFrame and reads until it gets the other's.
func (p *peer) retireLocked(c *connection) {
	if c.retired {
		return
	}
	c.retired = true
	if p.connection == c {
		p.setConnectionLocked(nil)
	}
	_ = c.socket.SetDeadline(time.Now().Add(drainTimeout))
	if !c.writing {
		c.writing = true
		p.transport.startGoroutine(func() { c.drainQueue(nil) })
	}
}

// removeConnection closes c after an I/O error.
func (p *peer) removeConnection(c *connection, cause error) {
	p.mutex.Lock()
	isDown := false
	if p.connection == c {
		p.setConnectionLocked(nil)
		isDown = c.confirmed.Load() && isConnectionReset(cause) && p.markDownLocked()
	}
	c.retired = true
	p.mutex.Unlock()
	c.close()
	if isDown {
		p.reportDown(cause)
	}
}

// markDownLocked reports whether the caller must call reportDown. A cut link conveys no evidence.
func (p *peer) markDownLocked() bool {
	if p.down || p.hasInjectedFault() {
		return false
	}
	p.down = true
	p.clearRelayLocked()
	return true
}

func (p *peer) reportDown(cause error) {
	t := p.transport
	if t.closing.Load() {
		return
	}
	if t.options.OnPeerDown != nil {
		t.options.OnPeerDown(p.id)
	}
	t.options.Logger.Info("peer is down", "peer", p.name, "cause", cause)
}

func (p *peer) setAddress(address string, generation uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addressGeneration = generation
	if address == p.address {
		return
	}
	p.address = address
	p.nextDialTime, p.nextHandshakeTime, p.handshakeFailureCount = 0, 0, 0
	if p.connection != nil {
		p.retireLocked(p.connection)
	}
}

func (p *peer) hasPendingOutput() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.queue) > 0 && !p.down || p.connection != nil && p.connection.writing
}

func (p *peer) closeWrite() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection != nil {
		_ = p.connection.socket.Conn.(*net.TCPConn).CloseWrite()
	}
}
