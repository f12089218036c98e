package api

import (
	"bytes"
	"context"
	"net"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/gateway"
	"heathmoor.example/checkoutdb/internal/schema"
)

// committingBackend commits every call without allocating.
type committingBackend struct {
	fakeBackend
	bodies []byte
}

func (b *committingBackend) Execute(calls []gateway.Call) {
	b.bodies = b.bodies[:0]
	for i := range calls {
		start := len(b.bodies)
		b.bodies = (&schema.Record{CreatedAt: testCreatedAt, Request: calls[i].Request}).Append(b.bodies)
		calls[i].Response.Body = b.bodies[start:]
	}
}

// replayConn pipelines one request until remainingCount is zero, and discards the responses.
type replayConn struct {
	net.Conn
	request, unread []byte
	remainingCount  int
	hasFailed       bool
}

func (c *replayConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		if c.remainingCount--; c.remainingCount < 0 {
			return 0, net.ErrClosed
		}
		c.unread = c.request
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

func (c *replayConn) Write(data []byte) (int, error) {
	c.hasFailed = c.hasFailed || bytes.HasPrefix(data, []byte("HTTP/1.1 ")) && !bytes.Contains(data, []byte(`"committed"`))
	return len(data), nil
}

// benchmarkRequest measures everything between the socket and the Backend, deadlines included.
func benchmarkRequest(b *testing.B, target, body string) {
	config := newConfig(b)
	tokens, err := config.LoadTokens()
	requireNoError(b, err)
	server, err := newServer(Options{Config: config, Backend: &committingBackend{}})
	requireNoError(b, err)
	listener, err := listenTCP("127.0.0.1:0")
	requireNoError(b, err)
	server.serve(listener, testConnectionLimit)
	defer func() { requireNoError(b, server.Shutdown(context.Background())) }()
	socket, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(b, err)
	replay := &replayConn{Conn: socket, request: []byte(formatRawRequest(target, tokens.Storefront[0], len(body), body)), remainingCount: b.N}
	b.ReportAllocs()
	b.ResetTimer()
	_ = server.httpServer.ServeConn(server.listener.addConnection(replay)) // It ends with net.ErrClosed.
	b.StopTimer()
	expectEqual(b, "a request failed", false, replay.hasFailed || replay.remainingCount >= 0)
}

func BenchmarkCheckoutRequest(b *testing.B) { benchmarkRequest(b, checkoutTarget, testCart) }

func BenchmarkBatchOf100(b *testing.B) {
	benchmarkRequest(b, "POST /v1/checkouts/batch", formatBatch(slices.Repeat([]string{"customer-123456"}, 100)...))
}
