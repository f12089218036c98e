package core

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

type discardingSender struct{}

func (discardingSender) Send(message.Message) {}

// newFollower returns the replica of a node that hosts one group.
func newFollower(t *testing.T, kind layout.Kind) *replication.Replica {
	group := layout.Group{Kind: kind, EndSlot: layout.SlotCount, Members: [layout.ReplicaCount]layout.NodeID{0, 1, 2, 3, 4}}
	engine, err := New(Options{
		Layout: layout.New([]layout.Group{group}, 1), Stores: map[layout.GroupID]state.Store{0: state.NewMemoryStore()},
		GetSender: func(message.Port) message.Sender { return discardingSender{} }, Random: rand.New(rand.NewPCG(1, 2)),
		FormatNodes: func(nodes []layout.NodeID) string { return fmt.Sprint(nodes) },
		Logger:      slog.New(slog.DiscardHandler), CheckpointLogBytes: 1 << 20, CheckpointInterval: time.Minute,
	})
	if err != nil {
		t.Fatal(err)
	}
	return engine.Replicas[0]
}

// A later version may commit what this one cannot interpret. Skipping it would make the replicas differ.
func TestUnknownContentOfCommittedEntryStopsReplica(t *testing.T) {
	const unknown = 200
	newEntry := func(encoded ...byte) []byte { return codec.AppendBytes(nil, encoded) }
	newBatch := func(items ...byte) []byte {
		return newEntry(append(commit.Header{Term: 1, Number: commit.OpeningNumber}.NewPayload(message.StreamBatch, 0), items...)...)
	}
	newPrepare := func(kind commit.ChangeKind) []byte {
		prepare := commit.Prepare{Sequence: 1, Changes: []commit.Change{{Kind: kind, Name: []byte("a"), Amount: 1}}}
		items := codec.AppendBytes([]byte{byte(commit.PrepareItem)}, prepare.Append(nil))
		return newBatch(commit.AppendDecision(items, schema.AttemptID{Term: 1, Sequence: 1}, true)...)
	}
	newWrite := func(operation schema.Operation, suffix ...byte) []byte {
		request := schema.Request{Operation: operation}
		return newEntry(append(request.Append([]byte{command.UnversionedCatalogWrite}), suffix...)...)
	}
	newRecord := func(operation schema.Operation, code schema.Code) []byte {
		request := schema.Request{Operation: operation, Owner: []byte("a"), Key: []byte("k")}
		record := schema.Record{Code: code, Request: request.Append(nil)}
		return newEntry(record.Append([]byte{command.Record})...)
	}
	for name, test := range map[string]struct {
		kind          layout.Kind
		data          []byte
		expectedCause string
	}{
		"truncated entry":         {layout.Order, []byte{9, 1}, "malformed"},
		"coordinator command":     {layout.Order, newEntry(unknown), "type 200"},
		"record operation":        {layout.Order, newRecord(unknown, schema.OK), "operation 200"},
		"record of a read":        {layout.Order, newRecord(schema.GetRow, schema.OK), fmt.Sprint("operation ", schema.GetRow)},
		"record outcome":          {layout.Order, newRecord(schema.Deposit, unknown), "outcome 200"},
		"participant command":     {layout.Payment, newEntry(unknown), "type 200"},
		"item type":               {layout.Payment, newBatch(unknown, 1, 1), "item type 200"},
		"item type zero":          {layout.Payment, newBatch(0, 1, 1), "item type 0"},
		"change kind":             {layout.Inventory, newPrepare(unknown), "change kind 200"},
		"change kind zero":        {layout.Inventory, newPrepare(0), "change kind 0"},
		"catalog operation":       {layout.Inventory, newWrite(unknown), "operation 200"},
		"catalog read":            {layout.Inventory, newWrite(schema.GetRow), "not a write"},
		"catalog field":           {layout.Inventory, newWrite(schema.CreateSKUs, 1), "unknown fields"},
		"SKUs in a payment group": {layout.Payment, newWrite(schema.CreateSKUs), "not a write"},
	} {
		t.Run(name, func(t *testing.T) {
			replica := newFollower(t, test.kind)
			defer func() {
				cause := fmt.Sprint(recover())
				if !strings.Contains(cause, test.expectedCause) || replica.GetAppliedIndex() != 0 {
					t.Errorf("the panic is %q and the applied index %d, expected %q and 0", cause, replica.GetAppliedIndex(), test.expectedCause)
				}
			}()
			entries := []raftlog.Entry{{Index: 1, Term: 1, Data: test.data}}
			replica.Receive(time.Time{}, message.Message{Event: replication.EntriesCommitted{Entries: entries}})
		})
	}
}
