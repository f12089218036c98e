package linearizability

import (
	"slices"

	"heathmoor.example/checkoutdb/client"
)

func (s *State) getRemainingAmount(order *Write) int64 {
	return s.subtractRefunds(order, func(w *Write) int64 { return w.Amount })
}

func (s *State) getRemainingQuantity(order *Write, sku string) int64 {
	return s.subtractRefunds(order, func(w *Write) int64 { return w.sumQuantity(sku) })
}

func (s *State) subtractRefunds(order *Write, measure func(*Write) int64) int64 {
	remainder := measure(order)
	for _, refund := range order.refunds {
		if s.keys.contains(refund) {
			remainder -= measure(refund)
		}
	}
	return remainder
}

// applyRefund requires that s.keys lacks w.
func applyRefund(s *State, w *Write) bool {
	order := w.Order
	if s.refundedOrders.contains(order) || !s.orders.contains(order) {
		return s.orders.contains(order) && w.Code == client.AlreadyRefunded
	}
	remainingAmount := s.getRemainingAmount(order) - w.Amount
	isExceeded, isClosing := remainingAmount < 0, remainingAmount == 0
	for _, line := range slices.Concat(order.Lines, w.Lines) {
		remainingQuantity := s.getRemainingQuantity(order, line.SKU) - w.sumQuantity(line.SKU)
		isExceeded, isClosing = isExceeded || remainingQuantity < 0, isClosing && remainingQuantity == 0
	}
	switch {
	case isExceeded:
		return w.IsPartial && w.Code == client.RefundExceedsOrder
	case !isClosing && !w.IsPartial:
		return false
	case isClosing && w.isCommitted():
		s.refundedOrders.add(order)
	}
	return s.changeBalance(w.Code, order, w.Amount)
}
