package api

import (
	"bufio"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"heathmoor.example/checkoutdb/internal/core/gateway"
)

// confirmClient takes the part of a gateway that has a leader's query.
func (f *divertedFixture) confirmClient(submission *gateway.Submission) (isConfirmed bool) {
	probe := submission.ProbeClient()
	if probe == nil {
		return !submission.IsCancelled.Load()
	}
	return f.waitForProbe(probe)
}

func (f *divertedFixture) waitForProbe(probe *gateway.ClientProbe) (isConfirmed bool) {
	waitUntil(f.t, "the probe ends", func() (isFinished bool) {
		isFinished, isConfirmed = probe.GetResult()
		return isFinished
	})
	return isConfirmed
}

func TestCloseWithoutEventIsNotConfirmed(t *testing.T) {
	for name, hideClose := range map[string]func(conn *net.TCPConn, request string) error{
		"after a half-close": func(conn *net.TCPConn, _ string) error { return conn.CloseWrite() },
		"behind pipelined requests": func(conn *net.TCPConn, request string) error {
			_, err := io.WriteString(conn, strings.Repeat(request, 150))
			return err
		},
	} {
		for _, shouldClose := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				f := newDivertedFixture(t)
				f.backend.setResponder(respondWithCommit)
				conn, request := f.dial().(*net.TCPConn), formatRawRequest(checkoutTarget, f.tokens.Admin[0], len(testCart), testCart)
				_, err := io.WriteString(conn, request)
				requireNoError(t, err)
				submission := f.takeSubmission()
				f.backend.diverted.Store(nil)
				if submission.ProbeClient() != nil {
					t.Error("an ordinary connection got a probe")
				}
				requireNoError(t, hideClose(conn, request))
				waitUntil(t, "the connection needs probes", func() bool { return submission.ProbeClient() != nil })
				expectEqual(t, "a waiting client is confirmed", true, f.confirmClient(submission))
				if !shouldClose {
					f.finishSubmission(submission)
					requireNoError(t, expectRawResponse(bufio.NewReader(conn), 201, "committed"))
					return
				}
				defer f.finishSubmission(submission)
				_, err = conn.Read(make([]byte, 100)) // Unread input would turn the close into a reset.
				requireNoError(t, err)
				requireNoError(t, conn.Close())
				expectEqual(t, "a departed client is confirmed", false, f.confirmClient(submission))
			})
		}
	}
}

func TestPartsOfLargeBatchProbeTheirClient(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	var partCount atomic.Int32
	f.backend.onSubmit.Store(new(func(submission *gateway.Submission) {
		partCount.Add(1)
		if submission.ProbeClient == nil {
			t.Error("a part has no ProbeClient")
		}
	}))
	lines := strings.Repeat(`,{"sku":"`+strings.Repeat("s", 128)+`","quantity":1,"unit_price":1}`, 30)[1:]
	items := strings.Repeat(`,{"customer_id":"c","idempotency_key":"k","lines":[`+lines+"]}", 500)[1:]
	f.send("POST /v1/checkouts/batch", `{"checkouts":[`+items+"]}").expectResponse(200)
	expectEqual(t, "the batch has several parts", true, partCount.Load() > 1)
}

// setThrottled stops or resumes the reads of all connections.
func (f *divertedFixture) setThrottled(isThrottled bool) {
	for _, w := range f.server.workers {
		w.loop.Post(func() {
			for _, c := range w.connections {
				c.isThrottled = isThrottled
				c.scheduleStateUpdate()
			}
		})
	}
}

func TestResetBehindPausedReadsIsNotConfirmed(t *testing.T) {
	for name, shouldReset := range map[string]bool{"waiting": false, "reset": true} {
		t.Run(name, func(t *testing.T) {
			f := newDivertedFixture(t)
			conn := f.dial()
			requireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
			framer := f.sendHTTP2Requests(conn, checkoutTarget, testCart, 1)
			submission := f.takeSubmission()
			t.Cleanup(func() { f.finishSubmission(submission) })
			if submission.ProbeClient() != nil {
				t.Error("an ordinary connection got a probe")
			}
			f.setThrottled(true)
			var probe *gateway.ClientProbe
			waitUntil(t, "the connection needs probes", func() bool {
				probe = submission.ProbeClient()
				return probe != nil
			})
			if shouldReset {
				requireNoError(t, framer.WriteRSTStream(1, http2.ErrCodeCancel))
			}
			requireNoError(t, framer.WritePing(true, readPing(t, framer).Data))
			if _, isConfirmed := probe.GetResult(); isConfirmed {
				t.Error("the probe succeeded before its answer was read")
			}
			f.setThrottled(false)
			expectEqual(t, "the connection is confirmed", true, f.waitForProbe(probe))
			expectEqual(t, "the request is cancelled", shouldReset, submission.IsCancelled.Load())
			waitUntil(t, "the connection needs no probe", func() bool { return submission.ProbeClient() == nil })
		})
	}
}
