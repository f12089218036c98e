package api

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A PATCH names the version that it replaces. However long it is delayed or often it is repeated, it therefore applies at
// most once, and never over a later PATCH.

// entityTagPattern matches the first element of a list of entity tags (RFC 9110 8.8.3), with the separators after it.
var entityTagPattern = regexp.MustCompile(`^((W/)?"([^"\x00-\x20\x7f]*)")[ \t]*(?:,[ \t,]*|$)`)

func formatETag(version schema.Version) string {
	var raw [8]byte
	var text [2*len(raw) + len(`""`)]byte
	return string(append(hex.AppendEncode(append(text[:0], '"'), binary.BigEndian.AppendUint64(raw[:0], uint64(version))), '"'))
}

// entityTagCache saves the allocation of formatETag for popular SKUs.
type entityTagCache [16]struct {
	version schema.Version
	text    string
}

func (c *entityTagCache) format(version schema.Version) string {
	entry := &c[uint64(version)%uint64(len(c))]
	if entry.version != version || entry.text == "" {
		entry.version, entry.text = version, formatETag(version)
	}
	return entry.text
}

// ifMatch is a parsed If-Match header. It has no versions if the header is absent or "*".
type ifMatch struct {
	// versions has schema.NoVersion for a tag that is weak, or that formatETag cannot have produced.
	versions []schema.Version
	// unusableTagDetail describes the last such tag, because reading the SKU again may not help its client.
	unusableTagDetail string
}

func parseIfMatch(header []byte) (parsed ifMatch, err error) {
	rest := bytes.Trim(header, " \t,")
	if header == nil || string(rest) == "*" {
		return parsed, nil
	}
	for len(rest) > 0 || len(parsed.versions) == 0 {
		match := entityTagPattern.FindSubmatch(rest)
		if match == nil {
			return parsed, fmt.Errorf("header If-Match must be a list of ETags with their double quotes, got %s", decode.Quote(header))
		}
		tag, isWeak := match[1], len(match[2]) > 0
		number, err := strconv.ParseUint(string(match[3]), 16, 64)
		version := schema.Version(number)
		switch {
		case isWeak:
			version = schema.NoVersion
			parsed.unusableTagDetail = "If-Match has the weak ETag " + decode.Quote(tag) + ", which never matches; a compressing proxy may have added W/, so remove that prefix"
		case err != nil || formatETag(version) != string(tag):
			version = schema.NoVersion
			parsed.unusableTagDetail = "If-Match has " + decode.Quote(tag) + ", which is not an ETag of this API; send the ETag header of a SKU read unchanged"
		}
		parsed.versions, rest = append(parsed.versions, version), rest[len(match[0]):]
	}
	return parsed, nil
}

// startPatch is exempt from shedding, so that an operator can take a SKU off sale during the overload that it causes.
func (e *exchange) startPatch() {
	e.IsUrgent = true
	if !e.decodeBody((*decode.Decoder).DecodePatch) {
		return
	}
	switch condition, err := parseIfMatch(e.ifMatch); {
	case err != nil:
		e.failInvalid(err.Error())
	case len(condition.versions) == 0:
		e.fail(render.PreconditionRequired, "")
	default:
		e.request.Patch.ExpectedVersions, e.request.Patch.OmitsStock = condition.versions, e.prefersMinimal
		e.addSlotCall(schema.PatchSKU, layout.Inventory)
	}
}

func (e *exchange) finishPatch() {
	switch code := e.Calls[0].Response.Code; {
	case code == schema.PreconditionFailed:
		condition, _ := parseIfMatch(e.ifMatch) // startPatch has checked it.
		e.fail(render.Outcome(code), condition.unusableTagDetail)
	case render.ConvertCode(code) == render.Outcome(schema.Unavailable):
		e.fail(render.Outcome(schema.Unavailable), "the patch may have applied: no quorum answered in time, or the stock in the response depends on "+
			"a transaction in doubt, which Prefer: return=minimal avoids; read the SKU's availability, or retry with the same If-Match")
	case code == schema.OK && e.prefersMinimal:
		e.addField("Preference-Applied", "return=minimal")
		e.finishRow((*render.Renderer).AppendSKUAttributes)
	default:
		e.finishRow((*render.Renderer).AppendSKU)
	}
}
