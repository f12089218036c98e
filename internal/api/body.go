package api

import (
	"bytes"
	"fmt"
	"sync"

	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// maxBufferedBytes bounds the memory of the large bodies and the list pages that a node has in progress.
	maxBufferedBytes = 128 << 20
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

// chunkPool has the arrays in which large bodies arrive. One array for a whole body would stall the Loop for
// milliseconds with page faults.
var chunkPool = sync.Pool{New: func() any { return new([maxBodySize]byte) }}

func (r *pendingRequest) getBufferedSize() int { return len(r.fullChunks)*maxBodySize + len(r.body) }

// addBodyPart returns false after it has set a problem. After the last part, the body is e.fullChunks and e.content.
func (e *exchange) addBodyPart(part []byte, isLast bool) bool {
	size, limit := e.getBufferedSize()+len(part), e.route.getMaxBodySize()
	switch {
	case size > limit:
		e.fail(render.RequestTooLarge, fmt.Sprintf("the body must have at most %d bytes", limit))
		return false
	case size > maxBodySize:
		if !e.reserveBytes(bodyCopyCount * size) {
			return false
		}
		e.appendToChunks(part)
	case isLast && e.body == nil:
		e.setHeldBytes(0)
		e.content = part
		return true
	default:
		previousCapacity := cap(e.body)
		e.body = append(e.body, part...)
		e.setHeldBytes(e.heldBytes + cap(e.body) - previousCapacity)
	}
	if isLast {
		e.setHeldBytes(0)
		e.content, e.contentLength = e.body, int64(size)
	}
	return true
}

func (r *pendingRequest) appendToChunks(part []byte) {
	for len(part) > 0 {
		if len(r.body) == maxBodySize {
			r.fullChunks, r.body = append(r.fullChunks, r.body), chunkPool.Get().(*[maxBodySize]byte)[:0]
		}
		size := min(len(part), maxBodySize-len(r.body))
		r.body, part = append(r.body, part[:size]...), part[size:]
	}
}

// joinChunks makes e.content the whole body.
func (e *exchange) joinChunks() {
	if len(e.fullChunks) == 0 {
		return
	}
	chunks := append(e.fullChunks, e.content)
	e.content, e.fullChunks = bytes.Join(chunks, nil), nil
	for _, chunk := range chunks {
		chunkPool.Put((*[maxBodySize]byte)(chunk[:maxBodySize]))
	}
}
