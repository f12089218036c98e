package api

import (
	"bufio"
	"bytes"
	"errors"
	"time"

	"github.com/valyala/fasthttp"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/network/poller"
)

const (
	// maxSubmittedCallCount lets the gateway apply its limits before a worker parses more than it would admit.
	maxSubmittedCallCount = 512
	// maxReadCount bounds a worker's time on one connection: over TLS, a Read can process 16 key updates for one byte.
	maxReadCount = 32
)

// worker serves the common requests without blocking, and leaves all others to serveBlocking. Between its two steps a
// request is only a pendingRequest, so the buffers of parsing and rendering stay in the CPU cache.
type worker struct {
	exchange
	context       fasthttp.RequestCtx
	uri           fasthttp.URI
	lastValidHost []byte
	source        bytes.Reader
	reader        *bufio.Reader
	writer        *bufio.Writer
	submissions   []*gateway.Submission
	callCount     int
	input         [maxBodySize]byte
}

func newWorker(s *Server) *worker {
	w := &worker{reader: bufio.NewReaderSize(nil, s.httpServer.ReadBufferSize), writer: bufio.NewWriterSize(nil, maxBodySize)}
	w.server, w.ctx = s, &w.context
	return w
}

func (w *worker) serveConnection(c *connection, now time.Time) {
	switch {
	case c.pending != nil:
		w.pendingRequest, c.pending = c.pending, nil
		w.runStep(w.route.finish)
		w.sendResponse(c, now)
	case c.hasHandshake:
		w.receiveRequest(c, now)
	default:
		go w.server.serveBlocking(c)
	}
}

func (w *worker) receiveRequest(c *connection, now time.Time) {
	var size, count int
	var err error
	for readCount := 0; err == nil && size < len(w.input) && readCount < maxReadCount; readCount++ {
		count, err = c.Conn.Read(w.input[size:])
		size += count
	}
	isDrained := errors.Is(err, poller.ErrWouldBlock)
	switch {
	case size == 0 && isDrained:
		w.server.parkConnection(c, c.activeAt)
	case size == 0:
		c.release()
	case isDrained && w.parseRequest(c, w.input[:size], now):
		if w.runStep((*exchange).startRequest); !w.isWaiting() {
			w.sendResponse(c, now)
			return
		}
		c.pending, w.submissions, w.callCount = w.pendingRequest, append(w.submissions, &w.Submission), w.callCount+len(w.Calls)
		if w.resetScratch(); w.callCount >= maxSubmittedCallCount {
			w.submitRequests()
		}
	default:
		c.unread = bytes.Clone(w.input[:size])
		go w.server.serveBlocking(c)
	}
}

// parseRequest reports whether input is exactly one plain HTTP/1.1 request for a route with two steps.
func (w *worker) parseRequest(c *connection, input []byte, now time.Time) bool {
	header := &w.context.Request.Header
	w.source.Reset(input)
	w.reader.Reset(&w.source)
	if header.Read(w.reader) != nil || !header.IsHTTP11() || header.ConnectionClose() || header.IsHead() || !w.isValidHost(header.Host()) ||
		w.context.Request.MayContinue() || hasAmbiguousFraming(header) || bytes.ContainsAny(header.RequestURI(), "?#") || !bytes.HasPrefix(header.RequestURI(), []byte("/")) {
		return false
	}
	body := input[len(input)-w.source.Len()-w.reader.Buffered():]
	if length := header.ContentLength(); length == chunkedLength || max(length, 0) != len(body) {
		return false
	}
	w.pendingRequest = newPendingRequest(c, now)
	if w.routeRequest(header.RequestURI()); w.route.finish == nil {
		w.releaseRequest()
		return false
	}
	w.body, w.isBodyRead, w.isQueued = body, true, true
	return true
}

// isValidHost repeats the checks that ServeConn makes after RequestHeader.Read, which refuses an empty host.
func (w *worker) isValidHost(host []byte) bool {
	if bytes.Equal(host, w.lastValidHost) {
		return true
	}
	if bytes.IndexByte(host, '@') >= 0 || w.uri.Parse(host, []byte("/")) != nil {
		return false
	}
	w.lastValidHost = append(w.lastValidHost[:0], host...)
	return true
}

func (w *worker) submitRequests() {
	if len(w.submissions) > 0 {
		w.server.backend.Submit(w.submissions...)
		clear(w.submissions)
		w.submissions, w.callCount = w.submissions[:0], 0
	}
}

func (w *worker) sendResponse(c *connection, now time.Time) {
	response := &w.context.Response
	w.finishResponse(now)
	w.writer.Reset(c.Conn)
	err := errors.Join(response.Write(w.writer), w.writer.Flush())
	isClosing := response.ConnectionClose() && !c.socket.HasUnsent()
	response.Reset()
	if w.releaseRequest(); err != nil || isClosing {
		c.release()
	} else {
		w.server.parkConnection(c, now)
	}
}
