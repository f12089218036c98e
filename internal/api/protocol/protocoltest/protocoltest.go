// Package protocoltest has a protocol.Handler and a protocol.Output for the tests of Sessions.
package protocoltest

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/api/protocol"
)

// Limits are the limits of the tested Sessions.
var Limits = protocol.Limits{MaxHeadSize: 1024, ReadTimeout: time.Second, TransferTimeout: time.Minute}

// Start is the time at which a test starts.
var Start = time.Unix(1_700_000_000, 0)

// Output is a protocol.Output whose socket accepts bytes only in TakeBytes.
type Output struct{ data []byte }

// GetOutput implements protocol.Output.
func (o *Output) GetOutput() []byte { return o.data }

// SetOutput implements protocol.Output.
func (o *Output) SetOutput(output []byte) { o.data = output }

// CountUnsentBytes implements protocol.Output.
func (o *Output) CountUnsentBytes() int { return len(o.data) }

// TakeBytes empties the Output.
func (o *Output) TakeBytes() (data []byte) {
	data, o.data = o.data, nil
	return data
}

// Handler records requests, and fails the test if a Session breaks the contract of protocol.Receiver.
// It answers the path /refuse with 401 before the body, leaves /wait to the test, and echoes any other request.
type Handler struct {
	T        testing.TB
	Requests []*Request
}

// Request is a recorded request.
type Request struct {
	// Summary is "METHOD PATH?QUERY KEY BODY".
	Summary                                          string
	IsComplete, IsCancelled, HasResponse, IsReleased bool
	t                                                testing.TB
	stream                                           protocol.Stream
	isEchoed                                         bool
}

// StartRequest implements protocol.Handler.
func (h *Handler) StartRequest(stream protocol.Stream, head *protocol.Head) protocol.Receiver {
	r := &Request{t: h.T, stream: stream, isEchoed: string(head.Path) != "/wait"}
	h.Requests = append(h.Requests, r)
	switch {
	case head.Refusal != nil:
		r.Abort(head.Refusal)
	case string(head.Path) == "/refuse":
		r.Respond(401, "refused")
	default:
		r.Summary = fmt.Sprintf("%s %s?%s %s ", head.Method, head.Path, head.Query, head.IdempotencyKey.Value)
		return r
	}
	return nil
}

// Finish follows Session.Close, and checks that no request or body is left behind.
func (h *Handler) Finish() {
	for _, r := range h.Requests {
		if !r.HasResponse {
			r.require(r.IsCancelled, "no Cancel")
			r.Respond(200, "late")
		}
		r.require(r.IsReleased, "no OnRelease")
	}
}

func (r *Request) require(condition bool, event string) {
	if !condition {
		r.t.Fatalf("unexpected event %q for the request %+v", event, *r)
	}
}

// ReceiveBody implements protocol.Receiver.
func (r *Request) ReceiveBody(part []byte, isLast bool) {
	r.require(!r.IsComplete && !r.HasResponse, "ReceiveBody")
	r.Summary, r.IsComplete = r.Summary+string(part), isLast
	if isLast && r.isEchoed {
		r.Respond(200, r.Summary)
	}
}

// Abort implements protocol.Receiver.
func (r *Request) Abort(refusal *protocol.Refusal) {
	r.require(!r.IsComplete && !r.HasResponse, "Abort")
	r.Respond([]int{protocol.Malformed: 400, protocol.TooLarge: 413, protocol.TimedOut: 408}[refusal.Cause], refusal.Detail)
}

// Cancel implements protocol.Receiver.
func (r *Request) Cancel() {
	r.require(r.IsComplete && !r.HasResponse, "Cancel")
	r.IsCancelled = true
}

// Respond sends a response with a Content-Type.
func (r *Request) Respond(statusCode int, body string) {
	r.HasResponse = true
	r.stream.Respond(&protocol.Response{
		StatusCode: statusCode, Fields: []protocol.Field{{Name: "Content-Type", Value: "text/plain"}}, Body: []byte(body),
		OnRelease: func() {
			r.require(!r.IsReleased, "OnRelease")
			r.IsReleased = true
		},
	})
}

// ExpectEqual reports an error unless the values are equal.
func ExpectEqual[T comparable](t testing.TB, subject string, expected, actual T) {
	t.Helper()
	if expected != actual {
		t.Errorf("%s:\nexpected %.300s\n     got %.300s", subject, fmt.Sprint(expected), fmt.Sprint(actual))
	}
}
