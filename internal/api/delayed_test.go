package api

import (
	"bufio"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

// sendDuringPause returns once the Loops have had time to read the input.
func (f *patchFixture) sendDuringPause(sendInput func()) {
	f.backend.setResponder(respondWithCommit)
	resumeLoops := f.pauseLoops()
	sendInput()
	time.Sleep(2 * maxUnprobedAge)
	resumeLoops()
	time.Sleep(200 * time.Millisecond)
}

func (f *patchFixture) requireNoSubmission() {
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
			f := newPatchFixture(t)
			conn := f.dial()
			f.sendDuringPause(func() {
				f.sendHTTP1Request(conn, target, body)
				requireNoError(t, conn.Close())
			})
			waitUntil(t, "the server closes the connection", func() bool { return f.server.listener.openCount.Load() == 0 })
			f.requireNoSubmission()
		})
		t.Run("half-closed "+target, func(t *testing.T) {
			f := newPatchFixture(t)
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
	f := newPatchFixture(t)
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
