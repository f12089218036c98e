package coordinator

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// The log of an earlier release's restore has no batch for the feed, and is replayed after the upgrade.
func TestOnlyImportOfEarlierReleaseDerivesEvents(t *testing.T) {
	const earlierImportAction = 7
	request := schema.Request{Operation: schema.Checkout, Owner: []byte("ann"), Key: []byte("key")}
	record := schema.Record{Attempt: schema.AttemptID{Term: 1, Sequence: schema.MinSequence}, Request: request.Append(nil)}
	for importAction, expectsEvent := range map[schema.Action]bool{earlierImportAction: true, schema.ImportItems: false} {
		var now time.Time
		c := newFollower(t, now, state.NewMemoryStore(), nil)
		for _, action := range []schema.Maintenance{
			{Action: schema.StopWrites},
			{Action: schema.StartRestore, BackupID: 1, Number: 1},
			{Action: importAction, BackupID: 1, Section: schema.RecordSection, Items: codec.AppendBytes(nil, record.Append(nil))},
		} {
			c.Apply(now, action.Append([]byte{command.Maintenance}))
		}
		c.FinishEntry(1)
		records, _ := state.ScanPage(c.store, state.Outcomes, nil, 2, nil)
		events, _ := state.ScanPage(c.store, state.Events, nil, 2, nil)
		if len(records) != 1 || (len(events) == 1) != expectsEvent {
			t.Errorf("action %d stored %d records and %d entries of events, expected 1 record and an event: %t", importAction, len(records), len(events), expectsEvent)
		}
	}
}
