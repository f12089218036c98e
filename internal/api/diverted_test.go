package api

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func respondWithNotFound(layout.GroupID, *schema.Request) schema.Response {
	return schema.Response{Code: schema.NotFound}
}

// divertedFixture lets a test take the gateway's part.
type divertedFixture struct {
	*fixture
	submissions chan *gateway.Submission
}

func newDivertedFixture(t *testing.T) *divertedFixture {
	f := &divertedFixture{newFixture(t, respondWithNotFound), make(chan *gateway.Submission, 100)}
	f.backend.diverted.Store(&f.submissions)
	return f
}

func (f *divertedFixture) takeSubmission() *gateway.Submission {
	f.t.Helper()
	waitUntil(f.t, "the gateway gets a submission", func() bool { return len(f.submissions) > 0 })
	return <-f.submissions
}

func (f *divertedFixture) finishSubmission(submission *gateway.Submission) {
	f.backend.answerCalls(submission.Calls)
	submission.OnDone()
}

// pauseLoops returns the function that resumes them.
func (f *divertedFixture) pauseLoops() func() {
	resumed := make(chan struct{})
	for _, loop := range f.server.loops {
		paused := make(chan struct{})
		loop.Post(func() {
			close(paused)
			<-resumed
		})
		<-paused
	}
	return func() { close(resumed) }
}

func (f *divertedFixture) sendHTTP1Request(conn net.Conn, target, body string) {
	_, err := fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nIdempotency-Key: k\r\nContent-Length: %d\r\n\r\n%s",
		target, f.tokens.Admin[0], len(body), body)
	requireNoError(f.t, err)
}

func (f *divertedFixture) sendHTTP2Requests(conn net.Conn, target, body string, requestCount uint32) *http2.Framer {
	_, err := io.WriteString(conn, http2.ClientPreface)
	requireNoError(f.t, err)
	var block bytes.Buffer
	framer, encoder := http2.NewFramer(conn, conn), hpack.NewEncoder(&block)
	method, path, _ := strings.Cut(target, " ")
	for _, field := range [][2]string{{":method", method}, {":scheme", "http"}, {":path", path}, {"authorization", "Bearer " + f.tokens.Admin[0]}, {"idempotency-key", "k"}} {
		requireNoError(f.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	requireNoError(f.t, framer.WriteSettings())
	for i := range requestCount {
		requireNoError(f.t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true}))
		requireNoError(f.t, framer.WriteData(2*i+1, true, []byte(body)))
	}
	return framer
}

func readPing(t *testing.T, framer *http2.Framer) (ping *http2.PingFrame) {
	for ping == nil {
		frame, err := framer.ReadFrame()
		requireNoError(t, err)
		ping, _ = frame.(*http2.PingFrame)
	}
	return ping
}

// setInputDropped makes the kernel drop the packets for conn, so that it acknowledges nothing.
func setInputDropped(t *testing.T, conn net.Conn, isDropped bool) {
	rawConn, err := conn.(*net.TCPConn).SyscallConn()
	requireNoError(t, err)
	requireNoError(t, rawConn.Control(func(descriptor uintptr) {
		if isDropped {
			program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
		} else {
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		}
	}))
	requireNoError(t, err)
}
