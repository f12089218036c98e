package store

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/storage/background"
)

// A file system that discards freed blocks keeps the disk from the log meanwhile, for about 0.3 ms per MiB. So a node frees
// the inputs of its merges in steps (journal/decisions/storage/paced-removal.md).
const (
	minRemovalStepSize  = 2 << 20
	removalStepInterval = 8 * time.Millisecond
	// A step frees at least the backlog divided by maxRemovalStepCount, so no backlog holds its space for long.
	maxRemovalStepCount = 256
)

// remover paces the removals of a node's obsolete files.
type remover struct {
	backlogSize atomic.Int64
	// slot is taken during the removal of one file.
	slot chan struct{}
}

func newRemover() *remover { return &remover{slot: make(chan struct{}, 1)} }

// removeFile calls unlink, which removes path, and then frees the file's blocks. It stops waiting when ctx ends.
func (r *remover) removeFile(ctx context.Context, path string, expectedSize int64, unlink func()) {
	r.backlogSize.Add(expectedSize)
	defer r.backlogSize.Add(-expectedSize)
	select {
	case r.slot <- struct{}{}:
		defer func() { <-r.slot }()
	case <-ctx.Done():
	}
	file, err := os.OpenFile(path, os.O_WRONLY|unix.O_NOFOLLOW, 0)
	unlink()
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }() // It frees whatever is left.
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil || status.Nlink > 0 { // An operator's copy may be a hard link.
		return
	}
	for size := status.Size; size > 0; {
		stepSize := max(minRemovalStepSize, r.backlogSize.Load()/maxRemovalStepCount)
		freedSize := min(size, stepSize)
		size -= freedSize
		if file.Truncate(size) != nil || background.Sleep(ctx, removalStepInterval*time.Duration(freedSize)/time.Duration(stepSize)) != nil {
			return
		}
	}
}

// removeObsoleteFile takes a closed file.
func (t *tree) removeObsoleteFile(f *file) {
	unlink := func() { t.removeEntry(f.getName()) }
	if t.directory.fileSystem == vfs.Default {
		t.directory.remover.removeFile(t.ctx, t.getFilePath(&f.fileInfo), f.Size, unlink)
	} else {
		unlink()
	}
}
