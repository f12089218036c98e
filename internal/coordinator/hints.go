package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/order"
	"heathmoor.example/checkoutdb/internal/schema"
	"heathmoor.example/checkoutdb/internal/stream"
)

const (
	hintLifetime = time.Second
	maxHintCount = 1 << 16
)

// stockHint is the last refusal of a SKU. Hints only order the prepares; every decline needs a fresh vote.
type stockHint struct {
	isSoldOut bool // otherwise the SKU was contended
	expiry    time.Time
}

// stockHints is keyed by the hash of the SKU.
type stockHints map[uint64]stockHint

func (h stockHints) observeVote(now time.Time, table *order.Table, leg *leg, vote *stream.Vote) {
	switch {
	case leg.stream.isPayment:
	case vote.Verdict == stream.Yes:
		for i := 0; i < len(leg.changes) && leg.isFirst; i++ {
			if hash := table.HashName(leg.changes[i].Name); h[hash].isSoldOut {
				delete(h, hash)
			}
		}
	case len(vote.Detail) > 0 && (vote.Verdict == stream.Contended || vote.Code == schema.OutOfStock || vote.Code == schema.NotOnSale):
		if len(h) >= maxHintCount {
			clear(h)
		}
		h[table.HashName(vote.Detail)] = stockHint{isSoldOut: vote.Verdict == stream.No, expiry: now.Add(hintLifetime)}
	}
}

// selectFirstLegs marks the legs that should vote before the others reserve anything, and reports whether there are any.
// A SKU that is probably sold out goes first, which makes the decline cheap. A contended row goes last, so that requests
// that fail elsewhere cannot keep it from those that would succeed.
func (l *leader) selectFirstLegs(now time.Time, a *attempt) (hasFirstLeg bool) {
	contendedAt := a.transaction.contendedAt
	if len(a.legs) < 2 || (len(l.hints) == 0 && contendedAt == nil) || a.transaction.operation != schema.Checkout {
		return false
	}
	isStockContended := contendedAt != nil && !contendedAt.isPayment
	inventoryLegs := a.legs[1:]
	for i := range inventoryLegs {
		for _, change := range inventoryLegs[i].changes {
			hash := l.table.HashName(change.Name)
			switch hint, isFound := l.hints[hash]; {
			case !isFound:
			case now.After(hint.expiry):
				delete(l.hints, hash)
			case hint.isSoldOut:
				inventoryLegs[i].isFirst, hasFirstLeg = true, true
			default:
				isStockContended = true
			}
		}
	}
	switch {
	case hasFirstLeg:
	case isStockContended:
		a.legs[0].isFirst, hasFirstLeg = true, true
	case contendedAt != nil:
		for i := range inventoryLegs {
			inventoryLegs[i].isFirst, hasFirstLeg = true, true
		}
	}
	return hasFirstLeg
}
