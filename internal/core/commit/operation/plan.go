package operation

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// conflictingPrices stands for one SKU at two prices in a cart. No SKU has this price.
const conflictingPrices = -1

// Change is a change of one row, with the participant that has the row.
type Change struct {
	commit.Change
	Group layout.GroupID
}

// Plan is one request and its effect at the participants. It must not be copied after Build.
type Plan struct {
	Spec *Spec
	// Request is the encoded schema.Request that the outcome stores.
	Request []byte
	// Owner is the customer or SKU of the key.
	Owner              []byte
	OwnerHash, KeyHash uint64

	// Changes has the changes of accounts and then those of SKUs, each sorted by participant.
	Changes            []Change
	accountChangeCount int32
	// Decline, unless it is schema.OK, is the outcome without any vote.
	Decline schema.Code
	// Order is the one whose charge a commit.Return or commit.CardReturn refunds.
	Order schema.OrderID
	// Authorization is that of a commit.CardPurchase.
	Authorization []byte
	// MinCreatedAt is the time of the subject, which the group's time can precede if the subject is inherited.
	MinCreatedAt int64
	// PurchasedAt is the time by which a sale's purchase limit counts the lines. For a cart it is that of its latest attempt.
	PurchasedAt int64
	// HoldExpiry is the lifetime of a new hold, or the expiry of a checkout's active one, in milliseconds.
	HoldExpiry int64

	// firstChanges backs Changes, so that a typical cart needs no allocation.
	firstChanges [4]Change
}

// Build runs Spec.Plan and assigns the changes to participants.
func (p *Plan) Build(l *layout.Layout, request *schema.Request, subject []byte) {
	p.Changes = p.firstChanges[:0]
	p.Spec.Plan(p, request, subject)
	accounts, lines := p.Changes[:p.accountChangeCount], p.ListLines()
	if len(p.Changes) == 0 && p.Decline == schema.OK || len(p.Changes) > 0 && p.HasAccountChange() == p.Spec.IsInventoryOnly {
		panic(fmt.Sprintf("operation %d with IsInventoryOnly %t planned %d account changes and %d lines", p.Spec.Operation, p.Spec.IsInventoryOnly, len(accounts), len(lines)))
	}
	for i := range accounts {
		accounts[i].Group = l.FindGroup(layout.Payment, layout.HashSlot(accounts[i].Name))
	}
	for i := range lines {
		lines[i].Group = l.FindGroup(layout.Inventory, layout.HashSlot(lines[i].Name))
	}
	if len(accounts) > 1 {
		slices.SortStableFunc(accounts, compareParticipants)
	}
	if len(lines) > 1 {
		p.Changes = p.Changes[:len(accounts)+len(mergeLines(lines))]
	}
}

// AddAccountChange adds the one change of an account. It must precede AddLine.
func (p *Plan) AddAccountChange(kind commit.ChangeKind, customer []byte, amount int64) {
	if len(p.Changes) > int(p.accountChangeCount) {
		panic("AddAccountChange follows AddLine")
	}
	p.Changes = append(p.Changes, Change{Change: commit.Change{Kind: kind, Name: customer, Amount: amount}})
	p.accountChangeCount++
}

// AddLine adds a change of a SKU. The lines of one SKU must have one kind, and are summed.
func (p *Plan) AddLine(kind commit.ChangeKind, line schema.Line) {
	p.Changes = append(p.Changes, Change{Change: commit.Change{Kind: kind, Name: line.SKU, Amount: line.Quantity, Price: line.UnitPrice}})
}

// ListAccountChanges returns the changes at payment groups.
func (p *Plan) ListAccountChanges() []Change { return p.Changes[:p.accountChangeCount] }

// ListLines returns the changes at inventory groups.
func (p *Plan) ListLines() []Change { return p.Changes[p.accountChangeCount:] }

// HasAccountChange reports whether a payment group takes part.
func (p *Plan) HasAccountChange() bool { return p.accountChangeCount > 0 }

// IsCart reports whether the lines count toward purchase limits.
func (p *Plan) IsCart() bool { return p.Spec.Purchases == AddsPurchases }

// HasAuthorization reports whether a card pays.
func (p *Plan) HasAuthorization() bool { return len(p.Authorization) > 0 }

// IsLateCheckout reports whether the plan's hold is due at createdAt.
func (p *Plan) IsLateCheckout(createdAt int64) bool {
	return p.Spec.ActiveHolds < 0 && p.HoldExpiry != 0 && createdAt >= p.HoldExpiry
}

// CountPurchasedUnits returns what a commit adds to a customer's purchases of a SKU in interval. It is negative for a return.
func (p *Plan) CountPurchasedUnits(customer, sku []byte, interval schema.Interval) int64 {
	for _, line := range p.ListLines() {
		if bytes.Equal(line.Name, sku) && bytes.Equal(p.Owner, customer) && interval.Contains(p.PurchasedAt) {
			return int64(p.Spec.Purchases) * line.Amount
		}
	}
	return 0
}

// ReplaceRequest changes the request that the outcome stores, as a cancellation does. The changes stay.
func (p *Plan) ReplaceRequest(encoded []byte) {
	p.Spec, p.Request = FindSpec(schema.PeekOperation(encoded)), encoded
}

func compareParticipants(a, b Change) int { return cmp.Compare(a.Group, b.Group) }

// mergeLines sorts lines by participant and sums those of one SKU, in place.
func mergeLines(lines []Change) []Change {
	slices.SortFunc(lines, func(a, b Change) int { return cmp.Or(compareParticipants(a, b), bytes.Compare(a.Name, b.Name)) })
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
