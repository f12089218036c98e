package api

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/network/poller"
)

// generateRequest returns a valid request after up to three changes to its headers or bytes.
func generateRequest(random *rand.Rand, token string) string {
	choose := func(values ...string) string { return values[random.IntN(len(values))] }
	target := choose(checkoutTarget, checkoutTarget, "POST /v1/checkouts/batch", "GET /v1/customers/c%2F/checkouts/k", "GET /v1/orders/x", "PATCH /v1/skus/s")
	body := choose(testCart, testCart, formatBatch("a", ""), "")
	lines := strings.Split(formatRawRequest(target, token, len(body), body), "\r\n")
	for range random.IntN(4) {
		switch index := random.IntN(len(lines) - 1); random.IntN(4) {
		case 0:
			lines = slices.Insert(lines, index+1, choose(
				"Content-Length: 0", fmt.Sprint("Content-Length: ", len(body)), fmt.Sprint("Content-Length: +", len(body)), "Content-Length : 1",
				"Transfer-Encoding: chunked", "Transfer-Encoding: identity", "Transfer-Encoding: gzip", "Expect: 100-continue", "Expect: other",
				"Connection: close", "Connection: keep-alive, Upgrade", "Content-Type: multipart/form-data; boundary=b", "Trailer: Host",
				"Idempotency-Key: other", "Authorization: Bearer wrong", " folded", "", "Cookie: "+strings.Repeat("x", 7900+random.IntN(300))))
		case 1:
			lines[1] = "Host: " + choose("", "a@b", "a b", "[::1]:80", "[::1", "a:b", "a:1:2", "%zz", "a/b", "EXAMPLE.test:7200")
		case 2:
			lines[0] = strings.Replace(lines[0], choose(" /", "1.1", "/v1", "GET"), choose(" http://h/", " //", "1.0", "/./v1", "HEAD"), 1)
		default:
			offset := random.IntN(len(lines[index]) + 1)
			lines[index] = lines[index][:offset] + choose("\r", "\n", " ", "\t", "\x00", "\xff", ":", "?", "#", "%", "0") + lines[index][offset:]
		}
	}
	return strings.Join(lines, "\r\n")
}

// readResponse returns the next response without its date, or the error.
func readResponse(reader *bufio.Reader) string {
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return err.Error()
	}
	body, err := io.ReadAll(response.Body)
	response.Header.Del("Date")
	return fmt.Sprint(response.Proto, response.Status, response.Close, response.Header, string(body), errors.Join(err, response.Body.Close()))
}

// TestWorkerAndServeConnRespondAlike reuses its two connections, so a difference in framing changes the next response.
func TestWorkerAndServeConnRespondAlike(t *testing.T) {
	// A pipelined request takes the next one to ServeConn.
	const prefix = "GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n"
	runWithAndWithoutTLS(t, respondWithCommit, func(f *fixture, dial func() net.Conn) {
		direct, pipelined := dial(), dial()
		directReader, pipelinedReader := bufio.NewReader(direct), bufio.NewReader(pipelined)
		random, w, comparedCount := rand.New(rand.NewPCG(1, 1)), newWorker(f.server), 0
		for range 3000 {
			input := generateRequest(random, f.tokens.Admin[0])
			if !w.parseRequest(nil, []byte(input), time.Now()) {
				continue
			}
			w.releaseRequest()
			_, directErr := io.WriteString(direct, input)
			_, pipelinedErr := io.WriteString(pipelined, prefix+input)
			requireNoError(f.t, errors.Join(directErr, pipelinedErr, expectRawResponse(pipelinedReader, 200, okBody)))
			if expected, actual := readResponse(pipelinedReader), readResponse(directReader); expected != actual {
				f.t.Fatalf("request %q:\nServeConn: %s\nworker:    %s", input, expected, actual)
			}
			comparedCount++
		}
		expectEqual(f.t, "a worker accepts over 500 requests", true, comparedCount > 500)
	})
}

// endlessConn returns one byte for each Read, like TLS with key updates between tiny records.
type endlessConn struct {
	net.Conn
	socket         *poller.Socket
	workerReadSize int
}

func (c *endlessConn) Read(buffer []byte) (int, error) {
	if !c.socket.IsBlocking {
		c.workerReadSize++
	}
	return copy(buffer, "x"), nil
}

func TestWorkerLeavesTinyRecordsToServeConn(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	client := f.dial()
	_, err := f.exchangeRaw(client, formatRawRequest("GET /healthz", "", 0, ""))
	requireNoError(t, err)
	socket := f.server.listener.poller.ListSockets()[0]
	for !socket.Unpark(func() bool { return true }) {
		time.Sleep(time.Millisecond)
	}
	c, conn := socket.Owner.(*connection), &endlessConn{Conn: socket, socket: socket}
	c.Conn = conn
	newWorker(f.server).receiveRequest(c, time.Now())
	expectEqual(t, "bytes that the worker read", maxReadCount, conn.workerReadSize)
	requireNoError(t, expectRawResponse(bufio.NewReader(client), 413, "headers exceed"))
}

func TestRefusalIsReadableOnClosingConnection(t *testing.T) {
	runWithAndWithoutTLS(t, respondWithCommit, func(f *fixture, dial func() net.Conn) {
		request := formatRawRequest(checkoutTarget, f.tokens.Admin[0], maxDrainedBodySize, padBody("", maxDrainedBodySize))
		request = strings.Replace(request, "Host:", "Connection: close\r\nHost:", 1)
		conn := dial()
		for part := range slices.Chunk([]byte(request), 16<<10) {
			_, err := conn.Write(part)
			requireNoError(f.t, err)
			time.Sleep(5 * time.Millisecond)
		}
		requireNoError(f.t, expectRawResponse(bufio.NewReader(conn), 413, "request_too_large"))
	})
}
