package layout

import (
	"encoding/binary"
	"hash/crc32"
)

// crcTables has, at index n, the CRC of each byte that n zero bytes follow.
var crcTables = func() (tables [8]crc32.Table) {
	tables[0] = *crc32.IEEETable
	for n := 1; n < len(tables); n++ {
		for value, crc := range &tables[n-1] {
			tables[n][value] = tables[0][byte(crc)] ^ crc>>8
		}
	}
	return tables
}()

func computeWordCRC(word uint64) uint32 {
	t := &crcTables
	return t[7][byte(word)] ^ t[6][byte(word>>8)] ^ t[5][byte(word>>16)] ^ t[4][byte(word>>24)] ^
		t[3][byte(word>>32)] ^ t[2][byte(word>>40)] ^ t[1][byte(word>>48)] ^ t[0][byte(word>>56)]
}

// HashSlot returns the slot of a customer ID or SKU. CRC-32 (IEEE) is in every client language's standard library.
// Go's takes one step per byte of a name under 16 bytes, and of the last up to 7 of a longer one.
func HashSlot(name []byte) Slot {
	crc := ^uint32(0)
	if len(name) < 8 {
		for _, value := range name {
			crc = crcTables[0][byte(crc)^value] ^ crc>>8
		}
		return Slot(^crc % SlotCount)
	}
	headSize := uint(len(name) % 8)
	crc = crc>>(8*headSize) ^ computeWordCRC((binary.LittleEndian.Uint64(name)^uint64(crc))<<(64-8*headSize))
	for name = name[headSize:]; len(name) >= 8; name = name[8:] {
		crc = computeWordCRC(binary.LittleEndian.Uint64(name) ^ uint64(crc))
	}
	return Slot(^crc % SlotCount)
}
