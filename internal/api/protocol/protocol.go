// Package protocol defines what HTTP/1.1 and HTTP/2 have in common, so that handlers are written once for both.
//
// A Session is the state machine of one connection. It does no I/O, reads no clock and is not concurrent.
package protocol

import (
	"bytes"
	"time"
)

// Session converts a client's bytes to calls of a Handler, and responses to bytes in an Output.
type Session interface {
	// Receive consumes all of data, and does not keep the slice.
	Receive(now time.Time, data []byte)
	// EndInput reports that the client has closed its side, which cancels its requests. With TLS, a second call can follow.
	EndInput()
	// Resume continues what waited for a response or for room in the Output. It must follow each write to the socket.
	Resume(now time.Time)
	// CheckTimeouts ends the requests and responses that the client has stalled for longer than the Limits allow.
	CheckTimeouts(now time.Time)
	// Shutdown makes the Session finish after the requests that the client has already sent.
	Shutdown(now time.Time)
	// Close cancels all requests and discards all responses. Only Stream.Respond may follow.
	Close()
	GetState() State
}

// State is what the owner of a Session acts on.
type State struct {
	// BufferedBytes is the memory that waits for the client. It excludes bodies that have an OnRelease.
	BufferedBytes int
	// QueuedBytes is the input that waits behind a request. While a request from it starts, it still includes that request.
	QueuedBytes int
	// IsIdle means that no request is in progress.
	IsIdle bool
	// IsInputFull asks the owner to stop reading.
	IsInputFull bool
	// IsFinished asks the owner to close the connection once the Output is written.
	IsFinished bool
}

// Handler serves the requests of one Session.
type Handler interface {
	// StartRequest receives a head, which is valid only during the call. It returns nil if it has already responded.
	StartRequest(stream Stream, head *Head) Receiver
}

// Shedder is a Handler that can refuse a multiplexed request at a fraction of the cost of starting it.
type Shedder interface {
	// ShedWrite takes the unvalidated target of a POST with an idempotency key, and returns nil if that must start. All
	// responses during one Session.Receive are equal, and have a short body.
	ShedWrite(target []byte) *Response
}

// Receiver gets the events of one request until its response.
type Receiver interface {
	// ReceiveBody gets the next part of the body, which is valid only during the call. An empty body has one empty part.
	ReceiveBody(part []byte, isLast bool)
	// Abort replaces the last part of the body. The Receiver must respond during the call.
	Abort(refusal *Refusal)
	// Cancel can follow the last part, and reports that the client no longer waits.
	Cancel()
}

// Stream carries one request and its response.
type Stream interface {
	// Respond must be called exactly once, even after Cancel. If it precedes the end of the body, the rest is discarded.
	Respond(response *Response)
	// Prefetch starts to load what Respond needs into the CPU cache.
	Prefetch()
	// StartProbe tests, once per Stream, whether the client still waits for the response to a complete request. If it has left
	// by now, then by the end of the probe the request is cancelled or the socket has the client's FIN or reset.
	StartProbe()
	GetProbeState() ProbeState
}

// ProbeState is the progress of a Stream's probe.
type ProbeState uint8

const (
	// ProbeFinished is final.
	ProbeFinished ProbeState = iota
	// ProbeAwaitsInput lasts until the Session receives the client's answer.
	ProbeAwaitsInput
	// ProbeAwaitsDelivery means that the probe ends when TCP has acknowledged all of the Output.
	ProbeAwaitsDelivery
)

// Output is the buffer of a connection's socket.
type Output interface {
	// GetOutput returns a buffer. The caller appends to it, and passes the result to SetOutput.
	GetOutput() []byte
	SetOutput(output []byte)
	CountUnsentBytes() int
}

// GetRoom returns how many bytes of large bodies a Session may add to output. The bound keeps each step short, and
// lets a small response pass a large one.
func GetRoom(output Output) int {
	const maxUnsentBytes = 256 << 10
	return max(maxUnsentBytes-output.CountUnsentBytes(), 0)
}

// Limits bounds what a client may send, and how long it may stall.
type Limits struct {
	// MaxHeadSize covers the request line and the header fields. It also applies to trailer fields.
	MaxHeadSize int
	// ReadTimeout runs from a request's first byte, and covers the head and a body of at most SmallBodySize.
	ReadTimeout time.Duration
	// TransferTimeout covers any other body, and a response.
	TransferTimeout time.Duration
}

const (
	// SmallBodySize is the largest body that must arrive within Limits.ReadTimeout.
	SmallBodySize = 64 << 10
	// UnknownLength is the ContentLength of a body that ends with a marker.
	UnknownLength = -1
)

// GetRequestTimeout returns the time in which a request with contentLength must arrive.
func (l *Limits) GetRequestTimeout(contentLength int64) time.Duration {
	if contentLength == UnknownLength || contentLength > SmallBodySize {
		return l.TransferTimeout
	}
	return l.ReadTimeout
}

// Response is a complete response. Respond keeps no part of it, except as OnRelease says.
type Response struct {
	StatusCode int
	// Fields excludes Content-Length. Values must not have control characters.
	Fields []Field
	Body   []byte
	// OnRelease, if set, lets the Session keep Body without a copy. It is called once Body is sent or discarded.
	OnRelease func()
}

// Field is a header field of a response. Name has the usual capitals of HTTP/1.1.
type Field struct{ Name, Value string }

// UnsentBody is the part of a response's body that is not yet in the Output.
type UnsentBody struct {
	Data []byte
	// CopiedSize is the memory that Retain has allocated.
	CopiedSize int
	onRelease  func()
}

// TakeBody returns the body to send, which is empty for the method HEAD.
func (r *Response) TakeBody(isHead bool) UnsentBody {
	if isHead {
		return UnsentBody{onRelease: r.OnRelease}
	}
	return UnsentBody{Data: r.Body, onRelease: r.OnRelease}
}

// Retain makes Data outlast the call of Respond.
func (b *UnsentBody) Retain() {
	if b.onRelease == nil {
		b.Data, b.CopiedSize = bytes.Clone(b.Data), len(b.Data)
	}
}

// Release ends the use of the body. It can be repeated.
func (b *UnsentBody) Release() {
	if b.onRelease != nil {
		b.onRelease()
	}
	*b = UnsentBody{}
}
