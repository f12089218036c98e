package formats

import (
	"fmt"
	"go/constant"
	"maps"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/api/cursor"
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/grouptime"
	"heathmoor.example/checkoutdb/internal/core/leaders"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/testing/golden"
	"heathmoor.example/checkoutdb/internal/tools/dump"
)

// listValues returns the constants of the type T in directory, by name.
func listValues[T ~uint8](t *testing.T, directory, typeName string) map[string]T {
	values := map[string]T{}
	for _, c := range listConstants(t, directory) {
		if getTypeName(c) == typeName {
			value, _ := constant.Uint64Val(c.Val())
			values[c.Name()] = T(value)
		}
	}
	return values
}

func TestRequestsAndResponsesAreFrozen(t *testing.T) {
	values := golden.Values{}
	for name, operation := range listValues[schema.Operation](t, "model/schema", "Operation") {
		golden.AddSamples(values, "schema.Request/"+name, func(request *schema.Request) []byte {
			request.Operation = operation
			return request.Append(nil)
		})
	}
	for name, action := range listValues[schema.Action](t, "model/schema", "Action") {
		golden.AddSamples(values, "schema.Maintenance/"+name, func(maintenance *schema.Maintenance) []byte {
			maintenance.Action = action
			return maintenance.Append(nil)
		})
	}
	for name, mode := range listValues[schema.Mode](t, "model/schema", "Mode") {
		golden.AddSamples(values, "schema.GroupState/"+name, func(state *schema.GroupState) []byte {
			state.Mode = mode
			return state.Append(nil)
		})
	}
	golden.AddAppended(values, "schema.Record", (*schema.Record).Append)
	golden.AddAppended(values, "schema.Charge", (*schema.Charge).Append)
	golden.AddAppended(values, "schema.Row", (*schema.Row).Append)
	golden.AddAppended(values, "schema.RefundRow", (*schema.RefundRow).Append)
	golden.AddAppended(values, "schema.Transfer", (*schema.Transfer).Append)
	golden.AddAppended(values, "schema.FeedEntry", (*schema.FeedEntry).Append)
	golden.AddAppended(values, "schema.FeedChange", (*schema.FeedChange).Append)
	golden.AddAppended(values, "schema.HoldState", (*schema.HoldState).Append)
	golden.AddAppended(values, "schema.Availability", (*schema.Availability).Append)
	golden.AddSamples(values, "schema.Page", (*schema.Page).Encode)
	golden.AddSamples(values, "schema.OrderView", func(status *schema.RefundStatus) []byte { return schema.AppendOrderView(nil, *status, []byte{11}) })
	values.Add("schema.Event", schema.AppendEvent(nil, []byte{11}, []byte{12}))
	golden.Require(t, "schema", values)
}

// Clients take these from one node to another.
func TestIdentifiersAreFrozen(t *testing.T) {
	id := schema.NewOrderID([]byte("customer"), schema.AttemptID{Term: 11, Sequence: schema.MinSequence + 12})
	values := golden.Values{"schema.OrderID": id.String(), "schema.HoldID": schema.HoldID(id).String()}
	golden.AddSamples(values, "cursor.Cursor", func(sample *struct {
		cursor.List
		cursor.Cursor
	},
	) []byte {
		sample.CutoverHash = 0
		return sample.Append(nil, sample.Cursor)
	})
	golden.AddSamples(values, "cursor.Cursor with CutoverHash", func(sample *cursor.Cursor) []byte { return new(cursor.List).Append(nil, *sample) })
	golden.Require(t, "identifiers", values)
}

func TestMessagesAreFrozen(t *testing.T) {
	values, recorder, now := golden.Values{}, new(golden.Recorder), time.UnixMilli(1e12)
	l := layout.New([]layout.Group{{EndSlot: layout.SlotCount}, {ID: 1, Kind: layout.Payment, EndSlot: layout.SlotCount, Members: [...]layout.NodeID{0, 1, 2, 3, 4}}}, 1)
	leaders.NewTracker(l, recorder.NewOutbox()).Query(now, 1)
	recorder.AddPayload(values, "LeaderQuery")
	reading := codec.NewReader([]byte{0, 1})
	grouptime.NewMajorityClock(&l.Groups[1], recorder.NewOutbox()).ReceiveReading(now, 1, &reading)
	recorder.AddPayload(values, "ClockReading")
	outbox := recorder.NewOutbox()
	outbox.VersionGate.Activate(version.Second)
	reading = codec.NewReader([]byte{0, 1, 2, 4, 6, 8})
	grouptime.NewMajorityClock(&l.Groups[1], outbox).ReceiveReading(now, 1, &reading)
	recorder.AddPayload(values, "ClockReading/with uptimes")
	values.Add("layout.groups", layout.New([]layout.Group{*golden.ListSamples[layout.Group]()[0]}, 1).AppendGroups(nil))

	// TestRecordedLogsApplyAsBefore has whole batches.
	values.Add("message.StreamBatch", commit.Header{Group: 11, Term: 12, Number: 13}.NewPayload(message.StreamBatch, 0))
	golden.AddAppended(values, "message.StreamBatch/StreamStart", (*commit.StreamStart).Append)
	for name, kind := range listValues[commit.ChangeKind](t, "core/commit", "ChangeKind") {
		golden.AddSamples(values, fmt.Sprint("message.StreamBatch/Prepare ", name), func(prepare *commit.Prepare) []byte {
			for i := range prepare.Changes {
				prepare.Changes[i].Kind = kind
			}
			prepare.QueueTimeout, prepare.HasPriority = 0, false
			return prepare.Append(nil)
		})
	}
	golden.AddAppended(values, "message.StreamBatch/Prepare with a queue timeout", (*commit.Prepare).Append)
	golden.Require(t, "messages", values)
}

func TestDocumentsAreFrozen(t *testing.T) {
	// A node encodes the topology again, and another checksum would make its peers send theirs without end.
	values := golden.ListFields[layout.Topology]("json")
	maps.Copy(values, golden.ListFields[dump.Description]("json"))
	maps.Copy(values, golden.ListFields[control.Bootstrap]("json"))
	maps.Copy(values, golden.ListFields[control.TopologyChange]("json"))
	golden.Require(t, "documents", values)
	golden.RequireExtensible(t, "status", golden.ListFields[control.Status]("json"))
}
