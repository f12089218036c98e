package render

import (
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Consumers and card processors store these IDs, so they must never change. The first two refunds stand for
// remainders that a salvage has kept without an earlier refund.
func TestEventIDsOfOneOrdersRefunds(t *testing.T) {
	cart := &schema.Cart{Lines: []schema.Line{{SKU: []byte("a"), Quantity: 1, UnitPrice: 10}}}
	var status schema.RefundStatus
	var suffixes []string
	for _, part := range []*schema.RefundedPart{{Amount: 1}, {Amount: 1}, {Amount: 1, IsRequested: true}, {Amount: 7, Lines: cart.Lines}} {
		part.Progress, _ = status.ComputeProgress(cart, part)
		status = schema.NewRefundStatus(part.Progress, 0)
		suffixes = append(suffixes, string(appendRefundEventSuffix(nil, &schema.Request{Key: []byte("key"), Refunded: part})))
	}
	if expected := []string{"-refunded", "-refunded-1", "-refunded-2775f46cfebd86fcaf602b0c", "-refunded-2"}; !slices.Equal(suffixes, expected) || !status.IsRefunded {
		t.Errorf("the suffixes are %q and the status is %+v, expected %q and a closed order", suffixes, status, expected)
	}
}
