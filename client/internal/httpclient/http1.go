package httpclient

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
)

const (
	// maxInlineWriteBytes fits into any socket's empty send buffer, so such a write does not block.
	maxInlineWriteBytes = 4 << 10
)

var (
	bufferPool             = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	errUnsolicitedResponse = errors.New("received a response without a request")
)

func getBuffer() *bytes.Buffer {
	buffer := bufferPool.Get().(*bytes.Buffer) //nolint:errcheck // The pool holds one type.
	buffer.Reset()
	return buffer
}

// http1Connection carries one exchange at a time. Its reader also runs while it is idle, and so notices when it is closed.
type http1Connection struct {
	host      *Host
	socket    net.Conn
	isWriting atomic.Bool
	// exchange is guarded by the host's mutex.
	exchange *Exchange
}

// assign returns the encoded request, for write. The caller holds the host's mutex.
func (c *http1Connection) assign(e *Exchange) *bytes.Buffer {
	c.exchange, e.sentAt = e, Now()
	request := getBuffer()
	writeText := func(parts ...string) {
		for _, part := range parts {
			request.WriteString(part)
		}
	}
	writeText(e.Method, " ")
	request.Write(e.Path)
	writeText(" HTTP/1.1\r\nHost: ", c.host.address, "\r\nAuthorization: ", c.host.pool.Authorization)
	if e.IdempotencyKey != "" {
		writeText("\r\nIdempotency-Key: ", e.IdempotencyKey)
	}
	if e.IfMatch != "" {
		writeText("\r\nIf-Match: ", e.IfMatch)
	}
	if e.Method != http.MethodGet {
		writeText("\r\nContent-Type: application/json\r\nContent-Length: ", strconv.Itoa(len(e.Body)))
	}
	writeText("\r\n\r\n")
	request.Write(e.Body)
	return request
}

// write leaves errors to the reader, because a server that refuses a request may answer and close before it has read the body.
func (c *http1Connection) write(request *bytes.Buffer) {
	if request.Len() <= maxInlineWriteBytes {
		_, _ = c.socket.Write(request.Bytes())
		bufferPool.Put(request)
		return
	}
	c.isWriting.Store(true)
	go func() {
		_, _ = c.socket.Write(request.Bytes())
		c.isWriting.Store(false)
		bufferPool.Put(request)
	}()
}

func (c *http1Connection) runReader() {
	reader := bufio.NewReader(c.socket)
	var err error
	for isReusable := true; isReusable; {
		c.takeWaiting()
		isReusable, err = c.readResponse(reader)
	}
	closeSocket(c.socket)
	h := c.host
	h.pool.connectionCount.Add(-1)
	h.mutex.Lock()
	delete(h.http1Connections, c)
	h.idle = slices.DeleteFunc(h.idle, func(other *http1Connection) bool { return other == c })
	h.dialForWaiting()
	e := c.exchange
	h.mutex.Unlock()
	if e != nil {
		e.fail(err)
	}
}

// takeWaiting sends the oldest waiting exchange, or makes the connection idle.
func (c *http1Connection) takeWaiting() {
	var cancelled failures
	var request *bytes.Buffer
	h := c.host
	h.mutex.Lock()
	for request == nil && len(h.waiting) > 0 {
		e := h.waiting[0]
		h.waiting[0], h.waiting = nil, h.waiting[1:]
		if !cancelled.add(e, e.checkCancellation()) {
			request = c.assign(e)
			h.dialForWaiting()
		}
	}
	if request == nil {
		h.idle = append(h.idle, c)
	}
	h.mutex.Unlock()
	if request != nil {
		c.write(request)
	}
	cancelled.notifyHandlers()
}

func (c *http1Connection) readResponse(reader *bufio.Reader) (isReusable bool, err error) {
	parsed, err := http.ReadResponse(reader, nil)
	for err == nil && parsed.StatusCode < http.StatusOK {
		parsed, err = http.ReadResponse(reader, nil)
	}
	if err != nil {
		return false, err
	}
	body := getBuffer()
	defer bufferPool.Put(body)
	if _, err := body.ReadFrom(http.MaxBytesReader(nil, parsed.Body, maxResponseBytes)); err != nil {
		return false, err
	}
	_ = parsed.Body.Close()
	h, now := c.host, Now()
	h.mutex.Lock()
	e := c.exchange
	c.exchange = nil
	if e != nil {
		h.http1Latency.add(latencySum{now - e.sentAt, 1})
	}
	h.mutex.Unlock()
	if e == nil {
		return false, errUnsolicitedResponse
	}
	e.Handler.HandleResponse(Response{
		StatusCode: parsed.StatusCode, IsReplayed: parsed.Header.Get("Idempotent-Replayed") == "true",
		ETag: parsed.Header.Get("Etag"), Body: body.Bytes(), ReceivedAt: now,
	}, nil)
	return !parsed.Close && !c.isWriting.Load(), nil
}

// closeIdleConnections closes those that have been idle longest. The caller holds the mutex.
func (h *Host) closeIdleConnections(count int) {
	for _, c := range h.idle[:count] {
		closeSocket(c.socket)
	}
	h.idle = slices.Delete(h.idle, 0, count)
}
