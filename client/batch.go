package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"heathmoor.example/checkoutdb/internal/base/jsonscan"
)

const maxBatchBytes = 1 << 20

var (
	batchPath          = []byte("/v1/checkouts/batch")
	batchBufferPool    = sync.Pool{New: func() any { return new(batchBuffers) }}
	errMalformedResult = errors.New("the batch response does not have one result per checkout")
)

// batchBuffers has its own response, so that large bodies do not end up in fasthttp's pool of small ones.
type batchBuffers struct {
	body     []byte
	response fasthttp.Response
	replies  []Reply
}

// CheckoutBatch sends any number of independent checkouts through the batch endpoint, retries those without
// a final answer, and returns the results in request order.
func (c *Client) CheckoutBatch(ctx context.Context, checkouts []CheckoutRequest) []CheckoutResult {
	results := make([]CheckoutResult, len(checkouts))
	var senders sync.WaitGroup
	sendItems := func(target *node, items []*Submission) {
		senders.Go(func() {
			for len(items) > 0 {
				var isShed bool
				if items, isShed = c.sendBatch(ctx, target, items); len(items) > 0 {
					_ = c.sleep(ctx, getBackoff(items[0].attemptCount, isShed)) // The next attempt reports a cancellation.
				}
				target = c.selectEndpoint(target)
			}
		})
	}
	var items []*Submission
	target, size := c.selectEndpoint(nil), 0
	for i := range checkouts {
		s := &Submission{Request: checkouts[i], ctx: ctx, OnReply: func(reply Reply) { results[i].Order, results[i].Err = reply.Decode() }}
		if !c.prepareSubmission(s, target, true) {
			continue
		}
		if items, size = append(items, s), size+len(s.body); len(items) == MaxBatchSize || size >= maxBatchBytes {
			sendItems(target, items)
			target, items, size = c.selectEndpoint(nil), nil, 0
		}
	}
	sendItems(target, items)
	senders.Wait()
	return results
}

// sendBatch makes one attempt and finishes the items that need no other. It returns the rest.
func (c *Client) sendBatch(ctx context.Context, target *node, items []*Submission) (retries []*Submission, isShed bool) {
	if items = slices.DeleteFunc(items, (*Submission).finishIfAbandoned); len(items) == 0 {
		return nil, false
	}
	buffers := batchBufferPool.Get().(*batchBuffers) //nolint:errcheck // The pool holds one type.
	defer batchBufferPool.Put(buffers)
	batchErr := c.exchangeBatch(ctx, target, items, buffers)
	now := time.Now()
	for i, s := range items {
		var reply Reply
		if batchErr == nil {
			reply = buffers.replies[i]
		}
		switch result := s.recordAttempt(batchErr, reply.StatusCode, reply.Body); {
		case result == resultAnswered:
			c.findBudget(s).countAnswer(now, s)
			s.finish(reply)
		case s.finishIfAbandoned():
		case c.lifetime.Err() != nil:
			s.finishAsUnknown(ErrClosed)
		case result != resultUnsettled && !now.After(s.deadline):
			retries, isShed = append(retries, s), isShed || result == resultShed
		case batchErr != nil:
			s.finishAsUnknown(batchErr)
		default:
			s.finishAsUnknown(decodeProblem(reply.StatusCode, false, reply.Body))
		}
	}
	return retries, isShed
}

// exchangeBatch sets buffers.replies to one reply per item, or returns an error.
func (c *Client) exchangeBatch(ctx context.Context, target *node, items []*Submission, buffers *batchBuffers) error {
	body, fewestAttempts := append(buffers.body[:0], `{"checkouts":[`...), items[0].attemptCount
	for _, s := range items {
		body, fewestAttempts = append(append(body, s.body...), ','), min(fewestAttempts, s.attemptCount)
	}
	buffers.body, buffers.replies = append(body[:len(body)-1], "]}"...), buffers.replies[:0]
	ctx, stop := target.queue.trackBatch(ctx)
	defer stop()
	r, response := request{method: http.MethodPost, path: batchPath, body: buffers.body}, &buffers.response
	if err := c.sendAttempt(ctx, target, &r, c.getAttemptTimeout(fewestAttempts), response); err != nil {
		return err
	}
	if statusCode := response.StatusCode(); statusCode != http.StatusOK {
		if !isRetryable(statusCode) && settlesWrite(statusCode, response.Body()) {
			// A refusal of the whole batch does not settle earlier attempts, which were in other batches.
			for _, s := range items {
				if s.mayHaveExecuted {
					return decodeProblem(statusCode, false, response.Body())
				}
			}
		}
		for range items {
			buffers.replies = append(buffers.replies, Reply{StatusCode: statusCode, Body: response.Body()})
		}
		return nil
	}
	if buffers.replies = appendBatchReplies(buffers.replies, response.Body()); len(buffers.replies) != len(items) {
		return fmt.Errorf("%s: %w", target.url, errMalformedResult)
	}
	return nil
}

// appendBatchReplies stops at the first malformed result.
func appendBatchReplies(replies []Reply, body []byte) []Reply {
	document := jsonscan.New(body)
	for {
		member := document
		if !member.NextName() {
			return replies
		}
		if string(member.Name) == "results" {
			document = member
			break
		}
		if !document.Next() {
			return replies
		}
	}
	for results := document.Enter(); results.NextName(); {
		var reply Reply
		result := results.Enter()
		for result.Next() {
			switch string(result.Name) {
			case "status_code":
				reply.StatusCode = int(result.GetCount())
			case "replayed":
				reply.IsReplayed = string(result.Value) == "true"
			case "body":
				reply.Body = result.Value
			}
		}
		if !result.IsComplete() || reply.StatusCode < http.StatusOK {
			break
		}
		replies = append(replies, reply)
		results.Leave(&result)
	}
	return replies
}
