package storage

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"heathmoor.example/checkoutdb/internal/state"
)

// docs/storage.md describes the stream. Its integers are big-endian.
var (
	snapshotMagic = [8]byte([]byte("CKDB-SNP"))
	castagnoli    = crc32.MakeTable(crc32.Castagnoli)
	// snapshotFilePattern matches the files of a Pebble checkpoint.
	snapshotFilePattern = regexp.MustCompile(`^(\d+\.(sst|log)|MANIFEST-\d+|OPTIONS-\d+|marker\.[a-z-]+\.\d+\.[A-Z0-9-]+)$`)
)

type snapshotHeader struct {
	Magic              [8]byte
	Version, FileCount uint32
}

// snapshotFileHeader precedes a file's name, its contents, and the CRC-32C of both.
type snapshotFileHeader struct {
	NameSize uint8
	Size     int64
}

// stagedSnapshot is a complete, synced database in the store's directory.
type stagedSnapshot struct {
	store *Store
	path  string
	index uint64
}

func (s *stagedSnapshot) GetIndex() uint64 { return s.index }

func (s *stagedSnapshot) Discard() { s.store.removeTree(s.path) }

func (s *Store) removeTree(path string) {
	if err := s.directory.fileSystem.RemoveAll(path); err != nil {
		s.directory.options.Logger.Warn("cannot remove obsolete files before the next start", "path", path, "error", err)
	}
}

func (s *Store) newTransferPath(prefix string) string {
	return filepath.Join(s.path, fmt.Sprintf("%s-%d", prefix, s.transferCount.Add(1)))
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

// WriteSnapshot streams the last durable checkpoint. Any goroutine may call it.
func (s *Store) WriteSnapshot(ctx context.Context, w io.Writer) error {
	path := s.newTransferPath("outgoing")
	defer s.removeTree(path)
	// The hard links outlive compactions, InstallSnapshot and Close.
	var source *database
	if err := s.useDatabase(func(db *database) error { source = db; return db.pebble.Checkpoint(path) }); err != nil {
		return fmt.Errorf("link the snapshot's files: %w", err)
	}
	names, err := s.directory.fileSystem.List(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(contextWriter{ctx, w}, writeBufferSize)
	if err := binary.Write(writer, binary.BigEndian, snapshotHeader{snapshotMagic, formatVersion, uint32(len(names))}); err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasSuffix(name, tableSuffix) {
			err = source.validateTable(ctx, filepath.Join(path, name))
		}
		if err == nil {
			err = s.writeSnapshotFile(writer, filepath.Join(path, name))
		}
		if err != nil {
			return fmt.Errorf("send snapshot file %s: %w", name, err)
		}
	}
	return writer.Flush()
}

// validateTable keeps a corrupt block from spreading to another replica.
func (d *database) validateTable(ctx context.Context, path string) error {
	file, err := d.directory.fileSystem.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, d.options.MakeReaderOptions())
	if err != nil {
		err = errors.Join(err, readable.Close())
	} else {
		err = errors.Join(reader.ValidateBlockChecksums(), reader.Close())
	}
	if pebble.IsCorruptionError(err) {
		d.reportCorruption(err)
	}
	return err
}

func (s *Store) writeSnapshotFile(writer io.Writer, path string) error {
	file, err := s.directory.fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	name, checksum := filepath.Base(path), crc32.New(castagnoli)
	if err := binary.Write(writer, binary.BigEndian, snapshotFileHeader{uint8(len(name)), info.Size()}); err != nil {
		return err
	}
	contents := io.MultiReader(strings.NewReader(name), file)
	if _, err := io.CopyN(io.MultiWriter(writer, checksum), contents, int64(len(name))+info.Size()); err != nil {
		return err
	}
	return binary.Write(writer, binary.BigEndian, checksum.Sum32())
}

type contextWriter struct {
	ctx    context.Context
	writer io.Writer
}

func (w contextWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.writer.Write(data)
}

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
			snapshot.index = checkpoint.Index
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
	var header snapshotHeader
	if err := binary.Read(reader, binary.BigEndian, &header); err != nil {
		return err
	}
	if header.Magic != snapshotMagic || header.Version != formatVersion {
		return fmt.Errorf("magic %q and version %d, expected %q and %d", header.Magic[:], header.Version, snapshotMagic[:], formatVersion)
	}
	if err := s.useDatabase(func(*database) error { return s.directory.fileSystem.MkdirAll(path, 0o700) }); err != nil {
		return err
	}
	for range header.FileCount {
		if err := s.readSnapshotFile(reader, path); err != nil {
			return err
		}
	}
	return syncDirectory(s.directory.fileSystem, path)
}

func (s *Store) readSnapshotFile(reader io.Reader, directory string) error {
	var header snapshotFileHeader
	if err := binary.Read(reader, binary.BigEndian, &header); err != nil {
		return err
	}
	checksum := crc32.New(castagnoli)
	checkedReader, name := io.TeeReader(reader, checksum), make([]byte, header.NameSize)
	if _, err := io.ReadFull(checkedReader, name); err != nil {
		return err
	}
	if !snapshotFilePattern.Match(name) || header.Size < 0 {
		return fmt.Errorf("invalid file name %q or size %d", name, header.Size)
	}
	if err := writeFile(s.directory.fileSystem, filepath.Join(directory, string(name)), io.LimitReader(checkedReader, header.Size)); err != nil {
		return err
	}
	var expected uint32
	if err := binary.Read(reader, binary.BigEndian, &expected); err != nil {
		return err
	}
	if checksum.Sum32() != expected {
		return fmt.Errorf("file %s has checksum %08x, expected %08x", name, checksum.Sum32(), expected)
	}
	return nil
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
