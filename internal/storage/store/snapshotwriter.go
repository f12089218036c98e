package store

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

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
