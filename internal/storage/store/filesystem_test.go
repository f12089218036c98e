package store

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable/sstwriter"
)

// countingFileSystem counts the files that were created and are not closed.
type countingFileSystem struct {
	vfs.FS
	openCount atomic.Int32
}

func (f *countingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	f.openCount.Add(1)
	return countedFile{file, &f.openCount}, nil
}

type countedFile struct {
	vfs.File
	openCount *atomic.Int32
}

func (f countedFile) Close() error {
	f.openCount.Add(-1)
	return f.File.Close()
}

// A removed file keeps its disk space while it is open, so each retry on a full disk would take more.
func TestFileIsClosedOnFullDisk(t *testing.T) {
	var writeCount atomic.Int32
	fileSystem := &countingFileSystem{FS: injectErrors(vfs.NewMem(), func(operation errorfs.Op) error {
		isTested := strings.Contains(operation.Path, "ingest-") || strings.HasSuffix(operation.Path, "received")
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isTested && (isSync || operation.Kind == errorfs.OpFileWrite && writeCount.Add(1) > 1) {
			return syscall.ENOSPC
		}
		return nil
	})}
	store := openTestStore(t, fileSystem, Options{})
	contents := make([]byte, writeBufferSize)
	for name, write := range map[string]func() error{
		"addFile": func() error {
			ingestion := ingestion{database: store.database}
			defer ingestion.removeFiles()
			return ingestion.addFile(state.Rows, func(writer *sstwriter.Writer) error {
				return errors.Join(writer.AddRow([]byte("a"), contents), writer.AddRow([]byte("b"), contents))
			})
		},
		"writeFile": func() error {
			return writeFile(fileSystem, "/data/received", io.MultiReader(bytes.NewReader(contents), bytes.NewReader(contents)))
		},
	} {
		writeCount.Store(0)
		expectedCount := fileSystem.openCount.Load()
		if err := write(); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("%s returned %v, expected ENOSPC", name, err)
		}
		if count := fileSystem.openCount.Load(); count != expectedCount {
			t.Errorf("%d files are open after %s, expected %d", count, name, expectedCount)
		}
	}
}
