package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// cursor reads one table in Pebble and retries I/O errors. It keeps its iterator until the next checkpoint, so that a
// seek near the previous one reuses the loaded blocks.
type cursor struct {
	database *database
	table    state.Table
	iterator *pebble.Iterator
	isValid  bool
	isPrefix bool
	// previousKey is where next resumes after an error.
	previousKey []byte
}

func (c *cursor) close() {
	if c.iterator != nil {
		_ = c.iterator.Close() // It repeats the error that seek has handled.
	}
	c.iterator, c.isValid = nil, false
}

// seek moves to the first key that is at least key, and with isPrefix has the same prefix.
func (c *cursor) seek(key []byte, isPrefix bool) {
	c.isPrefix = isPrefix
	if err := c.database.retryOperation("read a table", func() error { return c.trySeek(key) }); err != nil {
		panic(err) // The store was closed during the call.
	}
}

func (c *cursor) trySeek(key []byte) (err error) {
	if c.iterator == nil {
		bounds := getTableBounds(c.table)
		if c.iterator, err = c.database.pebble.NewIter(&pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End}); err != nil {
			return err
		}
	}
	if c.isPrefix {
		c.isValid = c.iterator.SeekPrefixGE(key)
	} else {
		c.isValid = c.iterator.SeekGE(key)
	}
	if err = c.iterator.Error(); err != nil {
		c.close()
	}
	return err
}

func (c *cursor) next() {
	c.previousKey = append(c.previousKey[:0], c.iterator.Key()...)
	if c.isValid = c.iterator.Next(); !c.isValid && c.iterator.Error() != nil {
		c.close()
		c.seek(append(c.previousKey, 0), c.isPrefix)
	}
}

func (c *cursor) get(key []byte) (value []byte, isFound bool) {
	if c.seek(key, c.table == state.Rows); c.isValid && bytes.Equal(c.iterator.Key(), key) {
		return c.iterator.Value(), true
	}
	return nil, false
}

// bufferRange is the remaining records of a scan in one buffer, in key order.
type bufferRange struct {
	data    arena
	offsets []uint32
}

// mergeSources visits the keys of buffers and stored in order. For equal keys, the first source has the value.
func mergeSources(buffers [2]bufferRange, stored *cursor, visit func(key, value []byte) bool) {
	for {
		var key, value []byte
		isFound := false
		for i := range buffers {
			if buffer := &buffers[i]; len(buffer.offsets) > 0 {
				if candidate := buffer.data.getKey(buffer.offsets[0]); !isFound || bytes.Compare(candidate, key) < 0 {
					key, value, isFound = candidate, buffer.data.getValue(buffer.offsets[0]), true
				}
			}
		}
		storedOrder := 1
		if stored.isValid {
			storedKey := stored.iterator.Key()[1:]
			if storedOrder = bytes.Compare(storedKey, key); !isFound || storedOrder < 0 {
				key, value, isFound, storedOrder = storedKey, stored.iterator.Value(), true, -1
			}
		}
		if !isFound || !visit(key, value) {
			return
		}
		for i := range buffers {
			if buffer := &buffers[i]; len(buffer.offsets) > 0 && bytes.Equal(buffer.data.getKey(buffer.offsets[0]), key) {
				buffer.offsets = buffer.offsets[1:]
			}
		}
		if storedOrder <= 0 {
			stored.next()
		}
	}
}
