package index

import (
	"math/bits"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

type countingReader struct {
	state.Reader
	readCount int
}

func (r *countingReader) Get(table state.Table, key []byte) ([]byte, bool) {
	r.readCount++
	return r.Reader.Get(table, key)
}

func TestRefundStatusTakesLogarithmicReads(t *testing.T) {
	store, id := state.NewMemoryStore(), schema.OrderID{Slot: 3, Attempt: schema.AttemptID{Term: 1, Sequence: 2}}
	writer := NewWriter(store.Put, 1)
	for count := range uint32(1100) {
		reader := &countingReader{Reader: store}
		status := GetRefundStatus(reader, id)
		if status.CountRefunds() != count || status.Progress.Amount != int64(count) || reader.readCount > max(1, 2*bits.Len32(count)) {
			t.Fatalf("after %d refunds the status is %+v, from %d reads", count, status, reader.readCount)
		}
		writer.AddRefund(schema.RefundRow{Order: id, Progress: schema.RefundProgress{Index: count, IsOpen: true, Amount: int64(count) + 1}})
	}
	writer.AddRefund(schema.RefundRow{Order: id, CreatedAt: 9, Progress: schema.RefundProgress{Index: 1100}})
	if status := GetRefundStatus(store, id); !status.IsRefunded || status.RefundedAt != 9 || status.CountRefunds() != 1101 {
		t.Errorf("after the closing refund the status is %+v", status)
	}
}
