package sstable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sort"

	"github.com/klauspost/compress/s2"

	"heathmoor.example/checkoutdb/internal/storage/background"
)

const (
	// readAheadSize is the most that the kernel reads for one request with its default settings.
	readAheadSize = 128 << 10
	// entryBatchSize is the number of entries that a Cursor decodes at a time.
	entryBatchSize = 16
)

// Cursor reads rows in key order. It keeps its last block, so nearby seeks read nothing.
type Cursor struct {
	// Key and Value are the current row, until the cursor's next call.
	Key, Value []byte

	input input
	// file is nil unless the cursor has its block.
	file  *File
	block int
	// A block of chunks or of entries is decoded in parts. At most one of chunks and entryBlock is not nil.
	chunks, entryBlock []byte
	decoder            entryDecoder
	// rows has the chunk that ends at chunkEnd, unless that is 0. chunkKey is its last key.
	chunkEnd int
	chunkKey []byte
	// rows, or for an index table entries, has the current part. Only a block without chunks has restarts.
	rows, restarts []byte
	entries        []Entry
	// nextOffset and endOffset refer to rows or entries.
	nextOffset, endOffset int
	decompressed          []byte
	// seekBlock is the block of the last Seek, and readAheadEnd the offset up to which Next has requested the file since.
	seekBlock    int
	readAheadEnd int64
}

// NewSequentialCursor returns a Cursor for one pass over one file. The caller must close it.
func NewSequentialCursor(task *background.Task) *Cursor {
	return &Cursor{input: input{mode: Sequential, task: task}}
}

// SetMode selects Blocking, which is the default, or Cached.
func (c *Cursor) SetMode(mode Mode) { c.input.mode = mode }

// Close releases the resources of a sequential cursor.
func (c *Cursor) Close() { c.input.close() }

// GetRow returns Key and Value.
func (c *Cursor) GetRow() (key, value []byte) { return c.Key, c.Value }

// Seek moves to the first row of file whose key is at least key, and reports whether there is one.
func (c *Cursor) Seek(file *File, key []byte) (bool, error) {
	if file.index == nil {
		return false, &LostKeysError{file.GetDamage(), file, bytes.Clone(key)}
	}
	if !c.isInBlock(file, key) {
		block := file.index.findBlock(key)
		if block == len(file.index.blocks) {
			return false, nil
		}
		if err := c.loadBlock(file, block); err != nil {
			return false, err
		}
	}
	c.seekBlock, c.readAheadEnd = c.block, 0
	if err := c.seekPart(key); err != nil {
		return false, err
	}
	c.decodeNext()
	for bytes.Compare(c.Key, key) < 0 {
		c.decodeNext()
	}
	return true, nil
}

// Next moves to the next row, and reports whether there is one.
func (c *Cursor) Next() (bool, error) {
	if c.nextOffset == c.endOffset && c.chunkEnd == len(c.chunks) && c.decoder.remainingCount == 0 {
		if c.block+1 == len(c.file.index.blocks) {
			return false, nil
		}
		if c.input.mode == Blocking && c.block > c.seekBlock {
			c.readAhead()
		}
		if err := c.loadBlock(c.file, c.block+1); err != nil {
			return false, err
		}
	}
	if c.nextOffset == c.endOffset && c.chunks != nil {
		if err := c.loadChunk(c.readChunk(c.chunkEnd)); err != nil {
			return false, err
		}
	}
	c.decodeNext()
	return true, nil
}

// readAhead keeps at least readAheadSize bytes after the current block requested.
func (c *Cursor) readAhead() {
	offset := c.file.index.blocks[c.block+1].offset
	for c.readAheadEnd = max(c.readAheadEnd, offset); c.readAheadEnd < offset+readAheadSize; c.readAheadEnd += readAheadSize {
		c.file.handle.prefetch(c.readAheadEnd, readAheadSize)
	}
}

func (c *Cursor) isInBlock(file *File, key []byte) bool {
	return c.file == file && bytes.Compare(key, file.index.getLastKey(c.block)) <= 0 &&
		(c.block == 0 || bytes.Compare(key, file.index.getLastKey(c.block-1)) > 0)
}

func (c *Cursor) loadBlock(file *File, block int) error {
	c.file = nil
	data, err := file.readBlock(&c.input, block)
	if errors.Is(err, ErrWouldBlock) {
		return err
	}
	if err != nil {
		return &LostKeysError{err, file, file.index.getLastKey(block)}
	}
	c.chunks, c.entryBlock, c.decoder.remainingCount, c.chunkEnd, c.nextOffset, c.endOffset = nil, nil, 0, 0, 0, 0
	end := len(data) - checksumSize - 1
	switch contents, compression := data[:end], data[end]; {
	case file.index.dictionary != nil && file.IsFormat2:
		c.entries = file.decodeEntries(c.entries, data)
		c.endOffset = len(c.entries)
	case file.index.dictionary != nil:
		c.entryBlock, c.decoder = data, newEntryDecoder(data)
	case compression == s2Compression && isChunked(contents):
		c.chunks = contents
	default:
		if compression == s2Compression {
			if contents, err = c.decompress(file, contents); err != nil {
				return err
			}
		}
		c.rows, c.restarts = splitBlock(contents)
		c.endOffset = len(c.rows)
	}
	c.file, c.block = file, block
	return nil
}

// decompress returns contents that are valid until its next call.
func (c *Cursor) decompress(file *File, compressed []byte) (contents []byte, err error) {
	if c.decompressed, err = s2.Decode(c.decompressed[:cap(c.decompressed)], compressed); err != nil {
		c.file = nil
		return nil, file.ReportDamage(err)
	}
	return c.decompressed, nil
}

// readChunk advances chunkKey to the chunk at offset, and returns that chunk and its end.
func (c *Cursor) readChunk(offset int) (compressed []byte, end int) {
	sharedSize, keyRest, compressed, end := decodeRow(c.chunks, offset)
	c.chunkKey = append(c.chunkKey[:sharedSize], keyRest...)
	return compressed, end
}

func (c *Cursor) loadChunk(compressed []byte, end int) error {
	if end != c.chunkEnd {
		contents, err := c.decompress(c.file, compressed)
		if err != nil {
			return err
		}
		c.rows, c.chunkEnd = restoreChunk(contents), end
	}
	c.nextOffset, c.endOffset = 0, len(c.rows)
	return nil
}

// seekPart prepares decodeNext for a row that is not beyond the first one with at least key, which the block must have.
func (c *Cursor) seekPart(key []byte) error {
	switch {
	case c.chunks != nil:
		compressed, end := c.readChunk(0)
		for bytes.Compare(c.chunkKey, key) < 0 {
			c.Key = append(c.Key[:0], c.chunkKey...)
			compressed, end = c.readChunk(end)
		}
		return c.loadChunk(compressed, end)
	case c.entryBlock != nil:
		c.decoder, c.nextOffset, c.endOffset = newEntryDecoder(c.entryBlock), 0, 0
		c.decoder.skipHashesBelow(AbbreviateSuffix(key, 0))
	case c.file.index.dictionary != nil:
		c.nextOffset = sort.Search(len(c.entries), func(i int) bool {
			c.Key = c.file.index.dictionary.AppendKey(c.Key[:0], c.entries[i])
			return bytes.Compare(c.Key, key) >= 0
		})
	default:
		getOffset := func(restart int) int { return int(binary.LittleEndian.Uint32(c.restarts[4*restart:])) }
		c.nextOffset = getOffset(sort.Search(len(c.restarts)/4-1, func(i int) bool {
			_, restartKey, _, _ := decodeRow(c.rows, getOffset(i+1))
			return bytes.Compare(restartKey, key) > 0
		}))
	}
	return nil
}

func (c *Cursor) decodeNext() {
	if dictionary := c.file.index.dictionary; dictionary != nil {
		if c.nextOffset == c.endOffset {
			c.entries = c.decoder.decodeEntries(c.entries, entryBatchSize)
			c.nextOffset, c.endOffset = 0, len(c.entries)
		}
		c.Key, c.Value = dictionary.AppendKey(c.Key[:0], c.entries[c.nextOffset]), nil
		c.nextOffset++
		return
	}
	sharedSize, keyRest, value, nextOffset := decodeRow(c.rows, c.nextOffset)
	c.Key, c.Value, c.nextOffset = append(c.Key[:sharedSize], keyRest...), value, nextOffset
}
