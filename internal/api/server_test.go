package api

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestEveryEndpointChecksItsRole(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	for _, endpoint := range f.server.routes {
		target := regexp.MustCompile(`{\w+}`).ReplaceAllString(endpoint.method+" "+endpoint.path, "x")
		if endpoint.role == anonymous {
			expectEqual(t, target+" may be open", true, regexp.MustCompile(`^GET /(|healthz|readyz|status|status/x)$`).MatchString(target))
			continue
		}
		token := f.tokens.Admin[0]
		for _, header := range []string{"", "Bearer ", token, "Bearer " + token + "x", "Bearer " + token[1:]} {
			f.send(target, "", "Authorization", header).expectResponse(401)
		}
		if endpoint.role != storefront {
			f.send(target, "", "Authorization", "bearer "+f.tokens.Storefront[0]).expectResponse(403)
		}
		expectedStatus := 403
		if target == "GET /metrics" {
			expectedStatus = 200
		}
		f.send(target, "", "Authorization", "Bearer "+f.tokens.Metrics[0]).expectResponse(expectedStatus)
	}
	expectEqual(t, "calls", 0, f.backend.callCount.Load())
}

func TestReloadRotatesTokens(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	requireNoError(t, f.config.StartTokenRotation(config.AdminToken))
	requireNoError(t, f.server.Reload(f.config))
	tokens, err := f.config.LoadTokens()
	requireNoError(t, err)
	f.send("GET /v1/status", "").expectResponse(200)
	f.send("GET /v1/status", "", "Authorization", "Bearer "+tokens.Admin[0]).expectResponse(200)
	requireNoError(t, f.config.FinishTokenRotation(config.AdminToken))
	requireNoError(t, f.server.Reload(f.config))
	f.send("GET /v1/status", "").expectResponse(401)
}

func TestOperatorEndpoints(t *testing.T) { runWithBothProtocols(t, testOperatorEndpoints) }

func testOperatorEndpoints(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	f.send("GET /healthz", "", "Authorization", "").expectResponse(200)
	f.send("GET /healthz?leader_of=order-0", "", "Authorization", "").expectResponse(200)
	f.send("GET /healthz?leader_of=x", "", "Authorization", "").expectResponse(400, "leader_of")
	f.send("GET /readyz", "", "Authorization", "").expectResponse(503, "order-0 has no reachable leader")
	f.send("GET /readyz?hosted=true", "", "Authorization", "").expectResponse(503, "order-1 has no reachable leader")
	f.send("GET /status", "", "Authorization", "").expectResponse(200, "<title>checkoutdb status</title>")
	f.send("GET /status/..%2Fassets.go", "").expectResponse(404)
	f.send("GET /v1/routing", "").expectResponse(200, `{"slot_count":16384,"hash":"crc32-ieee","groups":[`, `"leader_api_address":"127.0.0.1:7200","term":7`)
	f.send("POST /v1/recover-quorum", `{"lost": []}`).expectResponse(400, "at least one node")
	f.send("POST /v1/recover-quorum", `{"lost": ["other"]}`).expectResponse(400, "other")
	f.send("POST /v1/recover-quorum", `{"lost": ["order-1"]}`).expectResponse(200, "ok")
	f.send("GET /debug/pprof/", "").expectResponse(200, "goroutine")
	f.send("GET /debug/pprof/goroutine?debug=1", "").expectResponse(200, "goroutine profile")
	f.send("PUT /v1/faults", "{}").expectResponse(404)
	expectEqual(t, "Allow", "GET, PATCH", f.send("DELETE /v1/skus/s", "").expectResponse(405).Header.Get("Allow"))
	// An HTTP/2 client applies the limit itself.
	if f.send("GET /", "", "Authorization", "").expectResponse(200, "<title>").ProtoMajor == 1 {
		f.send("GET /healthz", "", "Cookie", strings.Repeat("x", 1<<16)).expectResponse(413, "headers exceed")
	}
}

func padBody(body string, size int) string { return body + strings.Repeat(" ", size-len(body)) }

func TestBodyLimitsWithLengthAndChunks(t *testing.T) {
	runWithBothProtocols(t, testBodyLimitsWithLengthAndChunks)
}

func testBodyLimitsWithLengthAndChunks(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	for _, newReader := range []func(string) io.Reader{
		func(body string) io.Reader { return strings.NewReader(body) },
		func(body string) io.Reader { return io.MultiReader(strings.NewReader(body)) }, // The unknown length selects chunks.
	} {
		f.sendStream(checkoutTarget, newReader(padBody(testCart, maxBodySize))).expectResponse(201)
		f.sendStream(checkoutTarget, newReader(padBody(testCart, maxBodySize+1))).expectResponse(413, "65536")
		f.sendStream("POST /v1/checkouts/batch", newReader(padBody(formatBatch("c"), maxBulkBodySize))).expectResponse(200)
		f.sendStream("POST /v1/checkouts/batch", newReader(padBody(formatBatch("c"), maxBulkBodySize+1))).expectResponse(413)
	}
}

// exchangeRaw writes a whole request, and only then reads the response.
func (f *fixture) exchangeRaw(conn net.Conn, request string) (statusCode int, err error) {
	if _, err := io.WriteString(conn, request); err != nil {
		return 0, err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return 0, err
	}
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, errors.Join(err, response.Body.Close())
}

func formatRawRequest(target, token string, contentLength int, body string) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\nIdempotency-Key: k\r\nContent-Length: %d\r\n\r\n%s", target, token, contentLength, body)
}

func TestRefusalPrecedesBodyAndIsReadable(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	const size = 2 * maxBulkBodySize
	for token, expected := range map[string]int{"wrong": 401, f.tokens.Admin[0]: 413} {
		for _, sentSize := range []int{8 << 10, size} {
			statusCode, err := f.exchangeRaw(f.dial(), formatRawRequest("POST /v1/skus", token, size, padBody("", sentSize)))
			requireNoError(t, err)
			expectEqual(t, fmt.Sprint("status after ", sentSize, " bytes"), expected, statusCode)
		}
	}
}

func TestOverloadShedsWritesOnly(t *testing.T) { runWithBothProtocols(t, testOverloadShedsWritesOnly) }

func testOverloadShedsWritesOnly(t *testing.T) {
	f := newFixture(t, func(layout.GroupID, *schema.Request) schema.Response { return schema.Response{Code: schema.NotFound} })
	f.backend.isOverloaded.Store(true)
	response := f.send(checkoutTarget, "not parsed").expectResponse(429, `"code":"overloaded"`)
	expectEqual(t, "Retry-After and connection close", "1 false", fmt.Sprint(response.Header.Get("Retry-After"), " ", response.Close))
	f.send("GET /v1/skus/s", "").expectResponse(404)
	f.send("PATCH /v1/skus/s", `{"on_sale":false}`, "If-Match", formatETag(1)).expectResponse(404)

	f.backend.isOverloaded.Store(false)
	f.server.bufferedBytes.Add(maxBufferedBytes)
	f.send("POST /v1/checkouts/batch", padBody(formatBatch("c"), maxBodySize+1)).expectResponse(429)
	f.send("GET /v1/events", "").expectResponse(429)
	f.send(checkoutTarget, padBody(testCart, maxBodySize)).expectResponse(404)
	f.server.bufferedBytes.Add(-maxBufferedBytes)
}

func TestConnectionLimitPrefersAuthenticatedClients(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	request := formatRawRequest("GET /v1/status", f.tokens.Admin[0], 0, "")
	for range testConnectionLimit {
		f.dial()
	}
	for range testConnectionLimit {
		_, err := f.exchangeRaw(f.dial(), request)
		requireNoError(t, err)
	}
	if statusCode, err := f.exchangeRaw(f.dial(), request); err == nil {
		t.Errorf("expected a closed connection over the limit, got status %d", statusCode)
	}
	expectEqual(t, "open connections", testConnectionLimit, f.server.listener.openCount.Load())
	expectEqual(t, "limit for 20,000 descriptors and 1,000 nodes", 14_000, computeConnectionLimit(20_000, 1000))
	expectEqual(t, "limit for 1,024 descriptors and 10 nodes", 482, computeConnectionLimit(1024, 10))
}

func TestShutdownFinishesRequestInFlight(t *testing.T) {
	runWithBothProtocols(t, testShutdownFinishesRequestInFlight)
}

func testShutdownFinishesRequestInFlight(t *testing.T) {
	f := newFixture(t, nil)
	shutdownResult := make(chan error)
	f.backend.setResponder(func(group layout.GroupID, request *schema.Request) schema.Response {
		go func() { shutdownResult <- f.server.Shutdown(context.Background()) }()
		select {
		case <-f.server.stopped:
		case <-time.After(time.Minute):
			t.Error("the listener did not close")
		}
		return respondWithCommit(group, request)
	})
	f.send(checkoutTarget, testCart).expectResponse(201)
	requireNoError(t, <-shutdownResult)
}

func TestMalformedGroupResponseIsInternalError(t *testing.T) {
	f := newFixture(t, func(layout.GroupID, *schema.Request) schema.Response { return schema.Response{Body: []byte{0x80}} })
	for _, target := range []string{"GET /v1/skus/s", "GET /v1/skus", checkoutTarget} {
		f.send(target, testCart).expectResponse(500, "internal_error")
	}
}
