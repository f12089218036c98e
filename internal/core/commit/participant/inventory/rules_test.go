package inventory

import (
	"bytes"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestEvaluateChange(t *testing.T) {
	sku := []byte("tent")
	newRow := func(isOnSale bool, purchaseLimit int64) escrow.Row {
		return escrow.Row{StoredRow: escrow.StoredRow{Row: schema.Row{Quantity: 2, Price: 5, OnSale: isOnSale, PurchaseLimit: purchaseLimit}, Exists: true}}
	}
	onSale, withdrawn := newRow(true, schema.NoPurchaseLimit), newRow(false, schema.NoPurchaseLimit)
	for name, test := range map[string]struct {
		row           escrow.Row
		kind          commit.ChangeKind
		amount, price int64
		verdict       commit.Verdict
		code          schema.Code
		detail        []byte
	}{
		"purchase":                    {onSale, commit.Purchase, 2, 5, commit.Yes, schema.OK, nil},
		"purchase beyond the stock":   {onSale, commit.Purchase, 3, 5, commit.No, schema.OutOfStock, nil},
		"purchase at another price":   {onSale, commit.Purchase, 1, 4, commit.No, schema.PriceChanged, nil},
		"purchase off sale":           {withdrawn, commit.Purchase, 1, 5, commit.No, schema.NotOnSale, nil},
		"return off sale":             {withdrawn, commit.Return, 1, 4, commit.Yes, schema.OK, nil},
		"limited purchase":            {newRow(true, 3), commit.Purchase, 1, 5, commit.Yes, schema.OK, commit.AppendPurchaseLimit(nil, sku, 2)},
		"limited purchase of too few": {newRow(true, 3), commit.Purchase, 3, 5, commit.No, schema.OutOfStock, commit.AppendPurchaseLimit(nil, sku, 0)},
		"supply of an absent SKU":     {escrow.Row{}, commit.Supply, 1, 0, commit.No, schema.UnknownSKU, nil},
		"purchase of a lost row":      {escrow.Row{IsLost: true}, commit.Purchase, 1, 5, commit.Contended, schema.OK, nil},
	} {
		var r escrow.Reservation
		verdict, code := new(Rules).EvaluateChange(&r, &commit.Change{Kind: test.kind, Name: sku, Amount: test.amount, Price: test.price}, &test.row)
		if verdict != test.verdict || code != test.code || !bytes.Equal(r.Detail, test.detail) {
			t.Errorf("%s: got the verdict %d, %v and the detail %x, expected %d, %v and %x", name, verdict, code, r.Detail, test.verdict, test.code, test.detail)
		}
	}
}
