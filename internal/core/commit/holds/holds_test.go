package holds

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func newHold(sequence uint64, status schema.HoldStatus) *schema.HoldView {
	hold := &schema.HoldView{ID: schema.HoldID{Slot: 9, Attempt: schema.AttemptID{Term: 1, Sequence: sequence}}, Customer: []byte("ann"), Lines: []schema.Line{{SKU: []byte("a")}}, ExpiresAt: schema.MaxTime}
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
			writer.Restore(hold)
		}
		if attempts := ListActive(store, active.Customer, writer.Hasher.HashSKU([]byte("a"))); !slices.Equal(attempts, []schema.AttemptID{active.ID.Attempt}) || CountActive(store, active.Customer) != 1 {
			t.Errorf("the active holds are %v, expected only %v", attempts, active.ID.Attempt)
		}
		if attempts := ListActive(store, active.Customer, writer.Hasher.HashSKU([]byte("b"))); len(attempts) > 0 {
			t.Errorf("the holds of another SKU are %v, expected none", attempts)
		}
		for _, expected := range []*schema.HoldView{active, ended} {
			if actual := GetState(store, Position{expected.ExpiresAt, expected.ID}); actual != expected.HoldState {
				t.Errorf("the state of %v is %+v, expected %+v", expected.ID, actual, expected.HoldState)
			}
		}
	}
}

// deferringStore finishes each read only on request, and can fail it.
type deferringStore struct {
	*state.MemoryStore
	getCount   int
	finishRead func(isComplete bool)
}

func (s *deferringStore) Get(table state.Table, key []byte) ([]byte, bool) {
	s.getCount++
	return s.MemoryStore.Get(table, key)
}

func (s *deferringStore) StartRead(read func(state.Reader), done func(isComplete bool)) {
	read(s.MemoryStore)
	read(s.MemoryStore)
	s.finishRead = done
}

func TestCountsSaveReadsAndChangeNoRow(t *testing.T) {
	const writeCount, customerCount = 20_000, 60
	random := rand.New(rand.NewPCG(1, 2))
	store, expectedStore := &deferringStore{MemoryStore: state.NewMemoryStore()}, state.NewMemoryStore()
	writer, reference := Writer{Store: store}, Writer{Store: expectedStore}
	// Pairs of customers share a counter.
	var customers [][]byte
	for i, seen := 0, map[uint32][]byte{}; len(customers) < customerCount; i++ {
		customer := []byte(strconv.Itoa(i))
		counterIndex := getCounterIndex(writer.Hasher.HashName(customer))
		if other := seen[counterIndex]; other != nil {
			customers = append(customers, other, customer)
		}
		seen[counterIndex] = customer
	}
	var active []*schema.HoldView
	for sequence := range uint64(writeCount) {
		hold := newHold(sequence+1, schema.HoldActive)
		if i := random.IntN(customerCount / 2); i < len(active) {
			hold = active[i]
			active = slices.Delete(active, i, i+1)
			hold.Status = schema.HoldUsed
		} else {
			hold.Customer, active = customers[random.IntN(customerCount)], append(active, hold)
		}
		hash := writer.Hasher.HashName(hold.Customer)
		writer.Write(hold, hash)
		reference.Restore(hold)
		actual, _ := store.MemoryStore.Get(state.CustomerHolds, hold.Customer)
		if expected, _ := expectedStore.Get(state.CustomerHolds, hold.Customer); !slices.Equal(actual, expected) {
			t.Fatalf("write %d made the row %x, expected %x", sequence, actual, expected)
		}
		if count := CountActive(expectedStore, hold.Customer); writer.HasFewerActive(hash, count) {
			t.Fatalf("HasFewerActive is true for the %d holds after write %d", count, sequence)
		}
		switch {
		case random.IntN(500) == 0:
			writer.Reset()
		case store.finishRead != nil && random.IntN(30) == 0:
			store.finishRead(random.IntN(10) > 0)
			store.finishRead = nil
		}
	}
	if store.getCount > writeCount*2/3 {
		t.Errorf("%d writes read %d rows", writeCount, store.getCount)
	}
}

func TestKeyKeepsItsPosition(t *testing.T) {
	expected := Position{schema.MaxTime, newHold(schema.MaxFirstSequence, schema.HoldActive).ID}
	if actual := ParseKey(expected.AppendKey(nil)); actual != expected {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
}

type damagedStore struct {
	deferringStore
	isRepairFailing bool
}

func (s *damagedStore) IsRepairFailing() bool { return s.isRepairFailing }

func TestCountsDoNotReplaceReadOfDamagedStore(t *testing.T) {
	store := &damagedStore{deferringStore: deferringStore{MemoryStore: state.NewMemoryStore()}}
	writer, hold := Writer{Store: store}, newHold(1, schema.HoldActive)
	hash := writer.Hasher.HashName(hold.Customer)
	writer.Write(hold, hash)
	store.finishRead(true)
	for _, store.isRepairFailing = range []bool{false, true} {
		if hasFewer := writer.HasFewerActive(hash, 2); hasFewer == store.isRepairFailing {
			t.Errorf("HasFewerActive is %t while IsRepairFailing is %t", hasFewer, store.isRepairFailing)
		}
	}
}

// laterRowStore cannot read its rows of customers. It applies a deferred change at once, or has each row as of a later entry.
type laterRowStore struct {
	deferringStore
	hasLaterRows bool
}

func (s *laterRowStore) GetRowOrLater(state.Table, []byte, *state.RowHint, bool) (value []byte, isFound, isLost bool) {
	return nil, false, !s.hasLaterRows
}

func (s *laterRowStore) DeferChange(table state.Table, key, change []byte) {
	row, exists := s.MemoryStore.Get(table, key)
	row, _ = ApplyDeferredChange(row, exists, change)
	s.Put(table, key, row)
}

func (s *laterRowStore) IsLaterRow([]byte) bool { return s.hasLaterRows }
func (*laterRowStore) GetLaterRowIndex() uint64 { return 0 }

func TestUnreadableRowOfCustomerAffectsNoOtherState(t *testing.T) {
	active, created, ended := newHold(1, schema.HoldActive), newHold(2, schema.HoldActive), newHold(2, schema.HoldExpired)
	for hasLaterRows, expectedCount := range map[bool]int{false: 1, true: 0} {
		store := &laterRowStore{deferringStore{MemoryStore: state.NewMemoryStore()}, hasLaterRows}
		writer := Writer{Store: store}
		hash := writer.Hasher.HashName(active.Customer)
		for _, hold := range []*schema.HoldView{active, created, ended} {
			writer.Write(hold, hash)
		}
		store.finishRead(true)
		if count := CountActive(store.MemoryStore, active.Customer); count != expectedCount || store.getCount > 0 || writer.HasFewerActive(hash, 1) {
			t.Errorf("with later rows %t: %d active holds after %d blocking reads, expected %d after none, and no cached count", hasLaterRows, count, store.getCount, expectedCount)
		}
		for _, expected := range []*schema.HoldView{active, ended} {
			if actual := GetState(store, Position{expected.ExpiresAt, expected.ID}); actual != expected.HoldState {
				t.Errorf("with later rows %t: the state of %v is %+v, expected %+v", hasLaterRows, expected.ID, actual, expected.HoldState)
			}
		}
	}
}
