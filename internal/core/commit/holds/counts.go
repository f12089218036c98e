package holds

import (
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	// counterBits leaves most counters zero with a million active holds in four groups.
	counterBits = 20
	// rescanWriteCount writes separate the scans of a damaged table.
	rescanWriteCount = 100_000
)

// entryCounts sums the entries of state.CustomerHolds by the hash of their customer. It is only a cache, which spares
// five replicas the read of a customer's row for most holds and ends.
type entryCounts struct {
	// Until isComplete, counters has only the changes since the scan started, modulo 2^16.
	counters   [1 << counterBits]uint16
	isComplete bool
	// writesUntilRescan is positive after a scan has failed, and after invalidate.
	writesUntilRescan int
}

func getCounterIndex(customerHash uint64) uint32 { return uint32(customerHash >> (64 - counterBits)) }

// scanCounts returns counts that must observe all later writes.
func scanCounts(store Store, hasher index.Hasher) *entryCounts {
	counts := new(entryCounts)
	var counterIndexes []uint32
	store.StartRead(func(reader state.Reader) {
		counterIndexes = nil
		reader.Scan(state.CustomerHolds, nil, func(customer, row []byte) bool {
			for range len(row) / entrySize {
				counterIndexes = append(counterIndexes, getCounterIndex(hasher.HashName(customer)))
			}
			return true
		})
	}, func(isComplete bool) {
		if counts.isComplete = isComplete; !isComplete {
			counts.writesUntilRescan = rescanWriteCount
		}
		for _, i := range counterIndexes {
			counts.counters[i]++
		}
	})
	return counts
}

// getBound returns a number that the entries of a customer's row do not exceed. c may be nil.
func (c *entryCounts) getBound(customerHash uint64) (bound int, isKnown bool) {
	if c == nil || !c.isComplete || c.writesUntilRescan > 0 {
		return 0, false
	}
	return int(c.counters[getCounterIndex(customerHash)]), true
}

// invalidate follows a write whose effect on the stored row is unknown.
func (c *entryCounts) invalidate() { c.writesUntilRescan = rescanWriteCount }

// observeWrite reports whether a new scan is due.
func (c *entryCounts) observeWrite(customerHash uint64, addedEntryCount int) (needsRescan bool) {
	c.counters[getCounterIndex(customerHash)] += uint16(addedEntryCount)
	if c.writesUntilRescan == 0 {
		return false
	}
	c.writesUntilRescan--
	return c.writesUntilRescan == 0
}
