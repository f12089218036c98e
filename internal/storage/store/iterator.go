package store

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// rowCursor is a positioned cursor of a memtable or an sstable.
type rowCursor interface {
	GetRow() (key, value []byte)
	Next() (isValid bool, err error)
}

// rowSource is a cursor and its current row.
type rowSource struct {
	cursor     rowCursor
	key, value []byte
	// lastKey, unless nil, ends the source.
	lastKey []byte
	// rank is higher for newer rows.
	rank int
}

// mergingIterator merges a few cursors.
type mergingIterator struct {
	// sources is ordered by key, and then by descending rank.
	sources []*rowSource
	// skippedKey is the key of the last skipKey, which also sets hasSkipped.
	hasSkipped bool
	skippedKey []byte
}

func (m *mergingIterator) addCursor(cursor rowCursor, lastKey []byte, rank int) {
	m.sources = slices.Insert(m.sources, 0, &rowSource{cursor: cursor, lastKey: lastKey, rank: rank})
	m.reorderFirst()
}

// addFile adds the rows of file from the key start up to lastKey, or to its end if it lacks that key.
func (m *mergingIterator) addFile(cursor *sstable.Cursor, file *sstable.File, start, lastKey []byte, rank int) error {
	isValid, err := cursor.Seek(file, start)
	if isValid {
		m.addCursor(cursor, lastKey, rank)
	}
	return err
}

// reorderFirst reads the row of the first source, and restores the order.
func (m *mergingIterator) reorderFirst() {
	source := m.sources[0]
	source.key, source.value = source.cursor.GetRow()
	for i, next := range m.sources[1:] {
		if order := bytes.Compare(source.key, next.key); order < 0 || order == 0 && source.rank > next.rank {
			return
		}
		m.sources[i], m.sources[i+1] = next, source
	}
}

// findFirst returns the newest row with the lowest key, or nil.
func (m *mergingIterator) findFirst() *rowSource {
	if len(m.sources) == 0 {
		return nil
	}
	return m.sources[0]
}

// skipKey moves all sources beyond the key of the result of findFirst.
func (m *mergingIterator) skipKey(first *rowSource) error {
	m.skippedKey, m.hasSkipped = append(m.skippedKey[:0], first.key...), true
	for source := first; source != nil && bytes.Equal(source.key, m.skippedKey); source = m.findFirst() {
		if source.lastKey != nil && bytes.Equal(source.key, source.lastKey) {
			m.sources = slices.Delete(m.sources, 0, 1)
			continue
		}
		isValid, err := source.cursor.Next()
		switch {
		case err != nil:
			return err
		case isValid:
			m.reorderFirst()
		default:
			m.sources = slices.Delete(m.sources, 0, 1)
		}
	}
	return nil
}
