package httpclient

import (
	"bytes"
	"strconv"

	"golang.org/x/net/http2/hpack"
)

// responseHeader has the fields that the client reads. A malformed number is -1.
type responseHeader struct {
	statusCode, contentLength    int
	hasContentLength, isReplayed bool
	entityTag                    string
}

// headerDecoder decodes header blocks into header. A node's usual block is references to the tables, and then a literal
// content-length. Such a block leaves the dynamic table unchanged, so the same references next have the same meaning.
type headerDecoder struct {
	decoder *hpack.Decoder
	header  responseHeader
	// references are those of the previous block, if it had the usual form.
	references []byte
}

func (d *headerDecoder) initialize() {
	d.decoder = hpack.NewDecoder(initialTableBytes, d.handleField)
	d.decoder.SetMaxStringLength(maxFrameBytes)
}

func (d *headerDecoder) handleField(field hpack.HeaderField) {
	switch field.Name {
	case ":status":
		d.header.statusCode = parseCount(field.Value)
	case "content-length":
		d.header.contentLength, d.header.hasContentLength = parseCount(field.Value), true
	case "idempotent-replayed":
		d.header.isReplayed = field.Value == "true"
	case "etag":
		d.header.entityTag = field.Value
	}
}

func parseCount(digits string) int {
	count, err := strconv.ParseUint(digits, 10, 31)
	if err != nil {
		return -1
	}
	return int(count)
}

func (d *headerDecoder) decodeFragment(fragment []byte, isFirst, isLast bool) error {
	var references, contentLength []byte
	if isFirst && isLast {
		references, contentLength = splitUsualBlock(fragment)
	}
	if len(references) > 0 && bytes.Equal(references, d.references) {
		d.header.contentLength = parseCount(string(contentLength))
		return nil
	}
	d.references = append(d.references[:0], references...)
	if isFirst {
		d.header = responseHeader{}
	}
	if _, err := d.decoder.Write(fragment); err != nil || !isLast {
		return err
	}
	return d.decoder.Close()
}

// splitUsualBlock returns nil for a block of another form.
func splitUsualBlock(block []byte) (references, contentLength []byte) {
	// A reference with all bits set, or a length from maxPrefix on, continues in further bytes or is Huffman-coded.
	count := 0
	for count < len(block) && block[count] > 0x80 && block[count] < 0xff {
		count++
	}
	value, hasName := bytes.CutPrefix(block[count:], []byte(contentLengthName))
	if !hasName || len(value) == 0 || value[0] >= maxPrefix || int(value[0]) != len(value)-1 {
		return nil, nil
	}
	return block[:count], value[1:]
}
