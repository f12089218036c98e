package sim

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// maxDelayAfterRestart bounds the arrival of a message that was sent before its receiver's process started.
const maxDelayAfterRestart = 250 * time.Millisecond

// link is one direction between two nodes.
type link struct {
	// Messages are lost until cutUntil, and are held back until delayedUntil.
	cutUntil, delayedUntil time.Duration
	lastArrival            time.Duration
}

type network struct {
	links [][]link // by sender and receiver
	// The percentages apply to every link until degradedUntil.
	lossPercent, duplicatePercent, longDelayPercent int
	degradedUntil                                   time.Duration
	// intercept, if set, sees each payload first, also within a node. It returns true to keep it from being sent.
	intercept func(m message.Message) bool
	// snapshotDelay lengthens each snapshot transfer.
	snapshotDelay time.Duration
}

func newNetwork(nodeCount int) network {
	n := network{links: make([][]link, nodeCount)}
	for i := range n.links {
		n.links[i] = make([]link, nodeCount)
	}
	return n
}

// packet is a message in transit.
type packet struct {
	receiver *node
	message  message.Message
	sentAt   time.Duration
}

func (p *packet) execute() {
	n := p.receiver
	if n.process == nil || (p.sentAt < n.process.startedAt && n.now > n.process.startedAt+maxDelayAfterRestart) {
		return
	}
	if n.trace != nil {
		n.tracef("%s, sent at %.6f", describeMessage(p.message), p.sentAt.Seconds())
	}
	if message.Type(p.message.Payload[0]) == message.RecoveryFence {
		_, reader := p.message.Open()
		n.process.logs[reader.ReadUint()].hasReceivedFence = true
	}
	n.process.deliver(p.message)
}

func (p *process) sendMessage(m message.Message) {
	if m.Event != nil {
		p.deliver(m)
		return
	}
	if p.needsRelays && message.Type(m.Payload[0]) == message.Responses {
		m.Payload[1] = 1 // rpc.ResponseHeader.NeedsRelay
	}
	p.observeMessage(m)
	switch {
	case p.network.intercept != nil && p.network.intercept(m):
	case m.To.Node == p.id:
		(&packet{p.node, m, p.now}).execute()
	default:
		p.transmit(m)
		if p.now < p.network.degradedUntil && p.drawChance(p.network.duplicatePercent) && canDuplicate(m) {
			p.transmit(m)
		}
	}
}

func (s *simulation) transmit(m message.Message) {
	l, isDegraded := &s.network.links[m.From.Node][m.To.Node], s.now < s.network.degradedUntil
	if s.now < l.cutUntil || (isDegraded && s.drawChance(s.network.lossPercent)) {
		return
	}
	arrival := max(s.now, l.delayedUntil) + s.linkDelay/4 + s.drawDuration(s.linkDelay)
	if isDegraded && s.drawChance(s.network.longDelayPercent) {
		arrival += s.drawDuration(drawElement(s.random, 30*time.Millisecond, 300*time.Millisecond, 3*time.Second))
	} else if !s.isReordering && s.now >= l.delayedUntil {
		arrival = max(arrival, l.lastArrival)
		l.lastArrival = arrival
	}
	s.queue.push(arrival, &packet{s.nodes[m.To.Node], m, s.now})
}

// cutLinks loses the messages from senders to receivers for a duration.
func (s *simulation) cutLinks(senders, receivers []*node, duration time.Duration) {
	s.updateLinks("cut", senders, receivers, duration, func(l *link) { l.cutUntil = s.now + duration })
}

// delayLinks makes the messages from senders to receivers arrive together after a duration.
func (s *simulation) delayLinks(senders, receivers []*node, duration time.Duration) {
	s.updateLinks("delay", senders, receivers, duration, func(l *link) { l.delayedUntil = s.now + duration })
}

func (s *simulation) updateLinks(verb string, senders, receivers []*node, duration time.Duration, update func(*link)) {
	s.tracef("%s %v -> %v for %v", verb, senders, receivers, duration)
	for _, sender := range senders {
		for _, receiver := range receivers {
			update(&s.network.links[sender.id][receiver.id])
		}
	}
}

// splitNetwork cuts two sets of nodes from each other in both directions.
func (s *simulation) splitNetwork(a, b []*node, duration time.Duration) {
	s.cutLinks(a, b, duration)
	s.cutLinks(b, a, duration)
}

// snapshotSender is the actor at message.SnapshotPort. A transfer needs both processes until its data has arrived.
type snapshotSender struct{ *process }

func (p snapshotSender) Receive(_ time.Time, m message.Message) {
	request := m.Event.(replication.SendSnapshot)
	snapshot, receiver := p.stores[request.Group].CreateSnapshot(), p.nodes[request.To].process
	p.schedule(p.network.snapshotDelay+p.drawDuration(drawElement(p.random, 5*time.Millisecond, 50*time.Millisecond, 400*time.Millisecond)), func() {
		isDelivered := receiver != nil && receiver.isRunning() && p.now >= p.network.links[p.id][request.To].cutUntil
		p.tracef("n%d>n%d snapshot of g%d at index %d, isDelivered %t", p.id, request.To, request.Group, snapshot.GetIndex(), isDelivered)
		if isDelivered {
			receiver.postEvent(message.GetGroupPort(request.Group), replication.SnapshotReceived{From: p.id, LeaderTerm: request.LeaderTerm, Snapshot: snapshot})
		}
		p.schedule(p.drawDuration(2*p.linkDelay), func() {
			if p.isRunning() {
				isConfirmed := isDelivered && p.now >= p.network.links[request.To][p.id].cutUntil
				p.postEvent(message.ReplicationPort, replication.SnapshotSent{SendSnapshot: request, IsDelivered: isConfirmed})
			}
		})
	})
}

func (snapshotSender) Flush(time.Time) time.Time { return time.Time{} }
