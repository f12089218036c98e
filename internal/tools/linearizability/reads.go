package linearizability

// RefundState is what an order or its charge shows of its refunds. Amount is ignored if IsRefunded is set.
type RefundState struct {
	IsRefunded bool
	Amount     int64
}

func (r RefundState) isCurrent(s *State, order *Write) bool {
	isRefunded := s.refundedOrders.contains(order)
	return r.IsRefunded == isRefunded && (isRefunded || r.Amount == order.Amount-s.getRemainingAmount(order))
}

// OrderList is all of a customer's orders, or their charges.
type OrderList struct {
	orders  writeSet
	refunds map[*Write]RefundState
}

// AddOrder adds a listed order, or a later event of it.
func (l *OrderList) AddOrder(order *Write, refunds RefundState) {
	l.orders.add(order)
	if l.refunds == nil {
		l.refunds = map[*Write]RefundState{}
	}
	l.refunds[order] = refunds
}

// IsCurrent is the Transition of a read that returned l.
func (l *OrderList) IsCurrent(s *State) bool {
	for order, refunds := range l.refunds {
		if !refunds.isCurrent(s, order) {
			return false
		}
	}
	return s.orders == l.orders
}

// NewOutcomeRead returns the transition of a read of a key's outcome.
func NewOutcomeRead(w *Write, isFound bool) Transition {
	return func(s *State) bool { return s.keys.contains(w) == isFound }
}

// NewOrderRead returns the transition of a read of an order or its charge.
func NewOrderRead(order *Write, isFound bool, refunds RefundState) Transition {
	return func(s *State) bool {
		return s.orders.contains(order) == isFound && refunds.isCurrent(s, order)
	}
}
