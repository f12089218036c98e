package sstable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/model/version"
)

const (
	// A lookup reads and checks one block. Records compress better in larger ones.
	recordBlockSize  = 8 << 10
	mutableBlockSize = 2 << 10
	// A mutable block that stays larger than maxCompressedPercent is not worth a decompression in each lookup.
	maxCompressedPercent = 67

	// Record keys that differ before their last sequenceSize bytes, and within their first maxSequenceStart, belong to
	// different sequences. Each sequence gets its own KeyRange, so that the ranges of successive files hardly overlap.
	sequenceSize     = 6
	maxSequenceStart = 8
	maxRangeCount    = 1024

	// stepRowCount rows take at most about a millisecond.
	stepRowCount = 4096
)

// filterBuilder has the hashes of the current partition.
type filterBuilder struct {
	hashes []uint64
	lines  []byte
}

var filterBuilders = sync.Pool{New: func() any { return new(filterBuilder) }}

// Writer encodes the rows of one table in ascending order. After an error, its methods return that error.
type Writer struct {
	output     *Output
	kind       state.Kind
	descriptor Descriptor
	err        error

	block blockBuilder
	// chunks, unless it is nil, replaces block.
	chunks     *chunkBuilder
	compressed []byte
	lastKey    []byte
	// filter is nil for a table without filters.
	filter *filterBuilder
	// index is the encoded index after the dictionary.
	index            []byte
	hasOpenPartition bool
	pacedRowCount    int64

	dictionary Dictionary
	// entries are those of the current block.
	entries   []Entry
	lastEntry Entry
}

// NewWriter needs the sorted dictionary of all keys for an index table, and nil otherwise.
func NewWriter(output *Output, table state.Table, dictionary Dictionary) *Writer {
	w := &Writer{output: output, kind: table.GetKind(), dictionary: dictionary, descriptor: Descriptor{Salt: rand.Uint64()}}
	if table.IsFiltered() {
		w.filter = filterBuilders.Get().(*filterBuilder)
	}
	return w
}

// UseVersion lets the file have the formats of the active cluster version. It precedes the first row.
func (w *Writer) UseVersion(active version.Version) {
	if w.kind == state.RecordKind && active >= version.Second {
		w.chunks = new(chunkBuilder)
	}
}

// getBlockSize returns the uncompressed size of the current block's rows.
func (w *Writer) getBlockSize() int {
	if w.chunks != nil {
		return w.chunks.getSize()
	}
	return len(w.block.data)
}

// AddRow adds a row of any table.
func (w *Writer) AddRow(key, value []byte) error {
	if w.kind == state.IndexKind {
		return w.addIndexKey(key)
	}
	sharedSize := codec.CountCommonBytes(key, w.lastKey)
	switch {
	case w.descriptor.RowCount == 0:
		w.startRange(key)
	case sharedSize == len(key) || sharedSize < len(w.lastKey) && key[sharedSize] < w.lastKey[sharedSize]:
		w.err = fmt.Errorf("key %x does not follow key %x", key, w.lastKey)
	case w.kind == state.RecordKind && sharedSize < min(len(key)-sequenceSize, maxSequenceStart) && len(w.descriptor.Ranges) < maxRangeCount:
		w.finishBlock()
		w.startRange(key)
	}
	if w.chunks != nil {
		w.chunks.addRow(sharedSize, key, value)
	} else {
		w.block.addRow(sharedSize, key, value)
	}
	w.lastKey = append(w.lastKey[:0], key...)
	w.descriptor.RowCount++
	if w.filter != nil {
		w.filter.hashes = append(w.filter.hashes, HashKey(key))
	}
	if size := w.getBlockSize(); size >= recordBlockSize || size >= mutableBlockSize && w.kind == state.MutableKind {
		w.finishBlock()
	}
	return w.err
}

func (w *Writer) addIndexKey(key []byte) error {
	end := len(key) - 4
	if end >= state.HashSize {
		if i, isFound := slices.BinarySearch(w.dictionary, string(key[state.HashSize:end])); isFound {
			return w.AddEntries([]Entry{{binary.BigEndian.Uint64(key), uint64(i)<<32 | uint64(binary.BigEndian.Uint32(key[end:]))}})
		}
	}
	w.err = fmt.Errorf("index key %x is not in the dictionary", key)
	return w.err
}

// AddEntries adds keys of an index table, and skips repeated ones.
func (w *Writer) AddEntries(entries []Entry) error {
	if w.entries == nil && len(entries) > 0 {
		w.startRange(w.dictionary.AppendKey(nil, entries[0]))
		w.entries, w.lastEntry = append(make([]Entry, 0, maxBlockEntryCount), entries[0]), entries[0]
	}
	block, last := w.entries, w.lastEntry
	for _, entry := range entries {
		if !last.IsBefore(entry) {
			if entry != last {
				w.err = fmt.Errorf("entry %x does not follow entry %x", entry, last)
			}
			continue
		}
		block, last = append(block, entry), entry
		if len(block) == maxBlockEntryCount {
			w.entries, block = block, block[:0]
			if w.finishBlock(); w.err != nil {
				break
			}
		}
	}
	w.entries, w.lastEntry = block, last
	return w.err
}

// takeEntryBlock encodes the current block of an index table.
func (w *Writer) takeEntryBlock() []byte {
	if w.filter != nil {
		for _, entry := range w.entries {
			w.filter.hashes = append(w.filter.hashes, entry.Hash)
		}
	}
	w.descriptor.RowCount += int64(len(w.entries))
	w.lastKey = w.dictionary.AppendKey(w.lastKey[:0], w.entries[len(w.entries)-1])
	w.compressed, w.entries = slices.Grow(appendEntryBlock(w.compressed[:0], w.entries), checksumSize), w.entries[:0]
	return w.compressed
}

func (w *Writer) startRange(key []byte) {
	w.descriptor.Ranges = append(w.descriptor.Ranges, KeyRange{First: bytes.Clone(key)})
}

func (w *Writer) write(data []byte) {
	if w.err == nil {
		_, w.err = w.output.Write(data)
		w.descriptor.Size += int64(len(data))
	}
}

func (w *Writer) writeWithChecksum(data []byte) {
	w.write(binary.LittleEndian.AppendUint32(data, w.descriptor.computeChecksum(w.descriptor.Size, data)))
}

func (w *Writer) encodeBlock() []byte {
	if w.kind == state.IndexKind {
		return w.takeEntryBlock()
	}
	if w.chunks != nil {
		return w.chunks.finishBlock(w.lastKey)
	}
	block := w.block.finishBlock()
	w.compressed = s2.Encode(w.compressed[:cap(w.compressed)], block)
	if w.kind == state.MutableKind && 100*len(w.compressed) > maxCompressedPercent*len(block) {
		return append(block, noCompression)
	}
	return append(w.compressed, s2Compression)
}

func (w *Writer) finishBlock() {
	if w.getBlockSize()+len(w.entries) == 0 {
		return
	}
	block := w.encodeBlock()
	w.writeWithChecksum(block)
	w.index = codec.AppendBytes(codec.AppendUint(w.index, uint64(len(block)+checksumSize)), w.lastKey)
	w.hasOpenPartition = true
	keys := &w.descriptor.Ranges[len(w.descriptor.Ranges)-1]
	keys.Last = append(keys.Last[:0], w.lastKey...)
	if w.filter != nil && len(w.filter.hashes) >= partitionKeyCount {
		w.finishPartition()
	}
	w.output.task.YieldCore()
	if count := w.descriptor.RowCount - w.pacedRowCount; count >= stepRowCount && w.err == nil {
		w.pacedRowCount = w.descriptor.RowCount
		w.err = w.output.task.FinishStep(int(count))
	}
}

func (w *Writer) finishPartition() {
	if !w.hasOpenPartition {
		return
	}
	var lines []byte
	if w.filter != nil {
		lines = w.encodeFilter()
	}
	w.write(lines)
	w.index = codec.AppendUint(append(w.index, 0), uint64(len(lines)/lineSize))
	w.hasOpenPartition = false
}

func (w *Writer) encodeFilter() []byte {
	lineCount := (len(w.filter.hashes) + keysPerLine - 1) / keysPerLine
	lines := append(w.filter.lines[:0], make([]byte, lineCount*lineSize)...)
	for _, hash := range w.filter.hashes {
		addToLine((*filterLine)(lines[selectLine(hash, lineCount)*lineSize:]), hash)
	}
	for start := 0; start < len(lines); start += lineSize {
		end := start + lineSize - checksumSize
		binary.LittleEndian.PutUint32(lines[end:], w.descriptor.computeChecksum(w.descriptor.Size+int64(start), lines[start:end]))
	}
	w.filter.hashes, w.filter.lines = w.filter.hashes[:0], lines
	return lines
}

// Finish writes the index and syncs the file. A file without rows cannot be opened.
func (w *Writer) Finish() (Descriptor, error) {
	w.finishBlock()
	w.finishPartition()
	if w.filter != nil {
		filterBuilders.Put(w.filter)
		w.filter = nil
	}
	index := codec.AppendUint(nil, uint64(len(w.dictionary)))
	for _, middle := range w.dictionary {
		index = codec.AppendBytes(index, []byte(middle))
	}
	w.descriptor.IndexOffset = w.descriptor.Size
	w.writeWithChecksum(append(index, w.index...))
	if w.err == nil {
		w.err = w.output.Sync()
	}
	return w.descriptor, w.err
}
