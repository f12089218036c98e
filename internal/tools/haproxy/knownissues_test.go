package haproxy

import (
	"bufio"
	"net/http"
	"testing"
	"time"
)

// A node answers such a client. HAProxy cannot tell it from one that has left.
func TestHalfClosedClientLosesResponseAsExpected(t *testing.T) {
	received := make(chan struct{}, 100)
	conn := startProxy(t, Options{}, func(http.ResponseWriter, *http.Request) {
		received <- struct{}{}
		time.Sleep(100 * time.Millisecond)
	}).dial()
	sendRequest(t, conn, checkoutTarget, keyHeader)
	waitForSignal(t, received)
	requireNoError(t, conn.CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusServiceUnavailable:
		t.Log("expected failure: got 503 instead of the node's response")
	case http.StatusOK:
		t.Log("the bug did not show; remove the known issue if it is fixed")
	default:
		t.Errorf("got the status %d, expected 200 or 503", response.StatusCode)
	}
}
