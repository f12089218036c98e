package transport

import (
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// routedFrame is a frame with the peer whose connection will carry it.
type routedFrame struct {
	frame
	nextHop     *peer
	releaseTime time.Duration // set by delayQueue
}

// sendBatch collects frames so that each peer gets one write for all of them.
type sendBatch struct {
	immediate, delayed []routedFrame
	unflushed          []*peer
}

var sendBatchPool = sync.Pool{New: func() any { return new(sendBatch) }}

func (b *sendBatch) addFrame(nextHop *peer, f frame) {
	if nextHop.delayed {
		b.delayed = append(b.delayed, routedFrame{frame: f, nextHop: nextHop})
	} else {
		b.immediate = append(b.immediate, routedFrame{frame: f, nextHop: nextHop})
	}
}

// Send writes or queues messages without blocking. It retains the payloads but not the slice.
func (t *Transport) Send(messages []message.Message) {
	if len(messages) == 0 || t.closing.Load() {
		return
	}
	t.counters.messagesSent.Add(uint64(len(messages)))
	batch := sendBatchPool.Get().(*sendBatch)
	for _, m := range messages {
		if int(max(m.From.Node, m.To.Node)) >= len(t.peers) || m.To.Node == t.options.Self || len(m.Payload) > MaxPayloadSize {
			t.counters.messagesDropped.Add(1)
			t.options.Logger.Error("dropped a message with an invalid node or size",
				"from", m.From.Node, "to", m.To.Node, "size", len(m.Payload), "limit", MaxPayloadSize)
			continue
		}
		batch.addFrame(t.peers[m.To.Node].selectNextHop(), frame{Message: m, origin: t.options.Self, originGeneration: t.self.Generation})
	}
	t.sendBatch(batch)
	sendBatchPool.Put(batch)
}

// sendBatch sends and empties batch. The caller must hold no peer's mutex.
func (t *Transport) sendBatch(batch *sendBatch) {
	if len(batch.delayed) > 0 {
		t.delayQueue.addFrames(batch.delayed)
		batch.delayed = removePrefix(batch.delayed, len(batch.delayed))
	}
	if len(batch.immediate) == 0 {
		return
	}
	now := t.readClock()
	for frames := batch.immediate; len(frames) > 0; {
		p, count := frames[0].nextHop, 1
		for count < len(frames) && frames[count].nextHop == p {
			count++
		}
		if p.enqueueFrames(frames[:count], now) {
			batch.unflushed = append(batch.unflushed, p)
		}
		frames = frames[count:]
	}
	for _, p := range batch.unflushed {
		p.flush(now)
	}
	batch.immediate = removePrefix(batch.immediate, len(batch.immediate))
	batch.unflushed = removePrefix(batch.unflushed, len(batch.unflushed))
}
