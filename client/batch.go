package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"heathmoor.example/checkoutdb/internal/jsonscan"
)

const (
	maxBatchBytes = 1 << 20
	// Each batch in flight needs a connection, so a stall would cause a TLS handshake per Config.BatchDelay. The delay
	// doubles with every batchesPerDelay batches in flight, up to maxStretchedDelay.
	batchesPerDelay   = 24
	maxStretchedDelay = 32 * time.Millisecond
)

var (
	batchPath          = []byte("/v1/checkouts/batch")
	errLeaderChanged   = errors.New("the leader changed")
	batchBufferPool    = sync.Pool{New: func() any { return new(batchBuffers) }}
	errMalformedResult = errors.New("the batch response does not have one result per checkout")
)

// batchBuffers has its own response, so that large bodies do not end up in fasthttp's pool of small ones.
type batchBuffers struct {
	body     []byte
	response fasthttp.Response
	replies  []Reply
}

// batchQueue collects the checkouts for one node, whichever of its groups they belong to.
type batchQueue struct {
	mutex    sync.Mutex
	items    []*Submission
	size     int
	timer    *time.Timer
	inFlight map[*pendingBatch]struct{}
}

type pendingBatch struct {
	sentAt time.Time
	cancel context.CancelCauseFunc
}

func (n *node) enqueue(s *Submission) {
	q, config := &n.queue, &n.client.config
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items, q.size = append(q.items, s), q.size+len(s.body)
	switch {
	case len(q.items) >= config.BatchSize || q.size >= maxBatchBytes:
		if q.timer != nil {
			q.timer.Stop()
		}
		go n.deliverBatch(q.takeItems())
	case q.timer == nil:
		q.timer = time.AfterFunc(q.getDelay(config.BatchDelay), n.flushQueue)
	case len(q.items) == 1:
		q.timer.Reset(q.getDelay(config.BatchDelay))
	}
}

func (q *batchQueue) getDelay(batchDelay time.Duration) time.Duration {
	return max(batchDelay, min(batchDelay<<min(len(q.inFlight)/batchesPerDelay, 8), maxStretchedDelay))
}

func (q *batchQueue) takeItems() []*Submission {
	items := q.items
	q.items, q.size = make([]*Submission, 0, len(items)+len(items)/4), 0
	return items
}

func (n *node) flushQueue() {
	n.queue.mutex.Lock()
	items := n.queue.takeItems()
	n.queue.mutex.Unlock()
	if len(items) > 0 {
		n.deliverBatch(items)
	}
}

// deliverBatch makes one attempt, and routes the items that need another one again. A batch mixes new checkouts with
// retries, so each attempt count has its own backoff.
func (n *node) deliverBatch(items []*Submission) {
	c := n.client
	retries, isShed := c.sendBatch(context.Background(), n, items)
	if len(retries) == 0 {
		return
	}
	type retryClass struct {
		budget       *retryBudget
		attemptCount int
	}
	retriesByClass := map[retryClass][]*Submission{}
	for _, s := range retries {
		class := retryClass{c.findBudget(s), s.attemptCount}
		retriesByClass[class] = append(retriesByClass[class], s)
	}
	for class, group := range retriesByClass {
		go func() {
			if isShed {
				class.budget.retryShed(c, group)
				return
			}
			_ = c.sleep(context.Background(), getBackoff(class.attemptCount, false)) // The next attempt reports a cancellation.
			for _, s := range group {
				c.route(s.hash, n).enqueue(s)
			}
		}()
	}
}

// trackBatch lets the route maintainer see and cancel an attempt until stop is called.
func (q *batchQueue) trackBatch(parent context.Context) (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	batch := &pendingBatch{sentAt: time.Now(), cancel: cancel}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.inFlight == nil {
		q.inFlight = map[*pendingBatch]struct{}{}
	}
	q.inFlight[batch] = struct{}{}
	return ctx, func() {
		cancel(nil)
		q.mutex.Lock()
		defer q.mutex.Unlock()
		delete(q.inFlight, batch)
	}
}

func (q *batchQueue) hasStalledBatch(now time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for batch := range q.inFlight {
		if now.Sub(batch.sentAt) > stallThreshold {
			return true
		}
	}
	return false
}

func (q *batchQueue) cancelBatches() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for batch := range q.inFlight {
		batch.cancel(errLeaderChanged)
	}
}

// sendBatch makes one attempt and finishes the items that need no other. It returns the rest.
func (c *Client) sendBatch(ctx context.Context, target *node, items []*Submission) (retries []*Submission, isShed bool) {
	buffers := batchBufferPool.Get().(*batchBuffers) //nolint:errcheck // The pool holds one type.
	batchErr := c.exchangeBatch(ctx, target, items, buffers)
	now := time.Now()
	for i, s := range items {
		s.attemptCount++
		cause := batchErr
		if cause == nil {
			reply := &buffers.replies[i]
			if !isRetryable(reply.StatusCode) && (!s.mayHaveExecuted || settlesWrite(reply.StatusCode, reply.Body)) {
				c.findBudget(s).countAnswer(now, s)
				s.finish(*reply)
				continue
			}
			if !isRetryable(reply.StatusCode) || now.After(s.deadline) {
				s.finish(Reply{Err: &UnknownOutcomeError{Cause: decodeProblem(reply.StatusCode, false, reply.Body)}})
				continue
			}
			if reply.StatusCode == http.StatusTooManyRequests {
				isShed = true
			} else {
				s.mayHaveExecuted = true
			}
		} else if !errors.Is(cause, errNotSent) {
			s.mayHaveExecuted = true
		}
		if c.lifetime.Err() != nil {
			cause = ErrClosed
		} else if s.ctx != nil && s.ctx.Err() != nil {
			cause = s.ctx.Err()
		} else if !now.After(s.deadline) {
			retries = append(retries, s)
			continue
		}
		s.finish(Reply{Err: &UnknownOutcomeError{Cause: cause}})
	}
	batchBufferPool.Put(buffers)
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
