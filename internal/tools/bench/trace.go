package bench

import (
	"encoding/json"
	"os"
	"time"

	"heathmoor.example/checkoutdb/internal/model/trace"
)

// recordTrace omits requests that are sent twice on purpose, and holds, whose latency has two requests.
func (c *checkout) recordTrace(completedAt time.Duration) {
	g := c.generator
	if c.pair != nil || c.isReplay || c.Request.HoldID != "" {
		return
	}
	if id := trace.SampleCheckout([]byte(c.Request.CustomerID), []byte(c.Request.IdempotencyKey)); id != 0 {
		g.traceRecorder.RecordAt(g.startedAt.Add(c.scheduledAt), trace.Event{Kind: trace.CheckoutScheduled, CheckoutID: id})
		g.traceRecorder.RecordAt(g.startedAt.Add(c.scheduledAt+c.sendDelay), trace.Event{Kind: trace.CheckoutSubmitted, CheckoutID: id})
		g.traceRecorder.RecordAt(g.startedAt.Add(completedAt), trace.Event{Kind: trace.CheckoutCompleted, CheckoutID: id})
	}
}

// startTrace creates Options.TraceFile, if it is set. writeTrace follows the load.
func (g *generator) startTrace() (writeTrace func() error, err error) {
	if g.options.TraceFile == "" {
		return func() error { return nil }, nil
	}
	if err := os.WriteFile(g.options.TraceFile, nil, 0o644); err != nil {
		return nil, err
	}
	g.traceRecorder = new(trace.Recorder)
	g.traceRecorder.Start(time.Now())
	return func() error {
		shard, _ := g.options.Shard.MarshalText() // It never fails.
		t := trace.Trace{Name: "bench " + string(shard)}
		t.Hostname, _ = os.Hostname() // Without it, clocks count as equal.
		g.traceRecorder.Stop(&t)
		content, err := json.Marshal(t)
		if err != nil {
			return err
		}
		return os.WriteFile(g.options.TraceFile, content, 0o644)
	}, nil
}
