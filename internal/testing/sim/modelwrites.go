package sim

import (
	"bytes"
	"math"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// This file is the sequential specification of writes. A decline is an operation too, whose cause must be true
// at its linearization point.

func (r *request) getReturnTime() int64 {
	if r.answer == nil {
		return never
	}
	return r.answer.returnTime
}

// addUnkeyedWrite adds a creation or a patch. One without an answer can take effect at any later time.
func (c *checker) addUnkeyedWrite(r *request) {
	if r.firstCallTime == 0 {
		return
	}
	if r.Operation == schema.PatchSKU {
		c.getObject(layout.Inventory, r.Owner).addOperation(r.firstCallTime, r.getReturnTime(), newPatchTransition(r), r)
	}
	kind := layout.Inventory
	if r.Operation == schema.CreateAccounts {
		kind = layout.Payment
	}
	for _, row := range r.Rows {
		// A repeated creation counts its own rows as existing, so only a full count says something about each row.
		reader := codec.NewReader(r.answer.response.Body)
		mustBeAbsent := reader.ReadUint() == uint64(len(r.Rows))
		row.Supplied = row.Quantity
		c.getObject(kind, row.Name).addOperation(r.firstCallTime, r.getReturnTime(), func(s *objectState) bool {
			if s.exists {
				return !mustBeAbsent
			}
			s.rowState = newRowState(row)
			return true
		}, r, mustBeAbsent)
	}
}

func newPatchTransition(r *request) transition {
	var expected rowState
	if r.answer != nil {
		expected = decodeRowState(r.answer.response)
	}
	return func(s *objectState) bool {
		if s.exists && r.Patch.HasPrice {
			s.price = r.Patch.Price
		}
		if s.exists && r.Patch.HasPurchaseLimit {
			s.purchaseLimit = r.Patch.PurchaseLimit
		}
		if s.exists && r.Patch.HasOnSale {
			s.onSale = r.Patch.OnSale
		}
		return r.answer == nil || s.rowState == expected
	}
}

func (c *checker) addKeyedWrite(o *outcome) {
	if o.callTime >= o.returnTime {
		failf("wrong answer: %v was visible before any client sent that request", o)
	}
	if o.request.Operation != schema.Adjustment {
		customer := c.getObject(layout.Payment, o.request.Owner)
		customer.addOperation(o.callTime, o.returnTime, c.newCustomerTransition(customer, o), o)
	}
	isExplained := len(o.SKU) == 0 && (o.request.Operation != schema.Adjustment || o.Code == schema.OK)
	for _, sku := range o.listSKUs() {
		isCause := bytes.Equal(sku, o.SKU)
		if isExplained = isExplained || isCause; o.Code == schema.OK || (isCause && o.Code != schema.PurchaseLimitExceeded) {
			c.getObject(layout.Inventory, sku).addOperation(o.callTime, o.returnTime, newSKUTransition(sku, o), o)
		}
	}
	if !isExplained {
		failf("false decline: %v does not name one of its SKUs", o)
	}
}

// changeQuantity applies a commit's delta, or checks the reason for which a row declined it.
func (s *rowState) changeQuantity(code schema.Code, delta int64, isSupply bool) bool {
	switch code {
	case schema.OK:
		if s.quantity += delta; isSupply {
			s.supplied = (s.supplied + delta) & schema.MaxAmount
		}
		return s.exists && s.quantity >= 0 && s.quantity <= schema.MaxAmount
	case schema.UnknownAccount, schema.UnknownSKU:
		return !s.exists
	case schema.InsufficientFunds, schema.OutOfStock:
		return s.exists && s.quantity+delta < 0
	case schema.LimitExceeded:
		return s.quantity+delta > schema.MaxAmount
	}
	return false
}

func newSKUTransition(sku []byte, o *outcome) transition {
	quantity := o.sumQuantity(sku)
	return func(s *objectState) bool {
		switch {
		case o.request.Operation == schema.Adjustment:
			return s.changeQuantity(o.Code, o.request.Amount, true)
		case o.request.Operation == schema.Refund && o.request.Restock:
			return s.changeQuantity(o.Code, quantity, false)
		case o.request.Operation == schema.Refund:
			s.writtenOff = (s.writtenOff + quantity) & schema.MaxAmount
			return s.changeQuantity(o.Code, 0, false)
		}
		hasWrongPrice := slices.ContainsFunc(o.request.Cart.Lines, func(line schema.Line) bool { return bytes.Equal(line.SKU, sku) && line.UnitPrice != s.price })
		switch o.Code {
		case schema.NotOnSale:
			return s.exists && !s.onSale
		case schema.PriceChanged:
			return s.exists && hasWrongPrice
		}
		return (o.Code != schema.OK || (s.onSale && !hasWrongPrice)) && s.changeQuantity(o.Code, -quantity, false)
	}
}

func (c *checker) newCustomerTransition(customer *object, o *outcome) transition {
	r, isWithinLimits := o.request, c.newLimitCheck(customer, o)
	return func(s *objectState) bool {
		switch s.keys.add(o); {
		case r.Operation == schema.Cancel:
			return o.Code == schema.Cancelled
		case r.Operation == schema.Checkout && !isWithinLimits(s):
			return false
		case len(o.SKU) > 0:
			return o.Code != schema.OK
		case r.Operation == schema.Deposit:
			s.exists = true
			return s.changeQuantity(o.Code, r.Amount, true)
		case r.Operation == schema.Withdrawal:
			return s.changeQuantity(o.Code, -r.Amount, true)
		case r.Cart.Payment.IsCard():
			return s.payByCard(customer, o)
		case r.Operation == schema.Checkout:
			if o.Code == schema.OK {
				s.orders.add(o)
			}
			return s.changeQuantity(o.Code, -r.Cart.GetTotal(), false)
		case o.Code == schema.AlreadyRefunded:
			return s.refundedOrders.contains(o.order)
		case o.Code == schema.OK:
			s.refundedOrders.add(o.order)
		}
		if o.getCart().Payment.IsCard() {
			return s.orders.contains(o.order) && o.Code == schema.OK
		}
		return s.orders.contains(o.order) && s.changeQuantity(o.Code, o.getCart().GetTotal(), false)
	}
}

func (s *objectState) payByCard(customer *object, o *outcome) bool {
	isUsed := slices.ContainsFunc(customer.outcomes, func(earlier *outcome) bool {
		return s.orders.contains(earlier) && bytes.Equal(earlier.getCart().Payment.Authorization, o.getCart().Payment.Authorization)
	})
	if isUsed {
		return o.Code == schema.AuthorizationUsed
	}
	s.orders.add(o)
	return o.Code == schema.OK
}

// newLimitCheck returns whether an outcome agrees with the customer's earlier orders, for a purchase limit that
// the SKU can have had during the request. The limit and the orders belong to different objects.
func (c *checker) newLimitCheck(customer *object, o *outcome) transition {
	var skus [][]byte
	switch o.Code {
	case schema.OK:
		skus = o.listSKUs()
	case schema.PurchaseLimitExceeded:
		skus = [][]byte{o.SKU}
	}
	lowest, highest := make([]int64, len(skus)), make([]int64, len(skus))
	for i, sku := range skus {
		lowest[i], highest[i] = c.findLimitRange(sku, o)
	}
	return func(s *objectState) bool {
		for i, sku := range skus {
			if lowest[i] == math.MaxInt64 && o.Code == schema.OK {
				continue
			}
			count := o.sumQuantity(sku)
			for _, earlier := range customer.outcomes {
				if s.orders.contains(earlier) && !s.refundedOrders.contains(earlier) {
					count += earlier.sumQuantity(sku)
				}
			}
			if (o.Code == schema.OK && count > highest[i]) || (o.Code != schema.OK && count <= lowest[i]) {
				return false
			}
		}
		return true
	}
}

// findLimitRange returns the extremes of the limits that were set before o returned and not surely replaced before its call.
func (c *checker) findLimitRange(sku []byte, o *outcome) (lowest, highest int64) {
	isLimitPatch := func(r *request) bool { return r.Patch.HasPurchaseLimit && bytes.Equal(r.Owner, sku) }
	var replacedBefore int64
	for _, r := range c.history.requests {
		if isLimitPatch(r) && r.getReturnTime() < o.callTime && r.answer.response.Code == schema.OK {
			replacedBefore = max(replacedBefore, r.firstCallTime)
		}
	}
	lowest = math.MaxInt64
	for _, r := range c.history.requests {
		limit := r.Patch.PurchaseLimit
		isCreation := r.Operation == schema.CreateSKUs && bytes.Equal(r.Rows[0].Name, sku)
		if isCreation {
			limit = r.Rows[0].PurchaseLimit
		}
		if limit == schema.NoPurchaseLimit {
			limit = math.MaxInt64
		}
		if (isCreation || isLimitPatch(r)) && r.firstCallTime < o.returnTime && r.getReturnTime() > replacedBefore {
			lowest, highest = min(lowest, limit), max(highest, limit)
		}
	}
	return lowest, highest
}
