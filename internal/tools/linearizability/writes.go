package linearizability

import (
	"slices"

	"heathmoor.example/checkoutdb/client"
)

const maxAmount = 1<<53 - 1

// Row is an account or a SKU. Quantity is the balance or the stock.
type Row struct {
	Exists, OnSale                                       bool
	Quantity, Price, PurchaseLimit, Supplied, WrittenOff int64
	Sale                                                 Sale
}

// State is that of a customer or, using only Row, of a SKU.
type State struct {
	Row
	// keys has the writes whose outcomes are stored.
	keys writeSet
	// refundedOrders are those of which nothing remains.
	orders, refundedOrders writeSet
	endedHolds             writeSet
}

// writeSet is a comparable bit set of one customer's writes.
type writeSet struct{ bits string }

func (s *writeSet) add(w *Write) {
	bits := make([]byte, max(len(s.bits), w.index/8+1))
	copy(bits, s.bits)
	bits[w.index/8] |= 1 << (w.index % 8)
	s.bits = string(bits)
}

func (s *writeSet) contains(w *Write) bool {
	return w.index/8 < len(s.bits) && s.bits[w.index/8]&(1<<(w.index%8)) != 0
}

// Operation is the kind of a keyed write.
type Operation int

// A cancelled checkout or hold is a Cancel, and an expiry is a Release.
const (
	Checkout Operation = iota
	Cancel
	Refund
	Deposit
	Withdrawal
	Adjustment
	Hold
	Release
)

// LimitRange has the extremes of the purchase limits that a SKU can have had during a request. The limit and the orders
// that it counts belong to different objects.
type LimitRange struct{ Lowest, Highest int64 }

// Write is a keyed write with its outcome. A decline is an operation too, whose cause must be true at its linearization point.
type Write struct {
	Operation Operation
	// Amount is the total of a checkout, the delta of an adjustment, or the amount of a deposit or withdrawal.
	// For a refund, Amount and Lines are what it names if IsPartial is set, and otherwise what it has returned.
	Amount        int64
	Lines         []client.Line
	Authorization string
	// Limits has a checkout's SKUs that can have had a purchase limit.
	Limits map[string]LimitRange
	// Sales has, for SKUs of a cart, each sale that they can have had during the request.
	Sales     map[string][]Sale
	CreatedAt TimeRange
	// ExpiresAt belongs to a hold. HasHoldID marks a checkout or a release that names one, which is Hold if it is the customer's.
	ExpiresAt int64
	HasHoldID bool
	Hold      *Write
	// FullSKUs are those whose units a release has written off. It found their stock full at some earlier moment.
	FullSKUs []string
	// Order, Restock and IsPartial belong to a refund.
	Order              *Write
	Restock, IsPartial bool
	// Code is empty for a commit. CauseSKU is the SKU that a decline names.
	Code     client.Code
	CauseSKU string

	index int
	// refunds has the committed ones of an order.
	refunds []*Write
}

// AddKey gives w its position in the write sets of o, which is its customer.
func (o *Object) AddKey(w *Write) {
	w.index = len(o.writes)
	o.writes = append(o.writes, w)
}

func (w *Write) isCommitted() bool { return w.Code == "" }

// sumQuantity returns the units of a SKU in a checkout or a refund.
func (w *Write) sumQuantity(sku string) (quantity int64) {
	for _, line := range w.Lines {
		if line.SKU == sku {
			quantity += line.Quantity
		}
	}
	return quantity
}

// changeQuantity applies a commit's delta, or checks the reason for which the row declined it.
func (r *Row) changeQuantity(code client.Code, delta int64) bool {
	switch code {
	case "":
		r.Quantity += delta
		return r.Exists && r.Quantity >= 0 && r.Quantity <= maxAmount
	case client.UnknownAccount, client.UnknownSKU:
		return !r.Exists
	case client.InsufficientFunds, client.OutOfStock:
		return r.Exists && r.Quantity+delta < 0
	case client.LimitExceeded:
		return r.Quantity+delta > maxAmount
	}
	return false
}

func (r *Row) changeSupply(code client.Code, delta int64) bool {
	if code == "" {
		r.Supplied = (r.Supplied + delta) & maxAmount
	}
	return r.changeQuantity(code, delta)
}

// NewSKUTransition returns the effect of w on a SKU that it changed, or that declined it. A hold's checkout has none.
func NewSKUTransition(w *Write, sku string) Transition {
	quantity := w.sumQuantity(sku)
	return func(s *State) bool {
		switch {
		case w.Operation == Adjustment:
			return s.changeSupply(w.Code, w.Amount)
		case w.Operation == Refund && w.Restock, w.Operation == Release && !slices.Contains(w.FullSKUs, sku):
			return s.changeQuantity(w.Code, quantity)
		case w.Operation == Refund, w.Operation == Release:
			s.WrittenOff = (s.WrittenOff + quantity) & maxAmount
			return s.changeQuantity(w.Code, 0)
		}
		if w.Code == client.NotOnSale || w.Code == client.PriceChanged {
			return s.isOfferConsistent(w, sku)
		}
		return (!w.isCommitted() || s.isOfferConsistent(w, sku)) && s.changeQuantity(w.Code, -quantity)
	}
}

// NewCustomerTransition returns the effect of w on o, which is its customer.
func (o *Object) NewCustomerTransition(w *Write) Transition {
	if w.Operation == Refund && w.isCommitted() {
		w.Order.refunds = append(w.Order.refunds, w)
	}
	return func(s *State) bool {
		defer s.keys.add(w)
		switch {
		case w.Operation == Cancel:
			return w.Code == client.Cancelled
		case w.Code == client.PurchaseLimitExceeded:
			return !w.HasHoldID && o.exceedsLimit(s, w)
		case w.Code == client.AuthorizationUsed:
			return o.isAuthorizationUsed(s, w)
		case w.CauseSKU != "":
			return !w.isCommitted() && !w.HasHoldID
		case w.Operation == Deposit:
			s.Exists = true
			return s.changeSupply(w.Code, w.Amount)
		case w.Operation == Withdrawal:
			return s.changeSupply(w.Code, -w.Amount)
		case w.Operation == Hold:
			return o.applyHold(s, w)
		case w.Operation == Release || w.isHoldDecline():
			return w.HasHoldID && endHold(s, w)
		case w.Operation == Checkout:
			return o.applyCheckout(s, w)
		}
		return applyRefund(s, w)
	}
}

func (o *Object) applyCheckout(s *State, w *Write) bool {
	if w.HasHoldID && !endHold(s, w) {
		return false
	}
	if w.isCommitted() {
		if !w.HasHoldID && !o.isWithinLimits(s, w) || o.isAuthorizationUsed(s, w) {
			return false
		}
		s.orders.add(w)
	}
	return s.changeBalance(w.Code, w, -w.Amount)
}

// changeBalance is changeQuantity for the payment of a checkout. A card neither changes the account nor depends on it.
func (s *State) changeBalance(code client.Code, checkout *Write, delta int64) bool {
	if checkout.Authorization != "" {
		return code == ""
	}
	return s.changeQuantity(code, delta)
}

// isAuthorizationUsed reports whether an order of the customer, refunded or not, has the authorization of a checkout.
func (o *Object) isAuthorizationUsed(s *State, checkout *Write) bool {
	return checkout.Authorization != "" &&
		slices.ContainsFunc(o.writes, func(w *Write) bool { return s.orders.contains(w) && w.Authorization == checkout.Authorization })
}
