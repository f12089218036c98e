package participant

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/inventory"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/payment"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// decodeRow needs no escrow.Rules, because the stored forms differ in size.
func decodeRow(row *schema.Row, value []byte) {
	if len(value) == payment.ValueSize {
		payment.DecodeValue(row, value)
	} else {
		inventory.DecodeValue(row, value)
	}
}

// loadRow reads the row with the Name of row, whose other fields are zero. deferChange must follow isLost.
func (p *Participant) loadRow(row *schema.Row, hint *state.RowHint) (exists, isLost bool) {
	var value []byte
	if p.laterRowStore != nil {
		value, exists, isLost = p.laterRowStore.GetRowOrLater(state.Rows, row.Name, hint, p.leader != nil)
	} else {
		value, exists = p.store.GetRow(row.Name, hint)
	}
	if exists {
		decodeRow(row, value)
	}
	return exists, isLost
}

func (p *Participant) storeRow(row *schema.Row, hint *state.RowHint) {
	if (row.Quantity < 0 || row.Quantity > schema.MaxAmount) && !p.isLaterRow(row.Name) {
		panic(fmt.Sprintf("group %s: row %q has the quantity %d", p.group.Name, row.Name, row.Quantity))
	}
	p.store.PutRow(row.Name, hint, p.encodeValue(row))
}

// encodeValue returns the stored form of row in p.buffer.
func (p *Participant) encodeValue(row *schema.Row) []byte {
	p.buffer = p.rules.AppendValue(p.buffer[:0], row)
	return p.buffer
}

// findRow returns a row that has reservations, or nil.
func (p *Participant) findRow(name []byte) *escrow.Row {
	return p.book.FindRow(state.NewRowHint(name).Hash, name)
}

// openRow returns a row with its reservations. If it has none, the caller must reserve it or call CloseRow.
func (p *Participant) openRow(name []byte, hint state.RowHint) *escrow.Row {
	if row := p.book.FindRow(hint.Hash, name); row != nil {
		return row
	}
	row := p.book.NewRow(name, hint)
	p.tryLoadRow(row)
	return row
}
