package api

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// maxBufferedBytes bounds the request bodies and list pages that a node holds at once.
	maxBufferedBytes = 256 << 20
	// smallBufferSize is exempt from that bound, since the connection limit covers it.
	smallBufferSize = 4 << 10
	// maxDrainedBodySize is the largest unread body that fasthttp discards to keep a connection open.
	maxDrainedBodySize = 256 << 10
	chunkedLength      = -1
)

// reserveBytes raises this request's share of maxBufferedBytes to size. Close releases it.
func (e *exchange) reserveBytes(size int) bool {
	if size <= max(e.reservedBytes, smallBufferSize) {
		return true
	}
	increase := int64(size - e.reservedBytes)
	if e.server.bufferedBytes.Add(increase) > maxBufferedBytes {
		e.server.bufferedBytes.Add(-increase)
		return false
	}
	e.reservedBytes = size
	return true
}

// readBody sets e.body, or the response and returns false.
func (e *exchange) readBody() bool {
	length, stream := e.ctx.Request.Header.ContentLength(), e.ctx.RequestBodyStream()
	limit := maxBodySize
	if e.route.class == bulkWrite {
		limit = maxBulkBodySize
	}
	switch {
	case stream == nil || length == 0:
		e.isBodyRead = true
	case length > limit:
		e.fail(render.RequestTooLarge, fmt.Sprintf("Content-Length must be at most %d, got %d", limit, length))
	case length == chunkedLength:
		e.extendReadDeadline()
		e.readChunkedBody(stream, limit)
	default:
		if length > maxBodySize {
			e.extendReadDeadline()
		}
		if e.growBody(length) {
			_, err := io.ReadFull(stream, e.body)
			e.finishRead(err)
		}
	}
	return e.isBodyRead
}

func (e *exchange) extendReadDeadline() {
	_ = e.connection.SetReadDeadline(time.Now().Add(e.server.timeouts.transfer))
}

func (e *exchange) growBody(size int) bool {
	if !e.reserveBytes(size) {
		e.failCode(schema.Overloaded)
		return false
	}
	e.body = slices.Grow(e.body, size-len(e.body))[:size]
	return true
}

func (e *exchange) readChunkedBody(stream io.Reader, limit int) {
	for size := 0; size <= limit; {
		if size == len(e.body) && !e.growBody(min(max(2*size, smallBufferSize), limit+1)) {
			return
		}
		count, err := stream.Read(e.body[size:])
		if size += count; err != nil && size <= limit {
			if e.body = e.body[:size]; errors.Is(err, io.EOF) {
				err = nil
			}
			e.finishRead(err)
			return
		}
	}
	e.fail(render.RequestTooLarge, fmt.Sprintf("the body must have at most %d bytes", limit))
}

func isTimeout(err error) bool {
	var timeoutErr interface{ Timeout() bool }
	return errors.As(err, &timeoutErr) && timeoutErr.Timeout()
}

func (e *exchange) finishRead(err error) {
	switch {
	case err == nil:
		e.isBodyRead = true
		return
	case isTimeout(err):
		e.fail(render.RequestTimeout, "")
	default:
		e.failInvalid("the body is truncated or has an invalid chunked encoding")
	}
	e.ctx.SetConnectionClose()
}

// abandonBody closes the connection after a response that left a large body unread. fasthttp discards a smaller one,
// but not if the connection closes anyway.
func (e *exchange) abandonBody() {
	length := e.ctx.Request.Header.ContentLength()
	if length == chunkedLength || length > maxDrainedBodySize {
		e.ctx.SetConnectionClose()
	}
	e.connection.hasUnreadInput = length == chunkedLength || length > 0
}
