// Package decode parses and validates request bodies, path segments and headers. It is strict: unknown and duplicate
// members, invalid UTF-8 and trailing data are errors. Results alias the input or the Decoder until its next use.
package decode

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"heathmoor.example/checkoutdb/internal/base/ascii"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Decoder is a single-pass JSON scanner that does not allocate for valid input. It handles only the tokens that a
// valid request has, and leaves escapes and the description of anything else to jsontext (journal/decisions/api/http-layer.md).
//
// The first error moves offset to the end of the input, which ends every loop, so callers check err once.
type Decoder struct {
	data   []byte
	offset int
	err    error
	// unescaped holds the strings that could not alias data.
	unescaped []byte
	// path[:depth] locates the current value for error messages.
	path  [maxDepth]pathElement
	depth int
}

// maxDepth is the nesting of the deepest request: checkouts[i].lines[j].sku.
const maxDepth = 5

// pathElement is an array index, or a member name if index is negative.
type pathElement struct {
	name  string
	index int
}

// shape lists the members of an object. The first requiredCount of them are required.
type shape struct {
	names         []string
	requiredCount int
}

// object is the state of an iteration over members.
type object struct {
	shape *shape
	// name is the current member, and seen has one bit for each of shape.names.
	name string
	seen uint
}

func (d *Decoder) start(data []byte) {
	d.data, d.offset, d.err, d.unescaped, d.depth = data, 0, nil, d.unescaped[:0], 0
}

func (d *Decoder) finish() error {
	d.peek()
	if d.offset < len(d.data) {
		d.failSyntax("the end of the body")
	}
	d.data = nil
	return d.err
}

// peek skips whitespace and returns the next byte, or 0 at the end of the input.
func (d *Decoder) peek() byte {
	for d.offset < len(d.data) {
		c := d.data[d.offset]
		if c > ' ' || c != ' ' && c != '\n' && c != '\t' && c != '\r' {
			return c
		}
		d.offset++
	}
	return 0
}

func (d *Decoder) consume(c byte) bool {
	if d.peek() != c {
		return false
	}
	d.offset++
	return true
}

func (d *Decoder) consumeLiteral(literal string) bool {
	if d.peek() != literal[0] || !bytes.HasPrefix(d.data[d.offset:], []byte(literal)) {
		return false
	}
	d.offset += len(literal)
	return true
}

func (d *Decoder) openObject() {
	if !d.consume('{') {
		d.failValue("an object")
	}
}

func (d *Decoder) openArray() {
	if !d.consume('[') {
		d.failValue("an array")
	}
}

// advance consumes the separator before an element or member, or returns false after the closing delimiter.
// It removes the previous element from the path.
func (d *Decoder) advance(isFirst bool, closer byte) bool {
	if !isFirst {
		d.depth--
	}
	if d.err != nil || d.consume(closer) {
		return false
	}
	if !isFirst && !d.consume(',') {
		d.failSyntax("',' or '" + string(closer) + "'")
		return false
	}
	return true
}

func (d *Decoder) pushPath(name string, index int) {
	d.path[d.depth] = pathElement{name, index}
	d.depth++
}

// advanceToElement moves to the element at index, or returns false at the end of the array.
func (d *Decoder) advanceToElement(index, maxCount int) bool {
	if !d.advance(index == 0, ']') {
		return false
	}
	if index == maxCount {
		d.fail("has more than %d elements", maxCount)
		return false
	}
	d.pushPath("", index)
	return true
}

func (d *Decoder) readMemberName() []byte {
	if d.peek() != '"' {
		d.failSyntax("a member name")
	}
	name := d.readString()
	if !d.consume(':') {
		d.failSyntax("':'")
	}
	return name
}

// advanceToMember moves to the value of the next member, or returns false at the end of the object.
func (d *Decoder) advanceToMember(o *object) bool {
	if !d.advance(o.seen == 0, '}') {
		if missing := bits.TrailingZeros(^o.seen); missing < o.shape.requiredCount {
			d.fail("lacks the required field %q", o.shape.names[missing])
		}
		return false
	}
	index := d.readMemberIndex(o.shape.names)
	if index < 0 {
		return false
	}
	o.name = o.shape.names[index]
	if o.seen&(1<<index) != 0 {
		d.fail("has the field %q twice", o.name)
		return false
	}
	o.seen |= 1 << index
	d.pushPath(o.name, -1)
	return true
}

// readMemberIndex reads a member's name and colon, and returns the name's index in names, or -1 after an error.
func (d *Decoder) readMemberIndex(names []string) int {
	// The usual spelling, without escapes or whitespace, needs no scan.
	if d.peek() == '"' {
		rest := d.data[d.offset+1:]
		for i, name := range names {
			if size := len(name); size+1 < len(rest) && rest[size] == '"' && rest[size+1] == ':' && string(rest[:size]) == name {
				d.offset += size + len(`"":`)
				return i
			}
		}
	}
	name := d.readMemberName()
	index := slices.IndexFunc(names, func(allowed string) bool { return allowed == string(name) })
	if index < 0 {
		d.fail("has the unknown field %s; the fields are %s", Quote(name), strings.Join(names, ", "))
	}
	return index
}

func (d *Decoder) readString() []byte {
	if d.peek() != '"' {
		d.failValue("a string")
		return nil
	}
	data := d.data
	end := d.offset + 1 + ascii.CountUnescaped(data[d.offset+1:])
	if end < len(data) && data[end] == '"' {
		value := data[d.offset+1 : end : end]
		d.offset = end + 1
		return value
	}
	for ; end < len(data) && data[end] != '"'; end++ {
		if data[end] == '\\' {
			end++
		}
	}
	end = min(end+1, len(data))
	start := len(d.unescaped)
	var err error
	if d.unescaped, err = jsontext.AppendUnquote(d.unescaped, data[d.offset:end]); err != nil {
		d.fail("must be a JSON string of valid UTF-8, got %s", Quote(data[d.offset:end]))
		return nil
	}
	d.offset = end
	return d.unescaped[start:len(d.unescaped):len(d.unescaped)]
}

// readInteger reads a number without a fraction or an exponent in [minimum, schema.MaxAmount].
func (d *Decoder) readInteger(minimum int64) int64 {
	return d.readBoundedInteger(minimum, schema.MaxAmount)
}

func (d *Decoder) readBoundedInteger(minimum, maximum int64) int64 {
	start := d.offset
	isNegative := d.consume('-')
	value, rest := cutDigits(d.data[d.offset:])
	isValid := value >= 0 && (len(rest) == 0 || rest[0] != '.' && rest[0]|0x20 != 'e')
	if isNegative {
		value = -value
	}
	if !isValid || value < minimum || value > maximum {
		if d.err == nil {
			d.offset = start
			d.failValue(fmt.Sprintf("an integer from %d to %d", minimum, maximum))
		}
		return 0
	}
	d.offset = len(d.data) - len(rest)
	return value
}

// cutDigits returns -1 unless text starts with a number of at most schema.MaxAmount, without a leading zero.
func cutDigits(text []byte) (value int64, rest []byte) {
	size := 0
	for ; size < len(text) && text[size]-'0' <= 9 && value <= schema.MaxAmount; size++ {
		value = value*10 + int64(text[size]-'0')
	}
	if size == 0 || size > 1 && text[0] == '0' || value > schema.MaxAmount {
		return -1, nil
	}
	return value, text[size:]
}

func (d *Decoder) readBool() bool {
	if d.consumeLiteral("true") {
		return true
	}
	if !d.consumeLiteral("false") {
		d.failValue("true or false")
	}
	return false
}

// scanValue returns the JSON value at offset, whatever its content, and the offset after it.
func scanValue(data []byte, offset int) (value []byte, end int, err error) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data[offset:]), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	value, err = decoder.ReadValue()
	return value, offset + int(decoder.InputOffset()), err
}

func (d *Decoder) formatPath() string {
	if d.depth == 0 {
		return "the body"
	}
	var path []byte
	for _, element := range d.path[:d.depth] {
		if element.index >= 0 {
			path = fmt.Appendf(path, "[%d]", element.index)
		} else {
			path = append(append(path, '.'), element.name...)
		}
	}
	return string(path[1:])
}

// fail records an error about the current value.
func (d *Decoder) fail(format string, arguments ...any) {
	if d.err == nil {
		d.err = errors.New(d.formatPath() + " " + fmt.Sprintf(format, arguments...))
	}
	d.offset = len(d.data)
}

func (d *Decoder) failValue(expected string) {
	if d.err != nil {
		return
	}
	value, _, err := scanValue(d.data, d.offset)
	if err != nil {
		d.failSyntax(expected)
		return
	}
	text, suffix := truncate(value)
	d.fail("must be %s, got %s%s", expected, text, suffix)
}

func (d *Decoder) failSyntax(expected string) {
	actual := io.EOF.Error()
	if d.offset < len(d.data) {
		actual = Quote(d.data[d.offset:])
	}
	d.fail("is not valid JSON: expected %s at byte %d, got %s", expected, d.offset, actual)
}

func truncate(text []byte) (prefix []byte, suffix string) {
	const maxExcerptSize = 64
	if len(text) > maxExcerptSize {
		return text[:maxExcerptSize], "..."
	}
	return text, ""
}

// Quote returns a bounded, escaped excerpt of a client's text for an error message.
func Quote(text []byte) string {
	prefix, suffix := truncate(text)
	return strconv.Quote(string(prefix)) + suffix
}
