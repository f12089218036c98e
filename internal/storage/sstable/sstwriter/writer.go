// Package sstwriter writes sstables in the Pebblev2 format, for ingestion.
//
// Pebble's own writer supports every kind of key, at a cost per row that matters for the small rows of a checkpoint
// (journal/apply-cost.md). This one writes only data blocks, a filter, a single-level index and the properties.
package sstwriter

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/klauspost/compress/s2"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

const (
	restartInterval = 16
	// The footer is the checksum type, the handles of the metaindex and the index, padding, and footerSuffix.
	footerSize   = 53
	footerSuffix = "\x02\x00\x00\x00" + "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"
)

// Options configures a Writer.
type Options struct {
	// Comparer must order keys bytewise.
	Comparer  *pebble.Comparer
	BlockSize int
	// FilterPolicy is nil for a file without a filter.
	FilterPolicy pebble.FilterPolicy
	IsCompressed bool
}

// Writer writes one sstable. After an error it writes nothing more.
type Writer struct {
	options     Options
	output      io.Writer
	writtenSize int
	err         error

	data, index blockBuilder
	filter      pebble.FilterWriter
	lastKey     []byte
	compressed  []byte
	// untilRestart is the number of rows before the next restart point.
	untilRestart                             int
	rowCount, blockCount, keySize, valueSize int
}

// New returns a Writer to output.
func New(output io.Writer, options Options) *Writer {
	w := &Writer{options: options, output: output}
	if options.FilterPolicy != nil {
		w.filter = options.FilterPolicy.NewWriter(pebble.TableFilter)
	}
	return w
}

// AddRow requires a key above the previous one, which is initially empty.
func (w *Writer) AddRow(key, value []byte) error {
	sharedSize := codec.CountCommonBytes(key, w.lastKey)
	if sharedSize == len(key) || sharedSize < len(w.lastKey) && key[sharedSize] < w.lastKey[sharedSize] {
		w.err = fmt.Errorf("sstable key %x is not above the previous key %x", key, w.lastKey)
		return w.err
	}
	if w.untilRestart--; w.untilRestart < 0 {
		w.data.addRestart()
		sharedSize, w.untilRestart = 0, restartInterval-1
	}
	w.data.addEntry(sharedSize, key[sharedSize:], value)
	w.lastKey = append(w.lastKey[:0], key...)
	w.rowCount, w.keySize, w.valueSize = w.rowCount+1, w.keySize+len(key)+keyTrailerSize, w.valueSize+len(value)
	if w.filter != nil {
		w.filter.AddKey(key[:w.options.Comparer.Split(key)])
	}
	if len(w.data.data) >= w.options.BlockSize {
		w.writeDataBlock()
	}
	return w.err
}

func (w *Writer) writeDataBlock() {
	contents, compression := w.data.finishBlock(), block.NoCompressionIndicator
	if w.options.IsCompressed {
		if w.compressed = s2.EncodeSnappy(w.compressed[:cap(w.compressed)], contents); len(w.compressed) < len(contents)*7/8 {
			contents, compression = w.compressed, block.SnappyCompressionIndicator
		}
	}
	// The separator is the block's last key. As in Pebble's writer, every index entry is a restart point.
	w.index.addRestart()
	w.index.addEntry(0, w.lastKey, w.writeBlock(contents, compression))
	w.untilRestart, w.blockCount = 0, w.blockCount+1
}

// writeBlock returns the block's handle.
func (w *Writer) writeBlock(contents []byte, compression block.CompressionIndicator) []byte {
	handle := appendUvarints(nil, w.writtenSize, len(contents))
	checksummer := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	trailer := block.MakeTrailer(byte(compression), checksummer.Checksum(contents, byte(compression)))
	w.writeBytes(append(contents, trailer[:]...))
	return handle
}

func (w *Writer) writeBytes(data []byte) {
	if w.writtenSize += len(data); w.err == nil {
		_, w.err = w.output.Write(data)
	}
}

// Finish completes the file. It fails without a row, because Pebble reports a block without a restart point as corruption.
func (w *Writer) Finish() error {
	if w.rowCount == 0 && w.err == nil {
		w.err = errors.New("the sstable has no rows")
	}
	if len(w.data.data) > 0 {
		w.writeDataBlock()
	}
	// The names in each metadata block ascend. Pebble sizes the remainder of an excised file by rocksdb.data.size.
	// The omitted properties are only statistics, or are right at zero, such as the index type of a single-level index.
	var properties, metaindex blockBuilder
	properties.addProperty("rocksdb.comparator", []byte(w.options.Comparer.Name))
	properties.addProperty("rocksdb.data.size", appendUvarints(nil, w.writtenSize))
	if w.filter != nil {
		policyName := w.options.FilterPolicy.Name()
		properties.addProperty("rocksdb.filter.policy", []byte(policyName))
		metaindex.addProperty("fullfilter."+policyName, w.writeBlock(w.filter.Finish(nil), block.NoCompressionIndicator))
	}
	properties.addProperty("rocksdb.num.data.blocks", appendUvarints(nil, w.blockCount))
	properties.addProperty("rocksdb.num.entries", appendUvarints(nil, w.rowCount))
	properties.addProperty("rocksdb.raw.key.size", appendUvarints(nil, w.keySize))
	properties.addProperty("rocksdb.raw.value.size", appendUvarints(nil, w.valueSize))
	indexHandle := w.writeBlock(w.index.finishBlock(), block.NoCompressionIndicator)
	metaindex.addProperty("rocksdb.properties", w.writeBlock(properties.finishBlock(), block.NoCompressionIndicator))
	footer := make([]byte, footerSize)
	footer[0] = byte(block.ChecksumTypeCRC32c)
	copy(footer[1:], append(w.writeBlock(metaindex.finishBlock(), block.NoCompressionIndicator), indexHandle...))
	copy(footer[footerSize-len(footerSuffix):], footerSuffix)
	w.writeBytes(footer)
	return w.err
}
