package participant

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// accountValueSize is the size of a stored account. Values have a fixed size, so the store overwrites them in place.
const accountValueSize = 16

// A stored SKU is five 64-bit words and a byte of flags. Each word has a signed field in its low bits and, with
// versionedFlag, a part of the version above them. That keeps the size of the first release's values.
const (
	skuFieldCount       = 5
	versionBitsPerField = schema.VersionBitCount / skuFieldCount
	fieldBitCount       = 64 - versionBitsPerField

	onSaleFlag, versionedFlag = 1, 2
)

func listSKUFields(row *schema.Row) [skuFieldCount]*int64 {
	return [...]*int64{&row.Quantity, &row.Supplied, &row.Price, &row.PurchaseLimit, &row.WrittenOff}
}

func decodeRow(row *schema.Row, value []byte) {
	if len(value) == accountValueSize {
		row.Quantity, row.Supplied = int64(binary.LittleEndian.Uint64(value)), int64(binary.LittleEndian.Uint64(value[8:]))
		return
	}
	row.Version = 0
	for i, field := range listSKUFields(row) {
		word := binary.LittleEndian.Uint64(value[8*i:])
		*field = int64(word<<versionBitsPerField) >> versionBitsPerField
		row.Version |= schema.Version(word>>fieldBitCount) << (i * versionBitsPerField)
	}
	flags := value[8*skuFieldCount]
	row.OnSale = flags&onSaleFlag != 0
	if flags&versionedFlag == 0 {
		row.Version = row.DeriveVersion()
	}
}

func appendSKUValue(buffer []byte, row *schema.Row) []byte {
	for i, field := range listSKUFields(row) {
		versionPart := uint64(row.Version) >> (i * versionBitsPerField)
		buffer = binary.LittleEndian.AppendUint64(buffer, versionPart<<fieldBitCount|uint64(*field)&(1<<fieldBitCount-1))
	}
	if row.OnSale {
		return append(buffer, versionedFlag|onSaleFlag)
	}
	return append(buffer, versionedFlag)
}

// loadRow reads the row with the Name of row, whose other fields are zero.
func (p *Participant) loadRow(row *schema.Row, hint *state.RowHint) (exists bool) {
	var value []byte
	if p.leader == nil && p.laterRowStore != nil {
		value, exists = p.laterRowStore.GetRowOrLater(row.Name, hint)
	} else {
		value, exists = p.store.GetRow(row.Name, hint)
	}
	if exists {
		decodeRow(row, value)
	}
	return exists
}

func (p *Participant) storeRow(row *schema.Row, hint *state.RowHint) {
	if (row.Quantity < 0 || row.Quantity > schema.MaxAmount) && !p.isLaterRow(row.Name) {
		panic(fmt.Sprintf("group %s: row %q has the quantity %d", p.group.Name, row.Name, row.Quantity))
	}
	p.store.PutRow(row.Name, hint, p.encodeValue(row))
}

// encodeValue returns the stored form of row in p.buffer.
func (p *Participant) encodeValue(row *schema.Row) []byte {
	if p.isPayment {
		p.buffer = binary.LittleEndian.AppendUint64(p.buffer[:0], uint64(row.Quantity))
		p.buffer = binary.LittleEndian.AppendUint64(p.buffer, uint64(row.Supplied))
	} else {
		p.buffer = appendSKUValue(p.buffer[:0], row)
	}
	return p.buffer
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
	p.tryLoadRow(row)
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
