// Package inventory has the rules and the stored form of SKUs.
package inventory

import (
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Rules implements escrow.Rules.
type Rules struct{}

// GetTraits implements escrow.Rules.
func (*Rules) GetTraits() escrow.Traits { return escrow.Traits{IsShared: true, HasCatalog: true} }

// EvaluateChange implements escrow.Rules. It adds a purchase limit whatever the verdict, so that a queued cart can be declined.
// A sale is judged by the attempt's time, so all groups agree on it and none reads a clock. The coordinator checks r.Period.
func (*Rules) EvaluateChange(r *escrow.Reservation, change *commit.Change, row *escrow.Row) (commit.Verdict, schema.Code) {
	isPurchase := change.Kind == commit.Purchase
	if isPurchase && row.Exists && row.PurchaseLimit != schema.NoPurchaseLimit {
		r.Detail = commit.AppendPurchaseLimit(r.Detail, change.Name, row.PurchaseLimit-change.Amount)
	}
	if isPurchase && row.Sale != nil {
		r.Period = row.Sale.NarrowPeriod(r.Period, r.CreatedAt)
	}
	price, isOnSale := row.Price, row.OnSale
	if sale := row.Sale; isPurchase && sale.AppliesAt(r.CreatedAt) {
		if price, isOnSale = sale.Price, true; sale.PurchaseLimit != schema.NoPurchaseLimit {
			r.Detail = commit.AppendIntervalLimit(r.Detail, change.Name, sale.PurchaseLimit-change.Amount, sale.Interval)
		}
	}
	switch {
	case !row.IsReadable():
		return row.EvaluateAbsence(change.Kind, false, schema.UnknownSKU)
	case isPurchase && !isOnSale:
		return commit.No, schema.NotOnSale
	case isPurchase && price != change.Price:
		return commit.No, schema.PriceChanged
	}
	return row.EvaluateQuantity(change, schema.OutOfStock)
}

// RecordCommit implements escrow.Rules. A SKU has no other rows.
func (*Rules) RecordCommit(layout.GroupID, schema.AttemptID, *escrow.RecordFields, []byte, escrow.Effect) {
}
