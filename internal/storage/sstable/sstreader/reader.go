// Package sstreader finds single keys in uncompressed sstables of the formats Pebblev2 to Pebblev4.
//
// Most of the cost of Pebble's own lookup is its block cache, which a row that is then cached does not need
// (journal/row-cache.md). This reader keeps a table's filter and index in memory, and reads one block per key.
package sstreader

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// Options configures a Reader.
type Options struct {
	// Comparer must order keys bytewise, and treat the whole of each key that is looked up as its prefix.
	Comparer     *pebble.Comparer
	FilterPolicy pebble.FilterPolicy
	// Allocate provides the memory for the filter and the index. New calls it at most once.
	Allocate func(size int) []byte
}

// Reader reads one sstable. Its methods may run concurrently.
type Reader struct {
	file         sstable.ReadableFile
	filterPolicy pebble.FilterPolicy
	filter       []byte
	// firstKeys has the key of the first entry of each index block.
	indexBlocks, firstKeys [][]byte
	hasValuePrefix         bool
}

// Buffers is the reusable memory of one goroutine's calls of Get.
type Buffers struct{ block, key []byte }

// borrowedFile keeps Pebble's reader from closing a file.
type borrowedFile struct{ sstable.ReadableFile }

func (borrowedFile) Close() error { return nil }

// NewPebbleReader returns Pebble's own reader of file, without a block cache. Closing it leaves file open.
func NewPebbleReader(file sstable.ReadableFile, comparer *pebble.Comparer) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return nil, err
	}
	return sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{Comparer: comparer})
}

func readLayout(file sstable.ReadableFile, comparer *pebble.Comparer) (*sstable.Layout, error) {
	reader, err := NewPebbleReader(file, comparer)
	if err != nil {
		return nil, err
	}
	layout, err := reader.Layout()
	return layout, errors.Join(err, reader.Close())
}

// New reads the filter and the index of file, which the caller closes after the last call of Get.
func New(file sstable.ReadableFile, options Options) (*Reader, error) {
	layout, err := readLayout(file, options.Comparer)
	if err != nil {
		return nil, err
	}
	filterHandle, hasFilter := layout.FilterByName("fullfilter." + options.FilterPolicy.Name())
	if layout.Format < sstable.TableFormatPebblev2 || layout.Format > sstable.TableFormatPebblev4 || !hasFilter || layout.RangeDel.Length > 0 {
		return nil, fmt.Errorf("unsupported sstable: format %s, %d filters, %d bytes of range deletions", layout.Format, len(layout.Filter), layout.RangeDel.Length)
	}
	r := &Reader{file: file, filterPolicy: options.FilterPolicy, hasValuePrefix: layout.Format >= sstable.TableFormatPebblev3}
	handles, size := append(layout.Index, filterHandle), 0
	for _, handle := range handles {
		size += getStoredSize(handle)
	}
	memory, blocks := options.Allocate(size), make([][]byte, len(handles))
	for i, handle := range handles {
		if blocks[i], err = r.readBlock(handle, memory); err != nil {
			return nil, err
		}
		memory = memory[getStoredSize(handle):]
	}
	r.indexBlocks, r.filter = blocks[:len(blocks)-1], blocks[len(blocks)-1]
	for _, indexBlock := range r.indexBlocks {
		first, _ := seekEntry(indexBlock, nil, new([]byte))
		r.firstKeys = append(r.firstKeys, first.key)
	}
	return r, nil
}

func getStoredSize(handle block.Handle) int { return int(handle.Length) + block.TrailerLen }

// readBlock returns the verified contents of a block, at the start of memory.
func (r *Reader) readBlock(handle block.Handle, memory []byte) ([]byte, error) {
	stored := memory[:getStoredSize(handle)]
	if _, err := r.file.ReadAt(stored, int64(handle.Offset)); err != nil {
		return nil, err
	}
	if err := block.ValidateChecksum(block.ChecksumTypeCRC32c, stored, handle); err != nil {
		return nil, err
	}
	if compression := block.CompressionIndicator(stored[handle.Length]); compression != block.NoCompressionIndicator {
		return nil, fmt.Errorf("unsupported compression %d of the block at offset %d", compression, handle.Offset)
	}
	return stored[:handle.Length], nil
}

// findDataBlock returns the only block that can have key. An index entry's key is at least the last key of its block.
func (r *Reader) findDataBlock(key []byte, buffers *Buffers) (handle block.Handle, isFound bool) {
	next := sort.Search(len(r.firstKeys), func(i int) bool { return bytes.Compare(r.firstKeys[i], key) >= 0 })
	for _, indexBlock := range r.indexBlocks[max(next-1, 0):] {
		if entry, isFound := seekEntry(indexBlock, key, &buffers.key); isFound {
			offset, size := binary.Uvarint(entry.value)
			length, _ := binary.Uvarint(entry.value[size:])
			return block.Handle{Offset: offset, Length: length}, true
		}
	}
	return handle, false
}

// Get returns the newest value of key, which is valid until the next use of buffers.
func (r *Reader) Get(key []byte, buffers *Buffers) (value []byte, isFound bool, err error) {
	if !r.filterPolicy.MayContain(pebble.TableFilter, r.filter, key) {
		return nil, false, nil
	}
	handle, isFound := r.findDataBlock(key, buffers)
	if !isFound {
		return nil, false, nil
	}
	buffers.block = slices.Grow(buffers.block, getStoredSize(handle))
	data, err := r.readBlock(handle, buffers.block)
	if err != nil {
		return nil, false, err
	}
	entry, isFound := seekEntry(data, key, &buffers.key)
	switch {
	case !isFound || !bytes.Equal(entry.key, key):
		return nil, false, nil
	case entry.kind == pebble.InternalKeyKindSet && !r.hasValuePrefix:
		return entry.value, true, nil
	case entry.kind == pebble.InternalKeyKindSet && block.ValuePrefix(entry.value[0]).IsInPlaceValue():
		return entry.value[1:], true, nil
	}
	return nil, false, fmt.Errorf("unsupported entry of kind %d for key %x", entry.kind, key)
}
