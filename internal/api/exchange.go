package api

import (
	"cmp"
	"fmt"
	"net/url"
	"runtime/debug"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/valyala/fasthttp"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/api/metrics"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	jsonContentType    = "application/json"
	problemContentType = "application/problem+json"
	// maxPooledBufferSize keeps a rare large request from pinning memory in exchangePool.
	maxPooledBufferSize = 1 << 20
)

// exchange is the state of one request while a goroutine works on it. Its buffers are pooled, and not kept by
// connections, so that memory follows the number of requests in flight.
type exchange struct {
	*pendingRequest
	server *Server
	ctx    *fasthttp.RequestCtx

	query        url.Values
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

	output []byte
	// statusCode is 200 and contentType is JSON unless they are set. isWritten means that the handler has written to ctx.
	statusCode  int
	contentType string
	isWritten   bool
	outcome     render.Outcome
	isReplayed  bool
	checkouts   metrics.Tally
}

var exchangePool = sync.Pool{New: func() any { return new(exchange) }}

type exchangeKey struct{}

// handleRequest serves a request of serveBlocking.
func (s *Server) handleRequest(ctx *fasthttp.RequestCtx) {
	e := exchangePool.Get().(*exchange)
	ctx.SetUserValue(exchangeKey{}, e)
	e.server, e.ctx, e.pendingRequest = s, ctx, newPendingRequest(ctx.Conn().(*connection), ctx.Time())
	e.routeRequest(ctx.URI().PathOriginal())
	if e.runStep((*exchange).startRequest); e.isWaiting() {
		e.executeCalls(s.backend)
		e.runStep(e.route.finish)
	}
	if !e.isBodyRead {
		e.abandonBody()
	}
	e.finishResponse(time.Now())
}

// Close recycles e. fasthttp calls it, as for any user value, after it has written the response from e.output.
func (e *exchange) Close() error {
	if e.reservedBytes > 0 {
		e.server.bufferedBytes.Add(-int64(e.reservedBytes))
	}
	body := e.body[:0]
	if e.releaseRequest(); max(cap(body), cap(e.output)) <= maxPooledBufferSize {
		e.ctx, e.body = nil, body
		exchangePool.Put(e)
	}
	return nil
}

func (e *exchange) releaseRequest() {
	e.release()
	e.resetScratch()
}

// resetScratch prepares e for another request, and leaves the pendingRequest unchanged.
func (e *exchange) resetScratch() {
	*e = exchange{
		server: e.server, ctx: e.ctx, output: e.output[:0], decoder: e.decoder, renderer: e.renderer, request: schema.Request{Cart: e.request.Cart},
	}
}

func (e *exchange) routeRequest(path []byte) {
	e.path = append(e.path[:0], path...)
	e.segments = splitPath(e.segmentArray[:0], e.path)
	e.route = e.server.findRoute(e.ctx.Method(), e.segments)
}

// runStep recovers from a panic: clients retry at other nodes, so a request that crashed this node would crash all of them.
func (e *exchange) runStep(step func(*exchange)) {
	defer func() {
		if value := recover(); value != nil {
			e.failInternal(fmt.Errorf("panic: %v\n%s", value, debug.Stack()))
		}
	}()
	step(e)
}

func (e *exchange) startRequest() {
	if !e.isBodyRead && hasAmbiguousFraming(&e.ctx.Request.Header) {
		e.failInvalid("Transfer-Encoding must be chunked, and must not accompany Content-Length")
		e.ctx.SetConnectionClose()
		return
	}
	if e.route.role > anonymous {
		if !e.authorize() {
			return
		}
		if e.route.operation == "checkout" {
			e.server.metrics.CheckoutArrivals.Add(1)
		}
		// The node can become overloaded while a body arrives.
		if e.shedIfOverloaded() || !e.isBodyRead && (!e.readBodyWithoutTrailers() || e.shedIfOverloaded()) {
			return
		}
	}
	if (e.isQueued || e.bindQuery(e.ctx.URI().QueryString())) && e.bindParameters() {
		e.route.start(e)
	}
}

func (e *exchange) shedIfOverloaded() bool {
	isShed := e.route.class != unshed && e.server.backend.IsOverloaded()
	if isShed {
		e.failCode(schema.Overloaded)
	}
	return isShed
}

// isWaiting reports whether startRequest has left calls for the gateway, after which the route's finish must run.
func (e *exchange) isWaiting() bool {
	return e.route.finish != nil && e.outcome == render.Outcome(schema.OK) && len(e.Calls) > 0
}

func (e *exchange) authorize() bool {
	actual := e.server.settings.Load().authenticate(e.ctx.Request.Header.Peek(fasthttp.HeaderAuthorization))
	if actual == anonymous {
		e.ctx.Response.Header.Set(fasthttp.HeaderWWWAuthenticate, "Bearer")
		e.fail(render.Unauthorized, "")
		return false
	}
	e.connection.markAuthenticated()
	if !actual.includes(e.route.role) {
		e.fail(render.Forbidden, "")
		return false
	}
	return true
}

// finishResponse fills ctx.Response, and counts the request.
func (e *exchange) finishResponse(now time.Time) {
	e.observeRequest(now.Sub(e.startedAt))
	response := &e.ctx.Response
	if e.server.isStopping.Load() {
		response.SetConnectionClose()
	}
	switch {
	case e.isWritten:
		return
	case e.isReplayed:
		response.Header.Set("Idempotent-Replayed", "true")
	case e.statusCode == fasthttp.StatusTooManyRequests || e.statusCode == fasthttp.StatusServiceUnavailable:
		response.Header.Set(fasthttp.HeaderRetryAfter, "1")
	}
	response.SetStatusCode(cmp.Or(e.statusCode, fasthttp.StatusOK))
	response.Header.SetContentType(cmp.Or(e.contentType, jsonContentType))
	response.SetBodyRaw(e.output)
}

func (e *exchange) observeRequest(latency time.Duration) {
	e.route.metrics.Outcomes[e.outcome].Add(1)
	e.route.metrics.Latency.Observe(latency, 1)
	if e.isReplayed {
		e.route.metrics.Replays.Add(1)
	}
	if e.route.operation == "checkout" && e.outcome != render.Unauthorized && e.outcome != render.Forbidden {
		e.checkouts.Add(e.outcome, e.isReplayed)
	}
	e.server.metrics.ObserveCheckouts(&e.checkouts, latency)
}

// addCall encodes e.request for a group. If that reallocates e.encoded, the earlier calls keep the previous array.
func (e *exchange) addCall(group layout.GroupID) {
	start := len(e.encoded)
	e.encoded = e.request.Append(e.encoded)
	e.Calls = append(e.Calls, gateway.Call{Group: group, Request: e.encoded[start:len(e.encoded):len(e.encoded)]})
}

func (e *exchange) callGroup(group layout.GroupID) *schema.Response {
	e.resetCalls()
	e.addCall(group)
	e.executeCalls(e.server.backend)
	return &e.Calls[0].Response
}

// addSlotCall encodes e.request for the group of e.slot.
func (e *exchange) addSlotCall(operation schema.Operation, kind layout.Kind) {
	e.request.Operation = operation
	e.addCall(e.server.layout.FindGroup(kind, e.slot))
}

// getResponse returns the response to the only call. It returns nil, having set a problem, unless the code is OK.
func (e *exchange) getResponse() *schema.Response {
	response := &e.Calls[0].Response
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
		e.fail(render.Outcome(code), describeKeyReuse(&e.Calls[0]))
	default:
		e.fail(render.ConvertCode(code), "")
	}
}

func describeKeyReuse(call *gateway.Call) string {
	_, _, key := schema.PeekKey(call.Request)
	return "idempotency key " + decode.Quote(key) + " has a stored outcome for a different request"
}

func (e *exchange) failNotFound() {
	const maxPathSize = 1024
	e.fail(render.Outcome(schema.NotFound), fmt.Sprintf("nothing exists at %q", e.path[:min(len(e.path), maxPathSize)]))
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
