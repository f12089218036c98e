package store

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// All replicas of a group reach the compaction threshold within seconds, so unpaced compactions come in bursts that
// take the cores from checkouts. A compaction pauses for up to maxPauseFactor times its running time, and less as
// the backlog of L0 grows from firstSublevelCount to unpacedSublevelCount.
const (
	maxPauseFactor       = 3
	firstSublevelCount   = 12
	unpacedSublevelCount = 36
	compactionQuantum    = 4 * time.Millisecond
	// clockCheckBytes keeps the clock off the path of each block.
	clockCheckBytes = 32 << 10
)

// GetSublevelCount returns the number of L0 sublevels after the last checkpoint, or 0 if none was saved since the
// database opened. Any goroutine may call it.
func (s *Store) GetSublevelCount() int { return int(s.monitoredDatabase.Load().sublevelCount.Load()) }

// createCompactionOutput waits for one of the node's compaction slots, which the file holds until it is closed.
func (f *databaseFileSystem) createCompactionOutput(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	slots := f.database.directory.compactionSlots
	select {
	case slots <- struct{}{}:
	case <-f.database.closing.Done():
		return nil, errClosed
	}
	file, err := f.FS.Create(name, category)
	if err != nil {
		<-slots
		return nil, err
	}
	return &compactionOutput{File: newTableFile(file, f.database, false), database: f.database, resumedAt: time.Now()}, nil
}

type compactionOutput struct {
	vfs.File
	database       *database
	resumedAt      time.Time
	uncheckedBytes int
	isClosed       bool
}

func (f *compactionOutput) Write(data []byte) (int, error) {
	if f.uncheckedBytes += len(data); f.uncheckedBytes >= clockCheckBytes {
		f.uncheckedBytes = 0
		if time.Since(f.resumedAt) >= compactionQuantum {
			f.database.sleep(getCompactionPause(f.database.sublevelCount.Load()))
			f.resumedAt = time.Now()
		}
	}
	return f.File.Write(data)
}

func getCompactionPause(sublevelCount int32) time.Duration {
	const fullRange = unpacedSublevelCount - firstSublevelCount
	return maxPauseFactor * compactionQuantum * time.Duration(min(max(unpacedSublevelCount-sublevelCount, 0), fullRange)) / fullRange
}

// SyncData closes f after a failure, such as a full disk. Pebble's vfs.NewSyncingFile syncs in Close and then returns
// without closing, which would hold the slot forever.
func (f *compactionOutput) SyncData() error {
	if f.isClosed {
		return errClosed
	}
	if err := f.File.SyncData(); err != nil {
		return errors.Join(err, f.Close())
	}
	return nil
}

// Close releases the slot. Only its first call has an effect.
func (f *compactionOutput) Close() error {
	if f.isClosed {
		return nil
	}
	f.isClosed = true
	defer func() { <-f.database.directory.compactionSlots }()
	return f.File.Close()
}
