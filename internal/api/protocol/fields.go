package protocol

import (
	"bytes"
	"strings"

	"heathmoor.example/checkoutdb/internal/base/ascii"
)

// FieldKind identifies the name of a request's field.
type FieldKind uint8

// The fields that a Session or the API interprets.
const (
	OtherField FieldKind = iota
	Authorization
	IdempotencyKey
	IfMatch
	IfNoneMatch
	IfModifiedSince
	IfUnmodifiedSince
	IfRange
	Prefer
	ContentEncoding
	Cluster
	Resends503
	Host
	ContentLength
	TransferEncoding
	Connection
	Expect
	// FieldKindCount is the exclusive upper bound of the kinds in this package.
	FieldKindCount
)

// ClassifyField returns the kind of a name in lower case.
func ClassifyField(name []byte) FieldKind {
	switch string(name) {
	case "authorization":
		return Authorization
	case "idempotency-key":
		return IdempotencyKey
	case "if-match":
		return IfMatch
	case "if-none-match":
		return IfNoneMatch
	case "if-modified-since":
		return IfModifiedSince
	case "if-unmodified-since":
		return IfUnmodifiedSince
	case "if-range":
		return IfRange
	case "prefer":
		return Prefer
	case "content-encoding":
		return ContentEncoding
	case "checkoutdb-cluster":
		return Cluster
	case "checkoutdb-resends-503":
		return Resends503
	case "host":
		return Host
	case "content-length":
		return ContentLength
	case "transfer-encoding":
		return TransferEncoding
	case "connection":
		return Connection
	case "expect":
		return Expect
	}
	return OtherField
}

var preconditionNames = [FieldKindCount]string{
	IfNoneMatch: "If-None-Match", IfModifiedSince: "If-Modified-Since", IfUnmodifiedSince: "If-Unmodified-Since", IfRange: "If-Range",
}

// GetPreconditionName returns the field name of a Head.OtherPrecondition.
func (k FieldKind) GetPreconditionName() string { return preconditionNames[k] }

const (
	tokenClass uint8 = 1 << iota
	lowerTokenClass
	hostClass
	targetClass
	valueClass
)

// byteClasses has the classes to which each byte belongs.
var byteClasses = func() (classes [256]uint8) {
	const lower, upper = "abcdefghijklmnopqrstuvwxyz0123456789", "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	const tokenSymbols, hostSymbols = "!#$%&'*+-.^_`|~", "-._~%!$&'()*+,;=:[]"
	for i := range classes {
		c := byte(i)
		isVisible := c > ' ' && c != 0x7f
		for class, isMember := range map[uint8]bool{
			tokenClass:      strings.IndexByte(lower+upper+tokenSymbols, c) >= 0,
			lowerTokenClass: strings.IndexByte(lower+tokenSymbols, c) >= 0,
			hostClass:       strings.IndexByte(lower+upper+hostSymbols, c) >= 0,
			// Clients do send UTF-8 and symbols such as '|' without percent-encoding, and those are not ambiguous.
			targetClass: isVisible && c != '#',
			valueClass:  isVisible || c == ' ' || c == '\t',
		} {
			if isMember {
				classes[i] |= class
			}
		}
	}
	return classes
}()

func hasOnly(text []byte, class uint8) bool {
	for _, c := range text {
		class &= byteClasses[c]
	}
	return class != 0
}

// IsToken reports whether text can be a method or a field name (RFC 9110 5.6.2).
func IsToken(text []byte) bool { return len(text) > 0 && hasOnly(text, tokenClass) }

// IsLowerCaseToken reports whether text can be a field name in HTTP/2.
func IsLowerCaseToken(text []byte) bool { return len(text) > 0 && hasOnly(text, lowerTokenClass) }

// IsHost reports whether text has only the characters of a host and a port.
func IsHost(text []byte) bool { return hasOnly(text, hostClass) }

// IsFieldValue reports whether text has no control character other than a tab.
func IsFieldValue(text []byte) bool {
	return hasOnly(text[ascii.CountPrintable(text, 0, 0):], valueClass)
}

// TrimWhitespace removes the spaces and tabs around text.
func TrimWhitespace(text []byte) []byte {
	for len(text) > 0 && (text[0] == ' ' || text[0] == '\t') {
		text = text[1:]
	}
	for len(text) > 0 && (text[len(text)-1] == ' ' || text[len(text)-1] == '\t') {
		text = text[:len(text)-1]
	}
	return text
}

// ParseContentLength accepts only decimal digits, and not the signs that strconv would.
func ParseContentLength(value []byte) (length int64, isValid bool) {
	const maxDigitCount = 18
	for _, c := range value {
		if c-'0' > 9 {
			return 0, false
		}
		length = 10*length + int64(c-'0')
	}
	return length, len(value) > 0 && len(value) <= maxDigitCount
}

// CheckExpectation refuses any value of Expect but 100-continue.
func CheckExpectation(value []byte) *Refusal {
	if bytes.EqualFold(value, []byte("100-continue")) {
		return nil
	}
	return NewMalformed("Expect must be 100-continue, got %.64q", value)
}
