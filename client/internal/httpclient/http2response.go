package httpclient

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

// prefetchDistance is a number of parts.
const prefetchDistance = 4

var (
	errMissingStatus    = errors.New("the response has no final status code")
	errResponseTooLarge = fmt.Errorf("the response has more than %d bytes", maxResponseBytes)
)

// responsePart is a header block or a DATA frame.
type responsePart struct {
	streamID         uint32
	isHeader, isLast bool
	header           responseHeader
	data             []byte
	// deliverParts sets exchange if the part ends it, and err if it fails.
	exchange *Exchange
	err      error
}

// partialResponse is what a stream has received.
type partialResponse struct {
	responseHeader
	// content is nil unless the body has several frames.
	content *bytes.Buffer
}

// deliverParts handles all parts of one read together, which takes the mutex once and overlaps the cache misses on their exchanges.
func (c *http2Connection) deliverParts() {
	parts := c.parts
	if len(parts) == 0 {
		return
	}
	c.mutex.Lock()
	for i := range parts {
		if parts[i].isHeader {
			cpucache.PrefetchValue(c.streams.Find(parts[i].streamID))
		}
	}
	for i := range parts {
		c.applyPart(&parts[i])
	}
	c.mutex.Unlock()
	for i := -prefetchDistance; i < len(parts); i++ {
		if ahead := i + prefetchDistance; ahead < len(parts) && parts[ahead].exchange != nil {
			cpucache.PrefetchFrom(parts[ahead].exchange, HandlerBytes)
		}
		if i >= 0 && parts[i].exchange != nil {
			c.notifyHandler(&parts[i])
		}
	}
	clear(parts)
	c.parts = parts[:0]
}

// applyPart adds part to its stream's response, and removes the stream if that ends it. The caller holds the mutex.
func (c *http2Connection) applyPart(part *responsePart) {
	e := c.streams.Find(part.streamID)
	if e == nil {
		return
	}
	part.err = e.response.addPart(part)
	if !part.isLast && part.err == nil {
		e.progressAt = c.receivedAt
		return
	}
	part.exchange = e
	e.HandlerHint.Prefetch()
	latency := c.receivedAt - e.sentAt
	c.latency.add(latencySum{latency, 1})
	c.smoothedLatency += (latency - c.smoothedLatency) / latencySmoothing
	if !part.isLast || e.sentBytes < len(e.Body) {
		c.cancelStream(part.streamID)
	} else {
		c.removeStream(part.streamID)
	}
}

// addPart sets the data of the last part to the whole body.
func (r *partialResponse) addPart(part *responsePart) error {
	// A block after an informational response replaces it. One after the final response has trailers.
	if part.isHeader && r.statusCode < http.StatusOK {
		r.responseHeader = part.header
	}
	if r.content == nil && len(part.data) > 0 && !part.isLast {
		r.content = getBuffer()
	}
	if r.content != nil {
		r.content.Write(part.data)
		part.data = r.content.Bytes()
	}
	switch {
	case len(part.data) > maxResponseBytes:
		return errResponseTooLarge
	case r.statusCode < http.StatusOK && (part.isLast || !part.isHeader):
		return errMissingStatus
	case part.isLast && r.hasContentLength && r.contentLength != len(part.data):
		return fmt.Errorf("the response has %d bytes, but its content-length is %d", len(part.data), r.contentLength)
	}
	return nil
}

func (c *http2Connection) notifyHandler(last *responsePart) {
	e, r := last.exchange, last.exchange.response
	if last.err != nil {
		e.fail(last.err)
		return
	}
	e.Handler.HandleResponse(Response{StatusCode: r.statusCode, IsReplayed: r.isReplayed, ETag: r.entityTag, Body: last.data, ReceivedAt: c.receivedAt}, nil)
	if r.content != nil {
		bufferPool.Put(r.content)
	}
}
