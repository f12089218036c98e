package reshard

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// page is one step of a target's copy of a source. The target logs it as it arrives.
type page struct {
	// position is the target's after this page.
	position
	// inheritance is set in a final page.
	inheritance Inheritance
	content
}

// content is the part of a page that a Machine reads.
type content struct {
	// isComplete means that the source had no further item when it read the page.
	isComplete, isRepeated bool
	itemCount              uint64
	// runs is a series of a schema.Section and its items, in the order of their import.
	runs []byte
}

func (c *content) append(buffer []byte) []byte {
	return append(codec.AppendUint(codec.AppendBool(codec.AppendBool(buffer, c.isComplete), c.isRepeated), c.itemCount), c.runs...)
}

func readContent(reader *codec.Reader) content {
	return content{reader.ReadBool(), reader.ReadBool(), reader.ReadUint(), reader.PeekRest()}
}

func (p *page) append(buffer []byte) []byte {
	return p.content.append(p.inheritance.append(p.position.append(slices.Grow(buffer, len(p.runs)+len(p.cursor)+len(p.inheritance.State)+64))))
}

func readPage(reader *codec.Reader) page {
	return page{readPosition(reader), readInheritance(reader), readContent(reader)}
}

func readRun(runs *codec.Reader) (section schema.Section, items []byte) {
	return schema.Section(runs.ReadUint8()), runs.ReadBytes()
}

// PageBuilder collects the items of one target. A copy of it is independent, so a read that is repeated can start from one.
type PageBuilder struct {
	slots schema.SlotRange
	// itemLimit is 0 for none.
	itemLimit int
	// visitLimit also counts the items of other targets, and so bounds the time of the read.
	visitLimit, visitedCount int
	content
	// items is the last run, which runs lacks.
	section schema.Section
	items   []byte
}

// Clone must precede the use of b in a read.
func (b PageBuilder) Clone() *PageBuilder {
	b.runs, b.items = bytes.Clone(b.runs), bytes.Clone(b.items)
	return &b
}

// AddItem takes an item of table, and omits it if it belongs to another target.
func (b *PageBuilder) AddItem(table state.Table, item []byte) {
	spec := table.GetSpec()
	b.visitedCount++
	if location, _ := spec.Locate(item); !b.slots.Contains(location.Slot) { // A checksum has covered it since it was encoded.
		return
	}
	if spec.Section != b.section {
		b.finishRun()
	}
	b.section, b.items, b.itemCount = spec.Section, codec.AppendBytes(b.items, item), b.itemCount+1
}

func (b *PageBuilder) finishRun() {
	if len(b.items) > 0 {
		b.runs, b.items = codec.AppendBytes(append(b.runs, byte(b.section)), b.items), b.items[:0]
	}
}

// IsFull reports whether the page must end.
func (b *PageBuilder) IsFull() bool { return b.CountFreeItems() == 0 }

// CountFreeItems returns how many more items AddItem may take, unless they are large.
func (b *PageBuilder) CountFreeItems() int {
	switch {
	case len(b.runs)+len(b.items) >= schema.MaxPageBytes:
		return 0
	case b.itemLimit > 0:
		return max(b.itemLimit-int(b.itemCount), 0)
	}
	return max(b.visitLimit-b.visitedCount, 0)
}

// ScanTable adds the items with keys from start to before end, which is nil for the end of the table. encodeItem, unless it
// is nil, converts a stored row. next is the key at which to continue, or nil once the range has no more.
func (b *PageBuilder) ScanTable(reader state.Reader, table state.Table, start, end []byte, encodeItem ItemEncoder) (next []byte) {
	var scratch []byte
	reader.Scan(table, start, func(key, value []byte) bool {
		if end != nil && bytes.Compare(key, end) >= 0 {
			return false
		}
		if b.IsFull() {
			next = bytes.Clone(key)
			return false
		}
		scratch = b.addRow(table, key, value, encodeItem, scratch)
		return true
	})
	return next
}

// ItemEncoder appends the item of a row of state.Rows. The items of other tables are their values.
type ItemEncoder func(buffer, key, value []byte) []byte

// addRow returns scratch for its next call.
func (b *PageBuilder) addRow(table state.Table, key, value []byte, encodeItem ItemEncoder, scratch []byte) []byte {
	switch isExported := table.GetSpec().IsExported; {
	case table == state.Rows:
		scratch = encodeItem(scratch[:0], key, value)
		b.AddItem(table, scratch)
	case isExported == nil || isExported(value):
		b.AddItem(table, value)
	default:
		b.visitedCount++
	}
	return scratch
}

// Finish returns the result of the read. isComplete means that the source has nothing after cursor.
func (b *PageBuilder) Finish(cursor []byte, isComplete bool) schema.Response {
	b.finishRun()
	b.isComplete = isComplete
	return schema.Response{Body: b.append(codec.AppendBytes(make([]byte, 0, len(cursor)+len(b.runs)+16), cursor))}
}
