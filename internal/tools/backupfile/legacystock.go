package backupfile

import (
	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// checkLegacyStock returns ErrNeedsSalvage unless each SKU's supply is its stock, its written-off units and those of
// unrefunded orders. Earlier releases could accept an inventory group's loss of sales or refunds without a record of it.
func (d *Directory) checkLegacyStock(m *Manifest) error {
	isRefunded := map[schema.OrderID]bool{}
	var weightedSum uint64 // Each SKU's difference has a random odd weight, modulo 2^53 like Row.Supplied.
	addUnits := func(sku []byte, quantity int64) { weightedSum += (xxh3.Hash(sku) | 1) * uint64(quantity) }
	for _, p := range m.Parts {
		var err error
		switch table := p.GetTable(); {
		case table == state.Refunds:
			err = d.VisitItems(p, func(item []byte) error {
				refund, err := schema.DecodeRefundRow(item)
				isRefunded[refund.Order] = true
				return err
			})
		case table == state.Rows && p.Kind == layout.Inventory:
			err = d.VisitItems(p, func(item []byte) error {
				row, err := schema.DecodeRow(item)
				addUnits(row.Name, row.Quantity+row.WrittenOff-row.Supplied)
				return err
			})
		}
		if err != nil {
			return err
		}
	}
	for _, p := range m.Parts {
		if p.GetTable() != state.Outcomes {
			continue
		}
		if err := d.visitEvents(p, func(record *schema.Record, entry schema.FeedEntry) error {
			if !entry.IsRefund() && !isRefunded[entry.Order] {
				for line := range schema.PeekLines(record.Request) {
					addUnits(line.SKU, line.Quantity)
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	if weightedSum&schema.MaxAmount != 0 {
		return ErrNeedsSalvage
	}
	return nil
}
