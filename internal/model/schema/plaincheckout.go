package schema

import "heathmoor.example/checkoutdb/internal/base/codec"

// PlainCheckout reads what the indexes need of a committed checkout without a hold. Five replicas do that for every order,
// and it takes a third of the time of DecodeRecord, PeekKey and PeekLines.
type PlainCheckout struct {
	Attempt       AttemptID
	Customer, Key []byte
	// LineCount is the number of calls of ReadSKU that may follow.
	LineCount int
	lines     []byte
}

// Open takes a valid encoded Record, and returns false for any other than a plain checkout.
func (c *PlainCheckout) Open(record []byte) bool {
	reader := codec.NewReader(record)
	c.Attempt.Term, c.Attempt.Sequence = reader.ReadUint(), reader.ReadUint()
	if Code(reader.ReadUint8()) != OK {
		return false
	}
	reader.ReadUint()
	// An empty Record.SKU precedes the request.
	rest := reader.PeekRest()
	if len(rest) < 3 || rest[0] != 0 || Operation(rest[1]) != Checkout {
		return false
	}
	c.Customer, rest = cutName(rest[2:])
	c.Key, rest = cutName(rest)
	c.LineCount, c.lines = int(rest[0]), rest[1:]
	return c.LineCount < holdTag
}

// ReadSKU returns that of the next line.
func (c *PlainCheckout) ReadSKU() []byte {
	sku, rest := cutName(c.lines)
	end := 0
	for range 2 { // the quantity and the price
		for end++; rest[end-1] >= 0x80; end++ {
		}
	}
	c.lines = rest[end:]
	return sku
}

// cutName is codec.Reader.ReadBytes for valid data and a value under 16 KiB.
func cutName(data []byte) (name, rest []byte) {
	start, size := 1, int(data[0])
	if size >= 0x80 {
		start, size = 2, size&0x7f|int(data[1])<<7
	}
	return data[start : start+size], data[start+size:]
}
