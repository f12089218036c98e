package api

import (
	"crypto/tls"
	"testing"
)

// The client reads between its close_notify and its FIN, as Python's asyncio does, so its close sends no reset.
func TestOrderlyTLSCloseCancelsRequest(t *testing.T) {
	f := newDivertedFixture(t)
	clientTLS := f.enableTLS()
	socket := f.dial()
	conn := tls.Client(socket, clientTLS)
	f.sendHTTP1Request(conn, checkoutTarget, testCart)
	submission := f.takeSubmission()
	defer f.finishSubmission(submission)
	requireNoError(t, conn.CloseWrite())
	_, err := conn.Read(make([]byte, 100))
	requireNoError(t, err)
	expectEqual(t, "IsCancelled of a half-closed client", false, submission.IsCancelled.Load())
	requireNoError(t, socket.Close())
	waitUntil(t, "the request is cancelled", submission.IsCancelled.Load)
}
