package linearizability

import (
	"math"
	"slices"

	"heathmoor.example/checkoutdb/client"
)

// Sale applies from StartsAt to before EndsAt, in Unix milliseconds, so the zero value never does. Without a limit, its
// PurchaseLimit is negative.
type Sale struct{ StartsAt, EndsAt, Price, PurchaseLimit int64 }

var allTime = Sale{StartsAt: math.MinInt64, EndsAt: math.MaxInt64}

// TimeRange contains a write's created_at. Its bounds are inclusive, and equal for every commit.
type TimeRange struct{ Earliest, Latest int64 }

// UnknownTime is that of a decline's response, which has no created_at.
var UnknownTime = TimeRange{0, math.MaxInt64}

func (s Sale) mayApply(t TimeRange) bool { return s.StartsAt <= t.Latest && t.Earliest < s.EndsAt }

func (s Sale) mustApply(t TimeRange) bool { return s.StartsAt <= t.Earliest && t.Latest < s.EndsAt }

// isOfferConsistent reports whether a SKU's price and on_sale, with or without its sale, allow the outcome of a cart.
func (r *Row) isOfferConsistent(w *Write, sku string) bool {
	allows := func(price int64, isOnSale bool) bool {
		hasWrongPrice := slices.ContainsFunc(w.Lines, func(line client.Line) bool { return line.SKU == sku && line.UnitPrice != price })
		switch w.Code {
		case client.NotOnSale:
			return !isOnSale
		case client.PriceChanged:
			return hasWrongPrice
		}
		return isOnSale && !hasWrongPrice
	}
	return r.Exists && (r.Sale.mayApply(w.CreatedAt) && allows(r.Sale.Price, true) || !r.Sale.mustApply(w.CreatedAt) && allows(r.Price, r.OnSale))
}

// isWithinLimits takes a committed cart.
func (o *Object) isWithinLimits(s *State, w *Write) bool {
	for sku, limits := range w.Limits {
		if o.sumPurchases(s, w, sku, allTime) > limits.Highest {
			return false
		}
	}
	for sku, sales := range w.Sales {
		if !slices.ContainsFunc(sales, func(sale Sale) bool { return !o.exceedsSaleLimit(s, w, sku, sale) }) {
			return false
		}
	}
	return true
}

// exceedsLimit takes a cart that was declined for a purchase limit.
func (o *Object) exceedsLimit(s *State, w *Write) bool {
	limits, hasLimit := w.Limits[w.CauseSKU]
	return hasLimit && o.sumPurchases(s, w, w.CauseSKU, allTime) > limits.Lowest ||
		slices.ContainsFunc(w.Sales[w.CauseSKU], func(sale Sale) bool { return o.exceedsSaleLimit(s, w, w.CauseSKU, sale) })
}

func (o *Object) exceedsSaleLimit(s *State, w *Write, sku string, sale Sale) bool {
	return sale.PurchaseLimit >= 0 && sale.mayApply(w.CreatedAt) && o.sumPurchases(s, w, sku, sale) > sale.PurchaseLimit
}

// sumPurchases returns the units of a SKU in a cart, and in the customer's active holds and unrefunded orders from the time of sale.
func (o *Object) sumPurchases(s *State, cart *Write, sku string, sale Sale) int64 {
	quantity := cart.sumQuantity(sku)
	for _, w := range o.writes {
		purchase := w
		if w.Hold != nil {
			purchase = w.Hold
		}
		if (s.orders.contains(w) || s.isActiveHold(w)) && sale.mustApply(purchase.CreatedAt) {
			quantity += s.getRemainingQuantity(w, sku)
		}
	}
	return quantity
}
