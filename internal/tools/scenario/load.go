package scenario

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/bench"
)

const (
	// warmupDuration lets a new load open its connections.
	warmupDuration = 1500 * time.Millisecond
	probeInterval  = 5 * time.Millisecond
)

// load is a workload that runs in the background.
type load struct {
	sampleLog
	runner *runner
	// startedAt counts from runner.startedAt.
	startedAt  time.Duration
	isStopping atomic.Bool
	done       chan struct{}
	result     *bench.Result
	err        error
}

// newLoadOptions returns the standard workload, without a time limit.
func (r *runner) newLoadOptions() bench.Options {
	o := bench.NewOptions()
	o.Rate, o.Batch, o.Accounts, o.SKUs = r.options.Rate, r.options.Batch, r.options.Accounts, r.options.SKUs
	o.Prefix, o.SkipLoad, o.SkipAudit, o.TuneRuntime = "sale", true, true, true
	o.HTTP1, o.RandomNodes = true, o.Batch <= 1
	o.Duration, o.Timeout = 24*time.Hour, progressTimeout
	return o
}

// newGoClientOptions returns the standard workload for the Go client with its defaults.
func (r *runner) newGoClientOptions() bench.Options {
	o := r.newLoadOptions()
	o.HTTP1, o.RandomNodes = false, false
	return o
}

// startLoad returns after the warm-up. The load records every checkout, and ends with the case at the latest.
func (r *runner) startLoad(options bench.Options) *load {
	return r.startLoadWithHandler(options, func(l *load, s sample, _ *client.CheckoutRequest, _ *client.Reply) { l.add(s) })
}

// startLoadWithHandler leaves the recording to handleReply, which must not block or keep request and reply.
func (r *runner) startLoadWithHandler(options bench.Options, handleReply func(*load, sample, *client.CheckoutRequest, *client.Reply)) *load {
	l := &load{runner: r, done: make(chan struct{})}
	nodesByURL := map[string]layout.NodeID{}
	for _, node := range r.GetConfig().Nodes {
		nodesByURL[r.GetConfig().GetAPIURL(node)] = node.ID
	}
	groups, started := r.getLayout(), make(chan struct{})
	options.Stop = &l.isStopping
	options.OnStart = func(startedAt time.Time) {
		l.startedAt = startedAt.Sub(r.startedAt)
		close(started)
	}
	options.OnReply = func(request *client.CheckoutRequest, reply *client.Reply, scheduledAt time.Time, latency time.Duration) {
		handleReply(l, sample{
			scheduledAt: scheduledAt.Sub(r.startedAt), latency: latency, groups: findNeededGroups(groups, request),
			node: nodesByURL[reply.FirstEndpoint], hasFailed: reply.Err != nil || reply.AttemptCount > 1,
		}, request, reply)
	}
	r.background.Go(func() {
		defer close(l.done)
		l.result, l.err = bench.Run(r.ctx, r.newClientConfig(r.ListNodes()), options)
	})
	select {
	case <-started:
		r.narrate("sending %.0f checkouts/s", options.Rate)
		r.sleep(warmupDuration)
	case <-l.done:
	}
	return l
}

func findNeededGroups(groups *layout.Layout, request *client.CheckoutRequest) uint64 {
	slot := layout.HashSlot([]byte(request.CustomerID))
	bits := uint64(1)<<groups.FindGroup(layout.Order, slot) | 1<<groups.FindGroup(layout.Payment, slot)
	for _, line := range request.Lines {
		bits |= 1 << groups.FindGroup(layout.Inventory, layout.HashSlot([]byte(line.SKU)))
	}
	return bits
}

// stop waits for the requests in flight, each of which must get a correct answer.
func (l *load) stop() error {
	if err := l.waitForEnd(); err != nil {
		return err
	}
	return l.runner.acceptCompleteLoad(l.result)
}

// waitForEnd stops the load without judging its result.
func (l *load) waitForEnd() error {
	l.isStopping.Store(true)
	<-l.done
	return l.err
}

// acceptLoad fails on a wrong answer, and passes the other answers on to the audit.
func (r *runner) acceptLoad(result *bench.Result) error {
	r.total.Expected.Merge(&result.Expected)
	if result.WrongAnswers > 0 {
		return result.Check()
	}
	return nil
}

func (r *runner) acceptCompleteLoad(result *bench.Result) error {
	if result.NotSent > 0 {
		r.requireFigure("requests over the generator's limit", float64(result.NotSent), "", "<=", 0)
	}
	if err := r.acceptLoad(result); err != nil || result.Unanswered == 0 {
		return err
	}
	return fmt.Errorf("%d requests got no answer within %v: %q", result.Unanswered, result.Options.Timeout, result.Messages)
}

// startProbing calls send on a new goroutine every probeInterval. stop returns a sample of each call.
func (r *runner) startProbing(send func(index int) (hasFailed bool)) (stop func() *sampleLog) {
	ctx, cancel := context.WithCancel(r.ctx)
	samples := new(sampleLog)
	var calls sync.WaitGroup
	calls.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			calls.Go(func() {
				start := r.getElapsed()
				hasFailed := send(index)
				samples.add(sample{scheduledAt: start, latency: r.getElapsed() - start, hasFailed: hasFailed})
			})
			time.Sleep(probeInterval)
		}
	})
	r.background.Go(calls.Wait)
	return func() *sampleLog {
		cancel()
		calls.Wait()
		return samples
	}
}
