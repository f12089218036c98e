package scenario

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/tools/bench"
)

const (
	retryInterval = 500 * time.Millisecond
	// retryConnectionCount is per node.
	retryConnectionCount = 16
)

// retrier repeats each unanswered checkout every retryInterval, at the node of its first attempt. Unlike the Go client,
// it has no retry budget.
type retrier struct {
	runner          *runner
	maxAttemptCount int
	isRouted        bool
	// connections is indexed by node.
	connections [][retryConnectionCount]retryConnection
	// unsentCount counts the retries that HTTP/2's limits held back, because their node was behind.
	pendingCount, retryCount, unsentCount atomic.Int64
	firstError                            atomic.Pointer[error]
}

// newRetrier returns a retrier that ends with the case.
func (r *runner) newRetrier(maxAttemptCount int, isRouted bool) *retrier {
	return &retrier{runner: r, maxAttemptCount: maxAttemptCount, isRouted: isRouted, connections: make([][retryConnectionCount]retryConnection, len(r.ListNodes()))}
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

// handleReply records a sample only once its checkout is answered, or has no attempt left.
func (t *retrier) handleReply(l *load, s sample, request *client.CheckoutRequest, reply *client.Reply) {
	if reply.Err == nil {
		l.add(s)
		return
	}
	t.pendingCount.Add(1)
	t.connections[s.node][rand.IntN(retryConnectionCount)].addCheckout(t, newRetriedCheckout(l, s, request))
}

func (t *retrier) finishCheckout(c *retriedCheckout, now time.Duration, isAnswered bool) {
	c.isFinished, c.latency, c.isUnanswered = true, now-c.scheduledAt, !isAnswered
	c.load.add(c.sample)
	t.pendingCount.Add(-1)
}

func (t *retrier) recordError(err error) { t.firstError.CompareAndSwap(nil, &err) }

func (t *retrier) waitForAnswers() error {
	err := t.runner.waitUntil("every retried checkout is answered", func() error {
		if count := t.pendingCount.Load(); count > 0 && t.firstError.Load() == nil {
			return fmt.Errorf("%d are unanswered", count)
		}
		return nil
	})
	if first := t.firstError.Load(); first != nil {
		return *first
	}
	return err
}
