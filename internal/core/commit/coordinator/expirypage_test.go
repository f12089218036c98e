package coordinator

import (
	"fmt"
	"reflect"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit/holds"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// abandoningReader panics instead of its call with the number abandonedCall.
type abandoningReader struct {
	state.Reader
	callCount, abandonedCall int
}

func (r *abandoningReader) countCall() {
	if r.callCount++; r.callCount == r.abandonedCall {
		panic(r)
	}
}

func (r *abandoningReader) Get(table state.Table, key []byte) ([]byte, bool) {
	r.countCall()
	return r.Reader.Get(table, key)
}

func (r *abandoningReader) Scan(table state.Table, start []byte, visit func(key, value []byte) bool) {
	r.Reader.Scan(table, start, visit)
	r.countCall()
}

func TestAbandonedExpiryPageRepeatsOnlyTheReadsOfOneHold(t *testing.T) {
	const holdCount, readsPerHold = 5, 2
	store := state.NewMemoryStore()
	table := orders.NewTable(store.Put, 1)
	table.Holds.Store = store
	for i := range uint64(holdCount) {
		request := schema.Request{Operation: schema.Hold, Owner: fmt.Append(nil, i), Amount: 1, Cart: schema.Cart{Lines: []schema.Line{{SKU: []byte("a"), Quantity: 1}}}}
		table.AddRecord((&schema.Record{Attempt: schema.AttemptID{Term: 1, Sequence: i}, CreatedAt: int64(i), Request: request.Encode()}).Append(nil))
	}
	var expected expiryPage
	complete := &abandoningReader{Reader: store}
	if expected.read(table.NewView(complete), holds.Position{}, noExpiry); len(expected.releases) != holdCount || complete.callCount != 1+holdCount*readsPerHold {
		t.Fatalf("the page has %d releases after %d reads, expected %d holds with %d reads each", len(expected.releases), complete.callCount, holdCount, readsPerHold)
	}
	for call := 1; call <= complete.callCount; call++ {
		var page expiryPage
		reader := &abandoningReader{Reader: store, abandonedCall: call}
		for range 2 {
			func() {
				defer func() {
					if value := recover(); value != nil && value != reader {
						panic(value)
					}
				}()
				page.read(table.NewView(reader), holds.Position{}, noExpiry)
			}()
		}
		if !reflect.DeepEqual(page, expected) || reader.callCount > complete.callCount+readsPerHold {
			t.Errorf("abandoned at call %d, the page is %+v after %d reads, expected %+v", call, page, reader.callCount, expected)
		}
	}
}
