package holds

import (
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func newHold(sequence uint64, status schema.HoldStatus) *schema.HoldView {
	hold := &schema.HoldView{ID: schema.HoldID{Slot: 9, Attempt: schema.AttemptID{Term: 1, Sequence: sequence}}, Customer: []byte("ann"), ExpiresAt: schema.MaxTime}
	if status != schema.HoldActive {
		hold.HoldState = schema.HoldState{Status: status, EndedBy: schema.AttemptID{Term: 2, Sequence: sequence}}
	}
	return hold
}

func TestHoldAndItsEndLoadInEitherOrder(t *testing.T) {
	active, created, ended := newHold(1, schema.HoldActive), newHold(2, schema.HoldActive), newHold(2, schema.HoldExpired)
	for _, writes := range [][]*schema.HoldView{{active, created, ended}, {ended, active, created}} {
		store := state.NewMemoryStore()
		writer := Writer{Store: store}
		for _, hold := range writes {
			writer.Write(hold, 0b101)
		}
		if attempts := ListActive(store, active.Customer, 0b100); !slices.Equal(attempts, []schema.AttemptID{active.ID.Attempt}) || CountActive(store, active.Customer) != 1 {
			t.Errorf("the active holds are %v, expected only %v", attempts, active.ID.Attempt)
		}
		if attempts := ListActive(store, active.Customer, 0b010); len(attempts) > 0 {
			t.Errorf("the holds of another SKU are %v, expected none", attempts)
		}
		for _, expected := range []*schema.HoldView{active, ended} {
			if actual := GetState(store, Position{expected.ExpiresAt, expected.ID}); actual != expected.HoldState {
				t.Errorf("the state of %v is %+v, expected %+v", expected.ID, actual, expected.HoldState)
			}
		}
	}
}

func TestKeyKeepsItsPosition(t *testing.T) {
	expected := Position{schema.MaxTime, newHold(schema.MaxFirstSequence, schema.HoldActive).ID}
	if actual := ParseKey(expected.AppendKey(nil)); actual != expected {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
}
