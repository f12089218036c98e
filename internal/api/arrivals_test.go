package api

import (
	"bufio"
	"fmt"
	"net/http"
	"testing"
	"time"
)

// The kernel dates only a socket's newest input.
func TestNewerInputDoesNotHideWaitOfDelayedWrite(t *testing.T) {
	for _, isAdopted := range []bool{false, true} {
		t.Run(fmt.Sprint("isAdopted=", isAdopted), func(t *testing.T) {
			f := newDivertedFixture(t)
			f.backend.setResponder(respondWithCommit)
			conn := f.dial()
			f.send("GET /healthz", "")
			resumeLoops := f.pauseLoops()
			if !isAdopted {
				conn = f.dial()
			}
			requireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
			framer := f.sendHTTP2Requests(conn, checkoutTarget, testCart, 1)
			time.Sleep(2 * maxUnprobedAge)
			requireNoError(t, framer.WriteWindowUpdate(0, 1))
			resumeLoops()
			time.Sleep(200 * time.Millisecond)
			f.requireNoSubmission()
			requireNoError(t, framer.WritePing(true, readPing(t, framer).Data))
			f.finishSubmission(f.takeSubmission())
		})
	}
}

// The client acknowledges nothing, so a probed write cannot start.
func TestNewerInputDoesNotHideWaitOfPipelinedWrite(t *testing.T) {
	f := newDivertedFixture(t)
	f.backend.setResponder(respondWithCommit)
	conn := f.dial()
	sendCheckout := func() { f.sendHTTP1Request(conn, checkoutTarget, testCart) }
	sendCheckout()
	sendCheckout()
	first := f.takeSubmission()
	time.Sleep(2 * maxUnprobedAge)
	sendCheckout()
	time.Sleep(arrivalResolution)
	setInputDropped(t, conn, true)
	f.finishSubmission(first)
	time.Sleep(200 * time.Millisecond)
	f.requireNoSubmission()
	setInputDropped(t, conn, false)
	for range 2 {
		f.finishSubmission(f.takeSubmission())
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	expectEqual(t, "status class", 2, response.StatusCode/100)
}

// The client answers no PING, so a probed write cannot start. A busy machine can delay one attempt.
func TestIdleTimeOfConnectionIsNoWait(t *testing.T) {
	f := newDivertedFixture(t)
	f.backend.setResponder(respondWithCommit)
	waitUntil(t, "a write on an idle connection starts without a probe", func() bool {
		conn := f.dial()
		time.Sleep(2 * maxUnprobedAge)
		f.sendHTTP2Requests(conn, checkoutTarget, testCart, 1)
		time.Sleep(200 * time.Millisecond)
		return len(f.submissions) > 0
	})
	f.finishSubmission(f.takeSubmission())
}
