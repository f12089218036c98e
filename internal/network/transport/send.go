package transport

import "heathmoor.example/checkoutdb/internal/model/message"

// Send queues messages for the end of the Loop's iteration. It retains the payloads but not the slice.
func (t *Transport) Send(messages []message.Message) {
	if len(messages) == 0 || t.isClosing {
		return
	}
	t.counters.messagesSent.Add(uint64(len(messages)))
	now := t.readClock()
	for _, m := range messages {
		if int(max(m.From.Node, m.To.Node)) >= len(t.peers) || m.To.Node == t.self.Node || len(m.Payload) > MaxPayloadSize {
			t.counters.messagesDropped.Add(1)
			t.options.Logger.Error("dropped a message with an invalid node or size",
				"from", m.From.Node, "to", m.To.Node, "size", len(m.Payload), "limit", MaxPayloadSize)
			continue
		}
		destination, f := t.peers[m.To.Node], frame{Message: m, origin: t.self}
		destination.recordMessage(&m, now)
		if destination.relay != nil {
			t.counters.messagesRelayed.Add(1)
			destination.relayFrame(f, now)
		} else {
			destination.sendFrame(f, now)
		}
	}
}
