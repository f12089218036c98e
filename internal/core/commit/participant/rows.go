package participant

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Values have a fixed size, so the store overwrites them in place.
const (
	accountValueSize = 16
	// unversionedSKUValueSize is the size of a SKU of the first release. Today its version follows.
	unversionedSKUValueSize = 41
)

func decodeRow(row *schema.Row, value []byte) {
	readField := func(i int) int64 { return int64(binary.LittleEndian.Uint64(value[8*i:])) }
	row.Quantity, row.Supplied = readField(0), readField(1)
	if len(value) > accountValueSize {
		row.Price, row.PurchaseLimit, row.WrittenOff, row.OnSale = readField(2), readField(3), readField(4), value[40] != 0
	}
	if len(value) == unversionedSKUValueSize {
		row.Version = row.DeriveVersion()
	} else if len(value) > unversionedSKUValueSize {
		row.Version = schema.Version(binary.LittleEndian.Uint64(value[unversionedSKUValueSize:]))
	}
}

// loadRow reads the row with the Name of row, whose other fields are zero.
func (p *Participant) loadRow(row *schema.Row, hint *state.RowHint) (exists bool) {
	value, exists := p.store.GetRow(row.Name, hint)
	if exists {
		decodeRow(row, value)
	}
	return exists
}

func (p *Participant) storeRow(row *schema.Row, hint *state.RowHint) {
	if row.Quantity < 0 || row.Quantity > schema.MaxAmount {
		panic(fmt.Sprintf("group %s: row %q has the quantity %d", p.group.Name, row.Name, row.Quantity))
	}
	appendField := func(buffer []byte, field int64) []byte {
		return binary.LittleEndian.AppendUint64(buffer, uint64(field))
	}
	p.buffer = appendField(appendField(p.buffer[:0], row.Quantity), row.Supplied)
	if !p.isPayment {
		p.buffer = codec.AppendBool(appendField(appendField(appendField(p.buffer, row.Price), row.PurchaseLimit), row.WrittenOff), row.OnSale)
		p.buffer = binary.LittleEndian.AppendUint64(p.buffer, uint64(row.Version))
	}
	p.store.PutRow(row.Name, hint, p.buffer)
}

// findRow returns a row that has reservations, or nil.
func (p *Participant) findRow(name []byte) *reservedRow {
	return p.findRowByHash(state.NewRowHint(name).Hash, name)
}

func (p *Participant) findRowByHash(hash uint64, name []byte) *reservedRow {
	return p.escrow.rows.Find(hash, func(row *reservedRow) bool { return bytes.Equal(row.Name, name) })
}

// openRow returns a row with its reservations. If it has none, the caller must reserve it or call closeRow.
func (p *Participant) openRow(name []byte, hint state.RowHint) *reservedRow {
	if row := p.findRowByHash(hint.Hash, name); row != nil {
		return row
	}
	row, poolIndex := p.escrow.rowPool.take()
	row.Name, row.hint, row.poolIndex = name, hint, poolIndex
	row.exists = p.loadRow(&row.Row, &row.hint)
	return row
}

// closeRow forgets a row that has no reservations.
func (p *Participant) closeRow(row *reservedRow) {
	if row.reservationCount > 0 {
		return
	}
	p.escrow.rows.Remove(row.hint.Hash, row)
	p.escrow.rowPool.release(row.poolIndex)
	*row = reservedRow{}
}
