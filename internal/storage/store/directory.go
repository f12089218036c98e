// Package store keeps a node's data directory, and each replica's rows in Pebble.
//
// Pebble's own log and memtable are unused: a Store buffers writes, and each checkpoint ingests them as sstables.
package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// formatVersion covers the directory layout, the key encoding and the Pebble format.
	formatVersion = 1

	identityFileName     = "identity.json"
	logDirectoryName     = "wal"
	stateDirectoryName   = "state"
	corruptDirectoryName = "corrupt"
	corruptFileName      = "CORRUPT"
)

// Errors of OpenDirectory.
var (
	ErrInUse         = errors.New("another process uses it")
	ErrWrongIdentity = errors.New("wrong identity")
	ErrNewerFormat   = errors.New("newer format")
)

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
	Logger        *slog.Logger
	// OnError receives the error that currently blocks a store, or nil once none does. It must not block.
	OnError func(error)
	// OnCorruption receives an error from which only a restart recovers. It must not return.
	OnCorruption func(error)
}

// Directory is a locked data directory.
type Directory struct {
	options    Options
	fileSystem vfs.FS
	lock       io.Closer
	budget     budget
	blockCache *pebble.Cache
	fileCache  *pebble.FileCache
	// compactionSlots is a semaphore. Equally loaded stores compact at the same time, and would occupy every core.
	compactionSlots chan struct{}

	// The checkpoints of all stores share one sorter.
	sorterMutex sync.Mutex
	sorter      sorter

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
		options: options, fileSystem: footerCheckingFileSystem{fileSystem}, lock: lock, budget: newBudget(options.GroupCount, options.MemoryPercent),
		stores: map[string]*Store{}, blockingErrors: map[*int]error{},
		compactionSlots: make(chan struct{}, (runtime.GOMAXPROCS(0)+3)/4),
	}
	err := d.checkIdentity()
	for _, name := range []string{logDirectoryName, stateDirectoryName} {
		if err == nil {
			err = createDirectory(fileSystem, d.getPath(name))
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", options.Directory, err), lock.Close())
	}
	d.blockCache, d.fileCache = pebble.NewCache(blockCacheSize*int64(options.MemoryPercent)/100), pebble.NewFileCache(2, maxOpenTables)
	return d, nil
}

func (d *Directory) getPath(names ...string) string {
	return filepath.Join(d.options.Directory, filepath.Join(names...))
}

func (d *Directory) checkIdentity() error {
	expected := identityFile{formatVersion, d.options.Identity.ClusterID, d.options.Identity.NodeName}
	file, err := d.fileSystem.Open(d.getPath(identityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return d.initialize(expected)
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
	return nil
}

func (d *Directory) initialize(identity identityFile) error {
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
	contents, err := json.Marshal(identity)
	if err != nil {
		return err
	}
	if err := d.ReplaceFile(identityFileName, append(contents, '\n')); err != nil {
		return err
	}
	if err := syncDirectory(d.fileSystem, d.getPath("..")); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// ReplaceFile atomically and durably creates or replaces a file at the top level of the directory.
// Calls with the same name must not overlap.
func (d *Directory) ReplaceFile(name string, contents []byte) error {
	path := d.getPath(name)
	if err := writeFile(d.fileSystem, path+".tmp", bytes.NewReader(contents)); err != nil {
		return err
	}
	if err := d.fileSystem.Rename(path+".tmp", path); err != nil {
		return err
	}
	return syncDirectory(d.fileSystem, d.options.Directory)
}

// GetLogDirectory returns the existing directory for the write-ahead log's segments.
func (d *Directory) GetLogDirectory() string { return d.getPath(logDirectoryName) }

// OpenStore opens or creates a group's store. A corrupt store is moved aside and opens empty. onCheckpoint, which may be
// nil, is called from a background goroutine after each checkpoint becomes durable.
func (d *Directory) OpenStore(groupName string, onCheckpoint func()) (*Store, error) {
	d.storesMutex.Lock()
	defer d.storesMutex.Unlock()
	switch {
	case !isPlainFileName(groupName):
		return nil, fmt.Errorf("group name %q is not a valid file name", groupName)
	case d.stores == nil:
		return nil, errClosed
	case d.stores[groupName] != nil:
		return nil, fmt.Errorf("the store of group %q is already open", groupName)
	}
	s := &Store{directory: d, path: d.getPath(stateDirectoryName, groupName), onCheckpoint: onCheckpoint}
	err := s.open()
	if err != nil && isCorruptAtOpen(err) {
		d.options.Logger.Error("setting a damaged store aside until a peer supplies a replacement", "group", groupName, "error", err)
		if err = d.moveAside(groupName); err == nil {
			err = s.open()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open the store %s: %w", s.path, err)
	}
	d.stores[groupName] = s
	return s, nil
}

func isPlainFileName(name string) bool {
	return filepath.IsLocal(name) && filepath.Base(name) == name && name != "."
}

// moveAside keeps earlier damaged stores too, since any of them can hold the last copy of a row.
func (d *Directory) moveAside(groupName string) error {
	destination := d.getPath(corruptDirectoryName, groupName)
	if err := createDirectory(d.fileSystem, filepath.Dir(destination)); err != nil {
		return err
	}
	names, err := d.fileSystem.List(filepath.Dir(destination))
	if err != nil {
		return err
	}
	for number := 2; slices.Contains(names, filepath.Base(destination)); number++ {
		destination = d.getPath(corruptDirectoryName, fmt.Sprintf("%s.%d", groupName, number))
	}
	if err := d.fileSystem.Rename(d.getPath(stateDirectoryName, groupName), destination); err != nil {
		return err
	}
	return syncDirectory(d.fileSystem, d.getPath(stateDirectoryName))
}

// markCorrupt makes the next OpenStore replace the store that contains the database at path.
func (d *Directory) markCorrupt(path string) {
	err := writeFile(d.fileSystem, filepath.Join(path, corruptFileName), bytes.NewReader(nil))
	if err = errors.Join(err, syncDirectory(d.fileSystem, path)); err != nil {
		d.options.Logger.Error("cannot mark the store as corrupt", "path", path, "error", err)
	}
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

// Close closes the stores and releases the lock. It completes a checkpoint in progress unless that fails, and drops the
// unsaved writes. Only WriteSnapshot and ReadSnapshot may run concurrently with it.
func (d *Directory) Close() error {
	d.storesMutex.Lock()
	defer d.storesMutex.Unlock()
	if d.stores == nil {
		return nil
	}
	var errs []error
	for _, s := range d.stores {
		errs = append(errs, s.close())
	}
	d.stores = nil
	d.sorter.free()
	d.blockCache.Unref()
	d.fileCache.Unref()
	return errors.Join(append(errs, d.lock.Close())...)
}
