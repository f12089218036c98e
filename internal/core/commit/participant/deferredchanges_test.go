package participant

import (
	"bytes"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func requireSameRows(t *testing.T, description string, actual, expected state.Reader) {
	t.Helper()
	for table := state.Outcomes; table < state.TableCount; table++ {
		encodeTable := func(reader state.Reader) (encoded []byte) {
			reader.Scan(table, nil, func(key, value []byte) bool {
				encoded = codec.AppendBytes(codec.AppendBytes(encoded, key), value)
				return true
			})
			return encoded
		}
		if actual, expected := encodeTable(actual), encodeTable(expected); !bytes.Equal(actual, expected) {
			t.Errorf("%s: the table of %s is %x, expected %x", description, table.GetSpec().Name, actual, expected)
		}
	}
}

// lostRowStore also keeps DebitRow from reading a row.
type lostRowStore struct{ damagedStore }

func newLostRowStore() *lostRowStore {
	return &lostRowStore{damagedStore{MemoryStore: state.NewMemoryStore(), defersChanges: true}}
}

func (*lostRowStore) DebitRow([]byte, *state.RowHint, int64) bool { return false }

func TestDeferredCommitHasResultOfOrdinaryOne(t *testing.T) {
	for _, kind := range []commit.ChangeKind{commit.Purchase, commit.Return, commit.Withdraw, commit.Supply, commit.Create} {
		for _, hasReservations := range []bool{false, true} {
			actual, expected := newLostRowStore(), state.NewMemoryStore()
			for _, store := range []state.Store{actual, expected} {
				p := followPrepare(t, store, commit.Change{Kind: kind, Name: []byte("a"), Amount: 2})
				s := p.prepares.peekSource(0)
				id := s.listPending()[0].id
				p.applyBarrier(s, schema.Barrier{Epoch: 1})
				p.setStore(reshard.NewChangeLog(store, layout.Payment, 1, appendStoredRow))
				if hasReservations {
					p.reservePending()
					p.commitReservation(0, s, id)
				} else {
					batch := append(commit.Header{Term: 1, Number: commit.OpeningNumber + 1}.NewPayload(message.StreamBatch, 0), byte(commit.CommitItem))
					p.Apply(time.Time{}, id.Append(batch))
				}
				if store == state.Store(actual) && (p.saved.values != nil || p.store != store) {
					t.Errorf("kind %d: a backup or a resize can continue without the deferred change", kind)
				}
			}
			requireSameRows(t, "a commit", actual, expected)
		}
	}
}

// A checkpoint has these bytes until a repair applies them.
func TestStoredChangesKeepTheirMeaning(t *testing.T) {
	creation := schema.Request{Operation: schema.CreateSKUs, Rows: []schema.Row{{Name: []byte("a"), Quantity: 4}}}
	for _, test := range []struct {
		change       []byte
		expectedSize int
	}{
		{codec.AppendInt([]byte{1, byte(commit.Supply)}, 4), 16},
		{codec.AppendInt([]byte{2, byte(commit.Supply)}, 4), 41},
		{creation.Append([]byte{3, 8}), 41},
	} {
		var row schema.Row
		value, exists := ApplyDeferredChange(nil, false, test.change)
		if decodeRow(&row, value); !exists || len(value) != test.expectedSize || row.Quantity != 4 {
			t.Errorf("the change %x has made the row %x, expected %d bytes with the quantity 4", test.change, value, test.expectedSize)
		}
	}
}

func TestDeferredCatalogWriteHasResultOfOrdinaryOne(t *testing.T) {
	stored, other := schema.Row{Name: []byte("stored"), Quantity: 3, Price: 100, Version: 7}, schema.Row{Name: []byte("other"), Quantity: 4, Price: 5}
	sale := &schema.Sale{Interval: schema.Interval{StartsAt: 1, EndsAt: 2}, Price: 50}
	for name, request := range map[string]schema.Request{
		"a patch":                  {Operation: schema.PatchSKU, Owner: stored.Name, Patch: schema.Patch{HasPrice: true, Price: 250, HasSale: true, Sale: sale, ExpectedVersions: []schema.Version{7}}},
		"a failed precondition":    {Operation: schema.PatchSKU, Owner: stored.Name, Patch: schema.Patch{HasPrice: true, Price: 250, ExpectedVersions: []schema.Version{6}}},
		"a patch of an absent SKU": {Operation: schema.PatchSKU, Owner: other.Name, Patch: schema.Patch{HasPrice: true, Price: 250}},
		"a creation":               {Operation: schema.CreateSKUs, Rows: []schema.Row{{Name: stored.Name, Price: 1}, other}},
	} {
		actual, expected := newLostRowStore(), state.NewMemoryStore()
		for _, store := range []state.Store{actual, expected} {
			l := layout.New([]layout.Group{{Kind: layout.Inventory, EndSlot: layout.SlotCount}}, 1)
			p := New(l, &l.Groups[0], store, message.Outbox{}, nil)
			if err := p.Restore(nil); err != nil {
				t.Fatal(err)
			}
			p.storeRow(&stored, new(state.NewRowHint(stored.Name)))
			p.Apply(time.Time{}, request.Append(codec.AppendUint([]byte{command.CatalogWrite}, 8)))
		}
		requireSameRows(t, name, actual, expected)
	}
}
