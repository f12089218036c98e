package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/valyala/fasthttp"
)

type request struct {
	method       string
	path, body   []byte
	key, ifMatch string
	isBulk       bool
	// isSentOnce marks a write that is not idempotent.
	isSentOnce bool
	// group, if set, gets the attempts of a read.
	group *replicaGroup
}

// retryState is the history of one call.
type retryState struct {
	deadline     time.Time
	attemptCount int
	// mayHaveExecuted is set once an attempt may have reached a server without a final answer.
	mayHaveExecuted bool
}

// attemptResult is what one attempt means for its call.
type attemptResult int

const (
	// resultAnswered is a final answer.
	resultAnswered attemptResult = iota
	// resultUnsettled is a refusal that a retry would repeat, and that leaves an earlier attempt's outcome unknown.
	resultUnsettled
	resultShed
	resultFailed
)

// recordAttempt takes the error of an attempt or, if that is nil, its response.
func (s *retryState) recordAttempt(err error, statusCode int, body []byte) attemptResult {
	s.attemptCount++
	switch {
	case errors.Is(err, errNotSent):
		return resultFailed
	case err == nil && statusCode == http.StatusTooManyRequests:
		// A node resends internally, and the copy that is shed can follow one that commits.
		s.mayHaveExecuted = true
		return resultShed
	case err != nil || isRetryable(statusCode):
		s.mayHaveExecuted = true
		return resultFailed
	case s.mayHaveExecuted && !settlesWrite(statusCode, body):
		return resultUnsettled
	}
	return resultAnswered
}

func (c *Client) newRetryState() retryState {
	return retryState{deadline: time.Now().Add(c.config.RetryTimeout)}
}

func (c *Client) getAttemptTimeout(attemptCount int) time.Duration {
	return c.config.AttemptTimeout << min(attemptCount/4, 3)
}

// getBackoff returns the delay after attemptCount attempts. A failed node is replaced at once; shed load waits.
func getBackoff(attemptCount int, isShed bool) time.Duration {
	limit := 100 * time.Millisecond << min(attemptCount-1, 4)
	if !isShed {
		if attemptCount <= 2 {
			return 0
		}
		limit = 10 * time.Millisecond << min(attemptCount-3, 5)
	}
	return limit/2 + rand.N(limit/2)
}

func (c *Client) sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		timer := time.NewTimer(duration)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		case <-c.lifetime.Done():
		}
	}
	return c.getCancellation(ctx)
}

func (c *Client) getCancellation(ctx context.Context) error {
	if c.lifetime.Err() != nil {
		return ErrClosed
	}
	return ctx.Err()
}

// sendAttempt sends r to target once, within the limit on connections.
func (c *Client) sendAttempt(ctx context.Context, target *node, r *request, timeout time.Duration, response *fasthttp.Response) error {
	if err := c.getCancellation(ctx); err != nil {
		return fmt.Errorf("%w: %w", errNotSent, err)
	}
	select {
	case c.permits <- struct{}{}:
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", errNotSent, ctx.Err())
	}
	err := target.exchange(ctx, r, timeout, response)
	<-c.permits
	if err == nil && response.StatusCode() >= 500 {
		target.avoid()
	} else if err == nil {
		target.recordAnswer()
	}
	return err
}

// send repeats r, starting at target, until response holds a final answer.
func (c *Client) send(ctx context.Context, target *node, r *request, state *retryState, response *fasthttp.Response) error {
	for {
		timeout := c.config.BulkAttemptTimeout
		if !r.isBulk {
			timeout = c.getAttemptTimeout(state.attemptCount)
		}
		err := c.sendAttempt(ctx, target, r, timeout, response)
		result := state.recordAttempt(err, response.StatusCode(), response.Body())
		if result == resultAnswered {
			return nil
		}
		if err == nil {
			err = decodeProblem(response.StatusCode(), false, response.Body())
		}
		if result == resultUnsettled || r.isSentOnce && state.mayHaveExecuted || time.Now().After(state.deadline) {
			return r.wrapFailure(err)
		}
		if cancellation := c.sleep(ctx, getBackoff(state.attemptCount, result == resultShed)); cancellation != nil {
			return r.wrapFailure(fmt.Errorf("%w; last attempt: %w", cancellation, err))
		}
		if r.group != nil && state.attemptCount == 1 {
			select {
			case r.group.readRetries <- struct{}{}:
				defer func() { <-r.group.readRetries }()
			case <-time.After(time.Until(state.deadline)):
				return err
			case <-ctx.Done():
				return fmt.Errorf("%w; last attempt: %w", ctx.Err(), err)
			}
		}
		target = c.selectTarget(r, target)
	}
}

// wrapFailure reports every unanswered write as unknown, even one that was never sent: an earlier call
// with the same key may have committed.
func (r *request) wrapFailure(cause error) error {
	if r.method == http.MethodGet {
		return cause
	}
	return &UnknownOutcomeError{Cause: cause}
}

// call sends r to target, or to any endpoint if target is nil, and decodes a successful response into result.
func (c *Client) call(ctx context.Context, target *node, r *request, result any) (isReplayed bool, err error) {
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	state := c.newRetryState()
	if err := c.send(ctx, cmp.Or(target, c.selectTarget(r, nil)), r, &state, response); err != nil {
		return false, err
	}
	isReplayed = hasReplayedHeader(response)
	if response.StatusCode() >= 300 {
		return false, decodeProblem(response.StatusCode(), isReplayed, response.Body())
	}
	if err := json.Unmarshal(response.Body(), result); err != nil {
		return false, r.wrapFailure(fmt.Errorf("decode the response to %s %s: %w", r.method, r.path, err))
	}
	if sku, isSKU := result.(*SKU); isSKU {
		sku.ETag = string(response.Header.Peek("ETag"))
	}
	return isReplayed, nil
}

func hasReplayedHeader(response *fasthttp.Response) bool {
	return string(response.Header.Peek("Idempotent-Replayed")) == "true"
}
