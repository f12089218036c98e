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
	table.releaseLease(now, newRequest("tent", "b"), schema.OK)
	expectEvents(0, "a")
	table.releaseLease(now, newRequest("tent", "a"), schema.OK)
	expectEvents(0, "b")
	expectEvents(time.Second, "c")
	requestLeases("tent", "d")
	expectEvents(leaseWaiterLifetime, "refused d")
	expectEvents(time.Second, "")
	if len(table.bySKU)+len(table.leases) > 0 || !table.advance(now).IsZero() {
		t.Fatalf("the idle table has the leases %v", table.bySKU)
	}
	// An outdated patch has one retry before the waiters, if that comes in time.
	requestLeases("tent", "outdated", "silent", "last")
	expectEvents(0, "outdated")
	table.releaseLease(now, newRequest("tent", "outdated"), schema.PreconditionFailed)
	expectEvents(0, "")
	requestLeases("tent", "silent", "retry")
	expectEvents(0, "retry")
	table.releaseLease(now, newRequest("tent", "retry"), schema.PreconditionFailed)
	expectEvents(0, "silent")
	table.releaseLease(now, newRequest("tent", "silent"), schema.PreconditionFailed)
	expectEvents(retryWindow, "last")
	expectEvents(time.Second, "")
	for i := range maxLeaseWaiterCount + 1 {
		requestLeases("tent", fmt.Sprint(i))
	}
	expectEvents(0, "refused 0")
	table.refuseWaiters()
	expectEvents(0, strings.TrimSpace(strings.Repeat("refused ", maxLeaseWaiterCount-1)))
}
