package backupfile

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// rowKey identifies an account or a SKU.
type rowKey struct {
	kind layout.Kind
	name string
}

// visitTable passes visit the items of table in all parts of m.
func (d *Directory) visitTable(m *Manifest, table state.Table, visit func(p *Part, item []byte) error) error {
	for _, p := range m.Parts {
		if p.GetTable() != table {
			continue
		}
		if err := d.VisitItems(p, func(item []byte) error { return visit(p, item) }); err != nil {
			return err
		}
	}
	return nil
}

// sumTransfers returns what the recorded deposits, withdrawals and adjustments have added to each row that has any.
func (d *Directory) sumTransfers(m *Manifest) (map[rowKey]int64, error) {
	sums := map[rowKey]int64{}
	var request schema.Request
	return sums, d.visitTable(m, state.Outcomes, func(_ *Part, item []byte) error {
		record, err := schema.DecodeRecord(item)
		if err != nil || record.Code != schema.OK || !schema.PeekOperation(record.Request).IsTransfer() {
			return err
		}
		switch err = request.Decode(record.Request); request.Operation {
		case schema.Deposit:
			sums[rowKey{layout.Payment, string(request.Owner)}] += request.Amount
		case schema.Withdrawal:
			sums[rowKey{layout.Payment, string(request.Owner)}] -= request.Amount
		case schema.Adjustment:
			sums[rowKey{layout.Inventory, string(request.Owner)}] += request.Amount
		}
		return err
	})
}

// checkLegacyTransfers returns ErrNeedsSalvage if a row's total is below the sum of its transfers, or the row is absent. No record
// has an initial quantity, so a smaller loss that the second release accepted does not show.
func (d *Directory) checkLegacyTransfers(m *Manifest) error {
	sums, err := d.sumTransfers(m)
	if err != nil || len(sums) == 0 {
		return err
	}
	err = d.visitTable(m, state.Rows, func(p *Part, item []byte) error {
		row, err := schema.DecodeRow(item)
		if key := (rowKey{p.Kind, string(row.Name)}); row.GetUnwrappedSupplied() >= sums[key] || row.Supplied >= sums[key] {
			delete(sums, key)
		}
		return err
	})
	if err == nil && len(sums) > 0 {
		return ErrNeedsSalvage
	}
	return err
}
