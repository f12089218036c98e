package scenario

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client"
)

const (
	retryInterval = 500 * time.Millisecond
	// A timer or a goroutine per retry would overload the generator before the cluster, so a timer wheel sends them.
	retryTick      = 5 * time.Millisecond
	retrySlotCount = int(retryInterval / retryTick)
)

// retrier repeats each unanswered checkout every retryInterval. Unlike the Go client, it has no retry budget.
type retrier struct {
	runner                   *runner
	client                   *client.Client
	pendingCount, retryCount atomic.Int64
	firstError               atomic.Pointer[error]
	slots                    [retrySlotCount]struct {
		sync.Mutex
		submissions []*client.Submission
	}
}

// startRetrier returns a retrier that ends with the case.
func (r *runner) startRetrier() *retrier {
	config := r.newClientConfig(r.ListNodes())
	config.AttemptTimeout, config.RetryTimeout, config.DisableHTTP2 = retryInterval, time.Nanosecond, false
	t, ctx := &retrier{runner: r, client: r.openClient(config)}, r.ctx
	r.background.Go(func() { t.sendRetries(ctx) })
	return t
}

func (t *retrier) sendRetries(ctx context.Context) {
	for tick := int(t.runner.getElapsed() / retryTick); ctx.Err() == nil; tick++ {
		time.Sleep(time.Duration(tick)*retryTick - t.runner.getElapsed())
		slot := &t.slots[tick%retrySlotCount]
		slot.Lock()
		submissions := slot.submissions
		slot.submissions = nil
		slot.Unlock()
		for _, submission := range submissions {
			t.client.Submit(submission)
		}
	}
}

// handleReply records a sample only once its checkout is answered.
func (t *retrier) handleReply(l *load, s sample, request *client.CheckoutRequest, reply *client.Reply) {
	if reply.Err == nil {
		l.add(s)
		return
	}
	submission, attemptTime := &client.Submission{Request: cloneCheckout(request)}, s.scheduledAt
	submission.OnReply = func(reply client.Reply) {
		now := t.runner.getElapsed()
		if reply.Err != nil {
			attemptTime = max(attemptTime+retryInterval, now+2*retryTick)
			t.scheduleRetry(submission, attemptTime)
			return
		}
		if reply.StatusCode != http.StatusCreated {
			t.firstError.CompareAndSwap(nil, new(fmt.Errorf("a retry of a funded checkout got status %d: %s", reply.StatusCode, reply.Body)))
		}
		s.latency = now - s.scheduledAt
		l.add(s)
		t.pendingCount.Add(-1)
	}
	t.pendingCount.Add(1)
	submission.OnReply(*reply)
}

// cloneCheckout copies a request whose memory the load reuses.
func cloneCheckout(request *client.CheckoutRequest) client.CheckoutRequest {
	lines := slices.Clone(request.Lines)
	for i := range lines {
		lines[i].SKU = strings.Clone(lines[i].SKU)
	}
	return client.CheckoutRequest{CustomerID: strings.Clone(request.CustomerID), IdempotencyKey: strings.Clone(request.IdempotencyKey), Lines: lines}
}

func (t *retrier) scheduleRetry(submission *client.Submission, attemptTime time.Duration) {
	t.retryCount.Add(1)
	slot := &t.slots[int(attemptTime/retryTick)%retrySlotCount]
	slot.Lock()
	defer slot.Unlock()
	slot.submissions = append(slot.submissions, submission)
}

func (t *retrier) waitForAnswers() error {
	err := t.runner.waitUntil("every retried checkout is answered", func() error {
		if count := t.pendingCount.Load(); count > 0 {
			return fmt.Errorf("%d are unanswered", count)
		}
		return nil
	})
	if first := t.firstError.Load(); first != nil {
		return *first
	}
	return err
}
