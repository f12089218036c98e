package salvage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// getReturnedCart returns a checkout of what a refund returns.
func (w *write) getReturnedCart() *write {
	order := &w.order.request
	part := w.request.GetRefundedPart(&order.Cart)
	return &write{request: schema.Request{Owner: order.Owner, Cart: schema.Cart{Lines: part.Lines, Tax: part.Amount, Payment: order.Cart.Payment}}}
}

// computeRefundStatus returns the status of order after those of writes that refund it.
func computeRefundStatus(order *write, writes []*write) (status schema.RefundStatus) {
	for _, w := range writes {
		if w.order == order {
			progress, _ := status.ComputeProgress(&order.request.Cart, w.request.GetRefundedPart(&order.request.Cart))
			status = schema.NewRefundStatus(progress, 0)
		}
	}
	return status
}

// generatePart makes the last write of h, a refund, return the remainder of its order or a part of that.
func generatePart(random *rand.Rand, h *history, w *write) {
	cart, status := &w.order.request.Cart, computeRefundStatus(w.order, h.writes[:len(h.writes)-1])
	part := status.GetRemainder(cart)
	if part.Amount > 0 && random.IntN(3) > 0 {
		part.IsRequested, part.Amount, part.Lines = true, 1+random.Int64N(part.Amount), part.Lines[:random.IntN(len(part.Lines)+1)]
	}
	part.Progress, _ = status.ComputeProgress(cart, part)
	w.request.Refunded = part
}

// renumberRefund returns w as it must be stored if only the earlier writes precede it.
func renumberRefund(w *write, earlier []*write) *write {
	if w.request.Refunded == nil {
		return w
	}
	renumbered, part, status := *w, *w.request.Refunded, computeRefundStatus(w.order, earlier)
	part.Progress, _ = status.ComputeProgress(&w.order.request.Cart, &part)
	renumbered.request.Refunded = &part
	return &renumbered
}

func TestRecoveredRefundPrecedesLaterOnesOfItsOrderInFeed(t *testing.T) {
	shared := newShop()
	order := shared.sell("alice", "sale", "tent", 3)
	first, second := shared.fork(1), shared.fork(2)
	expected := []schema.AttemptID{order.attempt}
	for i, h := range []*history{first, second} {
		w := h.refund(order, string(rune('a'+i)), false)
		w.request.Refunded = &schema.RefundedPart{IsRequested: true, Amount: 1}
		w.request.Refunded.Progress, _ = new(schema.RefundStatus).ComputeProgress(&order.request.Cart, w.request.Refunded)
		expected = append(expected, w.attempt)
	}
	expected = append(expected, second.sell("alice", "later", "tent", 1).attempt)
	r := requireSalvage(t, second.dumpKinds(t, nil, layout.Order), first.dumpKinds(t, nil, layout.Inventory, layout.Payment))
	var actual []schema.AttemptID
	for _, item := range r.items[layout.Order][schema.EventSection] {
		entry, _ := schema.DecodeFeedEntry(item)
		actual = append(actual, entry.GetAttempt())
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the feed has the attempts %v, expected %v", actual, expected)
	}
}
