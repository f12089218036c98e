package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// stagedSnapshot is a complete, synced database in the store's directory.
type stagedSnapshot struct {
	store       *Store
	path        string
	index, term uint64
}

func (s *stagedSnapshot) GetIndex() uint64 { return s.index }

func (s *stagedSnapshot) GetTerm() uint64 { return s.term }

func (s *stagedSnapshot) Discard() { s.store.removeTree(s.path) }

// ReadSnapshot stages a stream from WriteSnapshot, and reads nothing beyond its end. Any goroutine may call it.
func (s *Store) ReadSnapshot(r io.Reader) (state.Snapshot, error) {
	snapshot := &stagedSnapshot{store: s, path: s.newTransferPath("incoming")}
	err := s.readSnapshotFiles(r, snapshot.path)
	if err == nil {
		// The read lock keeps the shared caches open.
		err = s.useDatabase(func(*database) error {
			db, checkpoint, err := s.directory.openDatabase(snapshot.path, true)
			if err != nil {
				return err
			}
			snapshot.index, snapshot.term = checkpoint.Index, checkpoint.Term
			return db.close()
		})
	}
	if err != nil {
		snapshot.Discard()
		return nil, fmt.Errorf("receive a snapshot: %w", err)
	}
	return snapshot, nil
}

func (s *Store) readSnapshotFiles(reader io.Reader, path string) error {
	for {
		var header snapshotHeader
		if err := binary.Read(reader, binary.BigEndian, &header); err != nil {
			return err
		}
		if header.Magic != snapshotMagic || header.Version != formatVersion {
			return fmt.Errorf("magic %q and version %d, expected %q and %d", header.Magic[:], header.Version, snapshotMagic[:], formatVersion)
		}
		if header.FileCount == 0 {
			return syncDirectory(s.directory.fileSystem, path)
		}
		if err := s.readSnapshotRound(reader, path, header.FileCount); err != nil {
			return err
		}
	}
}

// readSnapshotRound leaves exactly the round's files in path.
func (s *Store) readSnapshotRound(reader io.Reader, path string, fileCount uint32) error {
	fileSystem := s.directory.fileSystem
	if err := s.useDatabase(func(*database) error { return fileSystem.MkdirAll(path, 0o700) }); err != nil {
		return err
	}
	isListed := map[string]bool{}
	for range fileCount {
		name, err := s.readSnapshotFile(reader, path)
		if err != nil {
			return err
		}
		isListed[name] = true
	}
	names, err := fileSystem.List(path)
	for _, name := range names {
		if err == nil && !isListed[name] {
			err = fileSystem.Remove(filepath.Join(path, name))
		}
	}
	return err
}

func (s *Store) readSnapshotFile(reader io.Reader, directory string) (fileName string, err error) {
	var header snapshotFileHeader
	if err := binary.Read(reader, binary.BigEndian, &header); err != nil {
		return "", err
	}
	checksum := crc32.New(castagnoli)
	checkedReader, name := io.TeeReader(reader, checksum), make([]byte, header.NameSize)
	if _, err := io.ReadFull(checkedReader, name); err != nil {
		return "", err
	}
	if !snapshotFilePattern.Match(name) || header.Size < unchangedFileSize {
		return "", fmt.Errorf("invalid file name %q or size %d", name, header.Size)
	}
	if path := filepath.Join(directory, string(name)); header.Size == unchangedFileSize {
		_, err = s.directory.fileSystem.Stat(path)
	} else {
		err = writeFile(s.directory.fileSystem, path, io.LimitReader(checkedReader, header.Size))
	}
	if err != nil {
		return "", err
	}
	var expected uint32
	if err := binary.Read(reader, binary.BigEndian, &expected); err != nil {
		return "", err
	}
	if checksum.Sum32() != expected {
		return "", fmt.Errorf("file %s has checksum %08x, expected %08x", name, checksum.Sum32(), expected)
	}
	return string(name), nil
}
