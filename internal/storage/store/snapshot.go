package store

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// A snapshot stream is a series of rounds and an empty frame. A round is a frame with a manifest, and then the contents
// of its files that the previous round lacked. The receiver continues from the leader's log, which a long transfer
// outlasts. So each round has the latest checkpoint, until a round is short.
const (
	// maxSnapshotRoundCount ends a transfer that is slower than the store's writes.
	maxSnapshotRoundCount = 16
	streamBufferSize      = 256 << 10
)

// transferKind is what a snapshot stream has of a file; see damagedsnapshot.go.
type transferKind uint8

const (
	intactTransfer transferKind = iota
	// damagedTransfer has zeros for the file's damaged parts.
	damagedTransfer
	// omittedTransfer has nothing, because no row of the file is readable.
	omittedTransfer
)

// WriteSnapshot streams a durable checkpoint that is recent when the stream ends. It checks every byte that it sends.
// It includes damaged files only while their repair is failing.
func (t *tree) WriteSnapshot(ctx context.Context, destination io.Writer) error {
	return t.writeSnapshot(ctx, destination, t.allowsSecondVersion() && t.IsRepairFailing())
}

// WriteIntactSnapshot is WriteSnapshot for a receiver that can catch up without it, and so must not exchange its damage for this store's.
func (t *tree) WriteIntactSnapshot(ctx context.Context, destination io.Writer) error {
	return t.writeSnapshot(ctx, destination, false)
}

func (t *tree) writeSnapshot(ctx context.Context, destination io.Writer, allowsDamage bool) error {
	w := &snapshotWriter{Writer: bufio.NewWriterSize(destination, streamBufferSize), tree: t, allowsDamage: allowsDamage}
	firstIndex, _ := t.GetDurablePosition()
	for round := range maxSnapshotRoundCount {
		sentSize, err := w.writeRound(ctx)
		if err != nil {
			return err
		}
		// The first checkpoint can be old, and the leader discards its log at the next one.
		index, _ := t.GetDurablePosition()
		if sentSize <= t.directory.budget.lastRoundSize && (round > 0 || index == firstIndex) {
			break
		}
	}
	return errors.Join(writeFrame(w, nil), w.Flush())
}

type snapshotWriter struct {
	*bufio.Writer
	tree         *tree
	allowsDamage bool
	// sentSalts identifies the files of the previous round.
	sentSalts map[uint64]bool
}

func (w *snapshotWriter) writeRound(ctx context.Context) (sentSize int64, err error) {
	v, err := w.tree.acquireVersion(&w.tree.durable)
	if err != nil && w.sentSalts != nil {
		return 0, nil // The store has been closed, but the previous round is a complete snapshot.
	}
	if err != nil {
		return 0, err
	}
	defer v.release()
	m, files, salts := newManifest(1, &v.contents), v.listFiles(), map[uint64]bool{}
	var newIndexes []int
	for i, f := range files {
		if salts[f.Salt] = true; w.sentSalts[f.Salt] {
			continue
		}
		switch damage := f.GetDamage(); {
		case damage == nil:
		case !w.allowsDamage:
			return 0, damage
		case f.HasIndex():
			m.files[i].transfer = damagedTransfer
		default:
			m.files[i].transfer = omittedTransfer
			continue
		}
		newIndexes = append(newIndexes, i)
	}
	w.sentSalts = salts
	if err := writeFrame(w, m.encode()); err != nil {
		return 0, err
	}
	for _, i := range newIndexes {
		if err := w.writeFile(ctx, files[i], m.files[i].transfer); err != nil {
			return 0, err
		}
		sentSize += files[i].Size
	}
	return sentSize, w.Flush()
}

func (w *snapshotWriter) writeFile(ctx context.Context, f *file, transfer transferKind) (err error) {
	checksum := xxh3.New()
	output := io.MultiWriter(w, checksum)
	writeData := func(data []byte) error {
		_, err := output.Write(data)
		return cmp.Or(err, ctx.Err())
	}
	if transfer == damagedTransfer {
		err = f.ReadWithDamage(writeData)
	} else {
		err = f.ReadVerified(nil, writeData)
	}
	if err != nil {
		return err
	}
	return writeFrame(w, checksum.Sum(nil))
}

// stagedSnapshot is a checkpoint whose synced files are in the store's directory, but not in its manifest.
type stagedSnapshot struct {
	tree       *tree
	checkpoint state.Checkpoint
	files      []*file
}

func (s *stagedSnapshot) GetIndex() uint64 { return s.checkpoint.Index }

func (s *stagedSnapshot) GetTerm() uint64 { return s.checkpoint.Term }

func (s *stagedSnapshot) GetMetadata() []byte { return s.checkpoint.Metadata }

func (s *stagedSnapshot) Discard() {
	releaseFiles(s.files)
	s.files = nil
}

// ReadSnapshot stages a stream from WriteSnapshot, and reads nothing beyond its end.
// Its installation waits for the current checkpoint, which is therefore no longer paced.
func (s *Store) ReadSnapshot(r io.Reader) (state.Snapshot, error) {
	snapshot := &stagedSnapshot{tree: s.tree}
	err := snapshot.readRounds(r)
	if err == nil {
		err = s.protectLastCopies(snapshot)
	}
	if err != nil {
		snapshot.Discard()
		return nil, fmt.Errorf("receive a snapshot: %w", err)
	}
	s.isSaveUrgent.Store(true)
	return snapshot, nil
}

func (s *stagedSnapshot) readRounds(r io.Reader) error {
	if err := s.tree.initializeManifests(); err != nil {
		return err
	}
	for roundCount := 0; ; roundCount++ {
		encoded, err := readFrame(r)
		if err != nil || len(encoded) == 0 && roundCount > 0 {
			return err
		}
		m, err := decodeManifest(encoded)
		if err != nil {
			return err
		}
		if err := s.readRound(r, m); err != nil {
			return err
		}
	}
}

func (s *stagedSnapshot) readRound(r io.Reader, m manifest) error {
	previousFiles := map[uint64]*file{}
	for _, f := range s.files {
		previousFiles[f.Salt] = f
	}
	files, missingSize := make([]*file, len(m.files)), int64(0)
	for i, info := range m.files {
		files[i] = previousFiles[info.descriptor.Salt]
		if files[i] != nil {
			files[i].referenceCount.Add(1)
		} else if info.transfer != omittedTransfer {
			missingSize += info.descriptor.Size
		}
	}
	s.Discard()
	err := s.tree.checkFreeSpace(missingSize)
	for i, info := range m.files {
		if files[i] == nil && err == nil {
			files[i], err = s.tree.receiveFile(r, info)
		}
	}
	s.checkpoint, s.files = m.checkpoint, slices.DeleteFunc(files, func(f *file) bool { return f == nil })
	return err
}

// receiveFile reads a file's contents and their checksum.
func (t *tree) receiveFile(r io.Reader, info fileInfo) (*file, error) {
	f, err := t.createFile(info, func(path string, _ *fileInfo) error {
		if info.transfer == omittedTransfer {
			return nil
		}
		checksum := xxh3.New()
		if err := writeFile(t.directory.fileSystem, path, io.TeeReader(io.LimitReader(r, info.descriptor.Size), checksum)); err != nil {
			return err
		}
		expected, err := readFrame(r)
		if actual := checksum.Sum(nil); err == nil && !bytes.Equal(actual, expected) {
			err = fmt.Errorf("file %s has checksum %x, expected %x", info.getName(), actual, expected)
		}
		return err
	})
	if err == nil && info.transfer == damagedTransfer {
		_ = f.ReportDamage(errors.New("the sender of its snapshot had it damaged"))
	}
	return f, err
}

// commitSnapshot durably replaces the tree's contents, and releases snapshot.
func (t *tree) commitSnapshot(snapshot state.Snapshot) error {
	staged, isStaged := snapshot.(*stagedSnapshot)
	if !isStaged || staged.tree != t {
		panic("store: the snapshot was not staged by this store")
	}
	defer staged.Discard()
	defer t.startTask(t.prefetchMutableTables)
	return t.commitChange(func(c *contents) bool {
		*c = contents{checkpoint: staged.checkpoint, snapshotCount: c.snapshotCount + 1}
		c.addFiles(staged.files)
		return true
	})
}

// InstallSnapshot implements state.Store.
func (s *Store) InstallSnapshot(snapshot state.Snapshot) {
	s.startSaving(func() error { return s.commitSnapshot(snapshot) }, s.resetContents)
}

// ReplaceIfBlocked returns unless the replica is inside a read that waits for a repair. Such a replica cannot take an
// event or drop its half-applied entry, so this installs snapshot behind it and restarts the process.
func (s *Store) ReplaceIfBlocked(snapshot state.Snapshot) {
	if s.isReadBlocked.Load() && s.commitSnapshot(snapshot) == nil {
		s.directory.options.RestartProcess(fmt.Errorf("a snapshot has replaced the damaged store %s during a read", s.path))
	}
}

// GetDurablePosition returns the position of the checkpoint that WriteSnapshot would start with, or zeros after Close.
func (t *tree) GetDurablePosition() (index, term uint64) {
	v, err := t.acquireVersion(&t.durable)
	if err != nil {
		return 0, 0
	}
	defer v.release()
	return v.checkpoint.Index, v.checkpoint.Term
}
