package operation

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

var deposit = Spec{
	Operation: schema.Deposit, KeyScope: CustomerKey, IsStoredAtParticipants: true,
	Plan: func(plan *Plan, request *schema.Request, _ []byte) {
		plan.AddAccountChange(commit.Supply, request.Owner, request.Amount)
	},
}

var withdrawal = Spec{
	Operation: schema.Withdrawal, KeyScope: CustomerKey, IsStoredAtParticipants: true,
	Plan: func(plan *Plan, request *schema.Request, _ []byte) {
		plan.AddAccountChange(commit.Withdraw, request.Owner, request.Amount)
	},
}

var accountCreation = Spec{
	Operation: schema.CreateAccounts, KeyScope: NoKey,
	Plan: func(plan *Plan, request *schema.Request, _ []byte) {
		plan.Changes = slices.Grow(plan.Changes, len(request.Rows))
		for _, row := range request.Rows {
			plan.AddAccountChange(commit.Create, row.Name, row.Quantity)
		}
		// The record only has to name the attempt; the payment database has the rows.
		plan.Request = (&schema.Request{Operation: schema.CreateAccounts}).Append(nil)
	},
}
