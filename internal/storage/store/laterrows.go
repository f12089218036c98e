package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// Replicas that are blocked on different rows at different indexes cannot repair each other: each peer's state is too
// old or too new. A follower therefore takes a row that it needs as of a later committed index, and ignores the writes
// of the entries up to that index, which the value already has. Once it is there, an ordinary repair succeeds.

const laterRowRetryInterval = 2 * time.Second

var errNoPeerHasRow = errors.New("no reachable replica can read the row")

var _ state.LaterRowStore = (*Store)(nil)

// RowSources returns the other replicas, and an index up to which this replica knows the log to be committed.
type RowSources func() (sources []RepairSource, commitIndex uint64)

// laterRows has the index as of which each such row is stored. A store has them in only one table.
type laterRows struct {
	indexes  map[string]uint64
	maxIndex uint64
	// failedAt is the time at which a fetch last ended in a deferred change.
	failedAt time.Time
}

// SetRowSources enables GetRowOrLater, and must follow TrackEntries. Any goroutine may call it.
func (s *Store) SetRowSources(sources RowSources) { s.rowSources.Store(&sources) }

// GetLaterRowIndex implements state.LaterRowStore.
func (s *Store) GetLaterRowIndex() uint64 { return s.laterRows.maxIndex }

// IsLaterRow implements state.LaterRowStore.
func (s *Store) IsLaterRow(key []byte) bool {
	if s.laterRows.indexes == nil {
		return false
	}
	appliedIndex := (*s.getAppliedIndex.Load())()
	if appliedIndex >= s.laterRows.maxIndex {
		s.laterRows.indexes = nil
	}
	return s.laterRows.indexes[string(key)] > appliedIndex
}

// GetRowOrLater implements state.LaterRowStore.
func (s *Store) GetRowOrLater(table state.Table, key []byte, hint *state.RowHint, isLeader bool) (value []byte, isFound, isLost bool) {
	var waitDeadline time.Time
	for {
		if table == state.Rows {
			value, isFound, isLost = s.TryGetRow(key, hint)
		} else {
			isLost = s.TryRead(func(state.Reader) { value, isFound = s.Get(table, key) })
		}
		if !isLost {
			return value, isFound, false
		}
		// A fetch opens a stream to each peer, and a replay can have thousands of lost rows, so one failure applies to all of them.
		canDefer, now := s.canDeferChange(table, key, maxDeferredRowCount), time.Now()
		if canDefer && (isLeader || now.Sub(s.laterRows.failedAt) < laterRowRetryInterval && s.canDeferChange(table, key, maxUnfetchedRowCount)) {
			return nil, false, true
		}
		if !isLeader {
			row, err := s.fetchLaterRow(table, key)
			if err == nil {
				if row.isFound { // No row is ever deleted, so one that is absent later is absent now.
					s.putLaterRow(table, key, row)
				}
				return row.value, row.isFound, false
			}
			// While a peer can read the row, its leader accepts more changes, and deferred ones might never be repaired.
			// But a row with unsaved changes needs a peer's checkpoint after them, and every peer may be waiting inside an entry too.
			waitDeadline = cmp.Or(waitDeadline, time.Now().Add(laterRowRetryInterval))
			hasTimedOut := s.unsaved.rows[string(key)] != nil && !now.Before(waitDeadline)
			if canDefer && (hasTimedOut || errors.Is(err, errNoPeerHasRow)) {
				s.laterRows.failedAt = time.Now()
				return nil, false, true
			}
		}
		s.isReadBlocked.Store(true)
		select {
		case <-s.getChangeSignal():
		case <-time.After(laterRowRetryInterval):
		}
		s.isReadBlocked.Store(false)
	}
}

// fetchedRow is a row as of index. If that is not above the applied one, the value is the current one.
type fetchedRow struct {
	value   []byte
	isFound bool
	index   uint64
}

func (s *Store) putLaterRow(table state.Table, key []byte, row fetchedRow) {
	s.Put(table, key, row.value)
	span, rows := &s.writtenSpans[table], &s.laterRows
	span.lastIndex = max(span.lastIndex, row.index)
	if rows.indexes == nil {
		rows.indexes = map[string]uint64{}
	}
	rows.indexes[string(key)], rows.maxIndex = row.index, max(rows.maxIndex, row.index)
}

// fetchLaterRow returns errNoPeerHasRow if a source has lost the row too, and none has it as of another index.
func (s *Store) fetchLaterRow(table state.Table, key []byte) (row fetchedRow, err error) {
	listSources := s.rowSources.Load()
	if listSources == nil {
		return row, errRepairFailing
	}
	sources, commitIndex := (*listSources)()
	request := repairRequest{table: table, maxIndex: commitIndex, keys: sstable.KeyRange{First: key, Last: key}, isLatestRow: true}
	for _, f := range s.reader.version.files[table] { // No buffer has the row, so no entry has written it since.
		request.minIndex = max(request.minIndex, f.lastIndex)
	}
	if deferred := s.unsaved.rows[string(key)]; deferred != nil {
		request.minIndex = max(request.minIndex, deferred.lastIndex)
	}
	if s.active.size >= s.directory.budget.bufferSize { // The next checkpoint must not be postponed any further.
		request.maxIndex = max(s.laterRows.maxIndex, (*s.getAppliedIndex.Load())())
	}
	var hasDamage, hasRefusal bool
	for _, source := range sources {
		err := s.sendRequest(request, source, func(reader *codec.Reader) error {
			if row = (fetchedRow{index: reader.ReadUint()}); reader.HasMore() {
				row.value, row.isFound = bytes.Clone(reader.ReadBytes()), true
			}
			return reader.Err()
		})
		if err == nil {
			return row, nil
		}
		_, isDamage := errors.AsType[*sourceDamageError](err)
		_, isRefusal := errors.AsType[sourceRefusalError](err)
		hasDamage, hasRefusal = hasDamage || isDamage, hasRefusal || isRefusal
	}
	if hasDamage && !hasRefusal {
		return row, errNoPeerHasRow
	}
	return row, errRepairFailing
}

// sendLatestRow sends the index of the table's last write, and the row's value as of then, if it has one.
// It reports damage first, because the requester would wait in vain for another checkpoint.
func (t *tree) sendLatestRow(stream io.Writer, v *version, request *repairRequest) error {
	value, isFound, err := (&reader{version: v, onWork: ignoreWork}).getStored(request.table, request.keys.First)
	if isLostKeys(err) {
		return cmp.Or(t.sendHistory(stream, request, 0), error(&sourceDamageError{lastKey: request.keys.First, message: err.Error()}))
	}
	if err != nil {
		return err
	}
	var index uint64
	for _, f := range v.files[request.table] {
		index = max(index, f.newestIndex)
	}
	if minIndex := max(request.minIndex, index); v.checkpoint.Index < minIndex {
		return fmt.Errorf("%w: index %d, expected at least %d", ErrCheckpointTooOld, v.checkpoint.Index, minIndex)
	}
	if index > request.maxIndex {
		return fmt.Errorf("the row is as of index %d, expected at most %d", index, request.maxIndex)
	}
	if err := t.sendHistory(stream, request, max(request.minIndex, index)); err != nil {
		return err
	}
	frame := codec.AppendUint([]byte{rowsFrame}, index)
	if isFound {
		frame = codec.AppendBytes(frame, value)
	}
	return writeFrame(stream, frame)
}
