package orders

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func TestPlainCheckoutWritesWhatTheGeneralPathDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawName := func() []byte { return bytes.Repeat([]byte{byte(random.IntN(256))}, 1+random.IntN(255)) }
	drawAmount := func() int64 { return random.Int64N(1 << random.IntN(53)) }
	var writes [2][]string
	var tables [2]*Table
	for i := range tables {
		tables[i] = NewTable(func(table state.Table, key, value []byte) {
			writes[i] = append(writes[i], fmt.Sprintf("%d %x %x", table, key, value))
		}, 1)
	}
	for index := range uint64(500) {
		request := schema.Request{Operation: schema.Checkout, Owner: drawName(), Key: drawName()}
		for range 1 + random.IntN(1+random.IntN(100)) {
			request.Cart.Lines = append(request.Cart.Lines, schema.Line{SKU: drawName(), Quantity: drawAmount(), UnitPrice: drawAmount()})
		}
		if random.IntN(2) == 0 {
			request.Cart.Payment, request.Cart.Metadata = schema.Payment{Authorization: drawName()}, []schema.MetadataEntry{{Name: drawName()}}
		}
		record := schema.Record{Attempt: schema.AttemptID{Term: uint64(drawAmount() >> 21), Sequence: uint64(drawAmount() >> 5)}, CreatedAt: drawAmount(), Request: request.Append(nil)}
		if !tables[0].addPlainCheckout(record.Append(nil)) {
			t.Fatalf("the record %x is not a plain checkout", record.Append(nil))
		}
		tables[1].addRecord(record.Append(nil), ownRecord)
		for _, table := range tables {
			table.FinishEntry(index)
		}
		if !slices.Equal(writes[0], writes[1]) || tables[0].CheckoutCount != tables[1].CheckoutCount || tables[0].BucketEventCounts != tables[1].BucketEventCounts {
			t.Fatalf("wrote %q, expected %q, or the counts differ", writes[0], writes[1])
		}
		clear(writes[:])
		declined, held, deposit := record, record, record
		declined.Code = schema.InsufficientFunds
		request.Cart.Hold = new(schema.HoldReference)
		held.Request = request.Append(nil)
		request.Operation = schema.Deposit
		deposit.Request = request.Append(nil)
		for _, other := range []schema.Record{declined, held, deposit} {
			if tables[0].addPlainCheckout(other.Append(nil)) || writes[0] != nil {
				t.Fatalf("the record %x was added as a plain checkout", other.Append(nil))
			}
		}
	}
}
