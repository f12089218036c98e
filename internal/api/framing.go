package api

import (
	"bytes"

	"github.com/valyala/fasthttp"
)

// hasAmbiguousFraming reports a Transfer-Encoding other than chunked, or one beside Content-Length (RFC 9112 6.3).
// fasthttp accepts both.
func hasAmbiguousFraming(header *fasthttp.RequestHeader) bool {
	var hasEncoding, hasLength bool
	for line := range bytes.Lines(header.RawHeaders()) {
		name, _, _ := bytes.Cut(line, []byte(":"))
		hasEncoding = hasEncoding || bytes.EqualFold(name, []byte(fasthttp.HeaderTransferEncoding))
		hasLength = hasLength || bytes.EqualFold(name, []byte(fasthttp.HeaderContentLength))
	}
	return hasEncoding && (hasLength || header.ContentLength() != chunkedLength)
}

// readBodyWithoutTrailers refuses trailers, which fasthttp would merge into the headers (RFC 9110 6.5.1).
func (e *exchange) readBodyWithoutTrailers() bool {
	headerCount := e.ctx.Request.Header.Len()
	if !e.readBody() {
		return false
	}
	if e.ctx.Request.Header.Len() != headerCount {
		e.failInvalid("the request must not have trailer fields")
		e.ctx.SetConnectionClose()
		return false
	}
	return true
}
