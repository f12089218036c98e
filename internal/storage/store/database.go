package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = time.Second
)

var errClosed = errors.New("the store is closed")

// database is one Pebble instance with its background tasks. Installing a snapshot replaces it.
type database struct {
	directory *Directory
	path      string
	pebble    *pebble.DB
	options   *pebble.Options

	// closing ends retries and scans. isAborted then fails sstable writes, so that compactions end too.
	closing     context.Context
	startClose  context.CancelFunc
	isAborted   atomic.Bool
	tasks       sync.WaitGroup
	isBackedOff atomic.Bool
	// isServing is false during open and close, when corruption is stored in corruption and does not restart the node.
	isServing  atomic.Bool
	corruption atomic.Pointer[error]

	// offsets is the memory of sortBuffer.
	offsets [tableCount][]uint32

	// sublevelCount is that of L0 after the last checkpoint.
	sublevelCount atomic.Int32

	ingestMutex sync.Mutex
	filters     [tableCount]tableFilter
	// smallRuns is keyed by the end of a stream. ingestMutex guards it.
	smallRuns     map[string]*smallRuns
	preloadedRows atomic.Pointer[rowCache]
	// hasRowBacklog is set by LoadRows and cleared by preloadRows.
	hasRowBacklog atomic.Bool
}

// openDatabase opens or creates the database at path and reads its checkpoint.
func (d *Directory) openDatabase(path string, isReadOnly bool) (*database, state.Checkpoint, error) {
	db := &database{directory: d, path: path, smallRuns: map[string]*smallRuns{}}
	db.closing, db.startClose = context.WithCancel(context.Background())
	db.options = db.newPebbleOptions()
	db.options.ReadOnly = isReadOnly
	var err error
	if db.pebble, err = pebble.Open(path, db.options); err != nil {
		db.startClose()
		return nil, state.Checkpoint{}, err
	}
	checkpoint, err := db.readCheckpoint()
	if corruption := db.corruption.Load(); corruption != nil {
		err = *corruption
	}
	if err != nil {
		return nil, state.Checkpoint{}, errors.Join(err, db.close())
	}
	return db, checkpoint, nil
}

// close waits for a checkpoint that is being written, unless that one fails.
func (d *database) close() error {
	d.isServing.Store(false)
	d.startClose()
	d.tasks.Wait()
	d.isAborted.Store(true)
	d.preloadedRows.Swap(nil).free()
	for _, offsets := range d.offsets {
		freeSlice(offsets)
	}
	return d.pebble.Close()
}

// scanRange reports whether visit accepted every key in bounds.
func (d *database) scanRange(bounds pebble.KeyRange, visit func(key, value []byte) bool) (isComplete bool, err error) {
	iterator, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End})
	if err != nil {
		return false, err
	}
	for count, isValid := 1, iterator.First(); isValid; count, isValid = count+1, iterator.Next() {
		if count%4096 == 0 && d.closing.Err() != nil {
			return false, errors.Join(errClosed, iterator.Close())
		}
		if !visit(iterator.Key(), iterator.Value()) {
			return false, iterator.Close()
		}
	}
	return true, iterator.Close()
}

func (d *database) isRangeEmpty(bounds pebble.KeyRange) (bool, error) {
	return d.scanRange(bounds, func(_, _ []byte) bool { return false })
}

// retryOperation repeats operation with backoff until it succeeds or the database closes, and reports its error meanwhile.
func (d *database) retryOperation(description string, operation func() error) error {
	err := operation()
	if err == nil {
		return nil
	}
	source := new(int)
	defer d.directory.setError(source, nil)
	for delay := minRetryDelay; err != nil; delay = min(2*delay, maxRetryDelay) {
		if pebble.IsCorruptionError(err) {
			d.reportCorruption(err)
		}
		if d.closing.Err() == nil {
			d.directory.setError(source, fmt.Errorf("%s in %s: %w", description, d.path, err))
		}
		if !d.sleep(delay) {
			return err
		}
		err = operation()
	}
	return nil
}

// sleep returns false, early, if the database is closing.
func (d *database) sleep(delay time.Duration) bool {
	select {
	case <-d.closing.Done():
		return false
	case <-time.After(delay):
		return true
	}
}

func (d *database) logBackgroundError(err error) {
	if pebble.IsCorruptionError(err) {
		d.reportCorruption(err)
	}
	d.isBackedOff.Store(true)
	if d.closing.Err() == nil {
		d.directory.options.Logger.Warn("background storage task failed", "path", d.path, "error", err)
	}
}

// reportCorruption marks the store for replacement and restarts the node.
func (d *database) reportCorruption(err error) {
	err = fmt.Errorf("corrupt store %s: %w", d.path, err)
	if !d.isServing.Load() {
		d.corruption.CompareAndSwap(nil, &err)
		return
	}
	d.directory.markCorrupt(d.path)
	d.directory.restartNode(err)
}

func (d *Directory) restartNode(err error) {
	if d.options.OnCorruption != nil {
		d.options.OnCorruption(err)
	}
	panic(err)
}

// environmentErrors say nothing about a store's contents.
var environmentErrors = []syscall.Errno{
	syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EIO,
	syscall.EACCES, syscall.EPERM, syscall.EROFS, syscall.EAGAIN, syscall.EINTR, syscall.EBUSY,
}

// isCorruptAtOpen classifies an error of openDatabase. Pebble does not mark a missing or truncated file as corruption,
// and passes some system errors on only as text.
func isCorruptAtOpen(err error) bool {
	if errno, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && errno != syscall.ENOENT {
		return false
	}
	return !slices.ContainsFunc(environmentErrors, func(errno syscall.Errno) bool { return strings.Contains(err.Error(), errno.Error()) })
}

type pebbleLogger struct{ database *database }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.database.directory.options.Logger.Warn("pebble error", "path", l.database.path, "error", fmt.Sprintf(format, arguments...))
}

// Fatalf restarts the node and keeps the store. It returns only during close, which fails a blocked manifest write.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	if d := l.database; d.closing.Err() == nil {
		d.directory.restartNode(fmt.Errorf("pebble failed in %s: %s", d.path, fmt.Sprintf(format, arguments...)))
	}
	l.Errorf(format, arguments...)
}
