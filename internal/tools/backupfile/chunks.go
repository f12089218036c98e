package backupfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	maxChunkBytes = 8 << 20
	// meanChunkItemCount is the distance between the chunk boundaries of a table that is not append-only. They depend only
	// on the keys, so a new or changed item changes one chunk.
	meanChunkItemCount = 1 << 14
)

// damagedChunkError is a chunk that is missing, unreadable or altered.
type damagedChunkError struct{ error }

func (e damagedChunkError) Unwrap() error { return e.error }

// IsDamagedChunk reports whether err concerns the content of one chunk, so that the others are worth reading.
func IsDamagedChunk(err error) bool {
	return errors.As(err, new(damagedChunkError)) && !errors.Is(err, fs.ErrPermission)
}

func (d *Directory) getChunkPath(c Chunk) string {
	name := filepath.Base(c.SHA256 + chunkSuffix)
	if c.isLegacy {
		return filepath.Join(d.path, name)
	}
	return filepath.Join(d.path, chunkDirectoryName, name)
}

func (d *Directory) readChunkFile(c Chunk) ([]byte, error) {
	path := d.getChunkPath(c)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, damagedChunkError{fmt.Errorf("the backup is incomplete: %w", err)}
	}
	if computeChecksum(content) != c.SHA256 {
		return nil, damagedChunkError{fmt.Errorf("the backup is damaged: %s does not match its checksum", path)}
	}
	return content, nil
}

// VisitItems passes visit each item of p, until it returns an error. An item is valid only during its call.
func (d *Directory) VisitItems(p *Part, visit func(item []byte) error) error {
	if p.visitDerived != nil {
		return p.visitDerived(d, visit)
	}
	var items []byte
	for _, c := range p.Chunks {
		content, err := d.readChunkFile(c)
		if err == nil {
			items, err = d.decoder.DecodeAll(content, items[:0])
		}
		for reader := codec.NewReader(items); err == nil && reader.HasMore(); {
			err = visit(reader.ReadBytes())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CanReuse reports whether a new point can list the chunks of p: all are intact, and in the current format.
func (d *Directory) CanReuse(p *Part) bool {
	for _, c := range p.Chunks {
		if _, err := d.readChunkFile(c); err != nil || c.isLegacy {
			return false
		}
	}
	return p.visitDerived == nil
}

// PartWriter appends chunks to a part.
type PartWriter struct {
	// Template, if set, is an earlier copy of an append-only part. Its boundaries make equal items give the same chunks,
	// which are then shared, or repaired if they were damaged.
	Template []Chunk
	// WrittenBytes is the size of the chunks that the directory did not have.
	WrittenBytes int64

	directory *Directory
	part      *Part
	table     state.Table
	items     []byte
	itemCount int64
}

// NewPartWriter requires a directory from Create.
func (d *Directory) NewPartWriter(p *Part) *PartWriter {
	return &PartWriter{directory: d, part: p, table: p.GetTable()}
}

// Add returns an error if item cannot be decoded, or is outside the part's slots.
func (w *PartWriter) Add(item []byte) error {
	spec := w.table.GetSpec()
	location, err := w.part.locateItem(spec, item)
	if err != nil {
		return err
	}
	w.part.addItem(w.table, location, item)
	w.items, w.itemCount = codec.AppendBytes(w.items, item), w.itemCount+1
	var isBoundary bool
	if index := len(w.part.Chunks); !spec.Scope.IsAppendOnly() {
		isBoundary = xxh3.HashSeed(location.KeySuffix, location.Origin.Attempt.Sequence)%meanChunkItemCount == 0
	} else if index < len(w.Template) {
		isBoundary = w.itemCount == w.Template[index].ItemCount
	}
	if isBoundary || len(w.items) >= maxChunkBytes {
		return w.Flush()
	}
	return nil
}

// Flush ends the current chunk. It writes nothing if the directory has an intact chunk with the same items.
func (w *PartWriter) Flush() error {
	if w.itemCount == 0 {
		return nil
	}
	content := w.directory.encoder.EncodeAll(w.items, nil)
	c := Chunk{SHA256: computeChecksum(content), Size: int64(len(content)), ItemCount: w.itemCount}
	w.part.Chunks, w.items, w.itemCount = append(w.part.Chunks, c), w.items[:0], 0
	if _, err := w.directory.readChunkFile(c); err == nil {
		return nil
	}
	w.WrittenBytes += c.Size
	return writeFile(w.directory.getChunkPath(c), content)
}
