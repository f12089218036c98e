package store

import (
	"bytes"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const (
	// rowPrefetchCount is the number of rows whose cache misses LoadRows overlaps.
	rowPrefetchCount = 64
	// rowLoadCount is the number of disk reads that it overlaps.
	rowLoadCount = 16
	// minRowCachePercent of the budget has room for the hot rows, whatever else needs memory.
	minRowCachePercent = 12
)

// ResizeRowCache limits the row cache to its size plus growth bytes, within its budget, from the next Poll on.
// growth may be negative.
func (s *Store) ResizeRowCache(growth int) {
	if growth < 0 || s.isRowCacheReduced.Load() {
		s.rowCacheGrowth.Store(&growth)
		s.onProgress()
	}
}

func (s *Store) applyRowCacheGrowth() {
	if growth := s.rowCacheGrowth.Swap(nil); growth != nil {
		budgetSize := s.directory.budget.rowCacheSize
		maxSize := min(max(s.rows.GetSize()+*growth, budgetSize*minRowCachePercent/100), budgetSize)
		s.rows.SetMaxSize(maxSize)
		s.isRowCacheReduced.Store(maxSize < budgetSize)
	}
}

// PutRow implements state.Store.
func (s *Store) PutRow(key []byte, hint *state.RowHint, value []byte) {
	if !s.IsLaterRow(key) {
		s.recordWrite(state.Rows)
		s.rows.Write(key, hint, value)
	}
}

// DebitRow implements state.Store.
func (s *Store) DebitRow(key []byte, hint *state.RowHint, amount int64) bool {
	value, isCached := s.rows.Find(key, hint)
	if !isCached || s.IsLaterRow(key) || !state.DebitValue(value, amount) {
		return false
	}
	s.recordWrite(state.Rows)
	s.rows.ReportChange(key, hint)
	return true
}

// PrefetchRows implements state.Store.
func (s *Store) PrefetchRows(read, written []state.RowHint) { s.rows.PrefetchRows(read, written) }

// MayMissRows implements state.Store.
func (s *Store) MayMissRows() bool { return !s.rows.HasAllRows() }

// HasManyRows implements state.Store.
func (s *Store) HasManyRows() bool { return s.reader.version.isLarge(state.Rows) }

// CacheRow implements state.Store.
func (s *Store) CacheRow(key []byte, hint *state.RowHint, value []byte) {
	if s.IsLaterRow(key) {
		return
	}
	cached, isCached := s.rows.Find(key, hint)
	if !isCached {
		s.rows.Add(key, hint, value)
	} else if !bytes.Equal(cached, value) {
		panic(fmt.Sprintf("store: CacheRow got the value %x for row %q, which has %x", value, key, cached))
	}
}

// GetRow implements state.Store.
func (s *Store) GetRow(key []byte, hint *state.RowHint) (value []byte, isFound bool) {
	for {
		value, isFound, err := s.findRow(key, hint, sstable.Blocking)
		if err == nil {
			return value, isFound
		}
		key = s.reader.key
		s.waitForRepair()
	}
}

// findRow adds the row to the cache.
func (s *Store) findRow(key []byte, hint *state.RowHint, mode sstable.Mode) (value []byte, isFound bool, err error) {
	value, isFound = s.rows.Find(key, hint)
	if isFound || s.rows.HasAllRows() {
		return value, isFound, nil
	}
	r := s.prepareReader(state.Rows, mode)
	key = r.copyKey(key)
	if s.rows.HasAllWrittenRows() {
		value, isFound, err = r.getStored(state.Rows, key)
	} else {
		value, isFound, err = r.get(state.Rows, key)
	}
	if isFound {
		s.rows.Add(key, hint, value)
	}
	return value, isFound, err
}

// LoadRows implements state.Store. Background reads fill only the page cache, from which GetRow then takes the rows.
func (s *Store) LoadRows(keys [][]byte) {
	if s.rows.HasAllRows() {
		return
	}
	var coldKeys [][]byte
	for keys := range slices.Chunk(keys, rowPrefetchCount) {
		var hints [rowPrefetchCount]state.RowHint
		for i, key := range keys {
			hints[i] = state.NewRowHint(key)
		}
		s.rows.PrefetchRows(hints[:len(keys)], nil)
		for i, key := range keys {
			if _, isCached := s.rows.Find(key, &hints[i]); !isCached {
				s.prefetchUncachedRow(key)
			}
		}
		for i, key := range keys {
			if _, _, err := s.findRow(key, &hints[i], sstable.Cached); err != nil {
				coldKeys = append(coldKeys, bytes.Clone(key))
			}
		}
	}
	for keys := range slices.Chunk(coldKeys, len(coldKeys)/rowLoadCount+1) {
		read := func(r state.Reader) {
			for _, key := range keys {
				r.Get(state.Rows, key)
			}
		}
		s.startBackgroundRead(s.directory.coldReadSlots, read, s.countLoad(read))
	}
}

func (s *Store) prefetchUncachedRow(key []byte) {
	hash := sstable.HashKey(key)
	s.prefetchBuffers(state.Rows, hash)
	for _, f := range s.reader.version.files[state.Rows] {
		f.PrefetchKey(key, hash)
	}
}
