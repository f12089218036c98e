package participant

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestLeasesServeOnePatchOfEachSKUAtATime(t *testing.T) {
	var events []string
	now := time.Unix(1000, 0)
	table := leaseTable{
		serveRead: func(_ rpc.Caller, request *schema.Request) { events = append(events, string(request.Key)) },
		refuse:    func(rpc.Caller, schema.Code) { events = append(events, "refused") },
		bySKU:     map[string]*skuLease{},
	}
	newRequest := func(sku, key string) *schema.Request {
		return &schema.Request{Owner: []byte(sku), Key: []byte(key), Amount: int64(time.Second)}
	}
	requestLeases := func(sku string, keys ...string) {
		for _, key := range keys {
			table.addRequest(now, rpc.Caller{}, newRequest(sku, key))
		}
	}
	expectEvents := func(elapsed time.Duration, expected string) {
		t.Helper()
		now = now.Add(elapsed)
		table.advance(now)
		if actual := strings.Join(events, " "); actual != expected {
			t.Fatalf("got the events %q, expected %q", actual, expected)
		}
		events = nil
	}
	requestLeases("tent", "a", "b", "c", "b", "abandoned", "d")
	requestLeases("peg", "x")
	expectEvents(0, "a x")
	requestLeases("tent", "a")
	table.releaseLease(now, newRequest("tent", "b"))
	expectEvents(0, "a")
	table.releaseLease(now, newRequest("tent", "a"))
	expectEvents(0, "b")
	expectEvents(time.Second, "c")
	requestLeases("tent", "d")
	expectEvents(leaseWaiterLifetime, "refused d")
	expectEvents(time.Second, "")
	if len(table.bySKU)+len(table.leases) > 0 || !table.advance(now).IsZero() {
		t.Fatalf("the idle table has the leases %v", table.bySKU)
	}
	// A patch with its client's condition preempts only a first attempt.
	requestLease := func(key string, duration time.Duration) {
		request := newRequest("tent", key)
		request.Amount = int64(duration)
		table.addRequest(now, rpc.Caller{}, request)
	}
	requestLease("first", schema.MinLeaseDuration)
	expectEvents(0, "first")
	requestLease("retry", time.Second)
	requestLease("conditional", 0)
	requestLease("second", 0)
	table.releaseLease(now, newRequest("tent", "first"))
	expectEvents(0, "conditional")
	table.releaseLease(now, newRequest("tent", "conditional"))
	expectEvents(0, "retry")
	requestLease("third", 0)
	expectEvents(0, "")
	expectEvents(time.Second, "second")
	expectEvents(schema.MinLeaseDuration, "third")
	expectEvents(time.Second, "")
	for i := range maxLeaseWaiterCount + 1 {
		requestLeases("tent", fmt.Sprint(i))
	}
	expectEvents(0, "refused 0")
	table.refuseWaiters()
	expectEvents(0, strings.TrimSpace(strings.Repeat("refused ", maxLeaseWaiterCount-1)))
}

func TestLeaseReportsQueueTimeSinceFirstCopy(t *testing.T) {
	var queueTimes []time.Duration
	table := leaseTable{
		serveRead: func(_ rpc.Caller, request *schema.Request) {
			queueTimes = append(queueTimes, time.Duration(request.Amount))
		},
		bySKU: map[string]*skuLease{},
	}
	now := time.Unix(1000, 0)
	for _, key := range []string{"a", "b", "b", "b", "b"} {
		table.addRequest(now, rpc.Caller{}, &schema.Request{Owner: []byte("tent"), Key: []byte(key), Amount: int64(3 * time.Second / 2)})
		table.advance(now)
		now = now.Add(time.Second / 2)
	}
	if actual, expected := fmt.Sprint(queueTimes), "[0s 1s 0s]"; actual != expected {
		t.Errorf("got the queue times %s, expected %s", actual, expected)
	}
}

// A gateway takes the time outside the queue for a stall, and drops a patch that has conflicted.
func TestRepeatedReadDisplacesFirstAttemptFromFullQueue(t *testing.T) {
	var lastKey string
	refusedCount, now := 0, time.Unix(1000, 0)
	table := leaseTable{
		serveRead: func(_ rpc.Caller, request *schema.Request) { lastKey = string(request.Key) },
		refuse:    func(rpc.Caller, schema.Code) { refusedCount++ },
		bySKU:     map[string]*skuLease{},
	}
	newRequest := func(key string, duration time.Duration) *schema.Request {
		return &schema.Request{Owner: []byte("tent"), Key: []byte(key), Amount: int64(duration)}
	}
	for i := range maxLeaseWaiterCount {
		table.addRequest(now, rpc.Caller{}, newRequest(fmt.Sprint(i), schema.MinLeaseDuration))
	}
	table.addRequest(now, rpc.Caller{}, newRequest("repeated", time.Second))
	table.addRequest(now, rpc.Caller{}, newRequest("late", schema.MinLeaseDuration))
	for range maxLeaseWaiterCount {
		table.advance(now)
		table.releaseLease(now, newRequest(lastKey, 0))
	}
	if lastKey != "repeated" || refusedCount != 2 {
		t.Errorf("got the last lease %q and %d refusals, expected \"repeated\" and 2", lastKey, refusedCount)
	}
}
