package client

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

// Reply is the undecoded result of a Submission or a Read.
type Reply struct {
	// Err is an *APIError for a request that could not be encoded, and otherwise for a Submission an *UnknownOutcomeError.
	// If it is nil, StatusCode and Body are the final answer. Body is valid only until OnReply returns.
	Err        error
	StatusCode int
	IsReplayed bool
	ETag       string
	Body       []byte
	// FirstEndpoint is the base URL of a Submission's first attempt.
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
	// A typical request is encoded inline, so that a Submission is one allocation. The fields after call are
	// prefetched with its response.
	inlinePath [56]byte
	inlineBody [264]byte
	call       call

	Request CheckoutRequest
	// OnReply is called exactly once, possibly before Submit returns. It must not block.
	OnReply func(Reply)
	// ExcludedEndpoint, if set, sends the first attempt to a random endpoint other than this result of Submit.
	ExcludedEndpoint string
	// HoldTTL, if set, makes it a hold of Request's lines instead, as by CreateHold. The Body of a 201 is then a Hold.
	HoldTTL time.Duration

	firstEndpoint string
}

func (s *Submission) receive(response httpclient.Response, err error) {
	s.OnReply(Reply{
		Err: err, StatusCode: response.StatusCode, IsReplayed: response.IsReplayed, Body: response.Body,
		FirstEndpoint: s.firstEndpoint, AttemptCount: s.call.attemptCount,
	})
}

// Checkout commits an order and its charge, or returns a *DeclineError, an *APIError or ErrOutcomeUnknown.
func (c *Client) Checkout(ctx context.Context, checkout CheckoutRequest) (*Order, error) {
	replies := make(chan indexedReply, 1)
	c.submit(ctx, newSubmission(checkout, 0, replies), nil, c.isBatching())
	result := c.collectResults(ctx, replies)[0]
	return result.Order, result.Err
}

// CheckoutBatch sends any number of independent checkouts through the batch endpoint, retries those without
// a final answer, and returns the results in request order.
func (c *Client) CheckoutBatch(ctx context.Context, checkouts []CheckoutRequest) []CheckoutResult {
	replies, targets := make(chan indexedReply, len(checkouts)), map[*node]bool{}
	var endpoint *node
	for i, checkout := range checkouts {
		if i%MaxBatchSize == 0 {
			endpoint = c.selectEndpoint(nil)
		}
		targets[c.submit(ctx, newSubmission(checkout, i, replies), endpoint, true)] = true
	}
	for target := range targets {
		target.flushBatch()
	}
	return c.collectResults(ctx, replies)
}

type indexedReply struct {
	index int
	reply *Reply
}

func newSubmission(checkout CheckoutRequest, index int, replies chan<- indexedReply) *Submission {
	return &Submission{Request: checkout, OnReply: func(reply Reply) {
		reply.Body = bytes.Clone(reply.Body)
		replies <- indexedReply{index, &reply}
	}}
}

// collectResults decodes cap(replies) replies. Those that have not arrived when ctx ends have an unknown outcome.
func (c *Client) collectResults(ctx context.Context, replies chan indexedReply) []CheckoutResult {
	results := make([]CheckoutResult, cap(replies))
	answerCount := 0
	for count := 0; count < len(results) && (len(replies) > 0 || ctx.Err() == nil); {
		select {
		case received := <-replies:
			results[received.index].Order, results[received.index].Err = received.reply.Decode()
			if count++; received.reply.Err == nil {
				answerCount++
			}
		case <-ctx.Done():
		}
	}
	if answerCount < len(results) {
		c.closeAbandonedRequests()
	}
	for i := range results {
		if results[i].Order == nil && results[i].Err == nil {
			results[i].Err = &UnknownOutcomeError{Cause: ctx.Err()}
		}
	}
	return results
}

// Submit starts a checkout without blocking, and returns the base URL of its first attempt. It is Checkout for
// callers with hundreds of thousands of checkouts per second. The caller bounds the number of unanswered submissions.
func (c *Client) Submit(s *Submission) (firstEndpoint string) {
	return c.submit(context.Background(), s, nil, s.HoldTTL == 0 && c.isBatching()).url
}

// submit returns the node of the first attempt. Only CheckoutBatch passes endpoint, which is that node while there are no routes.
func (c *Client) submit(ctx context.Context, s *Submission, endpoint *node, isBatchItem bool) (target *node) {
	if s.call.exchange.Path == nil {
		s.call.exchange.Path, s.call.exchange.Body = s.inlinePath[:], s.inlineBody[:]
	}
	// The path's buffer holds the customer ID first, which saves an allocation for its hash.
	path, body := append(s.call.exchange.Path[:0], s.Request.CustomerID...), s.call.exchange.Body[:0]
	r := request{group: c.findGroup(orderKind, crc32.ChecksumIEEE(path))}
	switch {
	case s.ExcludedEndpoint != "":
		target = c.selectEndpoint(c.findNode(s.ExcludedEndpoint))
	case endpoint != nil && r.group == &c.unrouted:
		target = endpoint
	default:
		target = c.selectTarget(r.group, nil, isBatchItem)
	}
	var err error
	collection := "/checkouts"
	if s.HoldTTL == 0 {
		body, err = appendCheckout(body, &s.Request, isBatchItem)
	} else {
		collection = "/holds"
		body, err = appendHold(body, HoldRequest{s.Request.CustomerID, s.Request.IdempotencyKey, s.Request.Lines, s.HoldTTL})
	}
	if err != nil {
		s.OnReply(Reply{Err: err, FirstEndpoint: target.url})
		return target
	}
	r.Method, r.Path, r.Body = http.MethodPost, path, body
	if !isBatchItem {
		r.Path = append(appendPathSegment(append(path[:0], "/v1/customers/"...), s.Request.CustomerID), collection...)
		r.IdempotencyKey = formatKeyHeader(s.Request.IdempotencyKey)
	}
	s.call.initialize(ctx, c, &r)
	s.call.receiver, s.call.isBatchItem, s.firstEndpoint = s, isBatchItem, target.url
	s.call.exchange.HandlerHint = cpucache.NewClosureHint(s.OnReply)
	if isBatchItem {
		s.call.isExplicitBatch, s.call.contextDone = endpoint != nil, ctx.Done()
	}
	s.call.startAttempt(target)
	return target
}

// CheckoutResult is what Checkout would return for one item of a batch.
type CheckoutResult struct {
	Order *Order
	Err   error
}
