package store

import (
	"bytes"
	"math"
	"math/rand/v2"
	"time"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/background"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// checkpointSpeedup is the rate at which a buffer is saved, over the rate at which it was filled.
const checkpointSpeedup = 2

// startBuffer draws each buffer's size, so that the replicas of a group do not write their checkpoints at the same time.
func (s *Store) startBuffer(frozen *writeBuffer) {
	s.setBuffers(s.takeBuffer(), frozen)
	s.checkpointSize = s.directory.budget.bufferSize - rand.IntN(s.directory.budget.bufferSize/4+1)
}

// NeedsCheckpoint implements state.Store. While a checkpoint is late, the buffer may exceed its size by half.
func (s *Store) NeedsCheckpoint() bool {
	if !s.isSaving {
		return s.active.size >= s.checkpointSize
	}
	if s.active.size >= s.checkpointSize {
		s.isSaveUrgent.Store(true)
	}
	return s.active.size >= s.directory.budget.bufferSize*3/2
}

// IsSaving implements state.Store.
func (s *Store) IsSaving() bool { return s.isSaving }

// GetCheckpoint implements state.Store.
func (s *Store) GetCheckpoint() state.Checkpoint { return s.checkpoint }

// startSaving runs save in the background, and then finish in Poll. If save fails, the store stays in this state.
func (s *Store) startSaving(save func() error, finish func()) {
	if s.isSaving {
		panic("store: a checkpoint or snapshot was started before the previous one had finished")
	}
	s.isSaving = true
	s.runInBackground(save, func(err error) {
		s.saveError = err
		if err == nil {
			s.isSaving = false
			finish()
		}
	})
}

// SaveCheckpoint implements state.Store.
func (s *Store) SaveCheckpoint(checkpoint state.Checkpoint) {
	checkpoint.Metadata = bytes.Clone(checkpoint.Metadata)
	s.rows.FlushDirtyRows()
	buffer, baseIndex, spans := s.active, s.checkpoint.Index, s.takeWrittenSpans(checkpoint.Index)
	rate := max(minTaskRate, checkpointSpeedup*s.recordUsage(buffer))
	s.isSaveUrgent.Store(s.isBuilding)
	getRate := func() float64 {
		if s.isSaveUrgent.Load() {
			return math.Inf(1)
		}
		return rate
	}
	s.startSaving(func() error { return s.saveBuffer(buffer, checkpoint, baseIndex, &spans, getRate) }, func() {
		s.checkpoint = checkpoint
		s.setBuffers(s.active, nil)
		s.releaseBuffer(buffer)
	})
	s.startBuffer(buffer)
}

// recordUsage publishes how each table was used while buffer was active. It returns the rows written per second.
func (s *Store) recordUsage(buffer *writeBuffer) (totalRate float64) {
	duration := max(time.Since(buffer.startedAt), time.Millisecond)
	for table := range state.TableCount {
		rate := float64(buffer.tables[table].CountRows()) / duration.Seconds()
		s.writeRates[table].Store(int64(rate))
		s.isReadOften[table].Store(s.wasRead[table])
		totalRate += rate
	}
	clear(s.wasRead[:])
	return totalRate
}

// saveBuffer durably and atomically adds buffer and checkpoint.
func (s *Store) saveBuffer(buffer *writeBuffer, checkpoint state.Checkpoint, baseIndex uint64, spans *[state.TableCount]logSpan, getRate func() float64) error {
	var files []*file
	defer func() { releaseFiles(files) }()
	table := state.Table(0)
	writeRemainingTables := func(task *background.Task) error {
		for ; table < state.TableCount; table++ {
			view := &buffer.tables[table].View
			if view.CountRows() == 0 {
				continue
			}
			f, err := s.writeRows(table, spans[table], view.SortDictionary(), task, func(writer *sstable.Writer) error { return s.sorter.WriteView(view, writer, task) })
			if err != nil {
				return err
			}
			files = append(files, f)
		}
		return nil
	}
	err := s.retryOperation("save a checkpoint", func() error {
		if err := s.initializeManifests(); err != nil {
			return err
		}
		return s.directory.background.RunTask(s.ctx, getRate, writeRemainingTables)
	})
	if err != nil {
		return err
	}
	return s.commitChange(func(c *contents) bool {
		if c.checkpoint.Index != baseIndex {
			return false // ReplaceIfBlocked has installed a snapshot, and the process is about to restart.
		}
		c.checkpoint = checkpoint
		c.addFiles(files)
		return true
	})
}
