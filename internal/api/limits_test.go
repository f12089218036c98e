package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/gateway"
)

func TestClientThatGivesUpCancelsItsSubmission(t *testing.T) {
	runWithBothProtocols(t, func(t *testing.T) {
		f := newFixture(t, respondWithCommit)
		for _, target := range []string{"/v1/skus/s", "/v1/skus"} {
			ctx, cancel := context.WithCancel(t.Context())
			isCancelled := make(chan struct{})
			f.backend.onSubmit.Store(new(func(submission *gateway.Submission) {
				f.backend.onSubmit.Store(nil)
				expectEqual(t, "IsCancelled at the start", false, submission.IsCancelled.Load())
				cancel()
				defer close(isCancelled)
				waitUntil(t, "the submission is cancelled", submission.IsCancelled.Load)
			}))
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+f.address+target, nil)
			requireNoError(t, err)
			request.Header.Set("Authorization", "Bearer "+f.tokens.Admin[0])
			if response, err := f.client.Do(request); err == nil {
				t.Errorf("expected a cancelled request, got status %d and %v", response.StatusCode, response.Body.Close())
			}
			<-isCancelled
		}
	})
}

func TestSlowClientsLoseTheirConnectionsLargestFirst(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	f.send("GET /v1/status", "").expectResponse(200)
	for _, w := range f.server.workers {
		w.loop.Call(func() { w.authenticatedMemory.nodeLimit = maxBodySize / 2 })
	}
	request := formatRawRequest(checkoutTarget, f.tokens.Admin[0], maxBodySize, padBody(testCart, maxBodySize))
	const smallSize = 1000
	var connections []net.Conn
	for _, size := range []int{smallSize, smallSize, len(request) - 1, len(request) - 1} {
		connections = append(connections, f.dial())
		_, err := io.WriteString(connections[len(connections)-1], request[:size])
		requireNoError(t, err)
	}
	for _, conn := range connections[2:] {
		if count, err := conn.Read(make([]byte, 1)); err == nil {
			t.Errorf("expected the end of the connection, got %d bytes", count)
		}
	}
	for _, w := range f.server.workers {
		w.loop.Call(func() { w.authenticatedMemory.nodeLimit = maxHeldBytes })
	}
	for _, conn := range connections[:2] {
		_, err := io.WriteString(conn, request[smallSize:])
		requireNoError(t, err)
		requireNoError(t, expectRawResponse(bufio.NewReader(conn), 201, "committed"))
	}
}

func TestConnectionMayHoldMoreThanItsLoopsShare(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	for _, w := range f.server.workers {
		w.loop.Call(func() { w.authenticatedMemory.nodeLimit = maxBodySize * 3 / 2 })
	}
	conn, finishRequest := startLargeCheckout(f)
	defer conn.Close()
	finishRequest()
}

// startLargeCheckout returns once the server holds all but the end of a request.
func startLargeCheckout(f *fixture) (conn net.Conn, finishRequest func()) {
	const size = maxBodySize * 7 / 8
	conn = f.dial()
	request := formatRawRequest(checkoutTarget, f.tokens.Admin[0], size, padBody(testCart, size))
	_, err := io.WriteString(conn, request[:len(request)-1])
	requireNoError(f.t, err)
	waitUntil(f.t, "the server holds the body", func() bool {
		return f.server.workers[0].authenticatedMemory.size.Load() >= size-1 || f.server.listener.refusedCount.Load() > 0
	})
	return conn, func() {
		_, err := io.WriteString(conn, request[len(request)-1:])
		requireNoError(f.t, err)
		requireNoError(f.t, expectRawResponse(bufio.NewReader(conn), 201, "committed"))
	}
}

func TestConnectionsWithoutTokenEvictOnlyEachOther(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	for _, w := range f.server.workers {
		w.loop.Call(func() { w.anonymousMemory.nodeLimit = 8 << 10 })
	}
	_, finishRequest := startLargeCheckout(f)
	for range 4 {
		_, err := io.WriteString(f.dial(), "GET /"+strings.Repeat("a", 7<<10))
		requireNoError(t, err)
	}
	waitUntil(t, "connections are evicted", func() bool { return f.server.listener.refusedCount.Load() >= 2 })
	finishRequest()
}

func TestFullEndpointRefusesOnlyItsOwnRequests(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	route := f.server.findRoute([]byte("GET"), splitPath(nil, []byte("/readyz")))
	route.backgroundCount.Add(maxBackgroundCount)
	f.send("GET /readyz", "").expectResponse(429)
	f.send("GET /v1/status", "").expectResponse(200)
}

func TestConcurrentUploadsAllFinish(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	request := formatRawRequest("POST /v1/checkouts/batch", f.tokens.Admin[0], maxBulkBodySize/4, padBody(formatBatch("c"), maxBulkBodySize/4))
	for _, w := range f.server.workers {
		w.loop.Call(func() { w.uploads.bytesPerSecond = discardBytesPerSecond }) // Even a slow machine is then throttled.
	}
	var clients sync.WaitGroup
	for range testConnectionLimit {
		conn := f.dial()
		clients.Go(func() {
			statusCode, err := f.exchangeRaw(conn, request)
			expectEqual(t, "status and error", "200 <nil>", fmt.Sprint(statusCode, err))
		})
	}
	clients.Wait()
}

func TestThrottledUploadLimitsNoShopper(t *testing.T) {
	runWithBothProtocols(t, func(t *testing.T) {
		f := newFixture(t, respondWithCommit)
		for _, w := range f.server.workers {
			w.loop.Call(func() { w.uploads.bytesPerSecond, w.uploads.burstBytes = 512<<10, 0 })
		}
		f.send("POST /v1/checkouts/batch", padBody(formatBatch("c"), largeRequestBytes)).expectResponse(200)
		for _, w := range f.server.workers {
			w.loop.Call(func() { expectEqual(t, "IsOverloaded", false, w.backlog.IsOverloaded(w.loop.Now())) })
		}
	})
}

func TestLargeRequestsLeaveMemoryForSmallOnes(t *testing.T) {
	runWithBothProtocols(t, func(t *testing.T) {
		f := newFixture(t, respondWithCommit)
		const usedBytes = maxBufferedBytes - 2*maxBulkBodySize
		f.server.bufferedBytes.Add(usedBytes)
		defer f.server.bufferedBytes.Add(-usedBytes)
		f.send("POST /v1/checkouts/batch", padBody(formatBatch("c"), maxBulkBodySize/2)).expectResponse(429)
		f.send("GET /v1/events?limit=10000", "").expectResponse(429)
		expectEqual(t, "calls of refused requests", 0, f.backend.callCount.Load())
		f.send("POST /v1/checkouts/batch", padBody(formatBatch("c"), 4*maxBodySize)).expectResponse(200)
	})
}

func TestLargeBatchIsSubmittedInBulkParts(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	f.backend.onSubmit.Store(new(func(submission *gateway.Submission) {
		var work admission.Work
		for _, call := range submission.Calls {
			work += admission.MeasureWork(call.Request)
		}
		expectEqual(t, "priority", admission.Bulk, admission.Classify(submission.Calls[0].Request, len(submission.Calls), work))
		expectEqual(t, "the part is bounded", true, int(work) < 3*minPartBytes)
	}))
	lines := strings.Repeat(`,{"sku":"`+strings.Repeat("s", 128)+`","quantity":1,"unit_price":1}`, 30)[1:]
	var items, expectedIDs []string
	for i := range 500 {
		expectedIDs = append(expectedIDs, fmt.Sprintf(`"customer_id":"%d"`, i))
		items = append(items, fmt.Sprintf(`{%s,"idempotency_key":"k","lines":[%s]}`, expectedIDs[i], lines))
	}
	response := f.send("POST /v1/checkouts/batch", `{"checkouts":[`+strings.Join(items, ",")+"]}").expectResponse(200)
	expectEqual(t, "results are complete and in order", true, slices.Equal(expectedIDs, regexp.MustCompile(`"customer_id":"\d+"`).FindAllString(response.body, -1)))
}

func TestWaitingPartOfLargeBatchLeavesTimeToLaterParts(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	var partCount atomic.Int32
	secondPart := make(chan struct{})
	f.backend.onSubmit.Store(new(func(submission *gateway.Submission) {
		switch partCount.Add(1) {
		case 1:
			select {
			case <-secondPart:
			case <-time.After(submission.Timeout):
				t.Error("the second part has not started within the timeout of the first")
			}
		case 2:
			close(secondPart)
		}
	}))
	lines := strings.Repeat(`,{"sku":"`+strings.Repeat("s", 128)+`","quantity":1,"unit_price":1}`, 30)[1:]
	var items []string
	for i := range 1000 {
		items = append(items, fmt.Sprintf(`{"customer_id":"%d","idempotency_key":"k","lines":[%s]}`, i, lines))
	}
	response := f.send("POST /v1/checkouts/batch", `{"checkouts":[`+strings.Join(items, ",")+"]}").expectResponse(200)
	expectEqual(t, "committed items", len(items), strings.Count(response.body, `"status_code":201`))
}
