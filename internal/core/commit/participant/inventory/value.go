package inventory

import (
	"encoding/binary"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A stored SKU is five 64-bit words and a byte of flags. Each word has a signed field in its low bits and, with
// versionedFlag, a part of the version above them. That keeps the size of the first release's values.
const (
	fieldCount          = 5
	versionBitsPerField = schema.VersionBitCount / fieldCount
	fieldBitCount       = 64 - versionBitsPerField

	onSaleFlag, versionedFlag = 1, 2
)

func listFields(row *schema.Row) [fieldCount]*int64 {
	return [...]*int64{&row.Quantity, &row.Supplied, &row.Price, &row.PurchaseLimit, &row.WrittenOff}
}

// AppendValue implements escrow.Rules.
func (*Rules) AppendValue(buffer []byte, row *schema.Row) []byte {
	for i, field := range listFields(row) {
		versionPart := uint64(row.Version) >> (i * versionBitsPerField)
		buffer = binary.LittleEndian.AppendUint64(buffer, versionPart<<fieldBitCount|uint64(*field)&(1<<fieldBitCount-1))
	}
	if row.OnSale {
		return append(buffer, versionedFlag|onSaleFlag)
	}
	return append(buffer, versionedFlag)
}

// DecodeValue reads the output of AppendValue, or a value of the first release.
func DecodeValue(row *schema.Row, value []byte) {
	row.Version = 0
	for i, field := range listFields(row) {
		word := binary.LittleEndian.Uint64(value[8*i:])
		*field = int64(word<<versionBitsPerField) >> versionBitsPerField
		row.Version |= schema.Version(word>>fieldBitCount) << (i * versionBitsPerField)
	}
	flags := value[8*fieldCount]
	row.OnSale = flags&onSaleFlag != 0
	if flags&versionedFlag == 0 {
		row.Version = row.DeriveVersion()
	}
}
