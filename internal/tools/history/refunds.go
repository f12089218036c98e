package history

import (
	"cmp"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/client"
)

// checkRefunds checks that each refund's responses and events return its whole order, under one refund_id that no other has.
func (c *checker) checkRefunds() {
	idsByOrder, ordersByID := map[string]string{}, map[string]string{}
	for _, call := range c.history.Calls {
		for i, refund := range call.Refunds {
			orderID, hasRefund := call.Request.OrderID, refund.RefundID != "" || !call.IsReplayed // An earlier release's response has none.
			kind := WrongRow
			if call.Request.Operation == ListEvents {
				orderID, hasRefund, kind = call.Response.Items[i].OrderID, call.Response.Items[i].Status == client.StatusRefunded, WrongEventFeed
			}
			order := c.orders[orderID]
			if !hasRefund || order == nil || order.refund == nil { // Other checks report the latter two.
				continue
			}
			expected := client.Refund{RefundID: cmp.Or(idsByOrder[orderID], refund.RefundID), Amount: order.Request.getTotal(), Restock: order.refund.Request.Restock}
			for _, line := range order.Request.Lines {
				expected.Lines = append(expected.Lines, client.RefundLine{SKU: line.SKU, Quantity: line.Quantity})
			}
			if actual := formatRefund(refund); actual != formatRefund(expected) {
				c.addViolation(kind, "%v has the refund %s, expected %s", call, actual, formatRefund(expected))
			}
			if other, exists := ordersByID[refund.RefundID]; refund.RefundID == "" || exists && other != orderID {
				c.addViolation(kind, "the refund_id %q of order %s is empty, or is also that of order %s", refund.RefundID, orderID, other)
			}
			idsByOrder[orderID], ordersByID[refund.RefundID] = expected.RefundID, orderID
		}
	}
}

// formatRefund ignores the order of the lines.
func formatRefund(refund client.Refund) string {
	refund.Lines = slices.SortedFunc(slices.Values(refund.Lines), func(a, b client.RefundLine) int {
		return cmp.Or(cmp.Compare(a.SKU, b.SKU), cmp.Compare(a.Quantity, b.Quantity))
	})
	return fmt.Sprintf("%+v", refund)
}
