package tracereport

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/trace"
)

// measureClientPaths traces 100 checkouts of a generator on its own machine, whose hops take 1 ms.
// The last checkout has another attempt, whose response is written lateResponseDelay after the first.
func measureClientPaths(t *testing.T, lateResponseDelay time.Duration) []*path {
	const checkoutCount, generatorClockOffset = 100, 30 * time.Second
	c := startTestCluster()
	var generator trace.Recorder
	generator.Start(c.now)
	recordAtGenerator := func(delay time.Duration, kind trace.Kind, id trace.CheckoutID) {
		generator.RecordAt(c.now.Add(generatorClockOffset+delay), trace.Event{Kind: kind, CheckoutID: id})
	}
	for id := trace.CheckoutID(1); id <= checkoutCount; id++ {
		recordAtGenerator(checkoutGapMilliseconds*time.Millisecond-time.Millisecond, trace.CheckoutScheduled, id)
		recordAtGenerator(checkoutGapMilliseconds*time.Millisecond-time.Millisecond, trace.CheckoutSubmitted, id)
		c.recordCheckout(uint64(id), 2)
		recordAtGenerator(time.Millisecond, trace.CheckoutCompleted, id)
	}
	c.recordAfter(int(lateResponseDelay.Milliseconds()), orderLeader, trace.Event{Kind: trace.ResponseWritten, CheckoutID: checkoutCount})
	generatorTrace := &trace.Trace{Name: "generator", Hostname: "generator"}
	generator.Stop(generatorTrace)

	joined, err := newCluster(append(c.stopRecorders(), generatorTrace))
	if err != nil {
		t.Fatal(err)
	}
	var paths []*path
	for id := trace.CheckoutID(1); id <= checkoutCount; id++ {
		if p := joined.buildPath(joined.checkouts[id]); p != nil {
			paths = append(paths, p)
		} else if id < checkoutCount {
			t.Fatalf("checkout %d has no path", id)
		}
	}
	measurePaths(paths)
	return paths
}

func TestLateResponseKeepsGeneratorClockAligned(t *testing.T) {
	for _, lateResponseDelay := range []time.Duration{0, 200 * time.Millisecond} {
		for index, p := range measureClientPaths(t, lateResponseDelay) {
			if requestHop, responseHop := p.durations[requestTransfer], p.durations[reception]; requestHop != time.Millisecond || responseHop != time.Millisecond {
				t.Fatalf("path %d has hops of %v and %v with a lateResponseDelay of %v, expected 1ms each", index, requestHop, responseHop, lateResponseDelay)
			}
		}
	}
}
