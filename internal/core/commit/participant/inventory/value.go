package inventory

import (
	"encoding/binary"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A stored SKU is five 64-bit words and a byte of flags. Each word has a signed field in its low bits and, with
// versionedFlag, a part of the version above them. That keeps the size of the first release's values.
// A sale adds four words.
const (
	fieldCount          = 5
	versionBitsPerField = schema.VersionBitCount / fieldCount
	fieldBitCount       = 64 - versionBitsPerField
	flagsOffset         = 8 * fieldCount
	valueSize           = flagsOffset + 1

	onSaleFlag, versionedFlag = 1, 2
)

// The fields are spelled out: a loop over their addresses took over twice the instructions (journal/decisions/commit/participant-packages.md).

// AppendValue implements escrow.Rules.
func (*Rules) AppendValue(buffer []byte, row *schema.Row) []byte {
	var value [valueSize]byte
	putWord := func(index int, field int64) {
		versionPart := uint64(row.Version) >> (index * versionBitsPerField)
		binary.LittleEndian.PutUint64(value[8*index:], versionPart<<fieldBitCount|uint64(field)&(1<<fieldBitCount-1))
	}
	putWord(0, row.Quantity)
	putWord(1, row.Supplied)
	putWord(2, row.Price)
	putWord(3, row.PurchaseLimit)
	putWord(4, row.WrittenOff)
	value[flagsOffset] = versionedFlag
	if row.OnSale {
		value[flagsOffset] |= onSaleFlag
	}
	buffer = append(buffer, value[:]...)
	if sale := row.Sale; sale != nil {
		for _, field := range [...]int64{sale.StartsAt, sale.EndsAt, sale.Price, sale.PurchaseLimit} {
			buffer = binary.LittleEndian.AppendUint64(buffer, uint64(field))
		}
	}
	return buffer
}

// DecodeValue reads the output of AppendValue, or a value of the first release.
func DecodeValue(row *schema.Row, encoded []byte) {
	value, version := (*[valueSize]byte)(encoded), schema.Version(0)
	readWord := func(index int) (field int64) {
		word := binary.LittleEndian.Uint64(value[8*index:])
		version |= schema.Version(word>>fieldBitCount) << (index * versionBitsPerField)
		return int64(word<<versionBitsPerField) >> versionBitsPerField
	}
	row.Quantity, row.Supplied, row.Price, row.PurchaseLimit, row.WrittenOff = readWord(0), readWord(1), readWord(2), readWord(3), readWord(4)
	row.Version, row.OnSale = version, value[flagsOffset]&onSaleFlag != 0
	if value[flagsOffset]&versionedFlag == 0 {
		row.Version = row.DeriveVersion()
	}
	if row.Sale = nil; len(encoded) > valueSize {
		row.Sale = decodeSale(encoded[valueSize:])
	}
}

func decodeSale(encoded []byte) *schema.Sale {
	readWord := func(index int) int64 { return int64(binary.LittleEndian.Uint64(encoded[8*index:])) }
	return &schema.Sale{Interval: schema.Interval{StartsAt: readWord(0), EndsAt: readWord(1)}, Price: readWord(2), PurchaseLimit: readWord(3)}
}
