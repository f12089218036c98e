package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestUnkeyedWriteWaitsForHintOnlyWithoutSubscription(t *testing.T) {
	now, sentCount := time.Unix(1000, 0), 0
	l := layout.New([]layout.Group{{Kind: layout.Inventory, EndSlot: layout.SlotCount, Members: [5]layout.NodeID{1, 2, 3, 4, 5}}}, 0)
	g := New(l, message.Outbox{Sender: senderFunc(func(sent message.Message) {
		if messageType, _ := sent.Open(); messageType == message.Requests {
			sentCount++
		}
	})}, rand.New(rand.NewPCG(1, 1)))
	submit := func(operation schema.Operation) message.Message {
		call := Call{Request: (&schema.Request{Operation: operation, Owner: []byte("tent")}).Append(nil)}
		return message.Message{Event: []*Submission{{Calls: []Call{call}, Timeout: 400 * time.Millisecond, OnDone: func() {}}}}
	}
	hint := message.Message{Payload: []byte{byte(message.LeaderHint), 0, 1, 0}}
	for _, step := range []struct {
		name     string
		delay    time.Duration
		input    message.Message
		expected int
	}{
		{"the first patch", 0, submit(schema.PatchSKU), 0},
		{"a hint that names the presumed leader", time.Millisecond, hint, 1},
		{"a creation during the subscription", time.Millisecond, submit(schema.CreateSKUs), 1},
		{"a patch after the subscription", time.Minute, submit(schema.PatchSKU), 0},
		{"the end of the wait for a hint", maxHintWait, message.Message{}, 1},
		{"a read", time.Minute, submit(schema.GetRow), 1},
	} {
		now, sentCount = now.Add(step.delay), 0
		g.Receive(now, step.input)
		g.Flush(now)
		if g.StartRound(now); sentCount != step.expected {
			t.Errorf("after %s, %d messages had requests, expected %d", step.name, sentCount, step.expected)
		}
	}
}
