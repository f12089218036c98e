package transport

import (
	"time"
	"unsafe"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// maxQueuedBytes bounds the memory of the frames that wait for one peer.
	maxQueuedBytes = 2 * MaxPayloadSize
	// queueTimeout is the age from which an outage discards a frame, whose sender has repeated it by then. A slow
	// handshake discards nothing.
	queueTimeout = time.Second
)

type queuedFrame struct {
	frame
	enqueueTime time.Duration
}

func (f *queuedFrame) getMemorySize() int { return int(unsafe.Sizeof(*f)) + len(f.Payload) }

// peer is the state of the link to one node.
type peer struct {
	transport  *Transport
	id         layout.NodeID
	name, zone string
	zoneDelay  time.Duration

	address           string
	addressGeneration layout.Generation
	// connection carries new frames. Retired connections are still read until they are drained.
	connection *connection
	// queue has the frames that wait for a connection, or for room in it.
	queue       []queuedFrame
	queuedBytes int
	// isDown is true from evidence that the process is gone until the next connection.
	isDown bool
	linkState
	dialState
	relayState
}

func newPeer(t *Transport, id layout.NodeID) *peer {
	d := t.getDirectory()
	return &peer{transport: t, id: id, name: d[id].Name, zone: d[id].Zone, zoneDelay: d.computeZoneDelay(t.self.Node, id, t.options.ZoneRoundTrip)}
}

// sendFrame sends f on the direct link.
func (p *peer) sendFrame(f frame, now time.Duration) {
	p.recordTraffic(now)
	c := p.connection
	if c != nil && len(p.queue) == 0 && c.hasRoom() {
		c.writeLinkFrames(now)
		c.writeFrame(&f)
		return
	}
	queued := queuedFrame{f, now}
	if p.queuedBytes+queued.getMemorySize() > maxQueuedBytes {
		p.transport.counters.countDrop(&f)
		return
	}
	p.queue = append(p.queue, queued)
	p.queuedBytes += queued.getMemorySize()
}

func (p *peer) dequeueFrame() frame {
	first := p.queue[0]
	p.queuedBytes -= first.getMemorySize()
	p.queue[0] = queuedFrame{}
	p.queue = p.queue[1:]
	if len(p.queue) == 0 {
		p.queue = nil
	}
	return first.frame
}

func (p *peer) expireFrames(now time.Duration) {
	for len(p.queue) > 0 && now-p.queue[0].enqueueTime > queueTimeout {
		expired := p.dequeueFrame()
		p.transport.counters.countDrop(&expired)
	}
}

// addConnection starts using c, or retires it if the current connection outranks it. Both ends compute the same
// ranking, so simultaneous dials converge on one connection.
func (p *peer) addConnection(c *connection, now time.Duration) {
	p.sequence = max(p.sequence, c.sequence)
	p.isDown = false
	p.resetDials()
	previous := p.connection
	if previous != nil && previous.outranks(c) {
		c.retire()
		return
	}
	p.connection = c
	if previous != nil {
		previous.retire()
	}
	// The ping confirms the connection to the other end, and its pong ends the use of a relay.
	p.awaitPong(now)
	p.isUrgentPingPending = true
	c.writePending(now)
}

// detachConnection stops using c for new frames.
func (p *peer) detachConnection(c *connection) {
	if p.connection != c {
		return
	}
	p.connection = nil
	if len(p.queue) > 0 {
		p.awaitPong(p.transport.readClock())
	} else if p.relay == nil {
		p.stopAwaitingPong()
	}
}

// markDown reports evidence that the peer's process is gone. A cut link conveys none.
func (p *peer) markDown(cause error) {
	t := p.transport
	if p.isDown || t.isCut(p.id) {
		return
	}
	p.isDown = true
	p.relayState = relayState{}
	if t.isClosing {
		return
	}
	t.options.Logger.Info("peer is down", "peer", p.name, "cause", cause)
	if t.options.OnPeerDown != nil {
		t.options.OnPeerDown(p.id)
	}
}

func (p *peer) setAddress(address string, generation layout.Generation) {
	p.addressGeneration = generation
	if address == p.address {
		return
	}
	p.address = address
	p.resetDials()
	if p.connection != nil {
		p.connection.retire()
	}
}

func (p *peer) hasPendingOutput() bool {
	return len(p.queue) > 0 && !p.isDown || p.connection != nil && p.connection.countUnsentBytes() > 0
}
