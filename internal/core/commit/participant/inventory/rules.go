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
func (*Rules) EvaluateChange(r *escrow.Reservation, change *commit.Change, row *escrow.Row) (commit.Verdict, schema.Code) {
	isPurchase := change.Kind == commit.Purchase
	if isPurchase && row.Exists && row.PurchaseLimit != schema.NoPurchaseLimit {
		r.Detail = commit.AppendPurchaseLimit(r.Detail, change.Name, row.PurchaseLimit-change.Amount)
	}
	switch {
	case !row.IsReadable():
		return row.EvaluateAbsence(change.Kind, false, schema.UnknownSKU)
	case isPurchase && !row.OnSale:
		return commit.No, schema.NotOnSale
	case isPurchase && row.Price != change.Price:
		return commit.No, schema.PriceChanged
	}
	return row.EvaluateQuantity(change, schema.OutOfStock)
}

// RecordCommit implements escrow.Rules. A SKU has no other rows.
func (*Rules) RecordCommit(layout.GroupID, schema.AttemptID, *escrow.RecordFields, []byte, escrow.Effect) {
}
