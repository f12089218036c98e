package backupfile

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestPointIncludesVersion1OnlyWithAllItsWrites(t *testing.T) {
	d := createDirectory(t)
	newPoint := func(version int, supplied int64, skus []schema.Row, records ...[]byte) *Manifest {
		var skuItems [][]byte
		for _, sku := range skus {
			skuItems = append(skuItems, sku.Append(nil))
		}
		return &Manifest{Version: version, Parts: []*Part{
			writePart(t, d, layout.Order, schema.RecordSection, records...), writePart(t, d, layout.Inventory, schema.RowSection, skuItems...),
			writePart(t, d, layout.Payment, schema.RowSection, (&schema.Row{Name: testCustomer, Supplied: supplied}).Append(nil)),
		}}
	}
	tent, stove, first, second := schema.Row{Name: []byte("tent"), Price: 5}, schema.Row{Name: []byte("stove")}, newDeposit(1, 10), newDeposit(2, 1)
	earlier := newPoint(1, 110, []schema.Row{tent}, first)
	for name, test := range map[string]struct {
		later    *Manifest
		expected bool
	}{
		"later writes":             {newPoint(3, 111, []schema.Row{stove, tent}, first, second), true},
		"lost record":              {newPoint(3, 101, []schema.Row{tent}, second), false},
		"lost SKU":                 {newPoint(3, 110, []schema.Row{stove}, first), false},
		"deposit that a row lacks": {newPoint(3, 101, []schema.Row{tent}, first, second), false},
		"other price":              {newPoint(3, 110, []schema.Row{{Name: tent.Name, Price: 6}}, first), false},
	} {
		if actual := d.HasContentOf(t.Context(), test.later, earlier); actual != test.expected {
			t.Errorf("%s: HasContentOf is %t, expected %t", name, actual, test.expected)
		}
	}
}
