package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/format1"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// maxOfflineFileCount bounds the sstables that an OfflineDirectory keeps open.
const maxOfflineFileCount = 256

// OfflineDirectory reads the data directory of a stopped node, and changes nothing in it. No node can start there until Close.
type OfflineDirectory struct {
	directory *Directory
}

// OpenOffline fails with ErrInUse while a node runs in the directory at path.
func OpenOffline(path string) (*OfflineDirectory, error) {
	lock, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(lock.Fd()), unix.LOCK_SH|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrInUse
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), lock.Close())
	}
	handles := sstable.NewHandleCache(vfs.Default, maxOfflineFileCount)
	return &OfflineDirectory{&Directory{options: Options{Directory: path}, fileSystem: vfs.Default, lock: lock, handles: handles}}, nil
}

// Close releases the lock.
func (o *OfflineDirectory) Close() error { return o.directory.lock.Close() }

// GetLogDirectory returns the directory of the write-ahead log's segments.
func (o *OfflineDirectory) GetLogDirectory() string { return o.directory.GetLogDirectory() }

// HasStore reports whether the directory has the subdirectory of a group.
func (o *OfflineDirectory) HasStore(groupName string) bool {
	_, err := os.Stat(o.directory.getPath(stateDirectoryName, groupName))
	return !errors.Is(err, fs.ErrNotExist)
}

// ListStoreNames returns the names of the groups for which HasStore is true.
func (o *OfflineDirectory) ListStoreNames() (names []string) {
	entries, _ := os.ReadDir(o.directory.getPath(stateDirectoryName)) // OpenStore reports an unreadable directory.
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// ReadIdentity fails with ErrNewerFormat if this release cannot read the directory.
func (o *OfflineDirectory) ReadIdentity() (Identity, error) {
	path := o.directory.getPath(identityFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return Identity{}, err
	}
	var stored identityFile
	switch err := json.Unmarshal(content, &stored); {
	case stored.FormatVersion > formatVersion:
		return Identity{}, fmt.Errorf("%s: %w: version %d, but this release reads up to %d", path, ErrNewerFormat, stored.FormatVersion, formatVersion)
	case err != nil:
		return Identity{}, fmt.Errorf("%s: %w", path, err)
	}
	return Identity{stored.ClusterID, stored.NodeName}, nil
}

// OfflineStore is a group's last checkpoint. One goroutine uses it.
type OfflineStore struct {
	// Damage is set if the group has files but no readable checkpoint. The store is then empty.
	Damage error
	// lookups and scans are separate, so that a scan's visit function can call Get.
	lookups, scans reader
}

// OpenStore reads a group's manifest. It converts a store of format version 1 into a data directory at scratchPath, which the caller removes.
func (o *OfflineDirectory) OpenStore(ctx context.Context, groupName string, convert ConvertFunc, scratchPath string) (*OfflineStore, error) {
	path := o.directory.getPath(stateDirectoryName, groupName)
	names, err := o.directory.fileSystem.List(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if databaseName := format1.FindDatabase(names); databaseName != "" && !hasManifest(names) {
		err := convertToScratch(ctx, filepath.Join(path, databaseName), groupName, convert, scratchPath)
		if errors.Is(err, format1.ErrDamaged) {
			return newOfflineStore(contents{}, err), nil
		} else if err != nil {
			return nil, err
		}
		path = filepath.Join(scratchPath, stateDirectoryName, groupName)
	}
	t := &tree{directory: o.directory, path: path}
	latest, damage, err := t.readManifests()
	if err != nil {
		return nil, err
	}
	if latest.sequence > 0 || !hasStoreFiles(names) {
		damage = nil
	}
	c := contents{checkpoint: latest.checkpoint}
	for _, info := range latest.files {
		table, err := t.openTable(&info, func() {})
		if err != nil {
			return nil, errors.Join(err, newOfflineStore(c, nil).Close())
		}
		c.addFiles([]*file{{fileInfo: info, File: table}})
	}
	return newOfflineStore(c, damage), nil
}

func hasStoreFiles(names []string) bool {
	for _, name := range names {
		if filepath.Ext(name) == fileSuffix {
			return true
		}
	}
	return false
}

func newOfflineStore(c contents, damage error) *OfflineStore {
	v := newVersion(c)
	return &OfflineStore{
		Damage:  damage,
		lookups: reader{version: v, mode: sstable.Blocking, onWork: ignoreWork},
		scans:   reader{version: v, mode: sstable.Blocking, onWork: ignoreWork},
	}
}

func convertToScratch(ctx context.Context, databasePath, groupName string, convert ConvertFunc, scratchPath string) error {
	scratch, err := OpenDirectory(Options{Directory: scratchPath, GroupCount: 1})
	if err != nil {
		return err
	}
	err = scratch.BuildStore(ctx, groupName, func(put state.PutFunc) (checkpoint state.Checkpoint, err error) {
		old, err := format1.Open(unlockedFileSystem{vfs.Default}, databasePath, abandonOnError)
		if err != nil {
			return checkpoint, err
		}
		defer old.Close()
		checkpoint = old.ReadCheckpoint()
		checkpoint.Metadata, err = convert(old, checkpoint.Metadata, put)
		return checkpoint, err
	})
	return errors.Join(err, scratch.Close())
}

// unlockedFileSystem keeps Pebble from rewriting its lock file. The data directory's lock covers the database.
type unlockedFileSystem struct{ vfs.FS }

func (unlockedFileSystem) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// Close closes the sstables.
func (s *OfflineStore) Close() (err error) {
	for _, f := range s.scans.version.listFiles() {
		err = errors.Join(err, f.Close())
	}
	return err
}

// GetCheckpoint returns the zero value for an empty store.
func (s *OfflineStore) GetCheckpoint() state.Checkpoint { return s.scans.version.checkpoint }

// FindLastWrite returns an index after which no entry of the checkpoint has written a row.
func (s *OfflineStore) FindLastWrite() (index uint64) {
	for _, f := range s.scans.version.listFiles() {
		index = max(index, f.lastIndex)
	}
	return index
}

// Get fails if a damaged file may have key. value is valid until the next call.
func (s *OfflineStore) Get(table state.Table, key []byte) (value []byte, isFound bool, err error) {
	return s.lookups.getStored(table, key)
}

// ScanIntact is state.Reader's Scan, but skips the keys that a damaged block may have, and passes each such damage to onDamage.
func (s *OfflineStore) ScanIntact(table state.Table, start []byte, visit func(key, value []byte) bool, onDamage func(error)) error {
	return s.scans.scanReadable(table, start, visit, onDamage)
}
