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

// snapshotHeader starts each round. One with a FileCount of 0 ends the stream.
type snapshotHeader struct {
	Magic              [8]byte
	Version, FileCount uint32
}

// snapshotFileHeader precedes a file's name, its contents, and the CRC-32C of both.
type snapshotFileHeader struct {
	NameSize uint8
	Size     int64
}

const (
	// unchangedFileSize marks an sstable whose contents an earlier round had.
	unchangedFileSize = -1
	// maxSnapshotRoundCount ends a transfer that is slower than the store's writes.
	maxSnapshotRoundCount = 16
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

// snapshotWriter is the state of one transfer.
type snapshotWriter struct {
	*bufio.Writer
	store      *Store
	source     *database
	sentTables map[string]bool
	sentSize   int64
}

// WriteSnapshot streams a durable checkpoint that is recent when the stream ends. Any goroutine may call it.
//
// The receiver continues from the leader's log, which a long transfer outlasts. So each round sends the latest checkpoint
// without the sstables that earlier rounds had, until a round is short.
func (s *Store) WriteSnapshot(ctx context.Context, destination io.Writer) error {
	w := &snapshotWriter{Writer: bufio.NewWriterSize(contextWriter{ctx, destination}, writeBufferSize), store: s, sentTables: map[string]bool{}}
	for range maxSnapshotRoundCount {
		w.sentSize = 0
		if err := w.writeRound(ctx); err != nil {
			return err
		}
		if w.sentSize <= s.directory.budget.lastRoundSize {
			break
		}
	}
	return errors.Join(w.writeHeader(0), w.Flush())
}

func (w *snapshotWriter) writeHeader(fileCount int) error {
	return binary.Write(w, binary.BigEndian, snapshotHeader{snapshotMagic, formatVersion, uint32(fileCount)})
}

func (w *snapshotWriter) writeRound(ctx context.Context) error {
	path := w.store.newTransferPath("outgoing")
	defer w.store.removeTree(path)
	// The hard links outlive compactions, InstallSnapshot and Close.
	err := w.store.useDatabase(func(db *database) error {
		if db != w.source { // The names of sstables are unique only within one database.
			w.source = db
			clear(w.sentTables)
		}
		return db.pebble.Checkpoint(path)
	})
	if errors.Is(err, errClosed) && w.source != nil {
		return nil // The previous round is a complete snapshot.
	}
	if err != nil {
		return fmt.Errorf("link the snapshot's files: %w", err)
	}
	names, err := w.store.directory.fileSystem.List(path)
	if err != nil {
		return err
	}
	if err := w.writeHeader(len(names)); err != nil {
		return err
	}
	for _, name := range names {
		if err := w.writeFile(ctx, filepath.Join(path, name)); err != nil {
			return fmt.Errorf("send snapshot file %s: %w", name, err)
		}
	}
	return w.Flush()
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

func (w *snapshotWriter) writeFile(ctx context.Context, path string) error {
	name := filepath.Base(path)
	if w.sentTables[name] {
		return w.writeContents(name, unchangedFileSize, nil)
	}
	if strings.HasSuffix(name, tableSuffix) {
		if err := w.source.validateTable(ctx, path); err != nil {
			return err
		}
		w.sentTables[name] = true
	}
	file, err := w.store.directory.fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	w.sentSize += info.Size()
	return w.writeContents(name, info.Size(), file)
}

func (w *snapshotWriter) writeContents(name string, size int64, file io.Reader) error {
	if err := binary.Write(w, binary.BigEndian, snapshotFileHeader{uint8(len(name)), size}); err != nil {
		return err
	}
	contents, checksum := io.MultiReader(strings.NewReader(name), file), crc32.New(castagnoli)
	if _, err := io.CopyN(io.MultiWriter(w, checksum), contents, int64(len(name))+max(size, 0)); err != nil {
		return err
	}
	return binary.Write(w, binary.BigEndian, checksum.Sum32())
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
