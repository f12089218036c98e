package memtable

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// cursorBatchSize is the number of rows that a Cursor takes each time that it locks the table.
const cursorBatchSize = 64

// Cursor reads the rows of a View in key order.
type Cursor struct {
	view *View
	// offsets or entries has the current row and some that follow.
	offsets    []uint32
	entries    []sstable.Entry
	dictionary sstable.Dictionary
	batch      [cursorBatchSize]uint32
	key        []byte
}

// Seek moves to the first row whose key is at least start, and reports whether there is one.
func (c *Cursor) Seek(view *View, start []byte) bool {
	if len(view.offsets) == 0 {
		return c.seekEntries(view, slices.Concat(view.listEntries()...), start)
	}
	c.view, c.offsets = view, view.listOffsets(c.batch[:0], start)
	return len(c.offsets) > 0
}

// SeekHash is Seek among the keys of an index table that have the hash of start. It calls onEntry for each of them.
func (c *Cursor) SeekHash(view *View, start []byte, onEntry func()) bool {
	var entries []sstable.Entry
	hash := binary.BigEndian.Uint64(start)
	for link, previous := view.findChain(hash); link != 0; link = previous[link-1] {
		if entry := *view.getEntry(link - 1); entry.Hash == hash {
			onEntry()
			entries = append(entries, entry)
		}
	}
	return c.seekEntries(view, entries, start)
}

func (c *Cursor) seekEntries(view *View, entries []sstable.Entry, start []byte) bool {
	if len(entries) == 0 {
		return false
	}
	c.view, c.dictionary = view, view.dictionary
	if len(entries) > 1 {
		c.dictionary = view.SortDictionary()
		view.dictionary.NewTranslator(c.dictionary)(entries)
		slices.SortFunc(entries, compareEntries)
		entries = slices.Compact(entries)
	}
	c.entries = entries[sort.Search(len(entries), func(i int) bool {
		c.key = c.dictionary.AppendKey(c.key[:0], entries[i])
		return bytes.Compare(c.key, start) >= 0
	}):]
	return len(c.entries) > 0
}

// GetRow returns the current row, which is valid until the cursor's next call.
func (c *Cursor) GetRow() (key, value []byte) {
	if c.view.table.kind != state.IndexKind {
		return c.view.getRowAt(c.offsets[0])
	}
	c.key = c.dictionary.AppendKey(c.key[:0], c.entries[0])
	return c.key, nil
}

// Next moves to the next row, and reports whether there is one. It never fails.
func (c *Cursor) Next() (bool, error) {
	switch {
	case c.view.table.kind == state.IndexKind:
		c.entries = c.entries[1:]
		return len(c.entries) > 0, nil
	case len(c.offsets) > 1:
		c.offsets = c.offsets[1:]
		return true, nil
	default:
		c.key = append(append(c.key[:0], c.view.getKeyAt(c.offsets[0])...), 0)
		return c.Seek(c.view, c.key), nil
	}
}
