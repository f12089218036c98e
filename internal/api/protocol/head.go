package protocol

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/ascii"
)

// Head has the parts of a request's line and header fields that the API interprets.
type Head struct {
	// Path and Query are neither decoded nor normalized.
	Method, Path, Query                             []byte
	Authorization, IdempotencyKey, IfMatch, Cluster FieldValue
	ContentLength                                   int64
	// ContentEncoding is nil unless it names a coding other than identity.
	ContentEncoding []byte
	// OtherPrecondition is the last of the preconditions in RFC 9110 13.1 other than If-Match, or OtherField.
	OtherPrecondition FieldKind
	// PrefersMinimal means that Prefer has return=minimal (RFC 7240).
	PrefersMinimal bool
	// Resends503 means that the sender is a proxy that repeats a request after every 503.
	Resends503 bool
	// Refusal, if set, is the only valid member, and the Handler must respond with it during StartRequest.
	Refusal *Refusal
}

// FieldValue has the last value of a header field, and the number of its occurrences.
type FieldValue struct {
	Value []byte
	Count int
}

// Add records an occurrence.
func (f *FieldValue) Add(value []byte) {
	f.Value = value
	f.Count++
}

var minimalPreferencePattern = regexp.MustCompile(`(?i)(^|,)\s*return\s*=\s*"?minimal"?\s*($|[,;])`)

// AddField records a header field if the API interprets it.
func (h *Head) AddField(kind FieldKind, value []byte) {
	switch kind {
	case Authorization:
		h.Authorization.Add(value)
	case IdempotencyKey:
		h.IdempotencyKey.Add(value)
	case Cluster:
		h.Cluster.Add(value)
	case Resends503:
		h.Resends503 = true
	case IfMatch:
		if h.IfMatch.Count > 0 { // The lines of a list are one list (RFC 9110 5.3).
			value = slices.Concat(h.IfMatch.Value, []byte(","), value)
		}
		h.IfMatch.Add(value)
	case IfNoneMatch, IfModifiedSince, IfUnmodifiedSince, IfRange:
		h.OtherPrecondition = kind
	case Prefer:
		h.PrefersMinimal = h.PrefersMinimal || minimalPreferencePattern.Match(value)
	case ContentEncoding:
		if len(value) > 0 && !bytes.EqualFold(value, []byte("identity")) {
			h.ContentEncoding = value
		}
	}
}

// SetTarget sets Path and Query. It reports whether target is in origin form or asterisk form (RFC 9112 3.2).
func (h *Head) SetTarget(target []byte) bool {
	h.Path, h.Query = target, nil
	if index := bytes.IndexByte(target, '?'); index >= 0 {
		h.Path, h.Query = target[:index], target[index+1:]
	}
	if string(target) == "*" {
		return string(h.Method) == "OPTIONS"
	}
	return len(target) > 0 && target[0] == '/' && hasOnly(target[ascii.CountPrintable(target, ' ', '#'):], targetClass)
}

// Cause classifies a Refusal.
type Cause uint8

// The causes of a Refusal.
const (
	Malformed Cause = iota
	TooLarge
	TimedOut
)

// Refusal is the reason why a Session cannot deliver a request.
type Refusal struct {
	Cause Cause
	// Detail is for the client. It never quotes a line that could have a token.
	Detail string
	// Target is the beginning of the request target of a head that is too large, if that is known.
	Target string
}

// The refusals that have no parameters.
var (
	Timeout   = &Refusal{Cause: TimedOut}
	Truncated = &Refusal{Detail: "the request is truncated"}
)

// NewMalformed returns a Refusal with the cause Malformed.
func NewMalformed(format string, arguments ...any) *Refusal {
	return &Refusal{Detail: fmt.Sprintf(format, arguments...)}
}

// NewHeadTooLarge returns the Refusal for a head or trailer section over the limit.
func (l *Limits) NewHeadTooLarge() *Refusal {
	return &Refusal{Cause: TooLarge, Detail: fmt.Sprintf("the request line and headers exceed %d bytes", l.MaxHeadSize)}
}

// NewTargetTooLarge is NewHeadTooLarge for a head whose request target starts with target.
func (l *Limits) NewTargetTooLarge(target []byte) *Refusal {
	const maxKeptSize = 256
	refusal := l.NewHeadTooLarge()
	refusal.Target = string(target[:min(len(target), maxKeptSize)])
	return refusal
}

// CheckTrailer refuses a trailer field that would have had an effect as a header field (RFC 9110 6.5.1).
func CheckTrailer(kind FieldKind, name []byte) *Refusal {
	if kind == OtherField {
		return nil
	}
	return NewMalformed("%s must be a header field, not a trailer field", name)
}
