package purchaselimit

import (
	"fmt"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase/twophasetest"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// deferringHost keeps the last read for the test to run, and counts its scans and its reads of orders.
type deferringHost struct {
	*fixture
	state.Reader
	read                  func(state.Reader)
	done                  func(bool)
	scanCount, orderCount int
	onOrderRead           func()
}

func (h *deferringHost) StartRead(read func(state.Reader), done func(bool)) {
	h.read, h.done = read, done
}

func (h *deferringHost) Get(table state.Table, key []byte) ([]byte, bool) {
	if table == state.Outcomes {
		h.orderCount++
		h.onOrderRead()
	}
	return h.Reader.Get(table, key)
}

func (h *deferringHost) ScanHash(table state.Table, start []byte, visit func([]byte) bool) {
	if table == state.CustomerIndex {
		h.scanCount++
	}
	h.Reader.ScanHash(table, start, visit)
}

const storedOrderCount = 500

// startLargeCount checks a cart with 100 limits, of which only the last is exceeded, and only by the last stored order.
func startLargeCount(cart *Cart) (*deferringHost, *Check) {
	f := newFixture(storedOrderCount)
	h := &deferringHost{fixture: f, Reader: f.store, onOrderRead: func() {}}
	f.counter = NewCounter(f.Manager, h, twophasetest.Hasher)
	var limits []byte
	for i := range 99 {
		limits = commit.AppendPurchaseLimit(limits, fmt.Append(nil, "other", i), 0)
	}
	check := f.startAttempt(cart)
	f.counter.ObserveVote(check, &commit.Vote{Verdict: commit.Yes, Detail: append(limits, encodeLimit(storedOrderCount-1)...)})
	f.counter.CheckCommit(f.Now, check)
	return h, check
}

func TestAllLimitsOfCartShareOneScan(t *testing.T) {
	h, check := startLargeCount(new(Cart))
	h.read(h)
	h.done(true)
	if a := check.attempt; a.Code != schema.PurchaseLimitExceeded || string(a.SKU) != "b" || h.scanCount != 1 || h.orderCount != storedOrderCount {
		t.Errorf("the code is %v for the SKU %q after %d scans and %d reads of orders, expected 1 and %d", a.Code, a.SKU, h.scanCount, h.orderCount, storedOrderCount)
	}
}

func TestCancelledCountStopsReading(t *testing.T) {
	const expectedCount = 10
	cart := new(Cart)
	h, check := startLargeCount(cart)
	h.onOrderRead = func() {
		if h.orderCount == expectedCount {
			h.counter.CancelCount(cart, check.attempt.Plan.Owner)
		}
	}
	if h.read(h); h.orderCount != expectedCount {
		t.Errorf("the count has read %d orders, expected the %d before its cancellation", h.orderCount, expectedCount)
	}
}
