package reshard

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// maxChangeLogBytes is several seconds of a busy group's writes. A target that falls further behind scans again.
const maxChangeLogBytes = 32 << 20

// ChangeLog is the store of a participant's leader while that is a source. It keeps the latest writes in memory, because a
// participant has no key below which its tables are final: rows are overwritten, and prepares arrive out of order.
//
// Each page has the writes since the previous one to the keys that the target has passed, and then continues the scan.
// Another leader has another ChangeLog, so its targets scan again.
type ChangeLog struct {
	state.Store
	id         uint64
	tables     []state.Table
	encodeItem ItemEncoder
	// changes is a series of a table, a key and a value. droppedSize bytes have preceded it.
	changes     []byte
	droppedSize uint64
	maxSize     int
}

// NewChangeLog records the writes to the exported tables of a group of kind. id must be random.
func NewChangeLog(store state.Store, kind layout.Kind, id uint64, encodeItem ItemEncoder) *ChangeLog {
	return &ChangeLog{Store: store, id: id, tables: state.ListExportedTables(kind), encodeItem: encodeItem, maxSize: maxChangeLogBytes}
}

// Put implements state.Store.
func (c *ChangeLog) Put(table state.Table, key, value []byte) {
	c.addChange(table, key, value)
	c.Store.Put(table, key, value)
}

// PutRow implements state.Store.
func (c *ChangeLog) PutRow(key []byte, hint *state.RowHint, value []byte) {
	c.addChange(state.Rows, key, value)
	c.Store.PutRow(key, hint, value)
}

// DebitRow implements state.Store. It declines, because a change needs the row's new value.
func (*ChangeLog) DebitRow([]byte, *state.RowHint, int64) bool { return false }

func (c *ChangeLog) addChange(table state.Table, key, value []byte) {
	for index, exported := range c.tables {
		if exported != table {
			continue
		}
		if len(c.changes) >= c.maxSize {
			dropped := len(c.changes) / 2
			c.changes, c.droppedSize = c.changes[:copy(c.changes, c.changes[dropped:])], c.droppedSize+uint64(dropped)
		}
		c.changes = codec.AppendBytes(codec.AppendBytes(append(c.changes, byte(index)), key), value)
	}
}

// changeCursor says that a target has the rows before key in tables[tableIndex], and all earlier tables, as of offset.
type changeCursor struct {
	logID, offset uint64
	tableIndex    int
	key           []byte
	// isRepeated lasts until a scan that is not the first has ended.
	isRepeated bool
}

func (c *changeCursor) encode() []byte {
	buffer := codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, c.logID), c.offset), uint64(c.tableIndex))
	return codec.AppendBool(codec.AppendBytes(buffer, c.key), c.isRepeated)
}

func (c *ChangeLog) decodeCursor(encoded []byte) changeCursor {
	reader := codec.NewReader(encoded)
	cursor := changeCursor{reader.ReadUint(), reader.ReadUint(), int(reader.ReadUint()), reader.ReadBytes(), reader.ReadBool()}
	end := c.droppedSize + uint64(len(c.changes))
	switch {
	case reader.Err() == nil && cursor.logID == c.id && c.droppedSize <= cursor.offset && cursor.offset <= end:
		return cursor
	case reader.Err() == nil && failpoint.Active == failpoint.ResumeWithoutChanges:
		cursor.logID, cursor.offset = c.id, end
		return cursor
	}
	return changeCursor{logID: c.id, offset: end, isRepeated: len(encoded) > 0}
}

// NewExport implements Machine.NewExport.
func (c *ChangeLog) NewExport(encodedCursor []byte, page PageBuilder) commit.ReadFunc {
	first := c.decodeCursor(encodedCursor)
	page.isRepeated = first.isRepeated
	hasAllChanges := c.addChanges(&first, &page)
	tables, encodeItem := c.tables, c.encodeItem
	return func(reader state.Reader) schema.Response {
		b, cursor := page.Clone(), first
		for hasAllChanges && cursor.tableIndex < len(tables) {
			if cursor.key = b.ScanTable(reader, tables[cursor.tableIndex], cursor.key, nil, encodeItem); cursor.key != nil {
				break
			}
			cursor.tableIndex++
		}
		cursor.isRepeated = cursor.isRepeated && cursor.tableIndex < len(tables)
		return b.Finish(cursor.encode(), hasAllChanges && cursor.tableIndex == len(tables))
	}
}

// addChanges advances the offset of cursor, and reports whether that has reached the end.
func (c *ChangeLog) addChanges(cursor *changeCursor, page *PageBuilder) (hasAllChanges bool) {
	var scratch []byte
	reader := codec.NewReader(c.changes[cursor.offset-c.droppedSize:])
	for reader.HasMore() && !page.IsFull() {
		tableIndex, key, value := int(reader.ReadUint8()), reader.ReadBytes(), reader.ReadBytes()
		if tableIndex < cursor.tableIndex || tableIndex == cursor.tableIndex && bytes.Compare(key, cursor.key) < 0 {
			scratch = page.addRow(c.tables[tableIndex], key, value, c.encodeItem, scratch)
		}
	}
	cursor.offset = c.droppedSize + uint64(len(c.changes)-len(reader.PeekRest()))
	return !reader.HasMore()
}
