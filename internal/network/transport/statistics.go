package transport

import (
	"cmp"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Statistics holds one gauge, Connections, and counters since Listen. Bytes and calls exclude handshakes and streams.
type Statistics struct {
	Connections int64
	// Handshakes counts established message connections, in both directions.
	Handshakes uint64
	// MessagesSent counts the messages passed to Send, and MessagesReceived those passed to Deliver.
	MessagesSent, MessagesReceived uint64
	// WriteCalls counts a backlog as one write.
	BytesSent, WriteCalls uint64
	// MessagesDropped counts messages that were invalid, expired, over a queue limit, from a replaced node or discarded by SetFaults.
	MessagesDropped uint64
	// MessagesRelayed counts this node's messages sent through a relay.
	MessagesRelayed uint64
	// MessagesForwarded counts the messages for which this node was the relay.
	MessagesForwarded uint64
}

type counters struct {
	connections                                         atomic.Int64
	handshakes                                          atomic.Uint64
	messagesSent, messagesReceived                      atomic.Uint64
	bytesSent, writeCalls                               atomic.Uint64
	messagesDropped, messagesRelayed, messagesForwarded atomic.Uint64
}

// GetStatistics returns the current counters.
func (t *Transport) GetStatistics() Statistics {
	c := &t.counters
	return Statistics{
		Connections:       c.connections.Load(),
		Handshakes:        c.handshakes.Load(),
		MessagesSent:      c.messagesSent.Load(),
		MessagesReceived:  c.messagesReceived.Load(),
		BytesSent:         c.bytesSent.Load(),
		WriteCalls:        c.writeCalls.Load(),
		MessagesDropped:   c.messagesDropped.Load(),
		MessagesRelayed:   c.messagesRelayed.Load(),
		MessagesForwarded: c.messagesForwarded.Load(),
	}
}

// CountSegments returns how many TCP data segments the connection that carries messages to a peer has sent, and how many
// of them were lost. Both restart with each connection, and lost can fall. It must be called in the Loop.
func (t *Transport) CountSegments(to layout.NodeID) (sent, lost uint64) {
	c := cmp.Or(t.peers[to].relay, t.peers[to]).connection
	if c == nil {
		return 0, 0
	}
	info, err := unix.GetsockoptTCPInfo(c.conn.GetDescriptor(), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0
	}
	// A retransmission that arrived as a duplicate shows no loss.
	spuriousCount := min(info.Dsack_dups, info.Total_retrans)
	return c.packetCount + uint64(info.Data_segs_out), c.lostPacketCount + uint64(info.Total_retrans-spuriousCount)
}

// IsUnreachable reports whether a peer's kernel fails to acknowledge data, which a slow process does not cause.
// It must be called in the Loop.
func (t *Transport) IsUnreachable(to layout.NodeID) bool {
	p := t.peers[to]
	if p.relay != nil {
		return p.unansweredProbeCount > 1
	}
	if p.connection == nil || t.isCut(to) {
		return true
	}
	// TCP's first retransmission can take 200 ms, while a delayed acknowledgement takes 40.
	const maxAcknowledgementMilliseconds = 80
	descriptor := p.connection.conn.GetDescriptor()
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return (err == nil && info.Unacked > 0 && info.Last_ack_recv > maxAcknowledgementMilliseconds) || isRetransmitting(descriptor)
}

// IsRelayed reports whether messages to a peer pass through another node. It must be called in the Loop.
func (t *Transport) IsRelayed(to layout.NodeID) bool { return t.peers[to].relay != nil }

func (c *counters) countDrop(f *frame) {
	if f.kind == messageFrame {
		c.messagesDropped.Add(1)
	}
}
