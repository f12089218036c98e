package loadsim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

const (
	// A write has TCP, IP and TLS headers, and each message in it a frame header.
	writeOverheadBytes, frameOverheadBytes = 88, 10
	segmentBytes                           = 1448
	// residentBytes of a write fit into memory that earlier writes have used.
	residentBytes = 256 << 10
	// minRetransmissionTimeout is Linux's.
	minRetransmissionTimeout = 200 * time.Millisecond
)

// packet is the contents of one write to a peer.
type packet struct {
	messages []message.Message
	size     int
	isLost   bool
}

// connection is one direction of a TCP connection: it loses nothing, and a lost packet delays all later ones.
type connection struct {
	process *process
	peer    *machine
	output  packet
	// blocked starts with a lost packet, which is sent again at retransmitAt.
	blocked                   []packet
	retransmitAt, lastArrival time.Duration
	sentCount, lostCount      uint64 // segments
}

// link is one direction of a machine's network interface. The connections that have a backlog share it equally.
type link struct {
	flows []flow
	// received has the packets that wait in the process's sockets.
	received []packet
}

type flow struct {
	peer   layout.NodeID
	freeAt time.Duration
}

// reserveLink returns when a packet that reaches a link at start has passed it.
func (m *machine) reserveLink(l *link, peer layout.NodeID, start time.Duration, size int) time.Duration {
	l.flows = slices.DeleteFunc(l.flows, func(f flow) bool { return f.freeAt <= start })
	index := slices.IndexFunc(l.flows, func(f flow) bool { return f.peer == peer })
	if index < 0 {
		index = len(l.flows)
		l.flows = append(l.flows, flow{peer, start})
	}
	bitsPerMicrosecond := cmp.Or(m.conditions.MbitPerSecond, m.costs.NetworkMbitPerSecond) / float64(len(l.flows))
	l.flows[index].freeAt += time.Duration(float64(8*size) / bitsPerMicrosecond * float64(time.Microsecond))
	return l.flows[index].freeAt
}

// measureQueueDelay omits the peer's ingress, which belongs to another timeline.
func (m *machine) measureQueueDelay(peer layout.NodeID) time.Duration {
	if index := slices.IndexFunc(m.egress.flows, func(f flow) bool { return f.peer == peer }); index >= 0 {
		return max(m.egress.flows[index].freeAt-m.now, 0)
	}
	return 0
}

func (m *machine) getDelay(peer *machine) time.Duration {
	if m.Zone == peer.Zone {
		return m.costs.LocalRoundTrip/2 + m.conditions.Delay
	}
	return m.costs.ZoneRoundTrip/2 + m.conditions.Delay
}

func (p *process) queueForPeer(m message.Message) {
	c := p.connections[m.To.Node]
	if c == nil {
		c = &connection{process: p, peer: p.cluster.machines[m.To.Node], retransmitAt: never}
		p.connections[m.To.Node] = c
		p.handshakeCount++
	}
	if c.output.size == 0 {
		c.output.size = writeOverheadBytes
		p.written = append(p.written, c)
	}
	c.output.messages = append(c.output.messages, m)
	c.output.size += frameOverheadBytes + len(m.Payload)
	if p.running != p.shared {
		p.primary.wake()
	}
}

func (p *process) writePeerSockets() {
	for ; p.handshakeCount > 0; p.handshakeCount-- {
		p.charge(p.costs.Handshake)
	}
	for _, c := range p.written {
		output := c.output
		delete(p.unacknowledgedSince, c.peer.ID)
		p.chargeWrite(output.size)
		p.charge(scaleByKiB(p.costs.PageFaultKiB, max(output.size-residentBytes, 0)))
		p.shared.writePacket(output.size, func(now time.Duration) { c.write(now, output) })
		c.output = packet{}
	}
	p.written = p.written[:0]
}

func (p *process) chargeWrite(size int) {
	p.charge(p.costs.SocketWrite + scaleByKiB(p.costs.SocketKiB, size))
	p.usage.WriteCount++
	p.usage.SentBytes += size
}

// readPeerSockets makes one read for each peer that has sent something.
func (p *process) readPeerSockets() {
	received := p.ingress.received
	getSender := func(i int) layout.NodeID { return received[i].messages[0].From.Node }
	slices.SortStableFunc(received, func(a, b packet) int { return cmp.Compare(a.messages[0].From.Node, b.messages[0].From.Node) })
	for i, packet := range received {
		if i == 0 || getSender(i) != getSender(i-1) {
			p.charge(p.costs.SocketRead)
		}
		p.charge(scaleByKiB(p.costs.SocketKiB, packet.size))
		for _, m := range packet.messages {
			p.deliver(m)
		}
	}
	p.ingress.received = received[:0]
}

func (p *process) countSegments(peer layout.NodeID) (sentCount, lostCount uint64) {
	if c := p.connections[peer]; c != nil {
		return c.sentCount, c.lostCount
	}
	return 0, 0
}

func (c *connection) getLossProbability() float64 {
	return (c.process.conditions.LossPercent + c.peer.conditions.LossPercent) / 100
}

func (c *connection) drawLoss(segmentCount int) bool {
	probability := c.getLossProbability()
	return probability > 0 && c.process.random.Float64() > math.Pow(1-probability, float64(segmentCount))
}

// getWindow returns the mean congestion window in segments, by the formula of Mathis et al. It is infinite without loss.
func (c *connection) getWindow() float64 { return 1.22 / math.Sqrt(c.getLossProbability()) }

func (c *connection) getRoundTrip() time.Duration {
	return c.process.getDelay(c.peer) + c.peer.getDelay(c.process.machine)
}

func (c *connection) write(now time.Duration, p packet) {
	p.isLost = c.drawLoss(1 + p.size/segmentBytes)
	c.sentCount += uint64(1 + p.size/segmentBytes)
	if p.isLost {
		c.lostCount++
	}
	if !p.isLost && len(c.blocked) == 0 {
		c.transmit(now, p)
		return
	}
	c.blocked = append(c.blocked, p)
	// Only an acknowledged segment behind the lost one reveals the loss before the timeout.
	hasLaterSegment := !p.isLost || p.size > segmentBytes && !c.drawLoss(1)
	c.scheduleRetransmission(now, hasLaterSegment && float64(len(c.blocked)) <= c.getWindow() && !c.drawLoss(1))
}

func (c *connection) scheduleRetransmission(now time.Duration, isLossDetected bool) {
	at := now + c.getRoundTrip()*5/4
	if !isLossDetected {
		at += minRetransmissionTimeout
	}
	if at >= c.retransmitAt {
		return
	}
	c.retransmitAt = at
	c.process.schedule(at, func() {
		if c.retransmitAt == at {
			c.retransmit(at)
		}
	})
}

func (c *connection) retransmit(now time.Duration) {
	c.retransmitAt = never
	if c.drawLoss(1) { // The window has been halved, and may leave no segment to reveal this loss.
		c.scheduleRetransmission(now, len(c.blocked) > 1 && c.getWindow()/2 >= 2 && !c.drawLoss(2))
		return
	}
	c.blocked[0].isLost = false
	for len(c.blocked) > 0 && !c.blocked[0].isLost {
		c.transmit(now, c.blocked[0])
		c.blocked = c.blocked[1:]
	}
	if len(c.blocked) > 0 {
		c.scheduleRetransmission(now, len(c.blocked) > 1)
	}
}

func (c *connection) transmit(now time.Duration, p packet) {
	sender, receiver := c.process.machine, c.peer
	if sender.isPartitioned != receiver.isPartitioned {
		return
	}
	windowDelay := time.Duration(float64(c.getRoundTrip()) * float64(p.size) / segmentBytes / c.getWindow())
	c.lastArrival = max(c.lastArrival+windowDelay, sender.reserveLink(&sender.egress, receiver.ID, now, p.size)+sender.getDelay(receiver))
	sender.scheduleRemote(receiver.timeline, c.lastArrival, func() {
		if target := receiver.process; target != nil {
			target.schedule(receiver.reserveLink(&receiver.ingress, sender.ID, receiver.now, p.size), func() {
				receiver.tunnel.addPacket(p.size, func(time.Duration) {
					receiver.ingress.received = append(receiver.ingress.received, p)
					target.primary.wake()
					target.scheduleAcknowledgement(sender)
				})
			})
		}
	})
}
