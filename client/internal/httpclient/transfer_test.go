package httpclient

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

// serveDelayedResponse answers the first request after other frames that last for delay, as a slow link would.
// The acknowledgments of PING frames wait behind them too.
func serveDelayedResponse(listener net.Listener, delay time.Duration) {
	conn, err := listener.Accept()
	if err != nil {
		return
	}
	defer conn.Close()
	_, _ = io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
	framer := http2.NewFramer(conn, conn)
	_ = framer.WriteSettings()
	for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
		if header := frame.Header(); header.Type == http2.FrameHeaders {
			for start := time.Now(); time.Since(start) < delay; time.Sleep(time.Millisecond) {
				_ = framer.WriteData(header.StreamID+2, false, []byte("another response"))
			}
			const indexedStatusOK = 0x88
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: header.StreamID, BlockFragment: []byte{indexedStatusOK}, EndHeaders: true, EndStream: true})
		}
	}
}

func TestTransferWaitsForResponsesAheadOfItsOwn(t *testing.T) {
	const timeout = 2 * time.Second
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go serveDelayedResponse(listener, 2*timeout)
	results := make(resultChannel, 1)
	h := newSweptHost(t, &Pool{MaxConnections: 1}, "http", listener)
	h.Send(&Exchange{Request: getRequest, Handler: results, Timeout: timeout, QueueDeadline: Now() + time.Minute, IsTransfer: true})
	if actual := <-results; actual.err != nil || actual.StatusCode != http.StatusOK {
		t.Fatalf("got the status %d and the error %v, expected 200", actual.StatusCode, actual.err)
	}
}
