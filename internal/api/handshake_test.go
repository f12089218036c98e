package api

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestNewHandshakeReplacesOnlyOneThatWaitsForItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := handshakeSet{slots: make(chan struct{}, 2)}
		queuedServer, queuedClient := net.Pipe()
		set.addConn(&handshakeConn{Conn: queuedServer})

		slowServer, slowClient := net.Pipe()
		slow := &handshakeConn{Conn: slowServer, cpuSlots: make(chan struct{}, 1)}
		element := set.addConn(slow)
		go func() {
			slow.cpuSlots <- struct{}{}
			_, _ = io.Copy(io.Discard, slow)
			set.removeConn(element)
		}()
		go func() {
			for err := error(nil); err == nil; _, err = slowClient.Write([]byte{0}) {
				time.Sleep(handshakeStallThreshold / 3)
			}
		}()

		start := time.Now()
		set.addConn(new(handshakeConn))
		expectEqual(t, "wait for a slot", handshakeStallThreshold+acceptBackoff, time.Since(start))
		requireNoError(t, queuedClient.SetDeadline(time.Time{})) // It fails once either end is closed.
		time.Sleep(handshakeStallThreshold)
	})
}

func TestOversizedHandshakeIsClosed(t *testing.T) {
	f := newFixtureWithTimeouts(t, respondWithCommit, timeouts{time.Hour, time.Hour, time.Hour})
	clientTLS := f.enableTLS()
	conn := f.dial()
	// One full record of a ClientHello of 60 KiB.
	record := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xf0, 0}, make([]byte, 16<<10-4)...)
	_, err := conn.Write(record)
	requireNoError(t, errors.Join(err, conn.SetReadDeadline(time.Now().Add(time.Minute))))
	if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("expected the end of the connection, got %v", err)
	}
	requireNoError(t, tls.Client(f.dial(), clientTLS).Handshake())
}

func TestOnlyHealthChecksCanSkipTLS(t *testing.T) {
	f := newFixtureWithTimeouts(t, respondWithCommit, defaultTimeouts)
	f.enableTLS()
	// getStatusCode returns 0 if there is no HTTP response.
	getStatusCode := func(conn net.Conn, method, path string) int {
		request, err := http.NewRequest(method, "http://node"+path, nil)
		requireNoError(t, err)
		requireNoError(t, request.Write(conn))
		response, err := http.ReadResponse(bufio.NewReader(conn), request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	expectEqual(t, "GET as the first request", 0, getStatusCode(f.dial(), http.MethodGet, "/healthz"))
	expectEqual(t, "HEAD of another path", http.StatusBadRequest, getStatusCode(f.dial(), http.MethodHead, "/v1/routing"))
	for _, path := range []string{"/readyz", "/status", "/v1/skus/tent"} {
		conn := f.dial()
		expectEqual(t, "health check", http.StatusOK, getStatusCode(conn, http.MethodHead, "/healthz"))
		expectEqual(t, "later GET "+path, http.StatusBadRequest, getStatusCode(conn, http.MethodGet, path))
	}
}
