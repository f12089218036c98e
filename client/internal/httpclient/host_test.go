package httpclient

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

type result struct {
	Response
	err error
}

type resultChannel chan result

func (c resultChannel) HandleResponse(response Response, err error) {
	response.Body = bytes.Clone(response.Body)
	c <- result{response, err}
}

func (resultChannel) HandleStall(bool) error { return nil }

func newSweptHost(t *testing.T, pool *Pool, scheme string, listener net.Listener) *Host {
	pool.Authorization, pool.DialTimeout = "Bearer token", time.Minute
	h := pool.NewHost(scheme, listener.Addr().String())
	t.Cleanup(h.Close)
	go func() {
		for ctx := t.Context(); ctx.Err() == nil; time.Sleep(SweepInterval) {
			h.Sweep(Now())
		}
	}()
	return h
}

func sendRequest(ctx context.Context, h *Host, r Request) resultChannel {
	results := make(resultChannel, 1)
	h.Send(&Exchange{Request: r, Handler: results, Context: ctx, Timeout: time.Minute})
	return results
}

var getRequest = Request{Method: http.MethodGet, Path: []byte("/")}

func startServer(t *testing.T, pool *Pool, config *http.HTTP2Config, handler http.HandlerFunc) (h *Host, connectionCount *atomic.Int64) {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2, server.Config.HTTP2, connectionCount = !pool.DisableHTTP2, config, new(atomic.Int64)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	pool.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
	pool.TLS.RootCAs.AddCert(server.Certificate())
	return newSweptHost(t, pool, "https", server.Listener), connectionCount
}

// net/http's server resets a stream that exceeds its stream limit or a flow control window.
func TestConcurrentRequestsArriveUnchangedWithinServerLimits(t *testing.T) {
	for name, config := range map[string]*http.HTTP2Config{
		"HTTP1":         nil,
		"default":       {},
		"three streams": {MaxConcurrentStreams: 3},
		"small windows": {MaxReceiveBufferPerStream: 1000, MaxReceiveBufferPerConnection: 64 << 10},
		"small table":   {MaxDecoderHeaderTableSize: 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pool := &Pool{DisableHTTP2: config == nil, MaxConnections: 2}
			h, _ := startServer(t, pool, config, func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				if count := pool.connectionCount.Load(); count > 2 || (r.ProtoMajor == 1) != pool.DisableHTTP2 || r.ContentLength != int64(len(body)) {
					t.Errorf("got %s with Content-Length %d and %d bytes, on one of %d connections", r.Proto, r.ContentLength, len(body), count)
				}
				w.WriteHeader(http.StatusEarlyHints)
				w.Header().Set("Trailer", "Checksum")
				w.Header().Set("ETag", r.Header.Get("If-Match"))
				w.Header().Set("Idempotent-Replayed", "true")
				_, _ = fmt.Fprintln(w, r.Method, r.RequestURI, r.Header.Get("Authorization"), r.Header.Get("Idempotency-Key"), string(body))
				w.Header().Set("Checksum", "1")
			})
			requests := map[resultChannel]Request{}
			for i := range 60 {
				r := Request{
					Method: []string{http.MethodPost, http.MethodPatch}[i%2], Path: []byte("/" + strings.Repeat("p", i*i*10)),
					Body: bytes.Repeat([]byte(fmt.Sprint(i)), i*1000), IdempotencyKey: strings.Repeat("k", 100+i), IfMatch: fmt.Sprintf(`"%d"`, i),
				}
				requests[sendRequest(t.Context(), h, r)] = r
			}
			for results, r := range requests {
				actual, expected := <-results, fmt.Sprintln(r.Method, string(r.Path), "Bearer token", r.IdempotencyKey, string(r.Body))
				if actual.StatusCode != http.StatusOK || string(actual.Body) != expected || actual.ETag != r.IfMatch || !actual.IsReplayed {
					t.Fatalf("request %s got status %d, ETag %s, error %v and body %.100q", r.IfMatch, actual.StatusCode, actual.ETag, actual.err, actual.Body)
				}
			}
		})
	}
}

func TestCancellationAndEarlyResponseKeepTheConnection(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	wasReset := make(chan struct{})
	h, connectionCount := startServer(t, &Pool{MaxConnections: 1}, &http.HTTP2Config{MaxConcurrentStreams: 1}, func(w http.ResponseWriter, r *http.Request) {
		if ctx.Err() == nil {
			cancel()
			<-r.Context().Done()
			close(wasReset)
		}
		w.WriteHeader(http.StatusUnauthorized)
	})
	if actual := <-sendRequest(ctx, h, getRequest); !errors.Is(actual.err, context.Canceled) || errors.Is(actual.err, ErrNotSent) {
		t.Fatalf("got %+v, expected the cancellation of a request that was sent", actual)
	}
	<-wasReset
	for _, r := range []Request{{Method: http.MethodPost, Path: []byte("/"), Body: make([]byte, 8<<20)}, getRequest} {
		if actual := <-sendRequest(t.Context(), h, r); actual.StatusCode != http.StatusUnauthorized || connectionCount.Load() != 1 {
			t.Fatalf("got %+v with %d connections, expected status 401 on the first", actual, connectionCount.Load())
		}
	}
}

func TestConnectionIsReplacedAfterItsLastStreamID(t *testing.T) {
	h, connectionCount := startServer(t, &Pool{MaxConnections: 10}, nil, func(http.ResponseWriter, *http.Request) {})
	<-sendRequest(t.Context(), h, getRequest)
	c := (*h.accepting.Load())[0]
	c.mutex.Lock()
	c.nextStreamID = maxStreamID
	c.mutex.Unlock()
	for expectedCount := int64(1); expectedCount <= 2; expectedCount++ {
		if actual := <-sendRequest(t.Context(), h, getRequest); actual.StatusCode != http.StatusOK || connectionCount.Load() != expectedCount {
			t.Fatalf("got %+v with %d connections, expected status 200 with %d", actual, connectionCount.Load(), expectedCount)
		}
	}
}

// acceptStreams sends a request for each stream ID up to lastID, and returns the server's side of their connection.
func acceptStreams(t *testing.T, lastID uint32) (*http2.Framer, map[uint32]resultChannel) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	h := newSweptHost(t, &Pool{MaxConnections: 1}, "http", listener)
	resultsByID := map[uint32]resultChannel{}
	for id := uint32(1); id <= lastID; id += 2 {
		resultsByID[id] = sendRequest(t.Context(), h, getRequest)
	}
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	framer := http2.NewFramer(socket, socket)
	_, err = io.CopyN(io.Discard, socket, int64(len(http2.ClientPreface)))
	err = errors.Join(err, framer.WriteSettings())
	for frame := http2.Frame(nil); err == nil && (frame == nil || frame.Header().StreamID != lastID); {
		frame, err = framer.ReadFrame()
	}
	if err != nil {
		t.Fatal(err)
	}
	return framer, resultsByID
}

const statusOK = 0x88

func TestOnlyUnprocessedStreamsCountAsNotSent(t *testing.T) {
	framer, resultsByID := acceptStreams(t, 9)
	err := errors.Join(framer.WriteGoAway(7, http2.ErrCodeNo, nil),
		framer.WriteRSTStream(1, http2.ErrCodeRefusedStream), framer.WriteRSTStream(3, http2.ErrCodeInternal),
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 5, BlockFragment: []byte{statusOK}, EndHeaders: true, EndStream: true}),
		framer.WriteData(7, true, []byte("a body without a status")))
	if err != nil {
		t.Fatal(err)
	}
	for id, results := range resultsByID {
		if actual := <-results; (actual.err == nil) != (id == 5) || errors.Is(actual.err, ErrNotSent) != (id == 1 || id == 9) {
			t.Errorf("stream %d got status %d and error %v", id, actual.StatusCode, actual.err)
		}
	}
}

func TestBodyMustMatchContentLength(t *testing.T) {
	contentLengths := []string{"4", "5", "3", "4", "0", "+4", ""}
	for _, padding := range [][]byte{nil, {0}} {
		framer, resultsByID := acceptStreams(t, uint32(2*len(contentLengths)-1))
		for i, contentLength := range contentLengths {
			id, block := uint32(2*i+1), appendLiteral([]byte{statusOK}, contentLengthName, contentLength)
			err := errors.Join(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block, EndHeaders: true, PadLength: uint8(len(padding))}),
				framer.WriteDataPadded(id, false, []byte("ab"), padding), framer.WriteDataPadded(id, true, []byte("cd"), padding))
			if err != nil {
				t.Fatal(err)
			}
			actual, isValid := <-resultsByID[id], contentLength == "4"
			if (actual.err == nil) != isValid || (string(actual.Body) == "abcd") != isValid || errors.Is(actual.err, ErrNotSent) {
				t.Errorf("4 bytes with content-length %q gave body %q and error %v", contentLength, actual.Body, actual.err)
			}
		}
	}
}

func FuzzRepeatedHeaderBlockAgreesWithHPACK(f *testing.F) {
	const created, conflict, usual = "\x48\x03201", "\x48\x03409", "\xbe" + contentLengthName + "\x0212"
	f.Add(strings.Join([]string{created, usual, "\xbe" + contentLengthName + "\x017", conflict, usual, "\x88", usual}, "|"))
	f.Fuzz(func(t *testing.T, blocks string) {
		var whole, fragmented headerDecoder
		whole.initialize()
		fragmented.initialize()
		for block := range bytes.SplitSeq([]byte(blocks), []byte("|")) {
			err := whole.decodeFragment(block, true, true)
			expectedErr := errors.Join(fragmented.decodeFragment(nil, true, false), fragmented.decodeFragment(block, false, true))
			if err != nil && expectedErr != nil {
				return
			}
			if err != nil || expectedErr != nil || whole.header != fragmented.header {
				t.Fatalf("block %q gave %+v and error %v, expected %+v and %v", block, whole.header, err, fragmented.header, expectedErr)
			}
		}
	})
}

func TestTransferOutlastsItsTimeoutWhileItProgresses(t *testing.T) {
	const timeout, partCount, partSize = 2 * time.Second, 60, 4 << 10
	h, _ := startServer(t, &Pool{MaxConnections: 1}, &http.HTTP2Config{MaxReceiveBufferPerStream: partSize}, func(w http.ResponseWriter, r *http.Request) {
		for range partCount {
			_, _ = io.CopyN(io.Discard, r.Body, partSize)
			time.Sleep(timeout / 40)
		}
		for range partCount {
			_, _ = w.Write(make([]byte, partSize))
			_ = http.NewResponseController(w).Flush()
			time.Sleep(timeout / 40)
		}
	})
	results := make(resultChannel, 1)
	request := Request{Method: http.MethodPost, Path: []byte("/"), Body: make([]byte, partCount*partSize)}
	h.Send(&Exchange{Request: request, Handler: results, Timeout: timeout, QueueDeadline: Now() + time.Minute, IsTransfer: true})
	if actual := <-results; actual.err != nil || len(actual.Body) != partCount*partSize {
		t.Fatalf("got %d bytes and the error %v, expected %d bytes", len(actual.Body), actual.err, partCount*partSize)
	}
}

func TestTransferTimesOutBesideOtherTransfers(t *testing.T) {
	h, _ := startServer(t, &Pool{MaxConnections: 1}, nil, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(w, r.Body)
		if r.URL.Path == "/silent" {
			<-r.Context().Done()
		}
	})
	sendTransfer := func(path string) resultChannel {
		results := make(resultChannel, 1)
		request := Request{Method: http.MethodPost, Path: []byte(path), Body: []byte("body")}
		h.Send(&Exchange{Request: request, Handler: results, Timeout: time.Second, QueueDeadline: Now() + time.Hour, IsTransfer: true})
		return results
	}
	silent := sendTransfer("/silent")
	for start := time.Now(); len(silent) == 0; time.Sleep(time.Millisecond) {
		if <-sendTransfer("/"); time.Since(start) > 20*time.Second {
			t.Fatal("the unanswered transfer has not timed out after 20 s")
		}
	}
	if err := (<-silent).err; !errors.Is(err, ErrTimeout) {
		t.Fatalf("got the error %v, expected %v", err, ErrTimeout)
	}
}
