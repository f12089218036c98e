package coordinator

import (
	"fmt"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestRefundCountsItsCopyForEachLine(t *testing.T) {
	checkout := schema.Request{Operation: schema.Checkout}
	for i := range 100 {
		checkout.Cart.Lines = append(checkout.Cart.Lines, schema.Line{SKU: fmt.Appendf(nil, "%0120d", i), Quantity: 1})
	}
	record := schema.Record{Request: checkout.Append(nil)}
	subject := schema.AppendOrderView(nil, schema.RefundStatus{}, record.Append(nil))
	full := schema.Request{Operation: schema.Refund}
	partial := schema.Request{Operation: schema.Refund, Refunded: &schema.RefundedPart{Lines: checkout.Cart.Lines[:1]}}
	fullWork, partialWork := measureSubjectWork(&full, full.Append(nil), subject), measureSubjectWork(&partial, partial.Append(nil), subject)
	if int(partialWork) < len(record.Request) || fullWork < 5*partialWork {
		t.Errorf("an order of %d bytes has the work %d for one line and %d for all", len(record.Request), partialWork, fullWork)
	}
}
