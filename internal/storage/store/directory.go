// Package store keeps a node's data directory, and each replica's rows.
//
// A Store buffers writes. Each checkpoint adds one sstable per table, and background merges keep their number low.
package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	clusterversion "heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/storage/background"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const (
	// formatVersion covers the directory layout, the manifest, the sstables and the encoding of their rows.
	formatVersion = 3

	identityFileName   = "identity.json"
	logDirectoryName   = "wal"
	stateDirectoryName = "state"

	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = time.Second
)

// Errors of OpenDirectory.
var (
	ErrInUse         = errors.New("another process uses it")
	ErrWrongIdentity = errors.New("wrong identity")
	ErrNewerFormat   = errors.New("newer format")
)

var errClosed = errors.New("the store is closed")

// Identity names the owner of a data directory.
type Identity struct{ ClusterID, NodeName string }

// Options configures OpenDirectory.
type Options struct {
	Directory string
	Identity  Identity
	// GroupCount is the number of stores that share the node's memory budget.
	GroupCount int
	// MemoryPercent scales that budget down. 0 means 100.
	MemoryPercent int
	// MaxOpenFileCount bounds the sstables that stay open between reads. 0 means no bound.
	MaxOpenFileCount int
	// VersionGate selects the formats of new files. Without it, they are those of the initial cluster version.
	VersionGate *clusterversion.Gate
	Logger      *slog.Logger
	// OnError receives the error that currently blocks a store, or nil once none does. It must not block.
	OnError func(error)
	// RestartProcess is for ReplaceIfBlocked. It must not return.
	RestartProcess func(cause error)
}

// Directory is a locked data directory.
type Directory struct {
	options    Options
	fileSystem vfs.FS
	lock       io.Closer
	budget     budget
	handles    *sstable.HandleCache

	// smallFiles has the contents of the files at the top level, for restoreSmallFiles.
	smallFilesMutex sync.Mutex
	smallFiles      map[string][]byte

	identityMutex sync.Mutex
	// storedVersion is the format version in the identity file.
	storedVersion int

	background           *background.Budget
	remover              *remover
	verificationSlowdown atomic.Int64
	// filterSize is the memory that the filters of all stores take.
	filterSize atomic.Int64
	// reservedSize is the most that the running merges and migrations write.
	reservedSize atomic.Int64
	// These are the semaphores of background reads. They are separate so that lookups do not queue behind scans.
	coldReadSlots, longReadSlots, slicedReadSlots chan struct{}
	// prefetchSlot is taken while a file is read ahead after cold reads.
	prefetchSlot chan struct{}

	storesMutex sync.Mutex
	// stores is nil after Close.
	stores map[string]*Store

	errorsMutex    sync.Mutex
	blockingErrors map[*int]error
}

type identityFile struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	NodeName      string `json:"node_name"`
}

// OpenDirectory locks a data directory and checks its identity. It initializes a missing or empty one.
func OpenDirectory(options Options) (*Directory, error) {
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return nil, fmt.Errorf("data directory %s: %w", options.Directory, err)
	}
	return openLockedDirectory(options, vfs.Default, lock)
}

func lockDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrInUse
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func openLockedDirectory(options Options, fileSystem vfs.FS, lock io.Closer) (*Directory, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	options.MemoryPercent = cmp.Or(options.MemoryPercent, 100)
	d := &Directory{
		options: options, fileSystem: fileSystem, lock: lock, budget: newBudget(options.GroupCount, options.MemoryPercent),
		stores: map[string]*Store{}, blockingErrors: map[*int]error{},
		remover:       newRemover(),
		handles:       sstable.NewHandleCache(fileSystem, cmp.Or(options.MaxOpenFileCount, math.MaxInt)),
		background:    background.NewBudget((runtime.GOMAXPROCS(0) + 3) / 4),
		coldReadSlots: make(chan struct{}, maxColdReadCount), longReadSlots: make(chan struct{}, maxLongReadCount),
		slicedReadSlots: make(chan struct{}, maxSlicedReadCount), prefetchSlot: make(chan struct{}, 1),
	}
	d.smallFiles = d.readSmallFiles()
	err := d.checkIdentity()
	for _, name := range []string{logDirectoryName, stateDirectoryName} {
		if err == nil {
			err = createDirectory(fileSystem, d.getPath(name))
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", options.Directory, err), lock.Close())
	}
	return d, nil
}

func (d *Directory) getPath(names ...string) string {
	return filepath.Join(d.options.Directory, filepath.Join(names...))
}

func (d *Directory) checkIdentity() error {
	expected := d.options.Identity
	file, err := d.fileSystem.Open(d.getPath(identityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return d.initialize()
	}
	if err != nil {
		return err
	}
	var actual identityFile
	switch err := errors.Join(json.NewDecoder(file).Decode(&actual), file.Close()); {
	case actual.FormatVersion > formatVersion:
		return fmt.Errorf("%w: version %d, but this release reads up to %d", ErrNewerFormat, actual.FormatVersion, formatVersion)
	case err != nil:
		return fmt.Errorf("cannot read %s (empty the directory to restore this node from its peers): %w", identityFileName, err)
	case actual.ClusterID != expected.ClusterID:
		return fmt.Errorf("%w: it belongs to cluster %q, not %q", ErrWrongIdentity, actual.ClusterID, expected.ClusterID)
	case actual.NodeName != expected.NodeName:
		return fmt.Errorf("%w: it belongs to node %q, not %q", ErrWrongIdentity, actual.NodeName, expected.NodeName)
	}
	d.storedVersion = actual.FormatVersion
	return nil
}

// writeIdentity also makes releases with an older format refuse the directory.
func (d *Directory) writeIdentity() error {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	if d.storedVersion == formatVersion {
		return nil
	}
	contents, err := json.Marshal(identityFile{formatVersion, d.options.Identity.ClusterID, d.options.Identity.NodeName})
	if err == nil {
		err = d.ReplaceFile(identityFileName, append(contents, '\n'))
	}
	if err == nil {
		d.storedVersion = formatVersion
	}
	return err
}

func (d *Directory) initialize() error {
	names, err := d.fileSystem.List(d.options.Directory)
	if err != nil {
		return err
	}
	if slices.Contains(names, logDirectoryName) || slices.Contains(names, stateDirectoryName) {
		return fmt.Errorf("%w: it has data but no %s (empty it to restore this node from its peers)", ErrWrongIdentity, identityFileName)
	}
	if directory, isOSFile := d.lock.(*os.File); isOSFile {
		if err := directory.Chmod(0o700); err != nil { // A mounted volume can belong to another user.
			d.options.Logger.Warn("cannot restrict access to the data directory", "error", err)
		}
	}
	if err := d.writeIdentity(); err != nil {
		return err
	}
	if err := syncDirectory(d.fileSystem, d.getPath("..")); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// GetLogDirectory returns the existing directory for the write-ahead log's segments.
func (d *Directory) GetLogDirectory() string { return d.getPath(logDirectoryName) }

// OpenStore opens or creates a group's store. A store without a valid manifest keeps its files, and has the zero
// checkpoint. onProgress is called from a background goroutine when the store needs a call of Poll.
func (d *Directory) OpenStore(groupName string, onProgress func()) (*Store, error) {
	d.storesMutex.Lock()
	defer d.storesMutex.Unlock()
	switch {
	case d.stores == nil:
		return nil, errClosed
	case d.stores[groupName] != nil:
		return nil, fmt.Errorf("the store of group %q is already open", groupName)
	}
	if err := d.writeIdentity(); err != nil {
		return nil, err
	}
	t, err := d.newTree(groupName, onProgress)
	if err != nil {
		return nil, err
	}
	if err := t.open(); err != nil {
		return nil, fmt.Errorf("open the store %s: %w", t.path, err)
	}
	d.stores[groupName] = newStore(t)
	return d.stores[groupName], nil
}

// retryOperation repeats operation with backoff until it succeeds or ctx ends, and reports its error meanwhile.
func (d *Directory) retryOperation(ctx context.Context, description string, operation func() error) error {
	err := operation()
	if err == nil {
		return nil
	}
	source := new(int)
	defer d.setError(source, nil)
	for delay := minRetryDelay; err != nil && ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		d.setError(source, fmt.Errorf("%s: %w", description, err))
		if background.Sleep(ctx, delay) == nil {
			err = operation()
		}
	}
	return err
}

// setError records, or with a nil err clears, the error that blocks the operation identified by source.
func (d *Directory) setError(source *int, err error) {
	d.errorsMutex.Lock()
	defer d.errorsMutex.Unlock()
	if err != nil {
		if d.blockingErrors[source] == nil {
			d.options.Logger.Error("storage operation failed; retrying", "error", err)
		}
		d.blockingErrors[source] = err
	} else {
		delete(d.blockingErrors, source)
		for _, otherErr := range d.blockingErrors {
			err = otherErr
		}
	}
	if d.options.OnError != nil {
		d.options.OnError(err)
	}
}

// Close closes the stores and releases the lock. It drops the unsaved writes, which the log still has.
// Only snapshot transfers and repairs may run concurrently with it.
func (d *Directory) Close() error {
	d.storesMutex.Lock()
	defer d.storesMutex.Unlock()
	if d.stores == nil {
		return nil
	}
	for _, s := range d.stores {
		s.close()
	}
	d.stores = nil
	return d.lock.Close()
}
