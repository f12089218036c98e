package rpc

import (
	"math/rand/v2"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

type messageRecorder struct{ messages []message.Message }

func (r *messageRecorder) Send(m message.Message) { r.messages = append(r.messages, m) }

func TestDuplicateFilterAdmitsEachMessageOnce(t *testing.T) {
	var recorder messageRecorder
	var filter DuplicateFilter
	const interval, maxDuplicateAge = time.Second, int(maxRemainingTime / time.Second)
	now, random := time.Unix(1000, 0), rand.New(rand.NewPCG(1, 1))
	for range 10 { // Each process sends equal requests.
		requester := NewRequester(message.Outbox{Sender: &recorder}, random)
		for range 7 {
			now = now.Add(interval)
			requester.Request(message.Address{}, Request{})
			requester.Flush()
			lastIndex := len(recorder.messages) - 1
			for index := lastIndex; index >= max(lastIndex-maxDuplicateAge, 0); index-- {
				if isAdmitted := filter.Admit(now, recorder.messages[index]); isAdmitted != (index == lastIndex) {
					t.Fatalf("after message %d, Admit returned %t for message %d", lastIndex, isAdmitted, index)
				}
			}
		}
	}
	const maxKeyCount = 6 // The messages of each map are from at most three processes.
	if keyCount := len(filter.current) + len(filter.previous); keyCount > maxKeyCount {
		t.Errorf("the filter has %d keys, expected at most %d", keyCount, maxKeyCount)
	}
}

func BenchmarkDuplicateFilter(b *testing.B) {
	const messagesPerSecond, receiverCount = 10_000, 10
	var filter DuplicateFilter
	now, m := time.Unix(1000, 0), message.Message{Payload: []byte{byte(message.Requests), messageIDSize: 0}}
	for id := uint64(0); b.Loop(); id += receiverCount {
		now = now.Add(time.Second / messagesPerSecond)
		byteOrder.PutUint64(m.Payload[1:], id)
		filter.Admit(now, m)
	}
}
