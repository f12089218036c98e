package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// Version 1 has the same layout, but can lack restored items and the order of the feed, so a repeat reuses none of its chunks.
	formatVersion    = 2
	manifestFileName = "manifest.json"
	chunkSuffix      = ".zst"
	temporaryPrefix  = ".incomplete-"
)

// removablePattern matches only names that a backup writes.
var removablePattern = regexp.MustCompile(`^([0-9a-f]{64}\.zst|\.incomplete-[0-9]+)$`)

// manifest lists the chunks of one complete backup.
type manifest struct {
	ID        uint64    `json:"id,string"`
	ClusterID string    `json:"cluster_id"`
	CreatedAt time.Time `json:"created_at"`
	// MaxTerm is at least the term of every attempt.
	MaxTerm uint64  `json:"max_term"`
	Parts   []*part `json:"parts"`
	// Losses is empty, or an encoded list of schema.AcceptedLoss.
	Losses []byte `json:"accepted_losses,omitempty"`
	// version is that of the file that the manifest was read from.
	version int
}

// part is one section of one group. Charges have one part for each coordinator.
type part struct {
	partKey
	Chunks []chunk `json:"chunks"`
	// LastItem is where the next backup continues a part of records or charges.
	LastItem []byte `json:"last_item,omitempty"`
	// HistoryPoint is that of the group's state after a part of rows was copied. Earlier releases omit it.
	HistoryPoint []byte `json:"history_point,omitempty"`
}

type partKey struct {
	Group       layout.GroupID `json:"group"`
	Kind        layout.Kind    `json:"kind"`
	FirstSlot   layout.Slot    `json:"first_slot"`
	EndSlot     layout.Slot    `json:"end_slot"`
	Section     schema.Section `json:"section"`
	Coordinator layout.GroupID `json:"coordinator"`
}

// isAppendOnly reports whether the part's items never change, and new ones sort last.
func (k partKey) isAppendOnly() bool {
	return k.Section == schema.RecordSection || k.Section == schema.ChargeSection
}

// checkItem returns an error unless item belongs to the part. A restore would skip any other item.
func (k partKey) checkItem(item []byte) error {
	id, err := k.Section.LocateItem(item)
	if err == nil && (id.Slot < k.FirstSlot || id.Slot >= k.EndSlot) {
		return fmt.Errorf("the %s group of the slots %d to %d has an item of slot %d, so the backup's configuration was not the cluster's",
			k.Kind, k.FirstSlot, k.EndSlot-1, id.Slot)
	}
	return err
}

// chunk is a compressed file of length-prefixed items, named by its checksum.
type chunk struct {
	SHA256    string `json:"sha256"`
	Size      int64  `json:"size"`
	ItemCount int64  `json:"item_count"`
}

// manifestFile has the checksum of the compact form of Manifest.
type manifestFile struct {
	Version  int             `json:"version"`
	SHA256   string          `json:"sha256"`
	Manifest json.RawMessage `json:"manifest"`
}

// findPart returns nil if m has no part with key.
func (m *manifest) findPart(key partKey) *part {
	if i := slices.IndexFunc(m.Parts, func(p *part) bool { return p.partKey == key }); i >= 0 {
		return m.Parts[i]
	}
	return nil
}

func (p *part) hasSameChunks(other *part) bool {
	return p.partKey == other.partKey && slices.Equal(p.Chunks, other.Chunks)
}

func (m *manifest) listChunks() (chunks []chunk) {
	for _, p := range m.Parts {
		chunks = append(chunks, p.Chunks...)
	}
	return chunks
}

// directory is a locked backup directory.
type directory struct {
	file    *os.File
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

// openDirectory takes syscall.LOCK_EX or syscall.LOCK_SH.
func openDirectory(path string, lockType int) (*directory, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), lockType|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another backup or restore may be using: %w", path, err), file.Close())
	}
	// Only invalid options make these fail.
	// The groups fill their chunks at the same time, and the command may share its machine with a node.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(max(runtime.GOMAXPROCS(0)/4, 1)))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
	return &directory{file, encoder, decoder}, nil
}

func (d *directory) close() {
	d.decoder.Close()
	_ = d.file.Close() // It was only read.
}

func (d *directory) getPath(name string) string { return filepath.Join(d.file.Name(), name) }

func computeChecksum(content []byte) string {
	checksum := sha256.Sum256(content)
	return hex.EncodeToString(checksum[:])
}

// writeFile replaces a file atomically. The new name is durable after the next sync of the directory.
func (d *directory) writeFile(name string, content []byte) error {
	file, err := os.CreateTemp(d.file.Name(), temporaryPrefix)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	err = errors.Join(err, file.Sync())
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // The next chunk then reuses these pages, and evicts none.
	if err := errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), d.getPath(name))
}

// writeChunk writes nothing if the directory has an intact chunk with these items.
func (d *directory) writeChunk(items []byte, itemCount int64) (c chunk, isNew bool, err error) {
	content := d.encoder.EncodeAll(items, nil)
	c = chunk{SHA256: computeChecksum(content), Size: int64(len(content)), ItemCount: itemCount}
	if _, err := d.readChunkFile(c); err == nil {
		return c, false, nil
	}
	return c, true, d.writeFile(c.SHA256+chunkSuffix, content)
}

func (d *directory) readChunkFile(c chunk) ([]byte, error) {
	path := d.getPath(filepath.Base(c.SHA256 + chunkSuffix))
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("the backup is incomplete: %w", err)
	}
	if computeChecksum(content) != c.SHA256 {
		return nil, fmt.Errorf("the backup is damaged: %s does not match its checksum", path)
	}
	return content, nil
}

func (d *directory) readItems(c chunk, buffer []byte) ([]byte, error) {
	content, err := d.readChunkFile(c)
	if err != nil {
		return nil, err
	}
	return d.decoder.DecodeAll(content, buffer[:0])
}

// visitItems passes visit each item of c, until it returns an error.
func (d *directory) visitItems(c chunk, visit func(item []byte) error) error {
	items, err := d.readItems(c, nil)
	for reader := codec.NewReader(items); err == nil && reader.HasMore(); {
		err = visit(reader.ReadBytes())
	}
	return err
}

func (d *directory) readManifest() (*manifest, error) {
	path := d.getPath(manifestFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s has no complete backup: %w", d.file.Name(), err)
	}
	var file manifestFile
	if err := json.Unmarshal(content, &file); err != nil {
		return nil, fmt.Errorf("the backup is damaged: %s: %w", path, err)
	}
	if file.Version < 1 || file.Version > formatVersion {
		return nil, fmt.Errorf("%s has the format version %d, expected 1 to %d", path, file.Version, formatVersion)
	}
	var compact bytes.Buffer
	if json.Compact(&compact, file.Manifest) != nil || computeChecksum(compact.Bytes()) != file.SHA256 {
		return nil, fmt.Errorf("the backup is damaged: %s does not match its checksum", path)
	}
	m := &manifest{version: file.Version}
	return m, json.Unmarshal(file.Manifest, m)
}

// commitManifest makes m the directory's backup, and then removes the files that it does not need.
func (d *directory) commitManifest(m *manifest) error {
	compact, err := json.Marshal(m)
	if err != nil {
		return err
	}
	content, err := json.MarshalIndent(manifestFile{formatVersion, computeChecksum(compact), compact}, "", " ")
	if err := errors.Join(err, d.file.Sync()); err != nil {
		return err
	}
	if err := errors.Join(d.writeFile(manifestFileName, content), d.file.Sync()); err != nil {
		return err
	}
	isUsed := map[string]bool{}
	for _, c := range m.listChunks() {
		isUsed[c.SHA256+chunkSuffix] = true
	}
	entries, err := os.ReadDir(d.file.Name())
	for _, entry := range entries {
		if !isUsed[entry.Name()] && removablePattern.MatchString(entry.Name()) {
			err = errors.Join(err, os.Remove(d.getPath(entry.Name())))
		}
	}
	return err
}

// haveSameItems reports whether both lists are readable, and differ at most in their boundaries.
func (d *directory) haveSameItems(first, second []chunk) bool {
	var sums [2]xxh3.Uint128
	var items []byte
	for i, chunks := range [][]chunk{first, second} {
		hash := xxh3.New()
		for _, c := range chunks {
			var err error
			if items, err = d.readItems(c, items); err != nil {
				return false
			}
			_, _ = hash.Write(items) // It never fails.
		}
		sums[i] = hash.Sum128()
	}
	return sums[0] == sums[1]
}
