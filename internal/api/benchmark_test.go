package api

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// committingBackend commits every checkout, and finds every row, without allocating.
type committingBackend struct {
	fakeBackend
	bodies []byte
	// loopIndex is that of the last Submit.
	loopIndex int
}

func (b *committingBackend) Submit(loopIndex int, submissions ...*gateway.Submission) {
	b.bodies, b.loopIndex = b.bodies[:0], loopIndex
	for _, submission := range submissions {
		for i := range submission.Calls {
			start, call := len(b.bodies), &submission.Calls[i]
			if operation, owner, _ := schema.PeekKey(call.Request); operation == schema.GetRow {
				b.bodies = (&schema.Row{Name: owner, Quantity: 12345, Price: 1299, OnSale: true, Version: 7}).Append(b.bodies)
			} else {
				b.bodies = (&schema.Record{CreatedAt: testCreatedAt, Request: call.Request}).Append(b.bodies)
			}
			call.Response.Body = b.bodies[start:]
		}
		submission.OnDone()
	}
}

// reusedOutput keeps its array between iterations.
type reusedOutput struct{ data []byte }

func (o *reusedOutput) GetOutput() []byte       { return o.data }
func (o *reusedOutput) SetOutput(output []byte) { o.data = output }
func (o *reusedOutput) CountUnsentBytes() int   { return len(o.data) }

// requestPath drives a worker without sockets.
type requestPath struct {
	backend    committingBackend
	connection *connection
	output     reusedOutput
	token      string
	// isLiteral sends the fields that vary as the Go client does: as plain text, outside the dynamic table.
	isLiteral bool
}

func newRequestPath(t testing.TB) *requestPath {
	p, clusterConfig := new(requestPath), newConfig(t)
	tokens, err := clusterConfig.LoadTokens()
	requireNoError(t, err)
	p.token = tokens.Storefront[0]
	// A closed connection gets no state update, which would need a socket.
	p.connection = &connection{worker: startServer(t, clusterConfig, &p.backend, defaultTimeouts).workers[0], isAuthenticated: true, isClosed: true}
	return p
}

// blockLoop lets the test's goroutine act as the worker's Loop until the test ends.
func (p *requestPath) blockLoop(t testing.TB) {
	loop := p.connection.worker.loop
	isBlocked := make(chan struct{})
	loop.Post(func() {
		isBlocked <- struct{}{}
		isBlocked <- struct{}{}
	})
	<-isBlocked
	t.Cleanup(func() { <-isBlocked })
}

func (p *requestPath) runIteration(input []byte) {
	w := p.connection.worker
	p.output.data = p.output.data[:0]
	p.connection.arrivals.addInput(futureArrival, len(input), 0)
	p.connection.session.Receive(w.loop.Now(), input)
	w.flush(w.loop.Now())
}

func (p *requestPath) prepareHTTP1(target, body string) (runIteration func()) {
	p.connection.session = p.connection.worker.http1Pool.NewSession(p.connection, &p.output)
	input := []byte(formatRawRequest(target, p.token, len(body), body))
	return func() { p.runIteration(input) }
}

const checkoutsPerRead = 100

func (p *requestPath) prepareHTTP2(t testing.TB) (runIteration func()) {
	return p.prepareStreams(t, testCart, func() []string {
		return []string{
			":authority", "h", ":method", "POST", ":path", fmt.Sprint("/v1/customers/customer-", rand.IntN(1e6), "/checkouts"), ":scheme", "http",
			"authorization", "Bearer " + p.token, "idempotency-key", fmt.Sprintf("%x", rand.Uint64()), "content-length", fmt.Sprint(len(testCart)),
		}
	})
}

func (p *requestPath) prepareHTTP2Reads(t testing.TB) (runIteration func()) {
	return p.prepareStreams(t, "", func() []string {
		return []string{":authority", "h", ":method", "GET", ":path", fmt.Sprint("/v1/skus/sku-", rand.IntN(1e6)), ":scheme", "http", "authorization", "Bearer " + p.token}
	})
}

var literalNames = map[string]string{":path": "\x04", "content-length": "\x0f\x0d", "idempotency-key": "\x00\x0fidempotency-key"}

// prepareStreams encodes requests as net/http does: Huffman-coded, and with every field in the dynamic table.
func (p *requestPath) prepareStreams(t testing.TB, body string, drawFields func() []string) (runIteration func()) {
	p.connection.session = p.connection.worker.http2Pool.NewSession(p.connection, &p.output)
	var input, block bytes.Buffer
	framer, encoder := http2.NewFramer(&input, nil), hpack.NewEncoder(&block)
	requireNoError(t, framer.WriteSettings())
	p.runIteration(append([]byte(http2.ClientPreface), input.Next(input.Len())...))
	requireNoError(t, framer.WriteWindowUpdate(0, 1))
	const streamIDOffset, frameHeaderSize = 5, 9
	var idOffsets []int
	for range checkoutsPerRead {
		for pair := range slices.Chunk(drawFields(), 2) {
			if name, isVarying := literalNames[pair[0]]; isVarying && p.isLiteral {
				block.WriteString(name + string(rune(len(pair[1]))) + pair[1])
			} else {
				requireNoError(t, encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]}))
			}
		}
		idOffsets = append(idOffsets, input.Len()+streamIDOffset)
		requireNoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Next(block.Len()), EndHeaders: true}))
		idOffsets = append(idOffsets, input.Len()+streamIDOffset)
		requireNoError(t, framer.WriteData(1, true, []byte(body)))
	}
	firstID, bodySize := uint32(1), 0
	runIteration = func() {
		for i, offset := range idOffsets {
			binary.BigEndian.PutUint32(input.Bytes()[offset:], firstID+uint32(i&^1))
		}
		firstID += 2 * checkoutsPerRead
		p.runIteration(input.Bytes())
	}
	runIteration()
	for reader := http2.NewFramer(nil, bytes.NewReader(p.output.data)); ; {
		frame, err := reader.ReadFrame()
		if err != nil {
			break
		}
		if data, isData := frame.(*http2.DataFrame); isData {
			bodySize += len(data.Data())
		}
	}
	binary.BigEndian.PutUint32(input.Bytes()[frameHeaderSize:], uint32(bodySize)) // Each iteration restores the window.
	return runIteration
}

func (p *requestPath) expectResponses(t testing.TB, count int, part string) {
	expectEqual(t, "responses with "+part, count, strings.Count(string(p.output.data), part))
}

func TestCheckoutsDoNotAllocate(t *testing.T) {
	p := newRequestPath(t)
	p.blockLoop(t)
	for name, prepare := range map[string]func() func(){
		"HTTP/1.1": func() func() { return p.prepareHTTP1(checkoutTarget, testCart) },
		"HTTP/2":   func() func() { return p.prepareHTTP2(t) },
	} {
		expectEqual(t, "allocations per iteration over "+name, 0, testing.AllocsPerRun(100, prepare()))
		expectEqual(t, "a checkout committed", true, bytes.Contains(p.output.data, []byte("committed")))
	}
}

func TestReadsDoNotAllocate(t *testing.T) {
	p := newRequestPath(t)
	p.blockLoop(t)
	expectEqual(t, "allocations per iteration", 0, testing.AllocsPerRun(100, p.prepareHTTP2Reads(t)))
	p.expectResponses(t, checkoutsPerRead, `"stock":12345`)
}

func benchmarkRequests(b *testing.B, count int, part string, prepare func(*requestPath) func()) {
	p := newRequestPath(b)
	p.blockLoop(b)
	runIteration := prepare(p)
	b.ReportAllocs()
	for b.Loop() {
		runIteration()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/request")
	p.expectResponses(b, count, part)
}

func BenchmarkHTTP1Checkout(b *testing.B) {
	benchmarkRequests(b, 1, "committed", func(p *requestPath) func() { return p.prepareHTTP1(checkoutTarget, testCart) })
}

func BenchmarkHTTP2Checkouts(b *testing.B) {
	benchmarkRequests(b, checkoutsPerRead, "committed", func(p *requestPath) func() { return p.prepareHTTP2(b) })
}

func BenchmarkHTTP2LiteralCheckouts(b *testing.B) {
	benchmarkRequests(b, checkoutsPerRead, "committed", func(p *requestPath) func() {
		p.isLiteral = true
		return p.prepareHTTP2(b)
	})
}

func BenchmarkHTTP2Reads(b *testing.B) {
	benchmarkRequests(b, checkoutsPerRead, "stock", func(p *requestPath) func() { return p.prepareHTTP2Reads(b) })
}

func BenchmarkHTTP2ShedCheckouts(b *testing.B) {
	benchmarkRequests(b, checkoutsPerRead, `"overloaded"`, func(p *requestPath) func() {
		p.backend.isOverloaded.Store(true)
		return p.prepareHTTP2(b)
	})
}

func BenchmarkBatchOf100(b *testing.B) {
	benchmarkRequests(b, 100, "committed", func(p *requestPath) func() {
		return p.prepareHTTP1("POST /v1/checkouts/batch", formatBatch(slices.Repeat([]string{"customer-123456"}, 100)...))
	})
}

// futureArrival replaces the arrival time that a blocked Loop cannot provide, so that no request needs a probe.
var futureArrival = time.Now().Add(24 * time.Hour)

func BenchmarkHTTP2ShedLiteralCheckouts(b *testing.B) {
	benchmarkRequests(b, checkoutsPerRead, `"overloaded"`, func(p *requestPath) func() {
		p.backend.isOverloaded.Store(true)
		p.isLiteral = true
		return p.prepareHTTP2(b)
	})
}
