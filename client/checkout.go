package client

import (
	"context"
	"fmt"
	"hash/crc32"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/valyala/fasthttp"
)

// Reply is the undecoded result of a Submission.
type Reply struct {
	// Err is an *UnknownOutcomeError, or an *APIError for a request that could not be encoded. If it is nil,
	// StatusCode and Body are the final answer. Body is valid only until OnReply returns.
	Err        error
	StatusCode int
	IsReplayed bool
	Body       []byte
	// FirstEndpoint is the base URL of the first attempt.
	FirstEndpoint string
	AttemptCount  int
}

// Decode returns what Checkout would.
func (r *Reply) Decode() (*Order, error) {
	if r.Err != nil {
		return nil, r.Err
	}
	if r.StatusCode != http.StatusCreated {
		return nil, decodeProblem(r.StatusCode, r.IsReplayed, r.Body)
	}
	order := &Order{IsReplayed: r.IsReplayed}
	if err := json.Unmarshal(r.Body, order); err != nil {
		return nil, &UnknownOutcomeError{Cause: fmt.Errorf("decode the order: %w", err)}
	}
	return order, nil
}

// Submission is an asynchronous checkout. It must not be changed between Submit and OnReply; from the start
// of OnReply it can be reused, which saves its buffers.
type Submission struct {
	Request CheckoutRequest
	// OnReply is called exactly once, possibly before Submit returns. It must not block.
	OnReply func(Reply)
	// ExcludedEndpoint, if set, sends the first attempt to a random endpoint other than this result of Submit.
	ExcludedEndpoint string

	// ctx, if not nil, prevents further attempts once it has ended.
	ctx        context.Context
	path, body []byte
	hash       uint32
	firstNode  *node
	retryState
}

func (s *Submission) finish(reply Reply) {
	reply.FirstEndpoint, reply.AttemptCount = s.firstNode.url, s.attemptCount
	s.OnReply(reply)
}

func (s *Submission) finishAsUnknown(cause error) {
	s.finish(Reply{Err: &UnknownOutcomeError{Cause: cause}})
}

// isAbandoned reports whether the caller's context has ended.
func (s *Submission) isAbandoned() bool { return s.ctx != nil && s.ctx.Err() != nil }

// finishIfAbandoned reports whether it has finished s.
func (s *Submission) finishIfAbandoned() bool {
	isAbandoned := s.isAbandoned()
	if isAbandoned {
		s.finishAsUnknown(s.ctx.Err())
	}
	return isAbandoned
}

// Checkout commits an order and its charge, or returns a *DeclineError, an *APIError or ErrOutcomeUnknown.
func (c *Client) Checkout(ctx context.Context, checkout CheckoutRequest) (*Order, error) {
	results := make(chan CheckoutResult, 1)
	s := &Submission{Request: checkout, ctx: ctx, OnReply: func(reply Reply) {
		order, err := reply.Decode()
		results <- CheckoutResult{Order: order, Err: err}
	}}
	if !c.isBatching() {
		if c.prepareSubmission(s, c.selectEndpoint(nil), false) {
			c.sendSubmission(ctx, s)
		}
		result := <-results
		return result.Order, result.Err
	}
	c.Submit(s)
	select {
	case result := <-results:
		return result.Order, result.Err
	case <-ctx.Done():
		return nil, &UnknownOutcomeError{Cause: ctx.Err()}
	}
}

// Submit starts a checkout without blocking, and returns the base URL of its first attempt. It is Checkout for
// callers with hundreds of thousands of checkouts per second. The caller bounds the number of unanswered submissions.
func (c *Client) Submit(s *Submission) (firstEndpoint string) {
	s.hash = crc32.ChecksumIEEE(append(s.body[:0], s.Request.CustomerID...))
	var target *node
	if s.ExcludedEndpoint != "" {
		c.nodesMutex.Lock()
		excluded := c.nodes[s.ExcludedEndpoint]
		c.nodesMutex.Unlock()
		target = c.selectEndpoint(excluded)
	} else {
		target = c.route(s.hash, nil)
	}
	switch {
	case !c.prepareSubmission(s, target, c.isBatching()):
	case c.isBatching():
		target.enqueue(s)
	default:
		c.workers.dispatch(c, s)
	}
	return target.url
}

// prepareSubmission encodes the request. If it cannot, it finishes s and returns false.
func (c *Client) prepareSubmission(s *Submission, target *node, isBatchItem bool) bool {
	s.firstNode, s.retryState = target, c.newRetryState()
	var err error
	if s.body, err = appendCheckout(s.body[:0], &s.Request, isBatchItem); err != nil {
		s.finish(Reply{Err: err})
		return false
	}
	if !isBatchItem {
		s.path = append(appendPathSegment(append(s.path[:0], "/v1/customers/"...), s.Request.CustomerID), "/checkouts"...)
	}
	return true
}

// sendSubmission performs s as a request of its own.
func (c *Client) sendSubmission(ctx context.Context, s *Submission) {
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	r := request{method: http.MethodPost, path: s.path, key: s.Request.IdempotencyKey, body: s.body}
	if err := c.send(ctx, s.firstNode, &r, &s.retryState, response); err != nil {
		s.finish(Reply{Err: err})
		return
	}
	s.finish(Reply{StatusCode: response.StatusCode(), IsReplayed: hasReplayedHeader(response), Body: response.Body()})
}

// CheckoutResult is what Checkout would return for one item of a batch.
type CheckoutResult struct {
	Order *Order
	Err   error
}
