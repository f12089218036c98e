package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// This file has the scenarios in which work arrives all at once: after a long outage, or on an idle cluster.

const (
	zoneOutageDuration = 15 * time.Second
	idleDuration       = 3 * time.Second
	retryInterval      = 500 * time.Millisecond
	// These requirements are in milliseconds.
	maxStepP99     = 100
	maxResumeDelay = 300
)

func listOutageCases() (cases []testCase) {
	for _, f := range []fault{killFault, isolationFault} {
		cases = append(cases, testCase{f.name + "-zone", func(r *runner) error {
			return r.measureFaultFor(f, r.listZoneNodes("a"), zoneOutageDuration)
		}})
	}
	for _, duration := range []time.Duration{2 * time.Second, 10 * time.Second} {
		cases = append(cases, testCase{"databases-" + duration.String(), func(r *runner) error { return r.cutDatabases(duration) }})
	}
	return cases
}

// retrier repeats each unanswered checkout every retryInterval. Unlike the Go client, it has no retry budget.
type retrier struct {
	runner                   *runner
	ctx                      context.Context
	client                   *client.Client
	pendingCount, retryCount atomic.Int64
	firstError               atomic.Pointer[error]
}

// handleReply records a sample only once its checkout is answered.
func (t *retrier) handleReply(l *load, s sample, request *client.CheckoutRequest, reply *client.Reply) {
	if reply.Err == nil {
		l.add(s)
		return
	}
	// The load reuses the request's memory.
	checkout := client.CheckoutRequest{
		CustomerID: strings.Clone(request.CustomerID), IdempotencyKey: strings.Clone(request.IdempotencyKey), Lines: slices.Clone(request.Lines),
	}
	for i := range checkout.Lines {
		checkout.Lines[i].SKU = strings.Clone(checkout.Lines[i].SKU)
	}
	t.pendingCount.Add(1)
	t.scheduleRetry(l, s, checkout)
}

func (t *retrier) scheduleRetry(l *load, s sample, checkout client.CheckoutRequest) {
	r := t.runner
	time.AfterFunc(retryInterval-(r.getElapsed()-s.scheduledAt)%retryInterval, func() {
		t.retryCount.Add(1)
		_, err := t.client.Checkout(t.ctx, checkout)
		if (errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.Overloaded)) && t.ctx.Err() == nil {
			t.scheduleRetry(l, s, checkout)
			return
		}
		if err != nil {
			t.firstError.CompareAndSwap(nil, &err)
		}
		s.latency = r.getElapsed() - s.scheduledAt
		l.add(s)
		t.pendingCount.Add(-1)
	})
}

func (t *retrier) waitForAnswers() error {
	err := t.runner.waitUntil("every retried checkout is answered", func() error {
		if count := t.pendingCount.Load(); count > 0 {
			return fmt.Errorf("%d are unanswered", count)
		}
		return nil
	})
	if first := t.firstError.Load(); first != nil {
		return fmt.Errorf("a retry of a funded checkout got the answer: %w", *first)
	}
	return err
}

func (r *runner) cutDatabases(duration time.Duration) error {
	config := r.newClientConfig(r.ListNodes())
	config.AttemptTimeout, config.RetryTimeout, config.DisableHTTP2 = retryInterval, time.Nanosecond, false
	retries := &retrier{runner: r, ctx: r.ctx, client: r.openClient(config)}
	options := r.newLoadOptions()
	options.HTTP1, options.Timeout, options.SkipResolution = false, time.Millisecond, true
	traffic := r.startLoadWithHandler(options, retries.handleReply)
	paymentNodes, err := r.SelectNodes(r.ctx, "database:payment")
	if err != nil {
		return err
	}
	r.narrate("cutting the databases from each other for %v", duration)
	if err := r.Isolate(r.ctx, paymentNodes...); err != nil {
		return err
	}
	r.sleep(duration)
	r.narrate("healing the cut, with %d checkouts waiting", retries.pendingCount.Load())
	healedAt := r.getElapsed()
	if err := r.Heal(r.ctx); err != nil {
		return err
	}
	observedUntil := healedAt + maxRecovery + 2*time.Second
	r.sleep(observedUntil - r.getElapsed())
	if err := runSteps(traffic.waitForEnd, retries.waitForAnswers, func() error { return r.acceptLoad(traffic.result) }); err != nil {
		return err
	}
	r.narrate("p99 of each second since then: %.0f ms", traffic.listP99s(healedAt, observedUntil))
	resumedAt := healedAt
	for _, group := range r.getLayout().ListGroups(layout.Order) {
		resumedAt = max(resumedAt, traffic.findFirstAnswer(healedAt, func(s sample) bool { return s.groups&(1<<group.ID) != 0 }))
	}
	r.requireFigure("commits resume after", convertToMilliseconds(resumedAt-healedAt), "ms", "<=", maxResumeDelay)
	r.requireFigure("normal p99 after", findRecoveryTime(traffic, healedAt, observedUntil, maxP99).Seconds(), "s", "<=", maxRecovery.Seconds())
	r.addFigure("retries", float64(retries.retryCount.Load()), "")
	return r.waitUntilSettled()
}

// runStep starts the whole load at once, from a client that has no connection yet.
func runStep(r *runner) error {
	r.sleep(idleDuration)
	traffic := r.startLoad(r.newGoClientOptions())
	r.sleep(idleDuration)
	if err := traffic.stop(); err != nil {
		return err
	}
	firstSecond := traffic.summarize(matchScheduled(traffic.startedAt, traffic.startedAt+time.Second))
	r.requireFigure("p99 in the first second", firstSecond.p99, "ms", "<=", maxStepP99)
	r.requireFigure("failed requests", traffic.summarize().failedCount, "", "<=", 0)
	return nil
}
