package orders

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/memtable"
)

// BenchmarkAddRecord applies checkouts of 1 to 3 lines to write buffers of the usual size.
func BenchmarkAddRecord(b *testing.B) {
	const bufferedCount, entrySize = 150_000, 500
	random := rand.New(rand.NewPCG(1, 2))
	records := make([][]byte, 20*entrySize)
	for i := range records {
		request := schema.Request{Operation: schema.Checkout, Owner: fmt.Appendf(nil, "shop-account-%d", random.IntN(1e6)), Key: fmt.Appendf(nil, "0123456789-%d", i)}
		for range max(random.IntN(10)-6, 1) {
			request.Cart.Lines = append(request.Cart.Lines, schema.Line{SKU: fmt.Appendf(nil, "shop-sku-%d", random.IntN(1<<random.IntN(17))), Quantity: 1, UnitPrice: random.Int64N(10_000)})
		}
		record := schema.Record{Attempt: schema.AttemptID{Term: 3, Sequence: 1<<46 + uint64(i)}, CreatedAt: 1 << 40, Request: request.Append(nil)}
		records[i] = record.Append(nil)
	}
	arena := memtable.NewArena(64 << 20)
	b.Cleanup(arena.Free)
	var buffers [state.TableCount]*memtable.Table
	for _, table := range []state.Table{state.Outcomes, state.Events, state.KeyIndex, state.CustomerIndex} {
		buffers[table] = arena.NewTable(table.GetKind())
	}
	table := NewTable(func(table state.Table, key, value []byte) { buffers[table].Put(key, value) }, 1)
	for i := 1; b.Loop(); i++ {
		table.AddRecord(records[i%len(records)])
		if i%entrySize == 0 {
			table.FinishEntry(uint64(i))
		}
		if i%bufferedCount == 0 {
			arena.Reset(64 << 20)
		}
	}
}
