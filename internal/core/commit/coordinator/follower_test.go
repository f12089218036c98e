package coordinator

import (
	"math/rand/v2"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/state"
)

type discardingSender struct{}

func (discardingSender) Send(message.Message) {}

// newFollower returns a replica whose members all have the clock now.
func newFollower(t *testing.T, now time.Time, store state.Store, metadata []byte) *Coordinator {
	l := layout.New([]layout.Group{{Kind: layout.Order, EndSlot: layout.SlotCount, Members: [layout.ReplicaCount]layout.NodeID{0, 1, 2, 3, 4}}}, 1)
	c := New(l, &l.Groups[0], store, message.Outbox{Sender: discardingSender{}}, rand.New(rand.NewPCG(1, 2)))
	if err := c.Restore(metadata); err != nil {
		t.Fatal(err)
	}
	for _, node := range c.group.Members {
		reading := codec.AppendBool(codec.AppendInt([]byte{byte(message.ClockReading)}, now.UnixMicro()), false)
		c.Receive(now, message.Message{From: message.Address{Node: node}, Payload: reading})
	}
	return c
}
