// Package httpclient sends the API's requests to one server, over HTTP/2 or, where that is not offered, HTTP/1.1.
//
// It replaces net/http's client, which costs about 80 µs per HTTP/2 request. A request here has no goroutine, timer or
// allocation: a callback gets its response, and a periodic sweep enforces its timeout and cancellation.
//
// From Host.Send on, an Exchange is in exactly one queue or connection. Whoever removes it there, under that owner's
// mutex, calls its Handler after releasing the mutex, and does not touch it again.
package httpclient

import (
	"errors"
	"fmt"
	"os"
	"time"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

const maxResponseBytes = 1 << 30

var (
	// ErrNotSent matches the error of an exchange that the server has not processed.
	ErrNotSent = errors.New("request not sent")
	// ErrRefused is the error of a stream that the server has refused.
	ErrRefused = fmt.Errorf("%w: the server refused the stream", ErrNotSent)
	// ErrTimeout matches the error of an exchange that has reached Exchange.Timeout.
	ErrTimeout = fmt.Errorf("no response: %w", os.ErrDeadlineExceeded)
)

var epoch = time.Now()

// Now returns the monotonic time that this package's timestamps use.
func Now() time.Duration { return time.Since(epoch) }

// Request has the parts of an HTTP request that vary.
type Request struct {
	Method                  string
	Path, Body              []byte
	IdempotencyKey, IfMatch string
	// Cluster is the value of Checkoutdb-Cluster.
	Cluster string
	// PrefersMinimal sends Prefer: return=minimal.
	PrefersMinimal bool
}

// Response has the parts of an HTTP response that the client reads. Body is valid only until HandleResponse returns.
type Response struct {
	StatusCode int
	IsReplayed bool
	ETag       string
	Body       []byte
	ReceivedAt time.Duration
}

// Handler is the sender of an Exchange. Its methods must not block.
type Handler interface {
	// HandleResponse is called exactly once for each Send, possibly before Send returns.
	HandleResponse(response Response, err error)
	// HandleStall is called at each sweep while the exchange is older than StallThreshold or its connection is silent.
	// An error ends the exchange. It runs under the connection's mutex, so it must not call Send.
	HandleStall(isSilent bool) error
}

// Exchange is one request and its response. It can be reused from the start of HandleResponse.
type Exchange struct {
	Request
	Handler Handler
	// HandlerHint is optional. It is memory outside HandlerBytes that HandleResponse reads.
	HandlerHint cpucache.Hint
	// Context, if not nil, cancels the exchange.
	Context interface{ Err() error }
	// Timeout limits the wait for a connection or stream, and separately the wait for the response. With one limit
	// for both, a long queue would send only requests that are about to expire.
	Timeout time.Duration
	// Until QueueDeadline, a wait for a connection times out only if the server has answered nothing for Timeout.
	// A retry would join the same queue at its end.
	QueueDeadline time.Duration
	// IsTransfer marks a large request or response. Until QueueDeadline, its Timeout restarts whenever HTTP/2 delivers a part
	// of its response, of its body, or of a body ahead of that. A retry would only send the same bytes over the same slow link again.
	IsTransfer bool
	// BatchSize is the number of operations in a batch request, and otherwise 0.
	BatchSize int
	Affinity  Affinity
	// StartedAt is set by Send.
	StartedAt time.Duration

	// sentAt is 0 until the exchange has a connection or stream.
	sentAt     time.Duration
	sentBytes  int
	sendWindow int
	response   partialResponse
	// lastMarker is the number of the last transfer marker that precedes the body's end or its blocked rest.
	lastMarker uint64
	progressAt time.Duration
}

// HandlerBytes is the size that is prefetched for a response. It covers the exchange and the state of its handler,
// whose struct it usually starts.
const HandlerBytes = 896

func (e *Exchange) getLoad() int64 { return int64(max(e.BatchSize, 1)) }

// isOverdue reports whether a queued exchange has stalled, and has less than its Timeout left. If a long queue sent
// those in order, the server would spend its capacity on answers that all come too late.
func (e *Exchange) isOverdue(now time.Duration) bool {
	return now-e.StartedAt >= StallThreshold && e.QueueDeadline != 0 && now+e.Timeout > e.QueueDeadline
}

func (e *Exchange) checkCancellation() error {
	if e.Context == nil {
		return nil
	}
	return e.Context.Err()
}

func (e *Exchange) fail(err error) {
	if e.sentAt == 0 {
		err = fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	e.Handler.HandleResponse(Response{}, err)
}

// failures collects the exchanges that were removed under a mutex.
type failures []failure

type failure struct {
	exchange *Exchange
	err      error
}

// add reports whether err is an error.
func (f *failures) add(e *Exchange, err error) bool {
	if err != nil {
		*f = append(*f, failure{e, err})
	}
	return err != nil
}

func (f *failures) notifyHandlers() {
	for _, failed := range *f {
		failed.exchange.fail(failed.err)
	}
}
