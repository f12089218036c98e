package state

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// maxScannedCount bounds the time of one ScanPage that skips most rows.
const maxScannedCount = 20_000

// Pair is a copy of a stored key and value.
type Pair struct{ Key, Value []byte }

// ScanPage copies up to limit rows of a table, from the key start upward, for which isListed is true.
// next is the key at which to continue, or nil at the end of the table.
func ScanPage(reader Reader, table Table, start []byte, limit int, isListed func(value []byte) bool) (pairs []Pair, next []byte) {
	var buffer []byte
	size, scannedCount := 0, 0
	reader.Scan(table, start, func(key, value []byte) bool {
		scannedCount++
		if len(pairs) == limit || size >= schema.MaxPageBytes || scannedCount > maxScannedCount {
			next = bytes.Clone(key)
			return false
		}
		if isListed == nil || isListed(value) {
			pairSize := len(key) + len(value)
			if cap(buffer)-len(buffer) < pairSize {
				buffer = make([]byte, 0, max(pairSize, min(2*size, 32<<10), 1<<10))
			}
			buffer = append(append(buffer, key...), value...)
			pair := buffer[len(buffer)-pairSize : len(buffer) : len(buffer)]
			pairs, size = append(pairs, Pair{pair[:len(key):len(key)], pair[len(key):]}), size+pairSize
		}
		return true
	})
	return pairs, next
}
