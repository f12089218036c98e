package coordinator

import (
	"bytes"
	"cmp"
	"slices"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// conflictingPrices stands for one SKU at two prices in a cart. No SKU has this price.
const conflictingPrices = -1

// plannedChange is a change with the stream to its participant.
type plannedChange struct {
	commit.Change
	stream *outgoingStream
}

// planChanges translates a request into changes of accounts and SKUs. order is that of a refund.
func (l *leader) planChanges(t *transaction, request *schema.Request, order *schema.OrderView) {
	addChange := func(kind layout.Kind, change commit.Change) {
		t.changes = append(t.changes, plannedChange{change, l.findStream(kind, change.Name)})
	}
	addCart := func(cart *schema.Cart, paymentKind, cardKind, inventoryKind commit.ChangeKind) {
		if cart.Payment.IsCard() {
			paymentKind = cardKind
		}
		addChange(layout.Payment, commit.Change{Kind: paymentKind, Name: request.Owner, Amount: cart.GetTotal()})
		for _, line := range cart.Lines {
			addChange(layout.Inventory, commit.Change{Kind: inventoryKind, Name: line.SKU, Amount: line.Quantity, Price: line.UnitPrice})
		}
		t.changes = t.changes[:1+len(mergeLines(t.changes[1:]))]
	}
	switch request.Operation {
	case schema.Checkout:
		t.authorization = request.Cart.Payment.Authorization
		addCart(&request.Cart, commit.Purchase, commit.CardPurchase, commit.Purchase)
	case schema.Refund:
		var checkout schema.Request
		_ = checkout.Decode(order.Record.Request) // It was decoded before it was stored.
		t.refundedOrder, t.minCreatedAt = request.Order, order.Record.CreatedAt
		inventoryKind := commit.WriteOff
		if request.Restock {
			inventoryKind = commit.Return
		}
		addCart(&checkout.Cart, commit.Return, commit.CardReturn, inventoryKind)
	case schema.Deposit:
		addChange(layout.Payment, commit.Change{Kind: commit.Supply, Name: request.Owner, Amount: request.Amount})
	case schema.Withdrawal:
		addChange(layout.Payment, commit.Change{Kind: commit.Withdraw, Name: request.Owner, Amount: request.Amount})
	case schema.Adjustment:
		if request.Amount > 0 {
			addChange(layout.Inventory, commit.Change{Kind: commit.Supply, Name: request.Owner, Amount: request.Amount})
		} else {
			addChange(layout.Inventory, commit.Change{Kind: commit.Withdraw, Name: request.Owner, Amount: -request.Amount})
		}
	case schema.CreateAccounts:
		t.changes = make([]plannedChange, 0, len(request.Rows))
		for _, row := range request.Rows {
			addChange(layout.Payment, commit.Change{Kind: commit.Create, Name: row.Name, Amount: row.Quantity})
		}
		slices.SortStableFunc(t.changes, compareParticipants)
	}
}

func compareParticipants(a, b plannedChange) int { return cmp.Compare(a.stream.group, b.stream.group) }

// mergeLines sorts lines by participant and sums those of one SKU, in place.
func mergeLines(lines []plannedChange) []plannedChange {
	if len(lines) < 2 {
		return lines
	}
	slices.SortFunc(lines, func(a, b plannedChange) int { return cmp.Or(compareParticipants(a, b), bytes.Compare(a.Name, b.Name)) })
	merged := lines[:1]
	for _, line := range lines[1:] {
		last := &merged[len(merged)-1]
		if !bytes.Equal(last.Name, line.Name) {
			merged = append(merged, line)
			continue
		}
		last.Amount += line.Amount
		if last.Price != line.Price {
			last.Price = conflictingPrices
		}
	}
	return merged
}
