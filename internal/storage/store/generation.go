package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// A store's directory holds its database as generationPrefix plus a number. Any other entry is a leftover.
const generationPrefix = "db-"

func (s *Store) getGenerationPath(generation uint64) string {
	return filepath.Join(s.path, generationPrefix+strconv.FormatUint(generation, 10))
}

func (s *Store) open() error {
	fileSystem := s.directory.fileSystem
	if err := createDirectory(fileSystem, s.path); err != nil {
		return err
	}
	names, err := fileSystem.List(s.path)
	if err != nil {
		return err
	}
	s.generation = 1
	for _, name := range names {
		if number, isGeneration := strings.CutPrefix(name, generationPrefix); isGeneration {
			generation, _ := strconv.ParseUint(number, 10, 63) // An invalid name is a leftover.
			s.generation = max(s.generation, generation)
		}
	}
	path := s.getGenerationPath(s.generation)
	// The rename that installed this generation must be durable before the previous one is removed.
	if err := createDirectory(fileSystem, path); err != nil {
		return err
	}
	for _, name := range names {
		if name != filepath.Base(path) {
			if err := fileSystem.RemoveAll(filepath.Join(s.path, name)); err != nil {
				return err
			}
		}
	}
	if _, err := fileSystem.Stat(filepath.Join(path, corruptFileName)); err == nil {
		return errors.New("an earlier run found corruption")
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.openGeneration()
}

// openGeneration makes s.generation the store's contents. The caller disposes of the previous contents.
func (s *Store) openGeneration() error {
	db, checkpoint, err := s.directory.openDatabase(s.getGenerationPath(s.generation), false)
	if err != nil {
		return err
	}
	rows := newRowCache(s.directory.budget.rowCacheSize)
	if rows.isComplete, err = db.isRangeEmpty(getTableBounds(state.Rows)); err == nil {
		err = db.initializeFilters()
	}
	if err != nil {
		return errors.Join(err, db.close())
	}
	db.isServing.Store(true)
	if !rows.isComplete {
		db.tasks.Go(func() { db.preloadRows(s.directory.budget.rowCacheSize) })
	}
	s.databaseMutex.Lock()
	s.database = db
	s.databaseMutex.Unlock()
	s.monitoredDatabase.Store(db)
	s.checkpoint, s.save = checkpoint, nil
	s.active, s.frozen, s.activeSize = new(writeBuffer), new(writeBuffer), 0
	s.setRowCache(rows)
	s.drawBufferJitter()
	for table := range s.cursors {
		s.cursors[table] = cursor{database: db, table: state.Table(table)}
	}
	return nil
}

// detachContents returns a function that closes the current database and frees its buffers.
func (s *Store) detachContents() (closeContents func() error) {
	s.closeCursors()
	s.loader.files.close()
	db, rows, active, frozen := s.database, s.rows, s.active, s.frozen
	s.rows, s.active, s.frozen = nil, nil, nil
	return func() error {
		err := db.close()
		rows.free()
		active.reset(false)
		frozen.reset(false)
		return err
	}
}

func (s *Store) close() error {
	closeContents := s.detachContents()
	s.database.isServing.Store(false)
	s.database.startClose() // A snapshot goroutine with the read lock can be waiting for a blocked manifest write.
	s.databaseMutex.Lock()
	s.database = nil
	s.databaseMutex.Unlock()
	s.retirements.Wait()
	return closeContents()
}

// useDatabase calls use with the current database, which stays open until use returns.
func (s *Store) useDatabase(use func(db *database) error) error {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if s.database == nil {
		return errClosed
	}
	return use(s.database)
}

// InstallSnapshot implements state.Store. The commit point is the rename of the staged database to the next generation.
func (s *Store) InstallSnapshot(snapshot state.Snapshot) {
	staged, isStaged := snapshot.(*stagedSnapshot)
	if !isStaged || staged.store != s {
		panic("storage: InstallSnapshot received a snapshot that this store did not stage")
	}
	previous, closePrevious := s.database, s.detachContents()
	previous.isServing.Store(false)
	s.generation++
	fileSystem := s.directory.fileSystem
	for _, step := range []func() error{
		func() error { return fileSystem.Rename(staged.path, s.getGenerationPath(s.generation)) },
		func() error { return syncDirectory(fileSystem, s.path) },
		s.openGeneration,
	} {
		err := previous.retryOperation("install a snapshot", func() error {
			err := step()
			if err != nil && isCorruptAtOpen(err) {
				s.directory.restartNode(err) // The next open decides which generation is usable.
			}
			return err
		})
		if err != nil {
			panic(err) // The store was closed during the call.
		}
	}
	previous.startClose()
	previous.isAborted.Store(true)
	s.retirements.Go(func() {
		if err := closePrevious(); err != nil {
			s.directory.options.Logger.Warn("cannot close the replaced database", "path", previous.path, "error", err)
		}
		s.removeTree(previous.path)
	})
}

func (s *Store) removeTree(path string) {
	if err := s.directory.fileSystem.RemoveAll(path); err != nil {
		s.directory.options.Logger.Warn("cannot remove obsolete files before the next start", "path", path, "error", err)
	}
}
