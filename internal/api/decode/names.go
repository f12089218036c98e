package decode

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"unicode"
	"unicode/utf8"

	"heathmoor.example/checkoutdb/internal/base/ascii"
)

const (
	maxNameSize = 128
	maxKeySize  = 255
)

// CheckName validates a customer ID or a SKU. The error is a predicate that follows the field's name.
func CheckName(name []byte) error {
	switch {
	case len(name) == 0 || len(name) > maxNameSize:
		return fmt.Errorf("must have 1 to %d bytes, got %d: %s", maxNameSize, len(name), Quote(name))
	case string(name) == "." || string(name) == "..":
		return fmt.Errorf("must not be %q", name)
	case !ascii.IsPrintable(name) && (!utf8.Valid(name) || bytes.ContainsFunc(name, unicode.IsControl)):
		return fmt.Errorf("must be UTF-8 without control characters, got %s", Quote(name))
	}
	return nil
}

// CheckKey validates an idempotency key. The error is a predicate that follows the field's name.
func CheckKey(key []byte) error {
	switch {
	case len(key) == 0 || len(key) > maxKeySize:
		return fmt.Errorf("must have 1 to %d characters, got %d: %s", maxKeySize, len(key), Quote(key))
	case !ascii.IsPrintable(key):
		return fmt.Errorf("must be printable ASCII, got %s", Quote(key))
	}
	return nil
}

// UnquoteKey returns the content of an Idempotency-Key header that is an RFC 8941 string. Any other value is a bare key.
func UnquoteKey(header []byte) []byte {
	if len(header) < 2 || header[0] != '"' || header[len(header)-1] != '"' {
		return header
	}
	content := header[1 : len(header)-1]
	if !bytes.ContainsAny(content, `"\`) {
		return content
	}
	key := make([]byte, 0, len(content))
	for i := 0; i < len(content); i++ {
		switch content[i] {
		case '"':
			return header
		case '\\':
			i++
			if i == len(content) || content[i] != '"' && content[i] != '\\' {
				return header
			}
		}
		key = append(key, content[i])
	}
	return key
}

// UnescapeSegment percent-decodes a path segment. It returns the segment itself if that has no escapes.
func UnescapeSegment(segment []byte) ([]byte, error) {
	if bytes.IndexByte(segment, '%') < 0 {
		return segment, nil
	}
	text := make([]byte, 0, len(segment))
	for i := 0; i < len(segment); i++ {
		if segment[i] != '%' {
			text = append(text, segment[i])
			continue
		}
		var err error
		if text, err = hex.AppendDecode(text, segment[i+1:min(i+3, len(segment))]); err != nil || i+3 > len(segment) {
			return nil, fmt.Errorf("has an invalid percent-encoding: %s", Quote(segment))
		}
		i += 2
	}
	return text, nil
}

func (d *Decoder) readName() []byte { return d.readChecked(CheckName) }

func (d *Decoder) readChecked(check func([]byte) error) []byte {
	text := d.readString()
	if err := check(text); err != nil {
		d.fail("%v", err)
	}
	return text
}
