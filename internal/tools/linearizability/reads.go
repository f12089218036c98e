package linearizability

// OrderList is all of a customer's orders, or their charges.
type OrderList struct{ orders, refundedOrders writeSet }

// AddOrder adds a listed order.
func (l *OrderList) AddOrder(order *Write, isRefunded bool) {
	l.orders.add(order)
	if isRefunded {
		l.refundedOrders.add(order)
	}
}

// IsCurrent is the Transition of a read that returned l.
func (l *OrderList) IsCurrent(s *State) bool { return s.OrderList == *l }

// NewOutcomeRead returns the transition of a read of a key's outcome.
func NewOutcomeRead(w *Write, isFound bool) Transition {
	return func(s *State) bool { return s.keys.contains(w) == isFound }
}

// NewOrderRead returns the transition of a read of an order or its charge.
func NewOrderRead(order *Write, isFound, isRefunded bool) Transition {
	return func(s *State) bool {
		return s.orders.contains(order) == isFound && s.refundedOrders.contains(order) == isRefunded
	}
}
