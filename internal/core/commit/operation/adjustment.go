package operation

import (
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

var adjustment = Spec{
	Operation: schema.Adjustment, KeyScope: SKUKey, IsStoredAtParticipants: true, IsInventoryOnly: true,
	Plan: func(plan *Plan, request *schema.Request, _ []byte) {
		if request.Amount > 0 {
			plan.AddLine(commit.Supply, schema.Line{SKU: request.Owner, Quantity: request.Amount})
		} else {
			plan.AddLine(commit.Withdraw, schema.Line{SKU: request.Owner, Quantity: -request.Amount})
		}
	},
}
