package api

import (
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/valyala/fasthttp"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/api/metrics"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/gateway"
	"heathmoor.example/checkoutdb/internal/layout"
	"heathmoor.example/checkoutdb/internal/schema"
)

const (
	jsonContentType    = "application/json"
	problemContentType = "application/problem+json"
	// maxPooledBufferSize keeps a rare large request from pinning memory in exchangePool.
	maxPooledBufferSize = 1 << 20
)

// exchange is the state of one request. Its buffers are pooled, and not kept by connections, so that memory follows
// the number of requests in flight.
type exchange struct {
	server *Server
	ctx    *fasthttp.RequestCtx
	route  *route

	segments     [][]byte
	segmentArray [maxSegmentCount][]byte
	// slot is that of the path's customer, SKU or order.
	slot          layout.Slot
	body          []byte
	isBodyRead    bool
	reservedBytes int

	decoder  decode.Decoder
	renderer render.Renderer
	request  schema.Request
	// encoded holds the Request of each of calls.
	encoded []byte
	calls   []gateway.Call
	// itemErrors has one element for each item of a batch. Those that are nil correspond to calls.
	itemErrors []error

	output      []byte
	statusCode  int
	contentType string
	outcome     render.Outcome
	isReplayed  bool
	checkouts   metrics.Tally
}

var exchangePool = sync.Pool{New: func() any { return new(exchange) }}

type exchangeKey struct{}

// Close recycles e. fasthttp calls it, as for any user value, after it has written the response from e.output.
func (e *exchange) Close() error {
	if e.reservedBytes > 0 {
		e.server.bufferedBytes.Add(-int64(e.reservedBytes))
	}
	if max(cap(e.body), cap(e.output), cap(e.encoded)) > maxPooledBufferSize {
		return nil
	}
	clear(e.calls)
	clear(e.itemErrors)
	*e = exchange{
		body: e.body[:0], encoded: e.encoded[:0], output: e.output[:0], calls: e.calls[:0], itemErrors: e.itemErrors[:0],
		decoder: e.decoder, renderer: e.renderer, request: schema.Request{Cart: e.request.Cart},
	}
	exchangePool.Put(e)
	return nil
}

func (s *Server) handleRequest(ctx *fasthttp.RequestCtx) {
	e := exchangePool.Get().(*exchange)
	ctx.SetUserValue(exchangeKey{}, e)
	e.server, e.ctx, e.statusCode, e.contentType = s, ctx, fasthttp.StatusOK, jsonContentType
	e.segments = splitPath(e.segmentArray[:0], ctx.URI().PathOriginal())
	e.route = s.findRoute(ctx.Method(), e.segments)
	e.dispatch()
	e.writeResponse()

	latency := time.Since(ctx.Time())
	e.route.metrics.Outcomes[e.outcome].Add(1)
	e.route.metrics.Latency.Observe(latency, 1)
	if e.isReplayed {
		e.route.metrics.Replays.Add(1)
	}
	s.metrics.ObserveCheckouts(&e.checkouts, latency)
}

func (e *exchange) dispatch() {
	// Clients retry at other nodes, so a request that crashed this node would crash all of them.
	defer func() {
		if value := recover(); value != nil {
			e.failInternal(fmt.Errorf("panic: %v\n%s", value, debug.Stack()))
		}
	}()
	if e.route.role > anonymous {
		if !e.authorize() {
			return
		}
		if e.route.class != unshed && e.server.backend.IsOverloaded() {
			e.failCode(schema.Overloaded)
			if e.route.operation == "checkout" {
				e.checkouts.Add(e.outcome, false)
			}
			return
		}
		if !e.readBody() {
			return
		}
	}
	if e.bindParameters() {
		e.route.handle(e)
	}
}

func (e *exchange) authorize() bool {
	actual := e.server.settings.Load().authenticate(e.ctx.Request.Header.Peek(fasthttp.HeaderAuthorization))
	if actual == anonymous {
		e.ctx.Response.Header.Set(fasthttp.HeaderWWWAuthenticate, "Bearer")
		e.fail(render.Unauthorized, "")
		return false
	}
	unwrapConnection(e.ctx.Conn()).markAuthenticated()
	if actual < e.route.role {
		e.fail(render.Forbidden, "")
		return false
	}
	return true
}

func (e *exchange) writeResponse() {
	if !e.isBodyRead {
		e.abandonBody()
	}
	if e.statusCode == 0 {
		return // The handler has written to ctx.
	}
	response := &e.ctx.Response
	switch {
	case e.isReplayed:
		response.Header.Set("Idempotent-Replayed", "true")
	case e.statusCode == fasthttp.StatusTooManyRequests || e.statusCode == fasthttp.StatusServiceUnavailable:
		response.Header.Set(fasthttp.HeaderRetryAfter, "1")
	}
	response.SetStatusCode(e.statusCode)
	response.Header.SetContentType(e.contentType)
	response.SetBodyRaw(e.output)
}

// addCall encodes e.request for a group. If that reallocates e.encoded, the earlier calls keep the previous array.
func (e *exchange) addCall(group layout.GroupID) {
	start := len(e.encoded)
	e.encoded = e.request.Append(e.encoded)
	e.calls = append(e.calls, gateway.Call{Group: group, Request: e.encoded[start:len(e.encoded):len(e.encoded)]})
}

func (e *exchange) resetCalls() {
	clear(e.calls)
	e.calls, e.encoded = e.calls[:0], e.encoded[:0]
}

func (e *exchange) callGroup(group layout.GroupID) *schema.Response {
	e.resetCalls()
	e.addCall(group)
	e.server.backend.Execute(e.calls)
	return &e.calls[0].Response
}

// execute sends e.request to the group of e.slot. It returns nil, having set the response, unless the code is OK.
func (e *exchange) execute(operation schema.Operation, kind layout.Kind) *schema.Response {
	e.request.Operation = operation
	response := e.callGroup(e.server.layout.FindGroup(kind, e.slot))
	if response.Code != schema.OK {
		e.failCode(response.Code)
		return nil
	}
	return response
}

// fail replaces the response with a problem. An empty detail selects the outcome's default.
func (e *exchange) fail(outcome render.Outcome, detail string) {
	e.outcome, e.statusCode, e.contentType, e.isReplayed = outcome, outcome.GetStatusCode(), problemContentType, false
	e.output = render.AppendProblem(e.output[:0], outcome, detail)
}

func (e *exchange) failCode(code schema.Code) {
	switch code {
	case schema.NotFound:
		e.failNotFound()
	case schema.KeyReused:
		e.fail(render.Outcome(code), describeKeyReuse(e.request.Key))
	default:
		e.fail(render.ConvertCode(code), "")
	}
}

func describeKeyReuse(key []byte) string {
	return "idempotency key " + decode.Quote(key) + " has a stored outcome for a different request"
}

func (e *exchange) failNotFound() {
	const maxPathSize = 1024
	path := e.ctx.URI().PathOriginal()
	e.fail(render.Outcome(schema.NotFound), fmt.Sprintf("nothing exists at %q", path[:min(len(path), maxPathSize)]))
}

func (e *exchange) failInvalid(detail string) { e.fail(render.Outcome(schema.InvalidRequest), detail) }

func (e *exchange) failInternal(err error) {
	e.server.logger.Error("HTTP request failed", "operation", e.route.operation, "error", err)
	e.fail(render.InternalError, "")
}

// setOutput takes the result of a render function.
func (e *exchange) setOutput(output []byte, err error) {
	if e.output = output; err != nil {
		e.failInternal(fmt.Errorf("render response: %w", err))
	}
}

// setJSON marshals a document that is off the hot path.
func (e *exchange) setJSON(document any) { e.setOutput(json.Marshal(document)) }
