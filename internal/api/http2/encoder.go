package http2

import (
	"encoding/binary"
	"net/http"
	"slices"
	"strconv"

	"heathmoor.example/checkoutdb/internal/api/protocol"
)

const (
	// maxRememberedSize has room for the fields of the common responses, and keeps the linear search short.
	maxRememberedSize  = 768
	contentLengthIndex = 28
)

var statusTexts = func() (texts [600]string) {
	for code := range texts {
		texts[code] = strconv.Itoa(code)
	}
	return texts
}()

// headerEncoder encodes the header blocks of responses.
//
// It remembers only the newest entries of the client's dynamic table, and forgets all of them when it is full. That
// needs no eviction: indexes count from the newest entry, and the client evicts the oldest ones first.
type headerEncoder struct {
	// remembered is in the order of insertion.
	remembered              []protocol.Field
	rememberedSize, maxSize int
	isSizeUpdateDue         bool
	// guesses has the index in remembered of each field of the previous block.
	guesses [8]uint8
	// version changes with any other field.
	version int
}

func (e *headerEncoder) limitTableSize(size int) {
	if size < e.maxSize {
		*e = headerEncoder{maxSize: size, isSizeUpdateDue: true, version: e.version + 1}
	}
}

func (e *headerEncoder) appendBlock(output []byte, response *protocol.Response) []byte {
	if e.isSizeUpdateDue {
		output, e.isSizeUpdateDue = appendInteger(output, 0x20, 5, e.maxSize), false
		e.version++
	}
	output = e.appendField(output, 0, protocol.Field{Name: ":status", Value: statusTexts[response.StatusCode]})
	for i, f := range response.Fields {
		output = e.appendField(output, 1+i, f)
	}
	if response.StatusCode == http.StatusContinue {
		return output
	}
	output = append(appendInteger(output, 0, 4, contentLengthIndex), 0)
	start := len(output)
	output = strconv.AppendInt(output, int64(len(response.Body)), 10)
	output[start-1] = byte(len(output) - start)
	return output
}

// appendField takes the field with fieldIndex in its block.
func (e *headerEncoder) appendField(output []byte, fieldIndex int, f protocol.Field) []byte {
	guess := &e.guesses[uint(fieldIndex)%uint(len(e.guesses))]
	index := int(*guess)
	if index >= len(e.remembered) || e.remembered[index] != f {
		index = slices.Index(e.remembered, f)
	}
	if index >= 0 {
		*guess = uint8(index)
		return appendInteger(output, 0x80, 7, staticEntryCount+len(e.remembered)-index)
	}
	size, limit := len(f.Name)+len(f.Value)+entryOverhead, min(e.maxSize, maxRememberedSize)
	if size > limit {
		return appendLiteral(append(output, 0), f)
	}
	if e.rememberedSize+size > limit {
		e.remembered, e.rememberedSize = e.remembered[:0], 0
	}
	e.remembered, e.rememberedSize = append(e.remembered, f), e.rememberedSize+size
	e.version++
	return appendLiteral(append(output, 0x40), f)
}

func appendLiteral(output []byte, f protocol.Field) []byte {
	output = appendInteger(output, 0, 7, len(f.Name))
	for _, c := range []byte(f.Name) {
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		output = append(output, c)
	}
	return append(appendInteger(output, 0, 7, len(f.Value)), f.Value...)
}

// appendInteger appends the representation of RFC 7541 5.1. pattern has the bits above the prefix.
func appendInteger(output []byte, pattern byte, prefixBitCount, value int) []byte {
	mask := 1<<prefixBitCount - 1
	if value < mask {
		return append(output, pattern|byte(value))
	}
	return binary.AppendUvarint(append(output, pattern|byte(mask)), uint64(value-mask))
}
