package store

import (
	"bytes"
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

var _ state.LaterRowStore = (*Store)(nil)

// RowSources returns the other replicas, and an index up to which this replica knows the log to be committed.
type RowSources func() (sources []RepairSource, commitIndex uint64)

// laterRows has the index as of which each such row is stored.
type laterRows struct {
	indexes  map[string]uint64
	maxIndex uint64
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
func (s *Store) GetRowOrLater(key []byte, hint *state.RowHint) (value []byte, isFound bool) {
	for {
		value, isFound, isLost := s.TryGetRow(key, hint)
		if !isLost {
			return value, isFound
		}
		if value, index, err := s.fetchLaterRow(key); err == nil {
			if value != nil { // No row is ever deleted, so one that is absent later is absent now.
				s.putLaterRow(key, hint, value, index)
			}
			return value, value != nil
		}
		s.isReadBlocked.Store(true)
		select {
		case <-s.getChangeSignal():
		case <-time.After(laterRowRetryInterval):
		}
		s.isReadBlocked.Store(false)
	}
}

func (s *Store) putLaterRow(key []byte, hint *state.RowHint, value []byte, index uint64) {
	s.PutRow(key, hint, value)
	span, rows := &s.writtenSpans[state.Rows], &s.laterRows
	span.lastIndex = max(span.lastIndex, index)
	if rows.indexes == nil {
		rows.indexes = map[string]uint64{}
	}
	rows.indexes[string(key)], rows.maxIndex = index, max(rows.maxIndex, index)
}

// fetchLaterRow returns a nil value for an absent row. If index is not above the applied one, the value is the current one.
func (s *Store) fetchLaterRow(key []byte) (value []byte, index uint64, err error) {
	listSources := s.rowSources.Load()
	if listSources == nil {
		return nil, 0, errRepairFailing
	}
	sources, commitIndex := (*listSources)()
	request := repairRequest{table: state.Rows, maxIndex: commitIndex, keys: sstable.KeyRange{First: key, Last: key}, isLatestRow: true}
	for _, f := range s.reader.version.files[state.Rows] { // No buffer has the row, so no entry has written it since.
		request.minIndex = max(request.minIndex, f.lastIndex)
	}
	if s.active.size >= s.directory.budget.bufferSize { // The next checkpoint must not be postponed any further.
		request.maxIndex = max(s.laterRows.maxIndex, (*s.getAppliedIndex.Load())())
	}
	err = errRepairFailing
	for i := 0; i < len(sources) && err != nil; i++ {
		err = s.sendRequest(request, sources[i], func(reader *codec.Reader) error {
			if index, value = reader.ReadUint(), nil; reader.HasMore() {
				value = bytes.Clone(reader.ReadBytes())
			}
			return reader.Err()
		})
	}
	return value, index, err
}

// sendLatestRow sends the index of the table's last write, and the row's value as of then, if it has one.
func (t *tree) sendLatestRow(stream io.Writer, v *version, request *repairRequest) error {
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
	value, isFound, err := (&reader{version: v, onWork: ignoreWork}).getStored(request.table, request.keys.First)
	if err == nil {
		err = t.sendHistory(stream, request, max(request.minIndex, index))
	}
	if err != nil {
		return err
	}
	frame := codec.AppendUint([]byte{rowsFrame}, index)
	if isFound {
		frame = codec.AppendBytes(frame, value)
	}
	return writeFrame(stream, frame)
}
