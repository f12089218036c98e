package api

import (
	"bytes"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"
)

// stalledSocket is a client that sends input and then nothing. A read without input returns the expiry of the
// deadline at once, so no test waits for it.
type stalledSocket struct {
	net.Conn
	input                     *strings.Reader
	output                    bytes.Buffer
	deadline, expiredDeadline time.Time
	deadlineUpdateCount       int
}

func (s *stalledSocket) Read(buffer []byte) (int, error) {
	if s.input.Len() > 0 {
		return s.input.Read(buffer)
	}
	s.expiredDeadline = s.deadline
	return 0, &net.OpError{Op: "read", Err: os.ErrDeadlineExceeded}
}

func (s *stalledSocket) SetReadDeadline(deadline time.Time) error {
	s.deadline = deadline
	s.deadlineUpdateCount++
	return nil
}

func (s *stalledSocket) Write(data []byte) (int, error) { return s.output.Write(data) }
func (*stalledSocket) SetWriteDeadline(time.Time) error { return nil }
func (*stalledSocket) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (*stalledSocket) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*stalledSocket) Close() error                     { return nil }

func TestStalledClientGetsTheTimeoutOfItsPhase(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	token := f.tokens.Admin[0]
	request := formatRawRequest(checkoutTarget, token, len(testCart), testCart)
	for name, test := range map[string]struct {
		input, expectedStatusLine string
		expectedTimeout           time.Duration
	}{
		"new connection":  {"", "HTTP/1.1 408 Request Timeout", idleTimeout},
		"after a request": {request, "HTTP/1.1 201 Created", idleTimeout},
		"in the headers":  {request[:20], "HTTP/1.1 408 Request Timeout", readTimeout},
		"in a small body": {request[:len(request)-1], "HTTP/1.1 408 Request Timeout", readTimeout},
		"in a large body": {formatRawRequest("POST /v1/skus", token, maxBulkBodySize, padBody("", maxBodySize)), "HTTP/1.1 408 Request Timeout", transferTimeout},
	} {
		socket := &stalledSocket{input: strings.NewReader(test.input)}
		start := time.Now()
		c := f.server.listener.addConnection(socket)
		f.server.httpServer.ConnState(c, fasthttp.StateNew) // Serve does this, but ServeConn does not.
		_ = f.server.httpServer.ServeConn(c)                // The error repeats the timeout.
		statusLine, _, _ := strings.Cut(socket.output.String(), "\r\n")
		expectEqual(t, "status line "+name, test.expectedStatusLine, statusLine)
		if setAt := socket.expiredDeadline.Add(-test.expectedTimeout); setAt.Before(start) || setAt.After(time.Now()) {
			t.Errorf("%s: expected the timeout %v, got %v", name, test.expectedTimeout, socket.expiredDeadline.Sub(start))
		}
	}
}

func TestLaterDeadlineReachesSocketOnlyOnExpiry(t *testing.T) {
	start := time.Now()
	socket := &stalledSocket{input: strings.NewReader("")}
	c := &connection{Conn: socket}
	for _, timeout := range []time.Duration{5, 3, 4, 9, 7} {
		requireNoError(t, c.SetReadDeadline(start.Add(timeout)))
	}
	expectEqual(t, "updates of the socket's deadline", 2, socket.deadlineUpdateCount)
	expectEqual(t, "socket's deadline", 3, socket.deadline.Sub(start))
	_, err := c.Read(make([]byte, 1))
	expectEqual(t, "timeout error", true, isTimeout(err))
	expectEqual(t, "expired deadline", 7, socket.expiredDeadline.Sub(start))
}
