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
	// index is that in Host.http1Connections, and is guarded by the host's mutex.
	index int
	// isDraining means that it takes no further exchange. The host's mutex guards it.
	isDraining bool
	// inspectAt lets a sweep skip the connection: it is 0 while that is idle, and otherwise the time at which its exchange can stall.
	inspectAt atomic.Int64
	// latency is that of the last response, and belongs to the reader.
	latency latencySum

	mutex    sync.Mutex
	exchange *Exchange
	isClosed bool
	// closure is set once an exchange has ended without its response.
	closure *Closure
}

// send returns false if the connection has closed. The caller has taken it from Host.idle, or is its reader.
func (c *http1Connection) send(e *Exchange) bool {
	request := c.encodeRequest(e)
	c.mutex.Lock()
	if c.isClosed {
		c.mutex.Unlock()
		return false
	}
	if err := e.checkCancellation(); err != nil {
		c.cancelExchange()
		c.mutex.Unlock()
		e.fail(err)
		return true
	}
	c.exchange, e.sentAt = e, Now()
	c.inspectAt.Store(int64(e.sentAt + min(e.Timeout, StallThreshold)))
	c.mutex.Unlock()
	c.write(request)
	return true
}

func (c *http1Connection) encodeRequest(e *Exchange) *bytes.Buffer {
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
	if e.Cluster != "" {
		writeText("\r\nCheckoutdb-Cluster: ", e.Cluster)
	}
	if e.IfMatch != "" {
		writeText("\r\nIf-Match: ", e.IfMatch)
	}
	if e.PrefersMinimal {
		writeText("\r\nPrefer: return=minimal")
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
	h.mutex.Lock()
	h.releaseConnection()
	lastIndex := len(h.http1Connections) - 1
	last := h.http1Connections[lastIndex]
	h.http1Connections[c.index], last.index = last, c.index
	h.http1Connections = slices.Delete(h.http1Connections, lastIndex, lastIndex+1)
	h.idle = slices.DeleteFunc(h.idle, func(other *http1Connection) bool { return other == c })
	h.dialForWaiting()
	h.mutex.Unlock()
	c.mutex.Lock()
	e := c.exchange
	c.exchange, c.isClosed = nil, true
	c.mutex.Unlock()
	if e != nil {
		e.fail(err)
	}
}

// takeWaiting sends the oldest waiting exchange, or makes the connection idle.
func (c *http1Connection) takeWaiting() {
	for h := c.host; ; {
		h.mutex.Lock()
		h.latency.add(c.latency)
		c.latency = latencySum{}
		if c.isDraining {
			h.mutex.Unlock()
			closeSocket(c.socket) // The next read fails.
			return
		}
		if len(h.waiting) == 0 || len(h.idle) < h.countSpareConnections() {
			h.idle = append(h.idle, c)
			h.mutex.Unlock()
			return
		}
		e := h.waiting[0]
		h.waiting[0] = nil
		h.setWaiting(h.waiting[1:])
		h.dialForWaiting()
		h.handoverCount.Add(1)
		h.mutex.Unlock()
		err := e.checkCancellation()
		if err == nil {
			c.send(e) // Only this goroutine sets isClosed.
		}
		h.handoverCount.Add(-1)
		if err == nil {
			return
		}
		e.fail(err)
	}
}

func (c *http1Connection) readResponse(reader *bufio.Reader) (isReusable bool, err error) {
	if _, err := reader.Peek(1); err != nil {
		return false, err
	}
	input, _ := reader.Peek(reader.Buffered())
	response, isParsed := parseBufferedResponse(input)
	isLast := false
	if isParsed {
		_, _ = reader.Discard(len(input)) // The bytes stay in the buffer until the next read.
	} else {
		body := getBuffer()
		defer bufferPool.Put(body)
		if response, isLast, err = readGeneralResponse(reader, body); err != nil {
			return false, err
		}
	}
	response.ReceivedAt = Now()
	c.mutex.Lock()
	e := c.exchange
	c.exchange = nil
	c.inspectAt.Store(0)
	c.mutex.Unlock()
	if e == nil {
		return false, errUnsolicitedResponse
	}
	if _, isPing := e.Handler.(pingHandler); !isPing {
		c.latency = latencySum{response.ReceivedAt - e.sentAt, 1}
	}
	e.Handler.HandleResponse(response, nil)
	// Surplus bytes would become the response to the next exchange.
	return !isLast && !c.isWriting.Load() && reader.Buffered() == 0, nil
}

// closeIdleConnections closes those that have been idle longest. The caller holds the mutex.
func (h *Host) closeIdleConnections(count int) {
	if count == 0 {
		return
	}
	closed := slices.Clone(h.idle[:count])
	h.idle = slices.Delete(h.idle, 0, count)
	go func() { // Each Close waits until the reader has run.
		for _, c := range closed {
			closeSocket(c.socket)
		}
	}()
}
