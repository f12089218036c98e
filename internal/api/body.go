package api

import (
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// maxBufferedBytes bounds the memory of the large bodies and the list pages that a node has in progress.
	maxBufferedBytes = 256 << 20
	// smallBufferSize is exempt from that bound, since maxBackgroundCount covers it.
	smallBufferSize = 4 << 10
	// bodyCopyCount is how often a body's size is in memory at once: as the calls, as their responses, and as JSON.
	bodyCopyCount = 3
)

// reserveBytes raises the request's reservation to size. A request gets at most half of the free bytes, so large
// requests always leave room for smaller ones. It returns false after it has set a problem.
func (e *exchange) reserveBytes(size int) bool {
	if size <= max(e.reservedBytes, smallBufferSize) {
		return true
	}
	increase := int64(size - e.reservedBytes)
	if e.server.bufferedBytes.Add(increase)+increase > maxBufferedBytes {
		e.server.bufferedBytes.Add(-increase)
		e.failCode(schema.Overloaded)
		return false
	}
	e.reservedBytes = size
	return true
}

func (r *pendingRequest) reduceReservation(size int) {
	if size < r.reservedBytes {
		r.worker.server.bufferedBytes.Add(int64(size - r.reservedBytes))
		r.reservedBytes = size
	}
}

func (r *pendingRequest) setHeldBytes(size int) {
	r.connection.bodyBytes += size - r.heldBytes
	r.heldBytes = size
}

func (r *route) getMaxBodySize() int {
	if r.class == bulkWrite {
		return maxBulkBodySize
	}
	return maxBodySize
}

// acceptLength returns false after it has set a problem.
func (e *exchange) acceptLength(length int64) bool {
	e.contentLength = length
	if limit := e.route.getMaxBodySize(); length > int64(limit) {
		e.fail(render.RequestTooLarge, fmt.Sprintf("Content-Length must be at most %d, got %d", limit, length))
		return false
	}
	return length <= maxBodySize || e.reserveBytes(bodyCopyCount*int(length))
}

// addBodyPart sets e.content after the last part. It returns false after it has set a problem.
func (e *exchange) addBodyPart(part []byte, isLast bool) bool {
	size, limit := len(e.body)+len(part), e.route.getMaxBodySize()
	if size > limit {
		e.fail(render.RequestTooLarge, fmt.Sprintf("the body must have at most %d bytes", limit))
		return false
	}
	if isLast && e.body == nil {
		e.setHeldBytes(0)
		e.content = part
		return true
	}
	if size > cap(e.body) && !e.growBody(min(2*size, limit)) {
		return false
	}
	e.body = append(e.body, part...)
	if isLast {
		e.content = e.body
		e.setHeldBytes(0)
	}
	return true
}

// growBody allocates a large body of known length at once. It has its reservation already.
func (e *exchange) growBody(capacity int) bool {
	if e.contentLength > maxBodySize {
		capacity = int(e.contentLength)
	} else if e.contentLength != protocol.UnknownLength {
		capacity = min(capacity, int(e.contentLength))
	}
	if capacity <= maxBodySize {
		e.setHeldBytes(e.heldBytes + capacity - cap(e.body))
	} else if !e.reserveBytes(bodyCopyCount * capacity) {
		return false
	}
	e.body = slices.Grow(e.body, capacity-len(e.body))
	return true
}
