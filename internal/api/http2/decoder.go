package http2

import (
	"golang.org/x/net/http2/hpack"

	"heathmoor.example/checkoutdb/internal/api/protocol"
)

const (
	defaultTableSize = 4096
	// entryOverhead is what RFC 7541 4.1 adds to the size of each field.
	entryOverhead    = 32
	staticEntryCount = 61
)

// field is a decoded header field. It is valid until the next header block of any Session of the Pool.
type field struct {
	name, value []byte
	kind        protocol.FieldKind
	isValid     bool
}

// staticTable is that of RFC 7541 appendix A, in the order of its indexes from 1.
var staticTable = func() (table [staticEntryCount]field) {
	for i := range table {
		fields, err := hpack.NewDecoder(0, nil).DecodeFull([]byte{0x80 | byte(i+1)})
		if err != nil {
			panic(err)
		}
		name, value := []byte(fields[0].Name), []byte(fields[0].Value)
		kind := classifyName(name)
		table[i] = field{name, value, kind, isValidValue(kind, value)}
	}
	return table
}()

// tableEntry locates a field of the dynamic table, and keeps its classification so that a reference costs no scan.
type tableEntry struct {
	// offset counts from the start of the connection, and may wrap.
	offset              uint32
	nameSize, valueSize uint16
	kind                protocol.FieldKind
	isValid             bool
}

// headerDecoder is the dynamic table of a client's header blocks. Unlike hpack.Decoder it allocates no strings.
type headerDecoder struct {
	// entries[evictedCount:] is the table, oldest first.
	entries      []tableEntry
	evictedCount int
	// text has the names and values from textOffset on. It only grows during a block, whose fields may alias it.
	text          []byte
	textOffset    uint32
	size, maxSize int
}

// startBlock frees the evicted entries, and applies the block's table size updates.
func (d *headerDecoder) startBlock(r *blockReader) {
	if d.getEvictedSize()+d.evictedCount*entryOverhead >= defaultTableSize/2 {
		d.compact(d.text[:0], d.entries[:0])
	}
	for len(r.rest) > 0 && r.rest[0]&0xe0 == 0x20 {
		size := r.readInteger(5)
		if size > defaultTableSize {
			r.fail("the table size must be at most %d, got %d", defaultTableSize, size)
			return
		}
		d.maxSize = size
		d.evictEntries(0)
	}
}

// endBlock frees the memory of an unusually large block, and leaves the bytes that its fields alias unchanged.
func (d *headerDecoder) endBlock() {
	if len(d.text)+len(d.entries)*entryOverhead > 2*defaultTableSize {
		d.compact(nil, nil)
	}
}

func (d *headerDecoder) getEvictedSize() int {
	if d.evictedCount == len(d.entries) {
		return len(d.text)
	}
	return int(d.entries[d.evictedCount].offset - d.textOffset)
}

// compact moves the table to the given empty slices.
func (d *headerDecoder) compact(text []byte, entries []tableEntry) {
	evictedSize := d.getEvictedSize()
	d.text, d.textOffset = append(text, d.text[evictedSize:]...), d.textOffset+uint32(evictedSize)
	d.entries, d.evictedCount = append(entries, d.entries[d.evictedCount:]...), 0
}

func (d *headerDecoder) evictEntries(requiredSize int) {
	for d.size > 0 && d.size+requiredSize > d.maxSize {
		oldest := &d.entries[d.evictedCount]
		d.size -= int(oldest.nameSize) + int(oldest.valueSize) + entryOverhead
		d.evictedCount++
	}
}

func (d *headerDecoder) addEntry(f *field) {
	size := len(f.name) + len(f.value) + entryOverhead
	d.evictEntries(size)
	if size > d.maxSize {
		return
	}
	d.size += size
	d.entries = append(d.entries, tableEntry{d.textOffset + uint32(len(d.text)), uint16(len(f.name)), uint16(len(f.value)), f.kind, f.isValid})
	d.text = append(append(d.text, f.name...), f.value...)
}

func (d *headerDecoder) loadEntry(r *blockReader, index int, f *field) {
	position := len(d.entries) - (index - staticEntryCount)
	switch {
	case index == 0 || position < d.evictedCount:
		r.fail("the table has no index %d", index)
	case index <= staticEntryCount:
		*f = staticTable[index-1]
	default:
		entry := &d.entries[position]
		text := d.text[entry.offset-d.textOffset:]
		f.name, f.value = text[:entry.nameSize], text[entry.nameSize:][:entry.valueSize]
		f.kind, f.isValid = entry.kind, entry.isValid
	}
}

// readField decodes one of the representations of RFC 7541 6 into f.
func (d *headerDecoder) readField(r *blockReader, f *field) {
	switch first := r.rest[0]; {
	case first&0x80 != 0:
		d.loadEntry(r, r.readInteger(7), f)
	case first&0x40 != 0:
		d.readLiteral(r, r.readInteger(6), f)
		d.addEntry(f)
	case first&0x20 != 0:
		r.fail("a table size update follows a field")
	default:
		d.readLiteral(r, r.readInteger(4), f)
	}
}

func (d *headerDecoder) readLiteral(r *blockReader, nameIndex int, f *field) {
	if nameIndex == 0 {
		f.name = r.readString()
		f.kind = classifyName(f.name)
	} else {
		d.loadEntry(r, nameIndex, f)
	}
	f.value = r.readString()
	f.isValid = isValidValue(f.kind, f.value)
}

// blockReader reads the primitive types of RFC 7541 5. The first error empties rest.
type blockReader struct {
	rest, decoded []byte
	err           *connectionError
}

func (r *blockReader) fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = newError(compressionError, format, arguments...)
	}
	r.rest = nil
}

func (r *blockReader) readInteger(prefixBitCount int) int {
	mask := 1<<prefixBitCount - 1
	if len(r.rest) > 0 && int(r.rest[0])&mask != mask {
		value := int(r.rest[0]) & mask
		r.rest = r.rest[1:]
		return value
	}
	return r.readLongInteger(mask)
}

func (r *blockReader) readLongInteger(mask int) int {
	const maxSize = 6
	value := 0
	for i, c := range r.rest[:min(len(r.rest), maxSize)] {
		hasMore := c&0x80 != 0
		if i == 0 {
			value = int(c) & mask
			hasMore = value == mask
		} else {
			value += int(c&0x7f) << (7 * (i - 1))
		}
		if !hasMore {
			r.rest = r.rest[i+1:]
			return value
		}
	}
	r.fail("an integer is truncated or has more than %d bytes", maxSize)
	return 0
}

func (r *blockReader) readString() []byte {
	if rest := r.rest; len(rest) > 0 && rest[0] < 0x7f && int(rest[0]) < len(rest) { // short plain text
		r.rest = rest[1+rest[0]:]
		return rest[1 : 1+rest[0]]
	}
	isHuffmanCoded := len(r.rest) > 0 && r.rest[0]&0x80 != 0
	size := r.readInteger(7)
	if size > len(r.rest) {
		r.fail("a string of %d bytes exceeds the header block", size)
		return nil
	}
	text := r.rest[:size]
	r.rest = r.rest[size:]
	if !isHuffmanCoded {
		return text
	}
	start := len(r.decoded)
	decoded, isValid := appendHuffmanDecoded(r.decoded, text)
	if !isValid {
		r.fail("a string has an invalid Huffman code")
		return nil
	}
	r.decoded = decoded
	return decoded[start:]
}
