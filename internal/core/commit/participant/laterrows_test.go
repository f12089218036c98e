package participant

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A later row already has the result of the write, which therefore looks refused or repeated.
func TestCatalogWriteOfLaterRowNeedsWitness(t *testing.T) {
	const writtenVersion = 8
	sku := schema.Row{Name: []byte("sku"), Price: 250, Version: writtenVersion}
	for name, request := range map[string]schema.Request{
		"patch":    {Operation: schema.PatchSKU, Owner: sku.Name, Patch: schema.Patch{HasPrice: true, Price: sku.Price, ExpectedVersions: []schema.Version{7}}},
		"creation": {Operation: schema.CreateSKUs, Rows: []schema.Row{sku}},
	} {
		for laterIndex, expected := range map[uint64]uint64{0: 0, 9: 1} {
			l := layout.New([]layout.Group{{Kind: layout.Inventory, EndSlot: layout.SlotCount}}, 1)
			p := New(l, &l.Groups[0], &damagedStore{MemoryStore: state.NewMemoryStore(), laterIndex: laterIndex}, message.Outbox{}, nil)
			if err := p.Restore(nil); err != nil {
				t.Fatal(err)
			}
			p.storeRow(&sku, new(state.NewRowHint(sku.Name)))
			p.Apply(time.Time{}, request.Append(codec.AppendUint([]byte{command.CatalogWrite}, writtenVersion)))
			if p.FinishEntry(1); p.findUnwitnessedIndex(sku.Name) != expected {
				t.Errorf("%s with a row as of index %d: index %d needs a witness, expected %d", name, laterIndex, p.findUnwitnessedIndex(sku.Name), expected)
			}
		}
	}
}
