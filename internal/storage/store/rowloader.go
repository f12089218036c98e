package store

import (
	"bytes"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable/sstreader"
)

const (
	// maxRowReaderCount is a store's queue depth on the disk.
	maxRowReaderCount = 16
	// minReadsPerReader keeps the cost of waking a thread small.
	minReadsPerReader = 16
	// readsPerClaim is the number of consecutive keys that a reader takes at a time.
	readsPerClaim = 4
	// minBacklogReadCount is the number of misses in one LoadRows that shows that the replica is behind its log.
	minBacklogReadCount = 256
)

// rowLoader is the state of LoadRows.
type rowLoader struct {
	files   rowFiles
	reads   []rowRead
	readers [maxRowReaderCount]rowReader
	// absentKeys has the keys that the last call did not find. A later PutRow of one stays in the cache during absentEpoch.
	absentKeys  map[string]struct{}
	absentEpoch uint64
}

type rowRead struct {
	key, value []byte
	hint       state.RowHint
	isFound    bool
}

// rowReader belongs to one goroutine at a time.
type rowReader struct {
	cursor      cursor
	buffers     sstreader.Buffers
	key, values []byte
}

// MayMissRows implements state.Store.
func (s *Store) MayMissRows() bool { return !s.rows.hasAllRows() }

// LoadRows implements state.Store. It reads the rows that are not in memory concurrently, and caches them.
func (s *Store) LoadRows(keys [][]byte) {
	s.finishSaveIfDone()
	if s.adoptPreloadedRows(); s.rows.hasAllRows() {
		return
	}
	l := &s.loader
	if s.listMissingRows(keys); len(l.reads) == 0 {
		return
	}
	s.active[state.Rows].wasRead = true
	s.readRows()
	if l.absentKeys == nil {
		l.absentKeys = map[string]struct{}{}
	}
	clear(l.absentKeys)
	for i := range l.reads {
		if read := &l.reads[i]; read.isFound {
			s.cacheRow(read.key, &read.hint, read.value)
		} else {
			l.absentKeys[string(read.key)] = struct{}{}
		}
	}
	l.absentEpoch = s.rows.epoch
	clear(l.reads)
}

// listMissingRows sets s.loader.reads to the distinct keys that are neither cached nor buffered, in ascending order.
func (s *Store) listMissingRows(keys [][]byte) {
	reads := s.loader.reads[:0]
	for keys := range slices.Chunk(keys, prefetchCount) {
		var hints [prefetchCount]state.RowHint
		for i, key := range keys {
			hints[i] = state.NewRowHint(key)
		}
		s.PrefetchRows(hints[:len(keys)], nil)
		for i, key := range keys {
			if _, isCached := s.rows.find(key, &hints[i]); isCached {
				continue
			}
			if _, isBuffered := s.findBufferedRow(key, hints[i].Hash); !isBuffered {
				reads = append(reads, rowRead{key: key, hint: hints[i]})
			}
		}
	}
	slices.SortFunc(reads, func(a, b rowRead) int { return bytes.Compare(a.key, b.key) })
	s.loader.reads = slices.CompactFunc(reads, func(a, b rowRead) bool { return bytes.Equal(a.key, b.key) })
}

// readRows completes s.loader.reads. The calling goroutine is the first reader.
func (s *Store) readRows() {
	l, d := &s.loader, s.database
	l.files.listIfNeeded(d)
	var claimedCount atomic.Int64
	readClaims := func(reader *rowReader) {
		reader.values = reader.values[:0]
		for {
			start := int(claimedCount.Add(readsPerClaim)) - readsPerClaim
			if start >= len(l.reads) {
				return
			}
			for i := start; i < min(start+readsPerClaim, len(l.reads)); i++ {
				read := &l.reads[i]
				value, isFound := reader.getRow(&l.files, read.key)
				reader.values = append(reader.values, value...)
				read.value, read.isFound = reader.values[len(reader.values)-len(value):], isFound
			}
			if len(l.reads) >= minBacklogReadCount {
				d.hasRowBacklog.Store(true)
				runtime.Gosched() // The readers outnumber the processors, and a heartbeat must not wait for their time slices.
			}
		}
	}
	var readers sync.WaitGroup
	for i := 1; i < min(len(l.reads)/minReadsPerReader, maxRowReaderCount); i++ {
		readers.Go(func() { readClaims(&l.readers[i]) })
	}
	readClaims(&l.readers[0])
	readers.Wait()
}

// getRow returns a value that is valid until its next call.
func (r *rowReader) getRow(files *rowFiles, key []byte) (value []byte, isFound bool) {
	r.key = append(append(r.key[:0], byte(state.Rows)), key...)
	value, isFound, err := files.getRow(r.key, &r.buffers)
	if err != nil {
		r.cursor.database, r.cursor.table = files.database, state.Rows
		return r.cursor.get(r.key)
	}
	return value, isFound
}

// cacheRow adds a row that was read. The filters and indexes that the read has loaded count against the cache's size.
func (s *Store) cacheRow(key []byte, hint *state.RowHint, value []byte) {
	s.rows.reservedSize = min(int(s.loader.files.loadedSize.Load()), s.rows.maxSize/maxRowIndexDivisor)
	s.rows.put(key, hint, value)
}

// isAbsent reports whether a key that is not in cache is known not to exist.
func (l *rowLoader) isAbsent(key []byte, cache *rowCache) bool {
	_, isAbsent := l.absentKeys[string(key)]
	return isAbsent && l.absentEpoch == cache.epoch
}
