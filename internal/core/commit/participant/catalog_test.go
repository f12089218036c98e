package participant

import (
	"encoding/binary"
	"reflect"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/inventory"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// At an upgrade, one replica has a SKU in its checkpoint, and another still has the commands in its log.
func TestFirstReleaseRowsAndCommandsGiveSameVersion(t *testing.T) {
	l := layout.New([]layout.Group{{Kind: layout.Inventory, EndSlot: layout.SlotCount}}, 1)
	p := New(l, &l.Groups[0], state.NewMemoryStore(), message.Outbox{}, nil)
	var versions []schema.Version
	for i, command := range [][]byte{
		{7, 8, 0, 0, 1, 1, 'a', 10, 2, 1, 1, 0, 0}, // Create the SKU "a" with the stock 5 and the price 1.
		{7, 9, 1, 'a', 0, 1, 4, 0, 0, 0, 0},        // Set its price to 2.
	} {
		p.Apply(time.Time{}, command)
		value, _ := p.store.GetRow([]byte("a"), new(state.NewRowHint([]byte("a"))))
		var replayed, stored schema.Row
		decodeRow(&replayed, value)
		firstReleaseValue, _ := binary.Append(nil, binary.LittleEndian, []int64{5, 5, int64(i + 1), schema.NoPurchaseLimit, 0})
		firstReleaseValue = append(firstReleaseValue, 1)
		decodeRow(&stored, firstReleaseValue)
		if len(value) != len(firstReleaseValue) {
			t.Fatalf("a SKU has %d bytes, but a store's values must all have the first release's %d", len(value), len(firstReleaseValue))
		}
		if stored.Price != int64(i+1) || stored.Quantity != 5 || !reflect.DeepEqual(stored, replayed) || slices.Contains(versions, stored.Version) {
			t.Fatalf("command %d gives %+v, and the stored row is %+v after the versions %v", i, replayed, stored, versions)
		}
		versions = append(versions, stored.Version, schema.NoVersion)
	}
}

func TestStoredSKUKeepsExtremeValues(t *testing.T) {
	const largest = schema.MaxAmount
	for _, expected := range []schema.Row{
		{PurchaseLimit: schema.NoPurchaseLimit, Version: 1},
		{Version: 1<<schema.VersionBitCount - 1},
		{Quantity: largest, Supplied: largest, Price: largest, PurchaseLimit: largest, WrittenOff: largest, OnSale: true, Version: 0x2345678abcdef},
	} {
		var actual schema.Row
		decodeRow(&actual, new(inventory.Rules).AppendValue(nil, &expected))
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("the decoded row is %+v, expected %+v", actual, expected)
		}
	}
}

// A new leader reserves the rows of all undecided prepares, also of one that was refused because its SKU did not exist.
func TestCreationOfReservedSKUKeepsLeaderAndFollowerEqual(t *testing.T) {
	l := layout.New([]layout.Group{{Kind: layout.Inventory, EndSlot: layout.SlotCount}}, 1)
	sku := []byte("a")
	prepare := commit.Prepare{Changes: []commit.Change{{Kind: commit.Purchase, Name: sku, Amount: 1, Price: 1}}}
	batch := append(commit.Header{Term: 1, Number: commit.OpeningNumber}.NewPayload(message.StreamBatch, 0), byte(commit.PrepareItem))
	for _, hasReservation := range []bool{false, true} {
		p := New(l, &l.Groups[0], state.NewMemoryStore(), message.Outbox{}, nil)
		if err := p.Restore(nil); err != nil {
			t.Fatal(err)
		}
		p.Apply(time.Time{}, codec.AppendBytes(batch, prepare.Append(nil)))
		if hasReservation {
			p.reservePending()
		}
		if isReserved := p.findRow(sku) != nil; isReserved != hasReservation {
			t.Fatalf("the SKU is reserved: %t, expected %t", isReserved, hasReservation)
		}
		p.createSKUs([]schema.Row{{Name: sku, Quantity: 5, Price: 1}}, 1)
		_, code := p.patchSKU(sku, &schema.Patch{HasPrice: true, Price: 2}, 2)
		stored := schema.Row{Name: sku}
		p.loadRow(&stored, new(state.NewRowHint(sku)))
		if code != schema.OK || stored.Quantity != 5 || stored.Price != 2 {
			t.Errorf("reservation %t: the patch returned %v and left %+v, expected the stock 5 and the price 2", hasReservation, code, stored)
		}
	}
}
