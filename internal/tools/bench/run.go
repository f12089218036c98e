package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

// maxResolvedKeys limits the unknown outcomes that each recorder keeps for resolution after the run.
const maxResolvedKeys = 10_000

// Run loads the data, sends the load and audits. target needs Endpoints, the admin Token and, for https, TLS.
// An error means that the run did not finish; Result.Check judges one that did. If only the audit
// could not finish, Run returns both the result and the error.
func Run(ctx context.Context, target client.Config, options Options) (*Result, error) {
	if err := options.check(); err != nil {
		return nil, err
	}
	if options.Prefix == "" {
		options.Prefix = "bench-" + newRandomID()
	}
	g, err := newGenerator(target, &options)
	if err != nil {
		return nil, err
	}
	defer g.closeClients()
	rawsocket.GrowDescriptorTable()
	writeTrace, err := g.startTrace()
	if err != nil {
		return nil, fmt.Errorf("--trace-file: %w", err)
	}
	if err := g.prepareData(ctx, target); err != nil {
		return nil, err
	}
	schedulers := g.newSchedulers() // This can take seconds, in which a connected client would stop trusting its routes.
	if options.Warmup+options.Duration > 0 {
		// A failure only leaves the connections to the first requests, which report their own errors.
		_ = g.checkoutClient.Connect(ctx)
		_ = g.taskClient.Connect(ctx)
	}
	restoreRuntime := tuneRuntime(&options)
	defer restoreRuntime()
	if err := g.waitForStart(ctx); err != nil {
		return nil, err
	}
	if options.OnStart != nil {
		go options.OnStart(g.startedAt)
	}
	initialCPU, stopProgress := getCPUSeconds(), repeatEverySecond(g.newProgressPrinter())
	initialTicks := readMachineTicks()
	g.sendLoad(ctx, schedulers)
	stopProgress()
	restoreRuntime()
	result := &Result{Options: options, StartedAt: g.startedAt, Tally: newTally(), NodeTimelines: map[string]Timeline{}}
	result.CPUSeconds, result.Expected.RunIDs = getCPUSeconds()-initialCPU, []string{g.runID}
	result.StealPercent = readMachineTicks().getStealPercent(initialTicks)
	g.collectResult(ctx, result)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if err := writeTrace(); err != nil {
		return result, fmt.Errorf("--trace-file: %w", err)
	}
	if options.SkipAudit || options.Shard.Count > 1 {
		return result, nil
	}
	g.closeClients()
	g.printProgress("auditing\n")
	if err := result.RunAudit(ctx, target); err != nil {
		return result, fmt.Errorf("audit: %w", err)
	}
	return result, nil
}

const minPreparationTimeout = 30 * time.Second

// prepareData has its own client, because a short Options.Timeout is meant for the measured requests only.
func (g *generator) prepareData(ctx context.Context, target client.Config) error {
	o := g.options
	target.RetryTimeout, target.MaxConnections = max(target.RetryTimeout, o.Timeout, minPreparationTimeout), o.Connections
	c, err := client.New(target)
	if err != nil {
		return err
	}
	defer c.Close()
	if o.SkipLoad {
		_, err := c.GetSKU(ctx, o.getSKUName(o.SKUs-1))
		if err == nil {
			_, err = c.GetAccount(ctx, string(o.appendAccountName(nil, o.getAccountCount()-1)))
		}
		if err != nil {
			return fmt.Errorf("--skip-load needs %d SKUs and %d accounts under prefix %s: %w", o.SKUs, o.Accounts, o.Prefix, err)
		}
		return nil
	}
	var loadedCount atomic.Int64
	rowCount := (o.SKUs + o.getAccountCount()) / o.Shard.getCount()
	g.printProgress("loading %d SKUs and accounts under prefix %s\n", rowCount, o.Prefix)
	defer repeatEverySecond(func() { g.printProgress("loaded %d of %d\n", loadedCount.Load(), rowCount) })()
	return o.load(ctx, c, o.Shard, &loadedCount)
}

func (g *generator) waitForStart(ctx context.Context) error {
	var delay time.Duration
	if startAt := g.options.StartAt; !startAt.IsZero() {
		delay = time.Until(startAt)
		if delay < 0 {
			return fmt.Errorf("--start-at %s passed %v before the data was ready", startAt.Format(time.RFC3339), -delay.Round(time.Millisecond))
		}
	}
	g.startedAt = time.Now().Add(delay)
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (g *generator) collectResult(ctx context.Context, result *Result) {
	var unknownIndexes []int64
	g.visitRecorders(func(endpoint string, r *recorder) {
		result.merge(&r.Tally, g.options.Interval)
		unknownIndexes = append(unknownIndexes, r.unknownIndexes...)
		if endpoint != "" {
			var timeline Timeline
			timeline.merge(r.Timeline, g.options.Interval)
			result.NodeTimelines[endpoint] = timeline
		}
	})
	result.summarize()
	if !g.options.SkipResolution {
		g.resolveUnknownOutcomes(ctx, unknownIndexes, &result.Expected)
	}
}

// resolveUnknownOutcomes cancels unanswered keys, so that the audit can compare the orders exactly.
func (g *generator) resolveUnknownOutcomes(ctx context.Context, indexes []int64, expected *Expectation) {
	ctx, cancel := context.WithTimeout(ctx, max(g.options.Timeout, 10*time.Second))
	defer cancel()
	var resolvers errgroup.Group
	var mutex sync.Mutex
	resolvers.SetLimit(512)
	for _, index := range indexes {
		resolvers.Go(func() error {
			var request client.CheckoutRequest
			g.generateCheckout(index, new(cart), &request)
			outcome, err := g.taskClient.CancelCheckout(ctx, request.CustomerID, request.IdempotencyKey)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			expected.UnknownOrders--
			if outcome.Status == client.StatusCommitted {
				expected.addOrder([]byte(outcome.OrderID))
			}
			return nil
		})
	}
	if err := resolvers.Wait(); err != nil {
		g.printProgress("%d outcomes remain unknown: %v\n", expected.UnknownOrders, err)
	}
}

func (g *generator) printProgress(format string, arguments ...any) {
	if g.options.Progress != nil {
		_, _ = fmt.Fprintf(g.options.Progress, format, arguments...)
	}
}

func (g *generator) newProgressPrinter() func() {
	var previousCommitted int64
	var previousTime time.Duration
	return func() {
		now := g.getElapsed()
		var committed, errorCount int64
		var latency Histogram
		g.visitRecorders(func(_ string, r *recorder) {
			committed, errorCount = committed+r.Committed, errorCount+r.NotSent+r.Unanswered+r.WrongAnswers
			latency.Merge(&r.recentLatency)
			r.recentLatency = Histogram{}
		})
		g.printProgress("%4.0f s %8.0f committed/s  p99 %7.1f ms  %7d in flight  %d errors\n",
			now.Seconds(), float64(committed-previousCommitted)/(now-previousTime).Seconds(),
			latency.GetPercentile(99), g.countInFlight(), errorCount)
		previousCommitted, previousTime = committed, now
	}
}

// repeatEverySecond calls action until stop is called, which waits for a call in progress.
func repeatEverySecond(action func()) (stop func()) {
	ticker, stopped := time.NewTicker(time.Second), make(chan struct{})
	go func() {
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				action()
			case <-stopped:
				return
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}
