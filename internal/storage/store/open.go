package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/format1"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// open reads the latest valid manifest. It needs no free space.
func (t *tree) open() error {
	t.commitMutex.Lock()
	defer t.commitMutex.Unlock()
	if err := t.listEntries(); err != nil {
		return err
	}
	latest, damage, err := t.readManifests()
	if err != nil {
		return err
	}
	isNew := !slices.ContainsFunc(t.unlistedNames, func(name string) bool { return !strings.HasSuffix(name, ".tmp") })
	if latest.sequence > 0 {
		if err := t.openFiles(latest); err != nil {
			return err
		}
		t.removeUnlistedEntries()
	}
	if latest.sequence == 1 && errors.Is(damage, fs.ErrNotExist) { // A process ended between the first two copies.
		damage = t.completeFirstManifests(latest)
	}
	if name := format1.FindDatabase(t.unlistedNames); name != "" && !hasManifest(t.unlistedNames) && latest.sequence == 0 {
		damage = fmt.Errorf("the first release's store %s is damaged, so it was not migrated; the node's log has the cause", filepath.Join(t.path, name))
	}
	if damage != nil && !isNew {
		t.reportManifestDamage(damage)
	}
	t.startMaintenance()
	t.startTask(t.prefetchMutableTables)
	t.startTask(func() { t.repeatVerification(t.verifyDirectory) })
	t.startTask(func() { t.repeatVerification(t.verifyFiles) })
	return nil
}

// completeFirstManifests writes both copies of first with the same sequence, so that the next start recognizes another interruption.
func (t *tree) completeFirstManifests(first manifest) error {
	t.manifestSequence = 0
	err := t.writeManifests(&t.durable.contents)
	if len(first.files) == 0 && first.checkpoint.Index == 0 && first.checkpoint.Metadata == nil {
		return nil // After an error the store is still new, and initializeManifests repeats the write.
	}
	t.manifestSequence = first.sequence
	return err
}

func (t *tree) listEntries() (err error) {
	t.unlistedNames, err = t.directory.fileSystem.List(t.path)
	for _, name := range t.unlistedNames {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, fileSuffix), 10, 63); err == nil {
			t.lastFileNumber.Store(max(t.lastFileNumber.Load(), number))
		}
	}
	return err
}

// readManifests returns the latest valid copy, or the zero manifest, and the damage of any other.
func (t *tree) readManifests() (latest manifest, damage, err error) {
	for _, name := range manifestNames {
		m, err := t.readManifest(name)
		switch {
		case sstable.IsDamage(err):
			damage = err
		case err != nil:
			return latest, nil, err
		case m.sequence > latest.sequence:
			latest = m
		}
	}
	return latest, damage, nil
}

func (t *tree) openFiles(m manifest) error {
	// A process can have ended between renaming the manifest and syncing the directory.
	if err := syncDirectory(t.directory.fileSystem, t.path); err != nil {
		return err
	}
	var files []*file
	defer func() { releaseFiles(files) }()
	isListed := map[string]bool{}
	for _, info := range m.files {
		f, err := t.openFile(info)
		if err != nil {
			t.cancel() // Releasing the files must not delete them.
			return err
		}
		files = append(files, f)
		isListed[info.getName()] = true
		t.lastFileNumber.Store(max(t.lastFileNumber.Load(), info.number))
	}
	t.unlistedNames = slices.DeleteFunc(t.unlistedNames, func(name string) bool { return isListed[name] })
	c := contents{checkpoint: m.checkpoint}
	c.addFiles(files)
	t.manifestSequence = m.sequence
	t.replaceVersion(&t.current, newVersion(c))
	t.replaceVersion(&t.durable, t.current.retain())
	return nil
}

func (t *tree) removeUnlistedEntries() {
	for _, name := range t.unlistedNames {
		if !slices.Contains(manifestNames, name) {
			t.removeEntry(name)
		}
	}
	t.unlistedNames = nil
}

// initializeManifests precedes a new store's first file, so that files without a manifest always mean damage.
func (t *tree) initializeManifests() error {
	t.commitMutex.Lock()
	defer t.commitMutex.Unlock()
	if t.manifestSequence > 0 || t.manifestDamage.Load() != nil || t.isBuilding || t.ctx.Err() != nil {
		return nil
	}
	return t.writeManifests(&contents{})
}

// prefetchMutableTables replaces the random reads that would follow a reboot by sequential ones.
func (t *tree) prefetchMutableTables() {
	remainingSize := 2 * int64(t.directory.budget.rowCacheSize)
	t.visitFiles(func(f *file) {
		if f.table.GetKind() == state.MutableKind && f.Size <= remainingSize {
			remainingSize -= f.Size
			_ = f.Prefetch(nil) // Nothing cancels it.
		}
	})
}
