package orders

import (
	"bytes"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// countingReader counts the calls of Get by table.
type countingReader struct {
	state.Reader
	counts *[state.TableCount]int
}

func (r countingReader) Get(table state.Table, key []byte) ([]byte, bool) {
	r.counts[table]++
	return r.Reader.Get(table, key)
}

func newHoldTable() *testTable {
	table := newTestTable()
	table.Holds.Store = table.view.Reader.(*state.MemoryStore)
	return table
}

func (t *testTable) addHold(key string) schema.HoldID {
	request := newRequest(schema.Hold, key, "a", "b")
	request.Amount = 10
	return schema.HoldID(t.addDecision(schema.OK, request))
}

func TestEndOfActiveHoldReadsOnlyItsRecordAndItsCustomer(t *testing.T) {
	table := newHoldTable()
	released, active := table.addHold("released"), table.addHold("active")
	hold, _ := schema.DecodeHoldView(table.view.FindHold(released))
	table.addDecision(schema.OK, new(hold.NewRelease()))
	for id, expected := range map[schema.HoldID][state.TableCount]int{
		active:   {state.Outcomes: 1, state.CustomerHolds: 1},
		released: {state.Outcomes: 1, state.CustomerHolds: 1, state.Holds: 1},
	} {
		var counts [state.TableCount]int
		view := table.NewView(countingReader{table.view.Reader, &counts}).FindHoldToEnd(id)
		if !bytes.Equal(view, table.view.FindHold(id)) || counts != expected {
			t.Errorf("hold %v has the view %x after the reads %v, expected %x after %v", id, view, counts, table.view.FindHold(id), expected)
		}
	}
}

func TestCheckoutOfHoldAllocatesOnlyItsStoredRequest(t *testing.T) {
	table := newHoldTable()
	id := table.addHold("hold")
	checkout := newRequest(schema.Checkout, "order", "a", "b")
	checkout.Cart.Hold = &schema.HoldReference{Text: []byte(id.String())}
	encoded, subject := checkout.Encode(), table.view.FindHoldToEnd(id)
	var request schema.Request
	plan := operation.Plan{Changes: make([]operation.Change, 0, 1)}
	count := testing.AllocsPerRun(10, func() {
		_ = request.Decode(encoded)
		plan = operation.Plan{Changes: plan.Changes[:0]}
		operation.FindSpec(schema.Checkout).Refine(&request).Plan(&plan, &request, subject)
	})
	if count != 1 || plan.Decline != schema.OK || plan.HoldExpiry != 10_000 {
		t.Errorf("the plan has the decline %v and the expiry %d after %v allocations, expected none, 10000 and 1", plan.Decline, plan.HoldExpiry, count)
	}
}
