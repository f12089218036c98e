package api

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/gateway"
)

// confirmClient takes the part of a gateway that has a leader's query.
func (f *divertedFixture) confirmClient(submission *gateway.Submission) (isConfirmed bool) {
	probe := submission.ProbeClient()
	if probe == nil {
		return !submission.IsCancelled.Load()
	}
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
