package tracereport

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/trace"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// measureClientHops traces 100 checkouts of a generator on its own machine, whose hops take 1 ms, and returns the first
// checkout's two hops. The last checkout has another attempt, whose response is written lateResponseDelay after the first.
func measureClientHops(t *testing.T, lateResponseDelay time.Duration) (requestHop, responseHop time.Duration) {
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
	return paths[0].durations[requestTransfer], paths[0].durations[reception]
}

// buildPath takes the last response of all attempts, even one that follows the checkout's completion.
// That hop is negative, so measurePaths aligns the clocks by it. The control has no late response.
func TestLateResponseMisalignsGeneratorClockAsExpected(t *testing.T) {
	const hop = time.Millisecond
	if requestHop, responseHop := measureClientHops(t, 0); requestHop != hop || responseHop != hop {
		t.Fatalf("hops of %v and %v without a late response, expected %v each", requestHop, responseHop, hop)
	}
	requestHop, responseHop := measureClientHops(t, 200*time.Millisecond)
	if requestHop+responseHop != 2*hop || requestHop >= 0 && requestHop != hop {
		t.Fatalf("hops of %v and %v, expected %v each, or a negative request hop with the same sum", requestHop, responseHop, hop)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, requestHop < 0, "hops of %v and %v, expected %v each", requestHop, responseHop, hop)
}
