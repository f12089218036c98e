package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The seed is the only one of the first 3,000 that fails. A change of any message can move the bug to another seed.
func TestRareFailoverIsSlowAsExpected(t *testing.T) {
	const seed = 2131
	f := newFailover(seed, newDefaultPlacement(t))
	switch err := f.runProtected(f.run).Err; {
	case err == nil:
		t.Logf("the bug did not show with seed %d; search with TestFailoverKeepsLatency -failover-seed-count 3000", seed)
	case strings.Contains(err.Error(), "slow answer") && strings.Contains(err.Error(), "(cut-input"):
		t.Logf("expected failure: %v", err)
	default:
		t.Errorf("seed %d failed %v, expected a slow answer after a cut input", seed, err)
	}
}

// With a linkDelay of 4 ms, every buyer gets an answer.
func TestSlowRefundsKeepSKUContendedAsExpected(t *testing.T) {
	const orderGroupCount, refundCount = 16, 400
	runScriptOnGroups(t, 2, [3]int{orderGroupCount, 1, 1}, func(base *scenario) {
		s := newSale(base)
		sku := s.createFreeSKU(s.findName("part", orderGroupCount), refundCount, schema.NoPurchaseLimit)
		var orders, refunds []*request
		for i := range refundCount {
			orders = append(orders, s.submit(s.newCart(fmt.Append(nil, i), sku), cartInterval))
		}
		s.runFor(time.Second)
		s.linkDelay = 100 * time.Millisecond
		s.runFor(10 * time.Second)
		for i, order := range orders {
			record := s.awaitOutcome(order, schema.OK)
			refund := schema.Request{Operation: schema.Refund, Owner: order.Owner, Key: []byte("refund"), Order: record.GetOrderID(), Restock: true}
			refunds = append(refunds, s.submit(s.newOwnedRequest(layout.Order, refund), 0))
			for buyer := range 2 {
				s.submit(s.newCart(fmt.Append(nil, "buyer", i, buyer), sku), 15*time.Millisecond)
			}
		}
		s.runFor(gateway.DefaultTimeout)
		for _, refund := range refunds {
			s.awaitOutcome(refund, schema.OK)
		}
		if s.answeredCount == s.sentCount {
			t.Log("the bug did not show; remove the test if it is fixed")
		} else {
			t.Logf("expected failure: %d of %d buyers got no answer, although every refund did", s.sentCount-s.answeredCount, 2*refundCount)
		}
	})
}
