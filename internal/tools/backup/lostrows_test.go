package backup

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestRefundIsIdentifiedByItsOrder(t *testing.T) {
	hashRefund := func(orderSequence, refundSequence uint64) uint64 {
		refund := schema.RefundRow{Order: schema.OrderID{Attempt: schema.AttemptID{Sequence: orderSequence}}, Attempt: schema.AttemptID{Sequence: refundSequence}}
		return hashRowKey(schema.RefundSection, refund.Append(nil))
	}
	if first, repeated, other := hashRefund(1, 3), hashRefund(1, 4), hashRefund(2, 3); first != repeated || first == other {
		t.Errorf("two refunds of one order have the hashes %x and %x, and that of another order has %x", first, repeated, other)
	}
}
