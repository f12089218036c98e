package transport

import "sync/atomic"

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

func (c *counters) countDrop(f *frame) {
	if f.kind == messageFrame {
		c.messagesDropped.Add(1)
	}
}
