package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable/sstwriter"
)

// The checkpoint table holds the index and term under number 0, then the metadata in chunks.
const (
	checkpointHeaderSize = 16
	metadataChunkSize    = 64 << 10
)

// pendingSave is a checkpoint that a background goroutine writes from the frozen buffer.
type pendingSave struct {
	checkpoint state.Checkpoint
	isDurable  atomic.Bool
	done       chan struct{}
}

// NeedsCheckpoint implements state.Store.
func (s *Store) NeedsCheckpoint() bool {
	return s.activeSize >= s.directory.budget.bufferSize-s.bufferJitter
}

// drawBufferJitter keeps the replicas of a group from all spending CPU on a checkpoint at the same moment.
func (s *Store) drawBufferJitter() { s.bufferJitter = rand.IntN(s.directory.budget.bufferSize/2 + 1) }

// IsSaving implements state.Store.
func (s *Store) IsSaving() bool {
	s.finishSaveIfDone()
	return s.save != nil
}

// GetCheckpoint implements state.Store.
func (s *Store) GetCheckpoint() state.Checkpoint {
	s.finishSaveIfDone()
	return s.checkpoint
}

// SaveCheckpoint implements state.Store.
func (s *Store) SaveCheckpoint(checkpoint state.Checkpoint) {
	checkpoint.Metadata = bytes.Clone(checkpoint.Metadata)
	if s.save != nil {
		<-s.save.done
		s.finishSaveIfDone()
	}
	s.rows.flushDirtyRows()
	save := &pendingSave{checkpoint: checkpoint, done: make(chan struct{})}
	s.save, s.active, s.frozen, s.activeSize = save, s.frozen, s.active, 0
	s.drawBufferJitter()
	db, frozen := s.database, s.frozen
	db.tasks.Add(1)
	go func() {
		save.isDurable.Store(db.saveBuffer(frozen, checkpoint) == nil)
		close(save.done)
		db.tasks.Done()
		if save.isDurable.Load() && s.onCheckpoint != nil {
			s.onCheckpoint()
		}
	}()
}

func (s *Store) finishSaveIfDone() {
	if s.save == nil || !s.save.isDurable.Load() {
		return
	}
	s.closeCursors() // They predate the ingestion.
	if s.loader.files.runs != nil {
		s.loader.files.listFiles()
	}
	s.frozen.reset(true)
	s.checkpoint, s.save = s.save.checkpoint, nil
}

// sortBuffer returns each table's offsets in key order. They are valid until the next call.
func (d *database) sortBuffer(buffer *writeBuffer) (sorted [tableCount][]uint32) {
	d.directory.sorterMutex.Lock()
	defer d.directory.sorterMutex.Unlock()
	for table := range buffer {
		d.offsets[table] = append(growSlice(d.offsets[table][:0], len(buffer[table].offsets)), buffer[table].offsets...)
		sorted[table] = d.directory.sorter.sortOffsets(buffer[table].data, d.offsets[table])
	}
	return sorted
}

// saveBuffer durably and atomically adds buffer and checkpoint. It fails only if the database closes.
func (d *database) saveBuffer(buffer *writeBuffer, checkpoint state.Checkpoint) error {
	sorted := d.sortBuffer(buffer)
	d.ingestMutex.Lock()
	defer d.ingestMutex.Unlock()
	var runs []streamRun
	err := d.retryOperation("save a checkpoint", func() error {
		ingestion := ingestion{database: d}
		defer ingestion.removeFiles()
		for table := range buffer {
			ingestion.isUnread[table] = !buffer[table].wasRead
			if err := ingestion.addTable(state.Table(table), buffer[table].data, sorted[table]); err != nil {
				return err
			}
		}
		if err := ingestion.addCheckpoint(checkpoint); err != nil {
			return err
		}
		runs = ingestion.runs
		// The excise drops the previous checkpoint's file, which would otherwise be compacted.
		return ingestion.commit(getTableBounds(checkpointTable))
	})
	if err != nil {
		return err
	}
	d.sublevelCount.Store(d.pebble.Metrics().Levels[0].Sublevels)
	for _, table := range filteredTables {
		d.filters[table].keyCount += len(sorted[table])
		d.rebuildFilterIfNeeded(table)
	}
	for _, run := range runs {
		if err := d.consolidateSmallRuns(run); err != nil {
			d.logBackgroundError(err)
		}
	}
	return nil
}

func (i *ingestion) addCheckpoint(checkpoint state.Checkpoint) error {
	header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, checkpoint.Index), checkpoint.Term)
	values := slices.AppendSeq([][]byte{header}, slices.Chunk(checkpoint.Metadata, metadataChunkSize))
	return i.addFile(checkpointTable, func(writer *sstwriter.Writer) error {
		for number, value := range values {
			if err := writer.AddRow(binary.BigEndian.AppendUint32([]byte{byte(checkpointTable)}, uint32(number)), value); err != nil {
				return err
			}
		}
		return nil
	})
}

func (d *database) readCheckpoint() (checkpoint state.Checkpoint, err error) {
	var encoded []byte
	_, err = d.scanRange(getTableBounds(checkpointTable), func(_, value []byte) bool {
		encoded = append(encoded, value...)
		return true
	})
	if err != nil || len(encoded) == 0 {
		return checkpoint, err
	}
	if len(encoded) < checkpointHeaderSize {
		return checkpoint, fmt.Errorf("the checkpoint has %d bytes, expected at least %d", len(encoded), checkpointHeaderSize)
	}
	checkpoint.Index, checkpoint.Term = binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])
	if len(encoded) > checkpointHeaderSize {
		checkpoint.Metadata = encoded[checkpointHeaderSize:]
	}
	return checkpoint, nil
}
