package store

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// A store whose repair keeps failing sends its damaged files as they are, so that a member can rejoin with all other rows.
// The receiver's own store can have the last copy of a row that they lack. If the sender's repair can use that copy,
// the receiver refuses the snapshot until it has. An outdated copy helps only a salvage, and is kept beside the stores.

// protectLastCopies returns an error unless the installation of snapshot destroys no row that only s has.
func (s *Store) protectLastCopies(snapshot *stagedSnapshot) error {
	if !slices.ContainsFunc(snapshot.files, func(f *file) bool { return f.GetDamage() != nil }) {
		return nil
	}
	own, err := s.acquireVersion(&s.current)
	if err != nil {
		return err
	}
	defer own.release()
	if getAppliedIndex := s.getAppliedIndex.Load(); getAppliedIndex != nil && (*getAppliedIndex)() > own.checkpoint.Index {
		return fmt.Errorf("%w to be compared with the sender's damaged files", ErrCheckpointTooOld)
	}
	hasOutdatedCopy := false
	for i, f := range snapshot.files {
		if f.GetDamage() == nil {
			continue
		}
		lost, newerFiles := f.Salvage().LostRanges, snapshot.files[i+1:]
		request := repairRequest{table: f.table, baseIndex: f.baseIndex, minIndex: f.lastIndex, maxIndex: snapshot.checkpoint.Index}
		if files, _, err := selectRepairFiles(own, &request); err == nil && hasOtherRow(own, files, lost, newerFiles) {
			return fmt.Errorf("the sender has yet to repair its %s from this replica, which has rows that it lacks", f.table.GetSpec().Name)
		}
		hasOutdatedCopy = hasOutdatedCopy || hasOtherRow(own, own.files[f.table], lost, newerFiles)
	}
	if hasOutdatedCopy {
		return s.keepReplacedStore()
	}
	return nil
}

// hasOtherRow reports whether files, which are of one table of v, have a readable key in ranges that none of others has.
func hasOtherRow(v *version, files []*file, ranges []sstable.KeyRange, others []*file) (hasRow bool) {
	if len(files) == 0 {
		return false
	}
	table, r := files[0].table, &reader{version: new(version), onWork: ignoreWork}
	r.version.ranges[table] = v.newRangeIndex(files)
	var cursor sstable.Cursor
	for _, keys := range ranges {
		err := r.scanReadable(table, keys.First, func(key, _ []byte) bool {
			if bytes.Compare(key, keys.Last) > 0 {
				return false
			}
			hasRow = !slices.ContainsFunc(others, func(f *file) bool {
				if f.table != table {
					return false
				}
				isValid, _ := cursor.Seek(f.File, key) // A damaged file does not have it.
				return isValid && bytes.Equal(cursor.Key, key)
			})
			return !hasRow
		}, func(error) {})
		if hasRow || err != nil {
			return true
		}
	}
	return false
}

// keepReplacedStore links the durable checkpoint into a directory that nothing reads or removes.
func (t *tree) keepReplacedStore() error {
	v, err := t.acquireVersion(&t.durable)
	if err != nil {
		return err
	}
	defer v.release()
	fileSystem := t.directory.fileSystem
	path := t.directory.getPath(fmt.Sprintf("%s.replaced-%d", filepath.Base(t.path), v.checkpoint.Index))
	if err := errors.Join(fileSystem.RemoveAll(path), createDirectory(fileSystem, path)); err != nil {
		return err
	}
	for _, f := range v.listFiles() {
		if err := fileSystem.Link(t.getFilePath(&f.fileInfo), filepath.Join(path, f.getName())); err != nil && f.GetDamage() == nil {
			return err
		}
	}
	for _, name := range manifestNames {
		if err := writeFile(fileSystem, filepath.Join(path, name), bytes.NewReader(encodeManifest(1, &v.contents))); err != nil {
			return err
		}
	}
	t.directory.options.Logger.Warn("keeping the store that a snapshot replaces, because it has earlier values of rows that no member can read; "+
		"delete it when those are no longer needed", "path", path)
	return syncDirectory(fileSystem, path)
}
