package participant

import (
	"encoding/binary"
	"fmt"

	"heathmoor.example/checkoutdb/internal/codec"
	"heathmoor.example/checkoutdb/internal/schema"
	"heathmoor.example/checkoutdb/internal/state"
)

// accountValueSize is the size of a stored account. Values have a fixed size, so the store overwrites them in place.
const accountValueSize = 16

func decodeRow(name, value []byte) schema.Row {
	readField := func(i int) int64 { return int64(binary.LittleEndian.Uint64(value[8*i:])) }
	row := schema.Row{Name: name, Quantity: readField(0), Supplied: readField(1)}
	if len(value) > accountValueSize {
		row.Price, row.PurchaseLimit, row.WrittenOff, row.OnSale = readField(2), readField(3), readField(4), value[40] != 0
	}
	return row
}

func (p *Participant) loadRow(name []byte) (row schema.Row, exists bool) {
	if value, isFound := p.store.Get(state.Rows, name); isFound {
		return decodeRow(name, value), true
	}
	return schema.Row{Name: name}, false
}

func (p *Participant) storeRow(row *schema.Row) {
	if row.Quantity < 0 || row.Quantity > schema.MaxAmount {
		panic(fmt.Sprintf("group %s: row %q has the quantity %d", p.group.Name, row.Name, row.Quantity))
	}
	appendField := func(buffer []byte, field int64) []byte {
		return binary.LittleEndian.AppendUint64(buffer, uint64(field))
	}
	p.buffer = appendField(appendField(p.buffer[:0], row.Quantity), row.Supplied)
	if !p.isPayment {
		p.buffer = codec.AppendBool(appendField(appendField(appendField(p.buffer, row.Price), row.PurchaseLimit), row.WrittenOff), row.OnSale)
	}
	p.store.Put(state.Rows, row.Name, p.buffer)
}
