package store

import (
	"math/bits"
	"os"
	"runtime"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	// A filter is rebuilt when it has 12 bits per key and about 1% false positives. A rebuild scans the table, so the
	// filter grows 16-fold and reaches its budget while the table is still small.
	minFilterBitsPerKey = 12
	newFilterBitsPerKey = 16 * minFilterBitsPerKey
	minFilterWordCount  = 1 << 10
	// minIndexRowSize underestimates an index row's size on disk, to size a filter before the keys are counted.
	minIndexRowSize = 12
)

// filteredTables are the tables in which nearly all lookups find nothing.
var filteredTables = [...]state.Table{state.KeyIndex, state.RefundIndex}

// bloomFilter sets 5 bits of one word per hash, so a lookup is one cache miss. The word's index ascends with the hash,
// so adding sorted hashes is a sequential pass.
type bloomFilter struct{ words []atomic.Uint64 }

func newBloomFilter(wordCount int) *bloomFilter {
	filter := &bloomFilter{allocateSlice[atomic.Uint64](wordCount)}
	runtime.AddCleanup(filter, freeSlice[atomic.Uint64], filter.words) // The reader holds no lock.
	return filter
}

// touchPages does what allocateTable would, but can run in the background, concurrently with addHashes.
func (f *bloomFilter) touchPages() {
	for i := 0; i < len(f.words); i += os.Getpagesize() / 8 {
		f.words[i].Or(0)
	}
	runtime.KeepAlive(f)
}

func (f *bloomFilter) locateHash(hash uint64) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

// addHashes does nothing to a nil filter.
func (f *bloomFilter) addHashes(hashes []uint64) {
	if f == nil {
		return
	}
	for _, hash := range hashes {
		word, _ := f.locateHash(hash)
		word.Load() // The cache misses of loads overlap; those of atomic updates do not.
	}
	for _, hash := range hashes {
		word, mask := f.locateHash(hash)
		word.Or(mask)
	}
	runtime.KeepAlive(f)
}

func (f *bloomFilter) prefetchHash(hash uint64) {
	if f != nil {
		word, _ := f.locateHash(hash)
		cpucache.PrefetchValue(word)
	}
}

// mayContain is true for a nil filter.
func (f *bloomFilter) mayContain(hash uint64) bool {
	if f == nil {
		return true
	}
	word, mask := f.locateHash(hash)
	mayContain := word.Load()&mask == mask
	runtime.KeepAlive(f)
	return mayContain
}

// tableFilter covers all hashes that one table has in Pebble, whose own filters cost a lookup in every level.
type tableFilter struct {
	// current is nil until the first build ends.
	current atomic.Pointer[bloomFilter]
	// next is the filter being built. database.ingestMutex guards it and keyCount.
	next     *bloomFilter
	keyCount int
}

// addRecords adds up to prefetchCount records. It must precede their ingestion, under the same hold of ingestMutex.
func (f *tableFilter) addRecords(data arena, offsets []uint32) {
	var hashes [prefetchCount]uint64
	for i, offset := range offsets {
		hashes[i] = getIndexHash(data.getKey(offset))
	}
	f.current.Load().addHashes(hashes[:len(offsets)])
	f.next.addHashes(hashes[:len(offsets)])
}

// rebuildFilterIfNeeded starts to build a missing or overfull filter. The caller holds ingestMutex.
func (d *database) rebuildFilterIfNeeded(table state.Table) {
	filter := &d.filters[table]
	maxWordCount := d.directory.budget.filterSize / 8
	if table == state.RefundIndex {
		maxWordCount /= 8 // Refunds are a small fraction of checkouts.
	}
	if current := filter.current.Load(); filter.next != nil ||
		current != nil && (len(current.words) >= maxWordCount || len(current.words)*64 >= filter.keyCount*minFilterBitsPerKey) {
		return
	}
	wordCount := max(filter.keyCount*newFilterBitsPerKey/64, minFilterWordCount)
	if wordCount > maxWordCount/4 {
		wordCount = maxWordCount
	}
	next := newBloomFilter(wordCount)
	filter.next = next
	initialCount := filter.keyCount
	d.tasks.Go(func() {
		next.touchPages()
		scannedCount := 0
		_, err := d.scanRange(getTableBounds(table), func(key, _ []byte) bool {
			next.addHashes([]uint64{getIndexHash(key[1:])})
			scannedCount++
			return true
		})
		d.ingestMutex.Lock()
		defer d.ingestMutex.Unlock()
		filter.next = nil
		if err != nil {
			d.logBackgroundError(err) // The next checkpoint starts another build.
			return
		}
		filter.keyCount += scannedCount - initialCount
		filter.current.Store(next)
	})
}

// initializeFilters gives an empty table an empty filter, and starts a build for any other.
func (d *database) initializeFilters() error {
	d.ingestMutex.Lock()
	defer d.ingestMutex.Unlock()
	for _, table := range filteredTables {
		bounds := getTableBounds(table)
		isEmpty, err := d.isRangeEmpty(bounds)
		if err != nil {
			return err
		}
		if isEmpty {
			d.filters[table].current.Store(newBloomFilter(minFilterWordCount))
			continue
		}
		size, err := d.pebble.EstimateDiskUsage(bounds.Start, bounds.End)
		if err != nil {
			return err
		}
		d.filters[table].keyCount = int(size / minIndexRowSize)
		d.rebuildFilterIfNeeded(table)
	}
	return nil
}
