package api

import (
	"cmp"
	"fmt"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/go-json-experiment/json"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/api/metrics"
	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	jsonContentType    = "application/json"
	problemContentType = "application/problem+json"
)

// exchange is a request together with the scratch space of one step. The steps in a Loop share one exchange, and a
// request in a goroutine has its own.
type exchange struct {
	*pendingRequest
	server *Server
	scratch
	result
	// output and fields are the body and the header fields of the response.
	output []byte
	fields []protocol.Field
	// cpuSlot is the semaphore that the goroutine holds, or nil.
	cpuSlot chan struct{}
}

type scratch struct {
	// content is the whole body. Only the handler's start may use it.
	content    []byte
	decoder    decode.Decoder
	renderer   render.Renderer
	request    schema.Request
	entityTags entityTagCache
}

// result describes the response. statusCode is 200 and contentType is JSON unless they are set.
type result struct {
	statusCode  int
	contentType string
	outcome     render.Outcome
	isReplayed  bool
	// checkouts is nil unless the response has the results of a batch.
	checkouts *metrics.Tally
}

// bindRequest prepares e for a step of r.
func (e *exchange) bindRequest(r *pendingRequest) *exchange {
	e.pendingRequest, e.result, e.output, e.fields = r, result{}, e.output[:0], e.fields[:0]
	return e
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

func (e *exchange) startHandler() {
	e.request.Reset()
	e.request.Owner, e.request.Key, e.request.Order = e.owner, e.key, e.order
	e.route.start(e)
}

// isWaiting reports whether startHandler has left calls for the gateway, after which the route's finish must run.
func (e *exchange) isWaiting() bool {
	return e.route.finish != nil && e.outcome == render.Outcome(schema.OK) && len(e.Calls) > 0
}

func (e *exchange) addField(name, value string) {
	e.fields = append(e.fields, protocol.Field{Name: name, Value: value})
}

func (e *exchange) fillResponse(response *protocol.Response) {
	e.addField("Content-Type", cmp.Or(e.contentType, jsonContentType))
	if e.isReplayed {
		e.addField("Idempotent-Replayed", "true")
	} else if e.statusCode == http.StatusTooManyRequests || e.statusCode == http.StatusServiceUnavailable {
		e.addField("Retry-After", "1")
	}
	response.StatusCode, response.Fields, response.Body = cmp.Or(e.statusCode, http.StatusOK), e.fields, e.output
}

func (e *exchange) observeRequest(buffer *metrics.Buffer, latency time.Duration) {
	buffer.ObserveRequest(e.route.metrics, e.outcome, e.isReplayed, latency)
	switch {
	case e.checkouts != nil:
		buffer.ObserveBatch(e.checkouts, latency)
	case e.outcome == render.Unauthorized || e.outcome == render.Forbidden:
	case e.route.isHold:
		buffer.ObserveHold(e.outcome, e.isReplayed, latency)
	case e.route.isCheckout:
		buffer.ObserveCheckouts(e.outcome, e.isReplayed, latency, 1)
	}
	if unavailable := render.Outcome(schema.Unavailable); e.IsCancelled.Load() {
		if e.checkouts != nil {
			e.server.metrics.AbandonedCheckouts.Add(e.checkouts.GetCount(unavailable))
		} else if (e.route.isCheckout || e.route.isHold) && e.outcome == unavailable {
			e.server.metrics.AbandonedCheckouts.Add(1)
		}
	}
}

// addCall encodes e.request for a group. If that reallocates e.text, the earlier calls keep the previous array.
func (e *exchange) addCall(group layout.GroupID) {
	start := len(e.text)
	e.text = e.request.Append(e.text)
	e.Calls = append(e.Calls, gateway.Call{Group: group, Request: e.text[start:len(e.text):len(e.text)]})
	e.text = e.text[len(e.text):]
	// A batch's calls go to arrays of a fixed size, because a growing one would be copied many times.
	if len(e.Calls) > 1 && cap(e.text) < 2*len(e.Calls[len(e.Calls)-1].Request) {
		e.text = make([]byte, 0, min(len(e.content)/2, maxBodySize))
	}
}

func (e *exchange) resetCalls() {
	clear(e.Calls)
	e.Calls = e.Calls[:0]
}

func (e *exchange) callGroup(group layout.GroupID) *schema.Response {
	e.resetCalls()
	e.addCall(group)
	e.executeCalls()
	return &e.Calls[0].Response
}

// addSlotCall encodes e.request for the group of e.slot.
func (e *exchange) addSlotCall(operation schema.Operation, kind layout.Kind) {
	e.request.Operation = operation
	e.addCall(e.server.getLayout().FindGroup(kind, e.slot))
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
	e.output = output
	if err != nil {
		e.failInternal(fmt.Errorf("render response: %w", err))
	}
}

// setJSON marshals a document that is off the hot path.
func (e *exchange) setJSON(document any) { e.setOutput(json.Marshal(document)) }
