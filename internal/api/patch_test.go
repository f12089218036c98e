package api

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const patchTarget, patchBody = "PATCH /v1/skus/a", `{"price":1}`

func respondWithNotFound(layout.GroupID, *schema.Request) schema.Response {
	return schema.Response{Code: schema.NotFound}
}

// patchFixture lets a test take the gateway's part.
type patchFixture struct {
	*fixture
	submissions chan *gateway.Submission
}

func newPatchFixture(t *testing.T) *patchFixture {
	f := &patchFixture{newFixture(t, respondWithNotFound), make(chan *gateway.Submission, 100)}
	f.backend.diverted.Store(&f.submissions)
	return f
}

func (f *patchFixture) takeSubmission() *gateway.Submission {
	f.t.Helper()
	waitUntil(f.t, "the gateway gets a submission", func() bool { return len(f.submissions) > 0 })
	return <-f.submissions
}

func (f *patchFixture) finishSubmission(submission *gateway.Submission) {
	f.backend.answerCalls(submission.Calls)
	submission.OnDone()
}

func (f *patchFixture) expectResumption(isCancelled bool) {
	f.t.Helper()
	expectEqual(f.t, "IsCancelled", isCancelled, f.takeSubmission().IsCancelled.Load())
}

// pauseLoops returns the function that resumes them.
func (f *patchFixture) pauseLoops() func() {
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

func (f *patchFixture) sendHTTP1Patch(conn net.Conn) {
	f.sendHTTP1Request(conn, patchTarget, patchBody)
}

func (f *patchFixture) sendHTTP2Patch(conn net.Conn) *http2.Framer {
	return f.sendHTTP2Requests(conn, patchTarget, patchBody, 1)
}

func (f *patchFixture) sendHTTP1Request(conn net.Conn, target, body string) {
	_, err := fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nIdempotency-Key: k\r\nContent-Length: %d\r\n\r\n%s",
		target, f.tokens.Admin[0], len(body), body)
	requireNoError(f.t, err)
}

func (f *patchFixture) sendHTTP2Requests(conn net.Conn, target, body string, requestCount uint32) *http2.Framer {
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

func TestPatchWaitsForPingAnswerAfterEachVersionRead(t *testing.T) {
	f := newPatchFixture(t)
	conn := f.dial()
	requireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	framer := f.sendHTTP2Patch(conn)
	submission := f.takeSubmission()
	defer f.finishSubmission(submission)
	for _, isReset := range []bool{false, true} {
		submission.OnVersionRead()
		ping := readPing(t, framer)
		expectEqual(t, "submissions before the answer to PING", 0, len(f.submissions))
		if isReset {
			requireNoError(t, framer.WriteRSTStream(1, http2.ErrCodeCancel))
		}
		requireNoError(t, framer.WritePing(true, ping.Data))
		f.expectResumption(isReset)
	}
}

func TestPatchIsCancelledByFINBeforeVersionRead(t *testing.T) {
	f := newPatchFixture(t)
	conn := f.dial()
	f.sendHTTP1Patch(conn)
	submission := f.takeSubmission()
	defer f.finishSubmission(submission)
	submission.OnVersionRead()
	f.expectResumption(false)
	requireNoError(t, conn.(*net.TCPConn).CloseWrite())
	_, err := io.ReadFull(conn, make([]byte, len("HTTP/1.1 "))) // The server has seen the FIN.
	requireNoError(t, err)
	submission.OnVersionRead()
	f.expectResumption(true)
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

func TestPatchWaitsForUnreachableHTTP1ClientAfterEachVersionRead(t *testing.T) {
	f := newPatchFixture(t)
	conn := f.dial()
	f.sendHTTP1Patch(conn)
	submission := f.takeSubmission()
	defer f.finishSubmission(submission)
	for range 2 {
		setInputDropped(t, conn, true)
		submission.OnVersionRead()
		time.Sleep(100 * time.Millisecond)
		expectEqual(t, "submissions while the client is unreachable", 0, len(f.submissions))
		setInputDropped(t, conn, false)
		f.expectResumption(false)
	}
}

func TestPatchIsCancelledByFINDuringProbe(t *testing.T) {
	f := newPatchFixture(t)
	conn := f.dial()
	f.sendHTTP1Patch(conn)
	submission := f.takeSubmission()
	defer f.finishSubmission(submission)
	setInputDropped(t, conn, true)
	submission.OnVersionRead()
	f.pauseLoops()() // The probe has started.
	requireNoError(t, conn.(*net.TCPConn).CloseWrite())
	setInputDropped(t, conn, false)
	f.expectResumption(true)
}

func TestPatchIsDroppedAtUnreadFIN(t *testing.T) {
	f := newPatchFixture(t)
	conn := f.dial()
	resumeLoops := f.pauseLoops()
	f.sendHTTP1Patch(conn)
	requireNoError(t, conn.(*net.TCPConn).CloseWrite())
	waitUntil(t, "the server's kernel acknowledges the FIN", func() bool { return isFINAcknowledged(t, conn) })
	resumeLoops()
	requireNoError(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if len(f.submissions) > 0 {
		f.finishSubmission(<-f.submissions)
		t.Fatal("the gateway got a patch whose client had left")
	}
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	expectEqual(t, "status", http.StatusServiceUnavailable, response.StatusCode)
}

// sendConditionalPatchWithFIN ends conn with end before the server reads the patch.
func (f *patchFixture) sendConditionalPatchWithFIN(conn net.Conn, end func() error) {
	resumeLoops := f.pauseLoops()
	defer resumeLoops()
	_, err := fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nIf-Match: %s\r\nContent-Length: %d\r\n\r\n%s",
		patchTarget, f.tokens.Admin[0], formatETag(1), len(patchBody), patchBody)
	requireNoError(f.t, err)
	requireNoError(f.t, conn.(*net.TCPConn).CloseWrite())
	waitUntil(f.t, "the server's kernel acknowledges the FIN", func() bool { return isFINAcknowledged(f.t, conn) })
	requireNoError(f.t, end())
}

// A TCP proxy whose client has closed passes on the FIN, and still acknowledges output.
func TestConditionalPatchIsDroppedAtUnreadFIN(t *testing.T) {
	f := newPatchFixture(t)
	f.backend.diverted.Store(nil) // The gateway would answer 404.
	conn := f.dial()
	f.sendConditionalPatchWithFIN(conn, func() error { return conn.SetDeadline(time.Now().Add(20 * time.Second)) })
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	expectEqual(t, "status", http.StatusServiceUnavailable, response.StatusCode)
}

func TestClosedConditionalPatchIsDropped(t *testing.T) {
	f := newPatchFixture(t)
	conn := f.dial()
	f.sendConditionalPatchWithFIN(conn, conn.Close)
	time.Sleep(200 * time.Millisecond)
	f.pauseLoops()()
	if len(f.submissions) > 0 {
		f.finishSubmission(<-f.submissions)
		t.Fatal("the gateway got a patch whose client had left")
	}
}

func isFINAcknowledged(t *testing.T, conn net.Conn) bool {
	rawConn, err := conn.(*net.TCPConn).SyscallConn()
	requireNoError(t, err)
	var info *unix.TCPInfo
	requireNoError(t, rawConn.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	}))
	requireNoError(t, err)
	return info.State == unix.BPF_TCP_FIN_WAIT2
}

func TestAvailabilityHasETagForPatch(t *testing.T) {
	f := newFixture(t, func(layout.GroupID, *schema.Request) schema.Response {
		availability := schema.Availability{Row: schema.Row{Name: []byte("a"), Version: 7}}
		return schema.Response{Body: availability.Append(nil)}
	})
	expectEqual(t, "ETag", formatETag(7), f.send("GET /v1/skus/a/availability", "").expectResponse(200).Header.Get("ETag"))
}

func TestProbesLeaveHTTP1ResponseValid(t *testing.T) {
	f := newPatchFixture(t)
	conn := f.dial()
	reader := bufio.NewReader(conn)
	for _, probeCount := range []int{1, 9, 10} {
		f.sendHTTP1Patch(conn)
		submission := f.takeSubmission()
		for i := range probeCount {
			submission.OnVersionRead()
			f.expectResumption(i == len("HTTP/1.1 "))
		}
		f.finishSubmission(submission)
		response, err := http.ReadResponse(reader, nil)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		expectEqual(t, "status", http.StatusNotFound, response.StatusCode)
	}
}

func TestPatchIsCancelledByCloseBehindPipelinedInput(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		t.Run(fmt.Sprint("isClosed=", isClosed), func(t *testing.T) {
			f := newPatchFixture(t)
			conn := f.dial()
			f.sendHTTP1Patch(conn)
			submission := f.takeSubmission()
			defer f.finishSubmission(submission)
			for err := error(nil); err == nil; {
				requireNoError(t, conn.SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
				_, err = io.WriteString(conn, strings.Repeat("GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n", 1000))
			}
			if isClosed {
				requireNoError(t, conn.Close())
			}
			submission.OnVersionRead()
			f.expectResumption(isClosed)
		})
	}
}

func TestPatchTimeoutIncludesEveryWait(t *testing.T) {
	const delay = 1500 * time.Millisecond
	expectTimeout := func(f *patchFixture, maxTimeout time.Duration) {
		submission := f.takeSubmission()
		defer f.finishSubmission(submission)
		const kernelResolution = 10 * time.Millisecond
		if submission.Timeout > maxTimeout+kernelResolution {
			f.t.Errorf("Timeout is %v, expected at most %v", submission.Timeout, maxTimeout)
		}
	}
	for _, isAdopted := range []bool{false, true} {
		t.Run(fmt.Sprint("paused with newer input, isAdopted=", isAdopted), func(t *testing.T) {
			f := newPatchFixture(t)
			conn := f.dial()
			f.send("GET /healthz", "")
			resumeLoops := f.pauseLoops()
			if !isAdopted {
				conn = f.dial()
			}
			framer := f.sendHTTP2Patch(conn)
			time.Sleep(delay)
			requireNoError(t, framer.WritePing(false, [8]byte{}))
			resumeLoops()
			expectTimeout(f, gateway.DefaultTimeout-delay)
		})
	}
	t.Run("pipelined with newer input", func(t *testing.T) {
		f := newPatchFixture(t)
		conn := f.dial()
		f.sendHTTP1Patch(conn)
		f.sendHTTP1Patch(conn)
		first := f.takeSubmission()
		time.Sleep(delay)
		f.sendHTTP1Patch(conn)
		time.Sleep(arrivalResolution)
		f.finishSubmission(first)
		expectTimeout(f, gateway.DefaultTimeout-delay)
		expectTimeout(f, gateway.DefaultTimeout)
	})
	t.Run("idle time is no wait", func(t *testing.T) {
		f := newPatchFixture(t)
		conn := f.dial()
		time.Sleep(gateway.DefaultTimeout)
		f.sendHTTP1Patch(conn)
		expectTimeout(f, gateway.DefaultTimeout)
	})
}
