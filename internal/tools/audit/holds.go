package audit

import (
	"context"

	"heathmoor.example/checkoutdb/client"
)

// scanHolds passes addUnits each hold as a sale, and its end as a refund. A used hold's order takes the units again, so
// the stock adds up only if that order exists.
func (a *auditor) scanHolds(ctx context.Context, isFirst bool, addUnits func(sku string, sold, refunded int64)) (holdCount int64, err error) {
	return scanList(ctx, a.groups["order"], a.client.ListHolds, func(hold *client.Hold) {
		for _, line := range hold.Lines {
			if hold.Status == client.StatusActive {
				addUnits(line.SKU, line.Quantity, 0)
			} else {
				addUnits(line.SKU, line.Quantity, line.Quantity)
			}
		}
		if isFirst && ((hold.Status == client.StatusUsed) != (hold.OrderID != "") || !hold.ExpiresAt.After(hold.CreatedAt)) {
			a.addMismatch(InvalidRow, "hold %s has status %q, order_id %q, created_at %v and expires_at %v", hold.HoldID, hold.Status, hold.OrderID, hold.CreatedAt, hold.ExpiresAt)
		}
	})
}
