package audit

import "heathmoor.example/checkoutdb/client"

// getRefundedAmount also covers earlier releases, which have only whole refunds and no refunded_amount.
func getRefundedAmount(status client.Status, total, refundedAmount int64) int64 {
	if status == client.StatusRefunded && refundedAmount == 0 {
		return total
	}
	return refundedAmount
}

// visitUnits can visit a SKU several times.
func visitUnits(order *client.Order, visit func(sku string, sold, refunded int64)) {
	for _, line := range order.Lines {
		if order.Status == client.StatusRefunded {
			visit(line.SKU, line.Quantity, line.Quantity)
		} else {
			visit(line.SKU, line.Quantity, 0)
		}
	}
	for _, line := range order.RefundedLines {
		visit(line.SKU, 0, line.Quantity)
	}
}

// areRefundsValid reports whether the refunds are within the order, which is refunded exactly if they leave nothing.
func areRefundsValid(order *client.Order) bool {
	if order.RefundedAmount == 0 && len(order.RefundedLines) == 0 {
		return true
	}
	remainingUnits := map[string]int64{}
	visitUnits(order, func(sku string, sold, refunded int64) { remainingUnits[sku] += sold - refunded })
	isValid, isOpen := order.RefundedAmount >= 0 && order.RefundedAmount <= order.Total, order.RefundedAmount < order.Total
	for _, quantity := range remainingUnits {
		isValid, isOpen = isValid && quantity >= 0, isOpen || quantity > 0
	}
	return isValid && isOpen == (order.Status != client.StatusRefunded)
}
