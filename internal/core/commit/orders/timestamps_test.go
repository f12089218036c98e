package orders

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestLastTimestampIsThatOfHighestAttempt(t *testing.T) {
	table := newTestTable()
	if createdAt := table.view.FindLastTimestamp(); createdAt != 0 {
		t.Errorf("an empty table has the last timestamp %d", createdAt)
	}
	for i, id := range []schema.AttemptID{{Term: 1, Sequence: 1}, {Term: 1, Sequence: 1 << 47}, {Term: 9, Sequence: 5}, {Term: 9, Sequence: 6}} {
		record := schema.Record{Attempt: id, CreatedAt: int64(100 - i), Request: newRequest(schema.Deposit, "key").Append(nil)}
		table.AddRecord(record.Append(nil))
		if createdAt := table.view.FindLastTimestamp(); createdAt != record.CreatedAt {
			t.Errorf("after attempt %v the last timestamp is %d, expected %d", id, createdAt, record.CreatedAt)
		}
	}
}
