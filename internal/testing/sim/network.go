package sim

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/rpc"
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
	// Intercept, if set, sees each payload first, also within a node. It returns true to keep it from being sent.
	Intercept func(m message.Message) bool
	// SnapshotDelay lengthens each snapshot transfer.
	SnapshotDelay time.Duration
}

func NewNetwork(nodeCount int) network {
	n := network{links: make([][]link, nodeCount)}
	for i := range n.links {
		n.links[i] = make([]link, nodeCount)
	}
	return n
}

// Packet is a message in transit.
type Packet struct {
	Receiver *Node
	Message  message.Message
	SentAt   time.Duration
}

// NewPacket returns a packet that delivers m whatever the state of the links.
func (s *Simulation) NewPacket(m message.Message) *Packet {
	return &Packet{s.Nodes[m.To.Node], m, s.Now}
}

func (p *Packet) Execute() {
	n := p.Receiver
	if n.Process == nil || (p.SentAt < n.Process.startedAt && n.Now > n.Process.startedAt+maxDelayAfterRestart) {
		return
	}
	if n.hasTopology && !n.acceptsVersionsOf(p.Message.From.Node) {
		return
	}
	if n.Trace != nil {
		n.Tracef("%s, sent at %.6f", describeMessage(p.Message), p.SentAt.Seconds())
	}
	if message.Type(p.Message.Payload[0]) == message.RecoveryFence {
		_, reader := p.Message.Open()
		n.Process.Logs[reader.ReadUint()].hasReceivedFence = true
	}
	n.Process.Deliver(p.Message)
}

func (p *process) sendMessage(m message.Message) {
	if m.Event != nil {
		p.Deliver(m)
		return
	}
	if p.needsRelays && message.Type(m.Payload[0]) == message.Responses {
		m.Payload[rpc.NeedsRelayOffset] = 1
	}
	p.observeMessage(m)
	switch {
	case p.Network.Intercept != nil && p.Network.Intercept(m):
	case m.To.Node == p.ID:
		(&Packet{p.Node, m, p.Now}).Execute()
	default:
		p.Transmit(m)
		if p.Now < p.Network.degradedUntil && p.DrawChance(p.Network.duplicatePercent) {
			p.Transmit(m)
		}
	}
}

func (s *Simulation) Transmit(m message.Message) {
	l, isDegraded := &s.Network.links[m.From.Node][m.To.Node], s.Now < s.Network.degradedUntil
	if s.Now < l.cutUntil || (isDegraded && s.DrawChance(s.Network.lossPercent)) {
		return
	}
	arrival := max(s.Now, l.delayedUntil) + s.LinkDelay/4 + s.DrawDuration(s.LinkDelay)
	if isDegraded && s.DrawChance(s.Network.longDelayPercent) {
		arrival += s.DrawDuration(DrawElement(s.Random, 30*time.Millisecond, 300*time.Millisecond, 3*time.Second))
	} else if !s.isReordering && s.Now >= l.delayedUntil {
		arrival = max(arrival, l.lastArrival)
		l.lastArrival = arrival
	}
	s.Queue.Push(arrival, &Packet{s.Nodes[m.To.Node], m, s.Now})
}

// CutLinks loses the messages from senders to receivers for a duration.
func (s *Simulation) CutLinks(senders, receivers []*Node, duration time.Duration) {
	s.updateLinks("cut", senders, receivers, duration, func(l *link) { l.cutUntil = s.Now + duration })
}

// delayLinks makes the messages from senders to receivers arrive together after a duration.
func (s *Simulation) delayLinks(senders, receivers []*Node, duration time.Duration) {
	s.updateLinks("delay", senders, receivers, duration, func(l *link) { l.delayedUntil = s.Now + duration })
}

func (s *Simulation) updateLinks(verb string, senders, receivers []*Node, duration time.Duration, update func(*link)) {
	s.Tracef("%s %v -> %v for %v", verb, senders, receivers, duration)
	for _, sender := range senders {
		for _, receiver := range receivers {
			update(&s.Network.links[sender.ID][receiver.ID])
		}
	}
}

// SplitNetwork cuts two sets of nodes from each other in both directions.
func (s *Simulation) SplitNetwork(a, b []*Node, duration time.Duration) {
	s.CutLinks(a, b, duration)
	s.CutLinks(b, a, duration)
}

// snapshotSender is the actor at message.SnapshotPort. A transfer needs both processes until its data has arrived.
type snapshotSender struct{ *process }

func (p snapshotSender) Receive(_ time.Time, m message.Message) {
	request := m.Event.(replication.SendSnapshot)
	snapshot, receiver := p.Stores[request.Group].CreateSnapshot(), p.Nodes[request.To].Process
	p.Schedule(p.Network.SnapshotDelay+p.DrawDuration(DrawElement(p.Random, 5*time.Millisecond, 50*time.Millisecond, 400*time.Millisecond)), func() {
		isDelivered := receiver != nil && receiver.isRunning() && p.Now >= p.Network.links[p.ID][request.To].cutUntil
		p.Tracef("n%d>n%d snapshot of g%d at index %d, isDelivered %t", p.ID, request.To, request.Group, snapshot.GetIndex(), isDelivered)
		if isDelivered {
			receiver.PostEvent(message.GetGroupPort(request.Group), replication.SnapshotReceived{From: p.ID, LeaderTerm: request.LeaderTerm, Snapshot: snapshot})
		}
		p.Schedule(p.DrawDuration(2*p.LinkDelay), func() {
			if p.isRunning() {
				isConfirmed := isDelivered && p.Now >= p.Network.links[request.To][p.ID].cutUntil
				p.PostEvent(message.ReplicationPort, replication.SnapshotSent{SendSnapshot: request, IsDelivered: isConfirmed})
			}
		})
	})
}

func (snapshotSender) Flush(time.Time) time.Time { return time.Time{} }
