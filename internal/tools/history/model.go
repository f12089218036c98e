package history

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/client"
)

// This file is the sequential specification. A decline is an operation too, whose cause must be true at its
// linearization point.

// The state of an order.
const (
	absent    = '-'
	committed = 'c'
	refunded  = 'r'
)

// objectState is a customer or, without keys and orders, a SKU.
type objectState struct {
	exists   bool
	quantity int64
	// keys and orders have one byte for each of the customer's outcomes.
	keys, orders string
}

// transition applies an operation to a state, and reports whether the operation's result is possible there.
type transition func(s *objectState) bool

func replaceByte(text string, index int, value byte) string {
	return text[:index] + string(value) + text[index+1:]
}

func (c *checker) addWrite(o *outcome) {
	code, cause := o.Response.Code, o.Response.SKU
	if cause != "" && !slices.Contains(o.listRows(), cause) {
		c.addViolation(FalseDecline, "%v names a SKU that is not in the request", o)
	}
	for _, name := range o.listRows() {
		var apply transition
		switch {
		case name == o.Request.Owner && o.Request.Operation != Adjustment:
			apply = c.newCustomerTransition(o)
		case o.IsCommitted() || o.Request.Operation == Adjustment || (name == cause && code != client.PurchaseLimitExceeded):
			apply = c.newSKUTransition(o, name)
		default:
			continue
		}
		c.getObject(name).addOperation(o.earliest, o.latest, apply, o)
	}
}

// applyDelta applies a commit, or checks the reason for which the row declined it.
func (s *objectState) applyDelta(code client.Code, delta int64) bool {
	switch code {
	case "":
		s.quantity += delta
		return s.exists && s.quantity >= 0
	case client.UnknownAccount, client.UnknownSKU:
		return !s.exists
	case client.InsufficientFunds, client.OutOfStock:
		return s.exists && s.quantity+delta < 0
	}
	return false
}

func (c *checker) newSKUTransition(o *outcome, sku string) transition {
	delta := o.getDelta(sku)
	hasWrongPrice := slices.ContainsFunc(o.Request.Lines, func(line client.Line) bool { return line.SKU == sku && line.UnitPrice != c.skus[sku].Price })
	return func(s *objectState) bool {
		if o.Response.Code == client.PriceChanged {
			return s.exists && hasWrongPrice
		}
		return (!o.IsCommitted() || !hasWrongPrice) && s.applyDelta(o.Response.Code, delta)
	}
}

func (c *checker) newCustomerTransition(o *outcome) transition {
	customer, code, delta := c.getObject(o.Request.Owner), o.Response.Code, o.getDelta(o.Request.Owner)
	return func(s *objectState) bool {
		exceedsLimit := func(sku string) bool {
			limit := c.skus[sku].PurchaseLimit
			return limit != nil && customer.sumPurchases(s, sku)+o.Request.sumQuantity(sku) > *limit
		}
		s.keys = replaceByte(s.keys, o.index, committed)
		switch {
		case code == client.AuthorizationUsed:
			return customer.isAuthorizationUsed(s, &o.Request)
		case code == client.PurchaseLimitExceeded:
			return exceedsLimit(o.Response.SKU)
		case code == client.Cancelled || o.Response.SKU != "":
			return !o.IsCommitted()
		case code == client.AlreadyRefunded:
			return o.order != nil && s.orders[o.order.index] == refunded
		case o.Request.Operation == Refund:
			if s.orders[o.order.index] != committed {
				return false
			}
			s.orders = replaceByte(s.orders, o.order.index, refunded)
		case o.isOrder():
			if slices.ContainsFunc(o.Request.Lines, func(line client.Line) bool { return exceedsLimit(line.SKU) }) ||
				customer.isAuthorizationUsed(s, &o.Request) {
				return false
			}
			s.orders = replaceByte(s.orders, o.index, committed)
		case o.Request.Operation == Deposit:
			s.exists = true
		}
		if cmp.Or(o.order, o).Request.isCardPayment() {
			return o.IsCommitted() // No state of the account can cause a decline.
		}
		return s.applyDelta(code, delta)
	}
}

// isAuthorizationUsed reports whether an order of the customer, refunded or not, has the authorization of request.
func (customer *object) isAuthorizationUsed(s *objectState, request *Request) bool {
	return request.isCardPayment() && slices.ContainsFunc(customer.outcomes, func(o *outcome) bool {
		return s.orders[o.index] != absent && o.Request.Payment.Authorization == request.Payment.Authorization
	})
}

// sumPurchases returns the units of a SKU in the customer's unrefunded orders.
func (customer *object) sumPurchases(s *objectState, sku string) (quantity int64) {
	for i, o := range customer.outcomes {
		if s.orders[i] == committed {
			quantity += o.Request.sumQuantity(sku)
		}
	}
	return quantity
}

func getOrderState(item Item) byte {
	return map[client.Status]byte{"": absent, client.StatusCommitted: committed, client.StatusRefunded: refunded}[item.Status]
}

// newReadTransition returns nil for a call that is not a read of one object.
func (c *checker) newReadTransition(call *Call) transition {
	response, isFound := &call.Response, call.StatusCode == http.StatusOK
	switch operation := call.Request.Operation; {
	case operation == GetAccount || operation == GetSKU:
		return func(s *objectState) bool { return s.exists == isFound && s.quantity == response.Balance+response.Stock }
	case operation == GetAvailability:
		return func(s *objectState) bool {
			return s.exists == isFound && response.MinStock <= s.quantity && s.quantity <= response.MaxStock
		}
	case operation == GetOutcome:
		index := c.byKey[call.Request.getScopedKey()].index
		return func(s *objectState) bool { return (s.keys[index] == committed) == isFound }
	case (operation == GetOrder || operation == GetCharge) && c.orders[call.Request.OrderID] != nil:
		index, expected := c.orders[call.Request.OrderID].index, getOrderState(response.Item)
		return func(s *objectState) bool { return s.orders[index] == expected }
	case call.isCompleteList():
		expected := []byte(c.getObject(call.Request.Owner).formatAbsentOutcomes())
		for _, item := range response.Items {
			expected[c.orders[item.OrderID].index] = getOrderState(item)
		}
		return func(s *objectState) bool { return s.orders == string(expected) }
	}
	return nil
}

func (customer *object) formatAbsentOutcomes() string {
	return strings.Repeat(string(absent), len(customer.outcomes))
}
