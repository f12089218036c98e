package backupfile

import (
	"errors"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestLegacyPointWithLostSaleOrRefundNeedsSalvage(t *testing.T) {
	d, kept, refunded, refund := createDirectory(t), newCheckout(1, 0, "tent"), newCheckout(2, 0, "tent"), newRefund(3, 0, 2)
	encodeCharge := func(order schema.Record) []byte {
		return (&schema.Charge{Attempt: order.Attempt, Customer: testCustomer}).Append(nil)
	}
	for name, test := range map[string]struct {
		stock, writtenOff int64
		expected          error
	}{
		"restocked": {9, 0, nil}, "written off": {8, 1, nil}, "lost sale": {10, 0, ErrNeedsSalvage}, "lost refund": {8, 0, ErrNeedsSalvage},
	} {
		sku := schema.Row{Name: []byte("tent"), Quantity: test.stock, WrittenOff: test.writtenOff, Supplied: 10, PurchaseLimit: schema.NoPurchaseLimit}
		records := writePart(t, d, layout.Order, schema.RecordSection, kept.Append(nil), refunded.Append(nil), refund.Append(nil))
		m := &Manifest{Version: 1, Parts: []*Part{
			records, writePart(t, d, layout.Inventory, schema.RowSection, sku.Append(nil)),
			writePart(t, d, layout.Payment, schema.ChargeSection, encodeCharge(kept), encodeCharge(refunded)),
			writePart(t, d, layout.Payment, schema.RefundSection, (&schema.RefundRow{Order: refunded.GetOrderID()}).Append(nil)),
		}}
		m.Parts = append(m.Parts, newLegacyFeed(m, records))
		if err := d.Verify(t.Context(), m); !errors.Is(err, test.expected) {
			t.Errorf("%s: got the error %v, expected %v", name, err, test.expected)
		}
	}
}

func newDeposit(sequence uint64, amount int64) []byte {
	record := newRecord(sequence, 0, schema.Request{Operation: schema.Deposit, Amount: amount})
	return record.Append(nil)
}

func TestLegacyPointWithTotalBelowItsTransfersNeedsSalvage(t *testing.T) {
	d := createDirectory(t)
	for name, test := range map[string]struct {
		accounts []schema.Row
		expected error
	}{
		"all deposits":    {[]schema.Row{{Quantity: 15, Supplied: 15}}, nil},
		"initial balance": {[]schema.Row{{Quantity: 20, Supplied: 20}}, nil},
		"wrapped total":   {[]schema.Row{{Quantity: schema.MaxAmount, Supplied: 2}}, nil},
		"lost deposit":    {[]schema.Row{{Quantity: 10, Supplied: 10}}, ErrNeedsSalvage},
		"lost account":    {nil, ErrNeedsSalvage},
	} {
		var rows [][]byte
		for _, row := range test.accounts {
			row.Name = testCustomer
			rows = append(rows, row.Append(nil))
		}
		m := &Manifest{Version: 1, Parts: []*Part{
			writePart(t, d, layout.Order, schema.RecordSection, newDeposit(1, 10), newDeposit(2, 5)), writePart(t, d, layout.Payment, schema.RowSection, rows...),
		}}
		if err := d.Verify(t.Context(), m); !errors.Is(err, test.expected) {
			t.Errorf("%s: got the error %v, expected %v", name, err, test.expected)
		}
	}
}
