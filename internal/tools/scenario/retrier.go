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
	"heathmoor.example/checkoutdb/internal/tools/bench"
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
	maxAttemptCount          int
	isRouted                 bool
	pendingCount, retryCount atomic.Int64
	firstError               atomic.Pointer[error]
	slots                    [retrySlotCount]struct {
		sync.Mutex
		submissions []*client.Submission
	}
}

// startRetrier returns a retrier that ends with the case.
func (r *runner) startRetrier(maxAttemptCount int, isRouted bool) *retrier {
	config := r.newClientConfig(r.ListNodes())
	config.AttemptTimeout, config.RetryTimeout, config.DisableHTTP2 = retryInterval, time.Nanosecond, false
	config.DisableRouting = !isRouted
	t, ctx := &retrier{runner: r, client: r.openClient(config), maxAttemptCount: maxAttemptCount, isRouted: isRouted}, r.ctx
	r.background.Go(func() { t.sendRetries(ctx) })
	return t
}

// startLoad starts the standard workload over HTTP/2, and takes over each checkout whose first attempt fails.
func (t *retrier) startLoad(rate float64) *load {
	options := t.runner.newSingleAttemptOptions(rate)
	options.RandomNodes = !t.isRouted
	return t.runner.startLoadWithHandler(options, t.handleReply)
}

func (r *runner) newSingleAttemptOptions(rate float64) bench.Options {
	options := r.newGoClientOptions()
	options.Rate, options.Timeout, options.SkipResolution = rate, time.Millisecond, true
	options.TuneRuntime = false // The retries are many times the load's own rate.
	return options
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

// handleReply records a sample only once its checkout is answered, or has no attempt left.
func (t *retrier) handleReply(l *load, s sample, request *client.CheckoutRequest, reply *client.Reply) {
	if reply.Err == nil {
		l.add(s)
		return
	}
	submission, attemptTime := &client.Submission{Request: cloneCheckout(request)}, s.scheduledAt
	attemptCount := 0
	submission.OnReply = func(reply client.Reply) {
		now := t.runner.getElapsed()
		attemptCount++
		if reply.Err != nil && attemptCount < t.maxAttemptCount {
			attemptTime = max(attemptTime+retryInterval, now+2*retryTick)
			t.scheduleRetry(submission, attemptTime)
			return
		}
		if reply.Err == nil && reply.StatusCode != http.StatusCreated {
			t.firstError.CompareAndSwap(nil, new(fmt.Errorf("a retry of a funded checkout got status %d: %s", reply.StatusCode, reply.Body)))
		}
		s.latency, s.retryDelay, s.isUnanswered = now-s.scheduledAt, attemptTime-s.scheduledAt, reply.Err != nil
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
