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

// checkpointSpeedup is the rate at which a buffer is saved, over the rate at which it or its successor is filled.
// A higher one raises the tail latency of a node without spare cores (journal/decisions/storage/checkpoint-pacing.md).
const checkpointSpeedup = 1.3

// minRateWindow spans several batches of entries.
const minRateWindow = 100 * time.Millisecond

// startBuffer draws each buffer's size, so that the replicas of a group do not write their checkpoints at the same time.
func (s *Store) startBuffer(frozen *writeBuffer) {
	s.setBuffers(s.takeBuffer(), frozen)
	s.activeSize.Store(0)
	s.checkpointSize = s.directory.budget.bufferSize - rand.IntN(s.directory.budget.bufferSize/4+1)
}

// NeedsCheckpoint implements state.Store. While a checkpoint is late, the buffer may exceed its size by half.
func (s *Store) NeedsCheckpoint() bool {
	s.activeSize.Store(int64(s.active.size))
	s.activeEntryCount.Store(int64(s.active.tables[state.KeyIndex].CountRows() + s.active.tables[state.CustomerIndex].CountRows()))
	if !s.isSaving {
		return s.active.size >= s.checkpointSize
	}
	return s.active.size >= s.directory.budget.bufferSize*3/2
}

// HurryCheckpoints ends the pacing of the current checkpoint and of the next one, for which a repair or a peer waits.
func (s *Store) HurryCheckpoints() {
	s.isNextSaveUrgent.Store(true)
	s.isSaveUrgent.Store(true)
}

// GetUnsavedSize returns about the bytes written since the last checkpoint started.
func (s *Store) GetUnsavedSize() int64 { return s.activeSize.Load() }

// CountUnsavedEntries is GetUnsavedSize for the entries of indexes. Each checkout adds some, and an import hardly any.
func (s *Store) CountUnsavedEntries() int64 { return s.activeEntryCount.Load() }

// GetCheckoutRate returns the orders or charges per second before the last checkpoint.
func (s *Store) GetCheckoutRate() int64 { return s.writeRates[state.CustomerIndex].Load() }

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
	s.startBuffer(buffer)
	s.freezeChanges(&spans)
	changeFile := s.unsaved.frozenFile
	getRate := s.paceCheckpoint(s.recordUsage(buffer))
	s.startSaving(func() error { return s.saveBuffer(buffer, changeFile, checkpoint, baseIndex, &spans, getRate) }, func() {
		s.checkpoint = checkpoint
		s.setBuffers(s.active, nil)
		s.releaseBuffer(buffer)
		if changeFile != nil {
			s.replaceUnsavedFile(&s.unsaved.frozenFile, nil)
		}
	})
}

// paceCheckpoint returns a function that gives the buffers per second at which to save one that took fillTime to fill.
func (s *Store) paceCheckpoint(fillTime time.Duration) (getRate func() float64) {
	s.isSaveUrgent.Store(s.isBuilding)
	if s.isNextSaveUrgent.Swap(false) {
		s.isSaveUrgent.Store(true)
	}
	startedAt, checkpointSize := time.Now(), float64(s.checkpointSize)
	return func() float64 {
		activeShare := float64(s.activeSize.Load()) / checkpointSize
		if activeShare >= 1 || s.isSaveUrgent.Load() {
			return math.Inf(1)
		}
		// When a peak starts, the next buffer fills much faster.
		return checkpointSpeedup * max(1/fillTime.Seconds(), activeShare/max(time.Since(startedAt), minRateWindow).Seconds())
	}
}

// recordUsage publishes how each table was used while buffer was active. It returns how long that was.
func (s *Store) recordUsage(buffer *writeBuffer) (duration time.Duration) {
	duration = max(time.Since(buffer.startedAt), time.Millisecond)
	for table := range state.TableCount {
		rate := float64(buffer.tables[table].CountRows()) / duration.Seconds()
		s.writeRates[table].Store(int64(rate))
		s.isReadOften[table].Store(s.wasRead[table])
	}
	clear(s.wasRead[:])
	return duration
}

// saveBuffer durably and atomically adds buffer, checkpoint, and changeFile unless it is nil. getRate returns buffers per second.
func (s *Store) saveBuffer(buffer *writeBuffer, changeFile *file, checkpoint state.Checkpoint, baseIndex uint64, spans *[state.TableCount]logSpan, getRate func() float64) error {
	s.sorterMutex.Lock()
	defer s.sorterMutex.Unlock()
	var files []*file
	defer func() { releaseFiles(files) }()
	table := state.Table(0)
	// Each table's share of the time is that of its bytes, because a record costs several index entries.
	getRowRate := func() float64 {
		view := &buffer.tables[table].View
		return max(minTaskRate, getRate()*float64(buffer.size)*float64(view.CountRows())/float64(view.GetSize()))
	}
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
		return s.directory.background.RunTask(s.ctx, getRowRate, writeRemainingTables)
	})
	if err != nil {
		return err
	}
	return s.commitChange(func(c *contents) bool {
		if c.checkpoint.Index != baseIndex {
			return false // ReplaceIfBlocked has installed a snapshot, and the process is about to restart.
		}
		c.checkpoint = checkpoint
		if changeFile != nil { // A write of the buffer to one of its rows came later, because it made the row readable.
			c.addFiles([]*file{changeFile})
		}
		c.addFiles(files)
		return true
	})
}
