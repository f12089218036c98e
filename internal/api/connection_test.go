package api

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// runWithAndWithoutTLS passes test a function that opens a connection.
func runWithAndWithoutTLS(t *testing.T, respond respondFunc, test func(f *fixture, dial func() net.Conn)) {
	t.Run("plain", func(t *testing.T) {
		f := newFixture(t, respond)
		test(f, f.dial)
	})
	t.Run("TLS", func(t *testing.T) {
		f := newFixture(t, respond)
		clientTLS := f.enableTLS()
		test(f, func() net.Conn { return tls.Client(f.dial(), clientTLS) })
	})
}

func expectRawResponse(reader *bufio.Reader, statusCode int, part string) error {
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return err
	}
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != statusCode || !strings.Contains(string(body), part) {
		err = errors.Join(err, fmt.Errorf("expected %d with %q, got %d with %.300q", statusCode, part, response.StatusCode, body))
	}
	return errors.Join(err, response.Body.Close())
}

func TestRequestsAreAnsweredHoweverTheyAreSplit(t *testing.T) {
	runWithAndWithoutTLS(t, respondWithCommit, func(f *fixture, dial func() net.Conn) {
		var clients sync.WaitGroup
		for client := range testConnectionLimit {
			conn := dial()
			clients.Go(func() {
				if err := sendSplitRequests(conn, f.tokens.Admin[0], client); err != nil {
					f.t.Errorf("client %d: %v", client, err)
				}
			})
		}
		clients.Wait()
	})
}

func sendSplitRequests(conn net.Conn, token string, client int) error {
	random, reader := rand.New(rand.NewPCG(1, uint64(client))), bufio.NewReader(conn)
	for round := range 200 {
		var input string
		var checks []func() error
		for index := range 1 + random.IntN(8)/6 {
			customer := fmt.Sprintf("customer-%d-%d-%d", client, round, index)
			target, statusCode, part := "POST /v1/customers/"+customer+"/checkouts", 201, customer
			switch random.IntN(8) {
			case 0:
				input, statusCode, part = input+formatRawRequest("GET /v1/status", token, 0, ""), 200, "order-0"
			case 1:
				chunks := fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(testCart), testCart)
				input += strings.Replace(formatRawRequest(target, token, 0, chunks), "Content-Length: 0", "Transfer-Encoding: chunked", 1)
			case 2:
				input, statusCode, part = input+formatRawRequest(target, "wrong", len(testCart), testCart), 401, "unauthorized"
			case 3:
				batch := formatBatch(slices.Repeat([]string{customer}, 1+random.IntN(1000))...)
				input, statusCode = input+formatRawRequest("POST /v1/checkouts/batch", token, len(batch), batch), 200
			default:
				input += formatRawRequest(target, token, len(testCart), testCart)
			}
			checks = append(checks, func() error { return expectRawResponse(reader, statusCode, part) })
		}
		written := make(chan error, 1)
		split := min(random.IntN(3*len(input)), len(input))
		go func() {
			_, err := io.WriteString(conn, input[:split])
			if err == nil && split < len(input) {
				time.Sleep(time.Millisecond)
				_, err = io.WriteString(conn, input[split:])
			}
			written <- err
		}()
		for _, check := range checks {
			if err := check(); err != nil {
				return fmt.Errorf("round %d: %w", round, err)
			}
		}
		if err := <-written; err != nil {
			return err
		}
	}
	return nil
}

func TestClientThatDoesNotReadBlocksNobody(t *testing.T) {
	// The response exceeds the buffers of both sockets.
	customer := strings.Repeat("c", 16<<20)
	respond := func(group layout.GroupID, request *schema.Request) schema.Response {
		if string(request.Owner) == "large" {
			request.Owner = []byte(customer)
		}
		return respondWithCommit(group, request)
	}
	runWithAndWithoutTLS(t, respond, func(f *fixture, dial func() net.Conn) {
		small := formatRawRequest(checkoutTarget, f.tokens.Admin[0], len(testCart), testCart)
		var stalled []*bufio.Reader
		for range 3 {
			conn := dial()
			_, err := f.exchangeRaw(conn, small)
			requireNoError(f.t, err)
			_, err = io.WriteString(conn, strings.Replace(small, "/c/", "/large/", 1))
			requireNoError(f.t, err)
			reader := bufio.NewReader(conn)
			_, err = reader.Peek(1)
			requireNoError(f.t, err)
			_, err = io.WriteString(conn, small)
			requireNoError(f.t, err)
			stalled = append(stalled, reader)
		}
		statusCode, err := f.exchangeRaw(dial(), small)
		requireNoError(f.t, err)
		expectEqual(f.t, "status for another client", 201, statusCode)
		for _, reader := range stalled {
			requireNoError(f.t, expectRawResponse(reader, 201, customer))
			requireNoError(f.t, expectRawResponse(reader, 201, `"customer_id":"c"`))
		}
	})
}

func TestHalfClosedClientIsAnsweredAndReleased(t *testing.T) {
	runWithAndWithoutTLS(t, respondWithCommit, func(f *fixture, dial func() net.Conn) {
		// The backend answers only after the server has handled the end of the input.
		hasInputEnded := make(chan struct{})
		f.backend.onSubmit.Store(new(func(*gateway.Submission) { <-hasInputEnded }))
		for range 3 * testConnectionLimit {
			conn := dial()
			_, err := io.WriteString(conn, formatRawRequest(checkoutTarget, f.tokens.Admin[0], len(testCart), testCart))
			requireNoError(f.t, errors.Join(err, conn.(interface{ CloseWrite() error }).CloseWrite()))
			reader := bufio.NewReader(conn)
			_, err = reader.Peek(1)
			hasInputEnded <- struct{}{}
			requireNoError(f.t, err)
			requireNoError(f.t, expectRawResponse(reader, 201, "committed"))
			if _, err := reader.ReadByte(); err == nil {
				f.t.Fatal("expected the end of the connection, got a byte")
			}
		}
	})
}

// TestStalledClientGetsTheTimeoutOfItsPhase shortens one timeout at a time. With any other, the test would not end.
func TestStalledClientGetsTheTimeoutOfItsPhase(t *testing.T) {
	const short, long = 200 * time.Millisecond, time.Hour
	formatRequest := func(token string) string { return formatRawRequest(checkoutTarget, token, len(testCart), testCart) }
	for name, test := range map[string]struct {
		formatInput        func(token string) string
		timeouts           timeouts
		expectedStatusLine string
	}{
		"new connection":  {func(string) string { return "" }, timeouts{short, long, long}, ""},
		"after a request": {formatRequest, timeouts{10 * short, long, long}, "HTTP/1.1 201 Created"},
		"after one byte":  {func(string) string { return "P" }, timeouts{long, short, long}, "HTTP/1.1 408 Request Timeout"},
		"in the headers":  {func(token string) string { return formatRequest(token)[:20] }, timeouts{long, short, long}, "HTTP/1.1 408 Request Timeout"},
		"in a small body": {func(token string) string { return strings.TrimSuffix(formatRequest(token), "}") }, timeouts{long, short, long}, "HTTP/1.1 408 Request Timeout"},
		"in a large body": {func(token string) string {
			return formatRawRequest("POST /v1/skus", token, maxBulkBodySize, padBody("", maxBodySize))
		}, timeouts{long, long, 10 * short}, "HTTP/1.1 408 Request Timeout"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithTimeouts(t, respondWithCommit, test.timeouts)
			conn := f.dial()
			_, err := io.WriteString(conn, test.formatInput(f.tokens.Admin[0]))
			requireNoError(t, errors.Join(err, conn.SetReadDeadline(time.Now().Add(time.Minute))))
			output, err := io.ReadAll(conn)
			requireNoError(t, errors.Join(err, conn.Close()))
			statusLine, _, _ := strings.Cut(string(output), "\r\n")
			expectEqual(t, "status line", test.expectedStatusLine, statusLine)
		})
	}
}

func TestReloadThatEnablesTLSEndsPlainConnections(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	unused, used := f.dial(), f.dial()
	_, err := f.exchangeRaw(used, formatRawRequest(checkoutTarget, f.tokens.Admin[0], len(testCart), testCart))
	requireNoError(t, err)
	f.enableTLS()
	for _, conn := range []net.Conn{unused, used} {
		requireNoError(t, conn.SetReadDeadline(time.Now().Add(30*time.Second)))
		_, err := io.ReadAll(conn)
		requireNoError(t, errors.Join(err, conn.Close()))
	}
}

// Many clients read nothing before they have sent the whole request.
func TestRefusedUploadsCanFinishBeforeReadingTheRefusal(t *testing.T) {
	upload := func(f *fixture, conn net.Conn, partCount, partSize int, interval time.Duration) {
		_, err := io.WriteString(conn, formatRawRequest("POST /v1/skus", "wrong", partCount*partSize, ""))
		for i := 0; i < partCount && err == nil; i++ {
			time.Sleep(interval)
			_, err = conn.Write(make([]byte, partSize))
		}
		if err = errors.Join(err, expectRawResponse(bufio.NewReader(conn), 401, "unauthorized"), conn.Close()); err != nil {
			f.t.Error(err)
		}
	}
	t.Run("slow", func(t *testing.T) {
		f := newFixture(t, respondWithCommit)
		upload(f, f.dial(), 80, 8<<10, lingerTimeout/50)
	})
	t.Run("concurrent", func(t *testing.T) {
		f := newFixture(t, respondWithCommit)
		f.server.workers[1].assignedCount.Add(testConnectionLimit) // One Loop gets all connections.
		var clients sync.WaitGroup
		for range testConnectionLimit - 1 {
			conn := f.dial()
			clients.Go(func() { upload(f, conn, 1, maxBulkBodySize, 0) })
		}
		clients.Wait()
	})
}
