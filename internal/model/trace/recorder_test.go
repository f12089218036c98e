package trace

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestRecorderKeepsOnlyEventsBetweenStartAndStop(t *testing.T) {
	var r Recorder
	start := time.Now()
	expected := Event{Time: 3 * time.Millisecond, Number: 1 << 60, CheckoutID: 1<<32 - 1, Group: 7, Peer: 9, Kind: PrepareQueued}
	for range 2 {
		r.RecordAt(start, Event{Kind: LogSynced})
		if !r.Start(start) || r.Start(start) {
			t.Fatal("expected only the first Start to succeed")
		}
		r.RecordAt(start.Add(expected.Time), expected)
		var recording Trace
		r.Stop(&recording)
		if events, err := recording.DecodeEvents(); err != nil || recording.IsTruncated || !slices.Equal(events, []Event{expected}) {
			t.Fatalf("got events %v, IsTruncated %t and error %v, expected %v", events, recording.IsTruncated, err, expected)
		}
	}
}

func TestRecorderEndsAtMaxEventBytes(t *testing.T) {
	var r Recorder
	r.Start(time.Now())
	for range MaxEventBytes / 16 {
		r.Record(Event{Number: 1 << 63, CheckoutID: 1 << 31})
	}
	if r.IsActive() || r.Start(time.Now()) {
		t.Error("a full recorder is active, or starts again before Stop")
	}
	var recording Trace
	if r.Stop(&recording); !recording.IsTruncated || len(recording.Events) > MaxEventBytes {
		t.Errorf("got %d bytes with IsTruncated %t", len(recording.Events), recording.IsTruncated)
	}
}

func TestNodesAndClientsSampleTheSameCheckouts(t *testing.T) {
	var r Recorder
	r.Start(time.Now())
	const expectedCount = 1000
	sampledCount := 0
	for i := range expectedCount * SamplePeriod {
		request := schema.Request{Operation: schema.Checkout, Owner: []byte("customer"), Key: []byte(strconv.Itoa(i))}
		id := SampleCheckout(request.Owner, request.Key)
		if nodeID := r.SampleRequest(request.Append(nil)); nodeID != id {
			t.Fatalf("key %d has the ID %d in a node, and %d in a client", i, nodeID, id)
		}
		if request.Operation = schema.GetOutcome; r.SampleRequest(request.Append(nil)) != 0 {
			t.Fatalf("the read of key %d is sampled", i)
		}
		if id != 0 {
			sampledCount++
		}
	}
	if sampledCount < expectedCount*9/10 || sampledCount > expectedCount*11/10 {
		t.Errorf("%d checkouts are sampled, expected about %d", sampledCount, expectedCount)
	}
}
