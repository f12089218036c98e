package api

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// sendDuringPause returns once the Loops have had time to read the input.
func (f *divertedFixture) sendDuringPause(sendInput func()) {
	f.backend.setResponder(respondWithCommit)
	resumeLoops := f.pauseLoops()
	sendInput()
	time.Sleep(2 * maxUnprobedAge)
	resumeLoops()
	time.Sleep(200 * time.Millisecond)
}

func (f *divertedFixture) requireNoSubmission() {
	f.t.Helper()
	if count := len(f.submissions); count > 0 {
		for range count {
			f.finishSubmission(<-f.submissions)
		}
		f.t.Fatalf("the gateway got %d writes whose client had not proved to wait", count)
	}
}

func TestDelayedHTTP1WriteStartsOnlyForWaitingClient(t *testing.T) {
	bodies := map[string]string{checkoutTarget: testCart, "POST /v1/checkouts/batch": formatBatch("c"), "POST /v1/customers/c/withdrawals": `{"amount":1}`}
	for target, body := range bodies {
		t.Run("closed "+target, func(t *testing.T) {
			f := newDivertedFixture(t)
			conn := f.dial()
			f.sendDuringPause(func() {
				f.sendHTTP1Request(conn, target, body)
				requireNoError(t, conn.Close())
			})
			waitUntil(t, "the server closes the connection", func() bool { return f.server.listener.openCount.Load() == 0 })
			f.requireNoSubmission()
		})
		t.Run("half-closed "+target, func(t *testing.T) {
			f := newDivertedFixture(t)
			conn := f.dial()
			f.sendDuringPause(func() {
				f.sendHTTP1Request(conn, target, body)
				requireNoError(t, conn.(*net.TCPConn).CloseWrite())
				setInputDropped(t, conn, true)
			})
			f.requireNoSubmission()
			setInputDropped(t, conn, false)
			f.finishSubmission(f.takeSubmission())
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			requireNoError(t, err)
			requireNoError(t, response.Body.Close())
			expectEqual(t, "status class", 2, response.StatusCode/100)
		})
	}
}

func TestDelayedHTTP2WritesStartAfterOnePingUnlessReset(t *testing.T) {
	const requestCount = 20
	f := newDivertedFixture(t)
	conn := f.dial()
	requireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	var framer *http2.Framer
	f.sendDuringPause(func() { framer = f.sendHTTP2Requests(conn, checkoutTarget, testCart, requestCount) })
	f.requireNoSubmission()
	ping := readPing(t, framer)
	requireNoError(t, framer.WriteRSTStream(1, http2.ErrCodeCancel))
	requireNoError(t, framer.WritePing(true, ping.Data))
	for range requestCount - 1 {
		f.finishSubmission(f.takeSubmission())
	}
	f.pauseLoops()()
	f.requireNoSubmission()
}

func TestProbeTimesOutOnlyAfterUploadsAheadOfItsAnswer(t *testing.T) {
	const uploadFrameType = 0xfe // The server reads and ignores it.
	for name, test := range map[string]struct {
		uploadSize int
		probeAge   time.Duration
		isStarted  bool
	}{
		"an upload":         {4 << 10, 2 * gateway.DefaultTimeout, true},
		"control frames":    {8, 2 * gateway.DefaultTimeout, false},
		"an endless upload": {4 << 10, defaultTimeouts.transfer + 2*gateway.DefaultTimeout, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDivertedFixture(t)
			conn := f.dial()
			requireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
			var framer *http2.Framer
			f.sendDuringPause(func() { framer = f.sendHTTP2Requests(conn, checkoutTarget, testCart, 1) })
			probe := readPing(t, framer).Data
			requireNoError(t, framer.WriteRawFrame(uploadFrameType, 0, 0, make([]byte, test.uploadSize)))
			requireNoError(t, framer.WritePing(false, [8]byte{}))
			readPing(t, framer) // The server has read the upload.
			for _, w := range f.server.workers {
				w.loop.Call(func() {
					for i := range w.delayedWrites {
						w.delayedWrites[i].probedAt = time.Now().Add(-test.probeAge)
					}
				})
			}
			requireNoError(t, framer.WritePing(true, probe))
			if test.isStarted {
				submission := f.takeSubmission()
				expectEqual(t, "whether the write has time left", true, submission.Timeout > 0)
				f.finishSubmission(submission)
			}
			for hasResponse := false; !hasResponse; {
				frame, err := framer.ReadFrame()
				requireNoError(t, err)
				_, hasResponse = frame.(*http2.HeadersFrame)
			}
			f.requireNoSubmission()
		})
	}
}

// The answer can have waited in the socket, ahead of a close or a reset that is still unread.
func TestWriteThatStartsAheadOfUnreadInputIsProbedAgainForDecline(t *testing.T) {
	f := newDivertedFixture(t)
	conn := f.dial()
	requireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	var framer *http2.Framer
	f.sendDuringPause(func() { framer = f.sendHTTP2Requests(conn, checkoutTarget, testCart, 1) })
	probe := readPing(t, framer).Data
	for _, w := range f.server.workers {
		w.loop.Call(func() { w.delayedWritesDueAt = time.Now().Add(time.Hour) })
	}
	requireNoError(t, errors.Join(framer.WritePing(true, probe), framer.WritePing(false, [8]byte{})))
	readPing(t, framer) // The server has read the answer.
	mayHideClose := false
	for _, w := range f.server.workers {
		w.loop.Call(func() {
			if w.delayedWritesDueAt = (time.Time{}); len(w.delayedWrites) == 0 || framer.WritePing(false, [8]byte{}) != nil {
				return
			}
			d := &w.delayedWrites[0]
			c := d.connection
			for rawsocket.CountUnreadBytes(c.conn.GetDescriptor()) == 0 {
				time.Sleep(time.Millisecond)
			}
			d.probedAt = time.Now()
			w.runDelayedWrites(d.probedAt)
			mayHideClose = c.mayHideClose.Load()
		})
	}
	expectEqual(t, "whether a decline needs another probe", true, mayHideClose)
	f.finishSubmission(f.takeSubmission())
}

// isUploadProbed uploads for 2*maxUnprobedAge, with gap in the middle. A busy machine can add a stall.
// onStart gets the write once it has started.
func (f *divertedFixture) isUploadProbed(gap time.Duration, onStart func(*gateway.Submission)) bool {
	const interval = 10 * time.Millisecond
	f.backend.setResponder(respondWithCommit)
	conn := f.dial()
	defer conn.Close()
	padding := int(2 * maxUnprobedAge / interval)
	_, err := fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nIdempotency-Key: k\r\nContent-Length: %d\r\n\r\n%s",
		checkoutTarget, f.tokens.Admin[0], len(testCart)+padding, testCart)
	requireNoError(f.t, err)
	for i := range padding {
		if time.Sleep(interval); i == padding/2 {
			time.Sleep(gap)
		}
		_, err = conn.Write([]byte(" "))
		requireNoError(f.t, err)
	}
	submission := f.takeSubmission()
	defer f.finishSubmission(submission)
	onStart(submission)
	requireNoError(f.t, conn.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
	size, _ := conn.Read(make([]byte, 1))
	return size > 0
}

// A slow link would delay the answer to a PING by all the uploads behind this one.
func TestUploadIsProbedOnlyAfterStall(t *testing.T) {
	f := newDivertedFixture(t)
	isProbed := func(gap time.Duration) bool { return f.isUploadProbed(gap, func(*gateway.Submission) {}) }
	waitUntil(t, "an upload with a stall is probed", func() bool { return isProbed(2 * maxUnprobedAge) })
	waitUntil(t, "a steady upload is not probed", func() bool { return !isProbed(0) })
}

// The connection stands for a slow link that delivers the queued input of a client that has left, ahead of its close.
func TestDeclineAfterSteadyUploadNeedsNoProofOfClientAsExpected(t *testing.T) {
	const maxUploadCount = 30 // Only a stall of the machine makes a second one necessary.
	f, isConfirmed := newDivertedFixture(t), false
	for i := 0; i < maxUploadCount && !isConfirmed; i++ {
		isProbed := f.isUploadProbed(0, func(submission *gateway.Submission) {
			isConfirmed = !submission.IsCancelled.Load() && submission.ProbeClient() == nil
		})
		isConfirmed = isConfirmed && !isProbed
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, isConfirmed, "the gateway would confirm a decline, although the client has acknowledged no byte")
}
