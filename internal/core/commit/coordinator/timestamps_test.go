package coordinator

import (
	"math/rand/v2"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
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

func TestFirstTimestampFollowsInheritedRecords(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	newRecord := func(sequence uint64, createdAt time.Time) []byte {
		request := schema.Request{Operation: schema.Deposit, Owner: []byte("ann"), Key: codec.AppendUint(nil, sequence)}
		return (&schema.Record{Attempt: schema.AttemptID{Term: 1, Sequence: sequence}, CreatedAt: createdAt.UnixMilli(), Request: request.Append(nil)}).Append(nil)
	}
	for name, inherit := range map[string]func(c *Coordinator, latest time.Time){
		"earlier release": func(c *Coordinator, latest time.Time) {
			c.Apply(now, append([]byte{command.Record}, newRecord(1, now)...))
			c.Apply(now, append([]byte{command.Record}, newRecord(2, latest)...))
		},
		// A backup merges groups, so its latest record need not have the highest attempt.
		"backup": func(c *Coordinator, latest time.Time) {
			for _, action := range []schema.Maintenance{
				{Action: schema.StopWrites},
				{Action: schema.StartRestore, BackupID: 1, Number: 1},
				{Action: schema.ImportItems, BackupID: 1, Section: schema.RecordSection, Items: codec.AppendBytes(codec.AppendBytes(nil, newRecord(1, latest)), newRecord(2, now))},
			} {
				c.Apply(now, action.Append([]byte{command.Maintenance}))
			}
		},
	} {
		for lead, expectedLead := range map[time.Duration]time.Duration{120 * time.Second: 120 * time.Second, 1000 * time.Hour: 0} {
			c := newFollower(t, now, state.NewMemoryStore(), nil)
			inherit(c, now.Add(lead))
			source := newFollower(t, now, c.store, c.EncodeMetadata()).newTimestampSource()
			if actualLead := time.UnixMilli(source.IssueTimestamp(now)).Sub(now); actualLead != expectedLead {
				t.Errorf("%s with a lead of %v: the first timestamp leads by %v, expected %v", name, lead, actualLead, expectedLead)
			}
		}
	}
}
