package api

import (
	"bytes"
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/network/poller"
)

// committingBackend commits every call without allocating.
type committingBackend struct {
	fakeBackend
	bodies []byte
}

func (b *committingBackend) Submit(submissions ...*gateway.Submission) {
	b.bodies = b.bodies[:0]
	for _, submission := range submissions {
		for i := range submission.Calls {
			start, call := len(b.bodies), &submission.Calls[i]
			b.bodies = (&schema.Record{CreatedAt: testCreatedAt, Request: call.Request}).Append(b.bodies)
			call.Response.Body = b.bodies[start:]
		}
	}
}

// replayConn has one request for each call of receiveRequest, and discards the responses.
type replayConn struct {
	net.Conn
	unread    []byte
	hasFailed bool
}

func (c *replayConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return 0, poller.ErrWouldBlock
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

func (c *replayConn) Write(data []byte) (int, error) {
	c.hasFailed = c.hasFailed || !bytes.Contains(data, []byte(`"committed"`))
	return len(data), nil
}

// benchmarkRequest measures a worker's two steps, without the system calls.
func benchmarkRequest(b *testing.B, target, body string) {
	config := newConfig(b)
	tokens, err := config.LoadTokens()
	requireNoError(b, err)
	server, err := newServer(Options{Config: config, Backend: &committingBackend{}})
	requireNoError(b, err)
	listener, err := listenTCP("127.0.0.1:0")
	requireNoError(b, err)
	requireNoError(b, server.serve(listener, testConnectionLimit))
	defer func() { requireNoError(b, server.Shutdown(context.Background())) }()
	request, replay := []byte(formatRawRequest(target, tokens.Storefront[0], len(body), body)), &replayConn{}
	w, c, now := newWorker(server), &connection{Conn: replay, isAuthenticated: true, hasHandshake: true}, time.Now()
	b.ReportAllocs()
	for b.Loop() {
		replay.unread = request
		w.serveConnection(c, now)
		w.submitRequests()
		w.serveConnection(c, now)
	}
	expectEqual(b, "a request failed", false, replay.hasFailed)
}

func BenchmarkCheckoutRequest(b *testing.B) { benchmarkRequest(b, checkoutTarget, testCart) }

func BenchmarkBatchOf100(b *testing.B) {
	benchmarkRequest(b, "POST /v1/checkouts/batch", formatBatch(slices.Repeat([]string{"customer-123456"}, 100)...))
}
