package sim

import (
	"bytes"
	"math"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

// This file translates writes into operations of the sequential specification.

func (r *ClientRequest) getReturnTime() int64 {
	if r.Answer == nil {
		return never
	}
	return r.Answer.returnTime
}

// addUnkeyedWrite adds a creation or a patch. One without an answer can take effect at any later time.
func (c *checker) addUnkeyedWrite(r *ClientRequest) {
	if r.firstCallTime == 0 {
		return
	}
	if r.Operation == schema.PatchSKU {
		c.getObject(layout.Inventory, r.Owner).AddOperation(r.firstCallTime, r.getReturnTime(), newPatchTransition(r), r)
	}
	kind := layout.Inventory
	if r.Operation == schema.CreateAccounts {
		kind = layout.Payment
	}
	for _, row := range r.Rows {
		// A repeated creation counts its own rows as existing, so only a full count says something about each row.
		reader := codec.NewReader(r.Answer.Response.Body)
		mustBeAbsent := reader.ReadUint() == uint64(len(r.Rows))
		row.Supplied = row.Quantity
		c.getObject(kind, row.Name).AddOperation(r.firstCallTime, r.getReturnTime(), func(s *linearizability.State) bool {
			if s.Exists {
				return !mustBeAbsent
			}
			s.Row = newRowState(row)
			return true
		}, r, mustBeAbsent)
	}
}

func newPatchTransition(r *ClientRequest) linearizability.Transition {
	var expected linearizability.Row
	if r.Answer != nil {
		expected = DecodeRowState(r.Answer.Response)
	}
	return func(s *linearizability.State) bool {
		if s.Exists && r.Patch.HasPrice {
			s.Price = r.Patch.Price
		}
		if s.Exists && r.Patch.HasPurchaseLimit {
			s.PurchaseLimit = r.Patch.PurchaseLimit
		}
		if s.Exists && r.Patch.HasOnSale {
			s.OnSale = r.Patch.OnSale
		}
		if s.Exists && r.Patch.HasSale {
			s.Sale = newSaleState(r.Patch.Sale)
		}
		return r.Answer == nil || s.Row == expected
	}
}

func (c *checker) addKeyedWrite(o *outcome) {
	if o.callTime >= o.returnTime {
		Failf("wrong answer: %v was visible before any client sent that request", o)
	}
	if o.request.Operation != schema.Adjustment {
		customer := c.getObject(layout.Payment, o.request.Owner)
		if o.order == nil && !o.write.HasHoldID {
			o.write.Limits, o.write.Sales = c.findLimits(o), c.findSales(o)
			c.checkSaleTime(o)
		}
		customer.AddOperation(o.callTime, o.returnTime, customer.NewCustomerTransition(&o.write), o)
	}
	isExplained := len(o.SKU) == 0 && (o.request.Operation != schema.Adjustment || o.Code == schema.OK)
	for _, sku := range o.listSKUs() {
		isCause := bytes.Equal(sku, o.SKU)
		isExplained = isExplained || isCause
		changesStock := o.Code == schema.OK && (o.request.Operation != schema.Checkout || !o.write.HasHoldID)
		if changesStock || (isCause && o.Code != schema.PurchaseLimitExceeded) {
			c.getObject(layout.Inventory, sku).AddOperation(o.callTime, o.returnTime, linearizability.NewSKUTransition(&o.write, string(sku)), o)
		}
	}
	if !isExplained {
		Failf("false decline: %v does not name one of its SKUs", o)
	}
}

var writeOperations = map[schema.Operation]linearizability.Operation{
	schema.Checkout: linearizability.Checkout, schema.Cancel: linearizability.Cancel, schema.Refund: linearizability.Refund,
	schema.Deposit: linearizability.Deposit, schema.Withdrawal: linearizability.Withdrawal, schema.Adjustment: linearizability.Adjustment,
	schema.Hold: linearizability.Hold, schema.ReleaseHold: linearizability.Release,
}

func (o *outcome) describeWrite() linearizability.Write {
	r := o.request
	w := linearizability.Write{
		Operation: writeOperations[r.Operation], Amount: r.Amount, Authorization: string(r.Cart.Payment.Authorization),
		Restock: r.Restock, CauseSKU: string(o.SKU), HasHoldID: r.Cart.Hold != nil,
		CreatedAt: linearizability.TimeRange{Earliest: o.CreatedAt, Latest: o.CreatedAt},
	}
	if r.Operation == schema.Hold {
		w.ExpiresAt = o.CreatedAt + 1000*r.Amount
	}
	for _, sku := range r.Names {
		w.FullSKUs = append(w.FullSKUs, string(sku))
	}
	if r.Operation == schema.Checkout {
		w.Amount = r.Cart.GetTotal()
	}
	if o.Code != schema.OK {
		w.Code = client.Code(o.Code.String())
	}
	for _, line := range r.Cart.Lines {
		w.Lines = append(w.Lines, client.Line{SKU: string(line.SKU), Quantity: line.Quantity, UnitPrice: line.UnitPrice})
	}
	return w
}

func (c *checker) findLimits(o *outcome) map[string]linearizability.LimitRange {
	limits := map[string]linearizability.LimitRange{}
	for _, line := range o.request.Cart.Lines {
		if lowest, highest := c.findLimitRange(line.SKU, o); lowest != math.MaxInt64 {
			limits[string(line.SKU)] = linearizability.LimitRange{Lowest: lowest, Highest: highest}
		}
	}
	return limits
}

// findLimitRange returns the extremes of the limits that a SKU can have had during o.
func (c *checker) findLimitRange(sku []byte, o *outcome) (lowest, highest int64) {
	lowest = math.MaxInt64
	for _, r := range c.listAttributeWrites(sku, o, func(patch *schema.Patch) bool { return patch.HasPurchaseLimit }) {
		limit := r.Patch.PurchaseLimit
		if r.Operation == schema.CreateSKUs {
			limit = r.Rows[0].PurchaseLimit
		}
		if limit == schema.NoPurchaseLimit {
			limit = math.MaxInt64
		}
		lowest, highest = min(lowest, limit), max(highest, limit)
	}
	return lowest, highest
}
