package coordinator

import (
	"bytes"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	hintLifetime = time.Second
	maxHintCount = 1 << 16
)

// stockHint has a SKU's recent refusals. Hints only order the prepares; every decline needs a fresh vote.
type stockHint struct {
	// refusedAmount is the smallest quantity that was out of stock or not on sale, or 0.
	refusedAmount                int64
	contendedUntil, stalledUntil time.Time
}

// stockHints is keyed by the hash of the SKU.
type stockHints map[uint64]stockHint

func (l *leader) updateHints(now time.Time, leg *leg, vote *commit.Vote) {
	isRefusal := vote.Verdict == commit.No && (vote.Code == schema.OutOfStock || vote.Code == schema.NotOnSale)
	if leg.stream.isPayment || (vote.Verdict == commit.Yes && !leg.isHinted) || (vote.Verdict == commit.No && !isRefusal) {
		return
	}
	if len(l.hints) >= maxHintCount {
		clear(l.hints)
	}
	for _, change := range leg.changes {
		hash := l.table.HashName(change.Name)
		hint, isFound := l.hints[hash]
		switch isCause := bytes.Equal(change.Name, vote.Detail); {
		case isCause && isRefusal:
			if hint.refusedAmount == 0 || change.Amount < hint.refusedAmount {
				hint.refusedAmount = change.Amount
			}
		case isRefusal || (!isFound && !isCause):
			continue
		default:
			// No line of this leg was refused, so a hint that said otherwise is out of date.
			if change.Amount >= hint.refusedAmount {
				hint.refusedAmount = 0
			}
			if isCause && (vote.Verdict == commit.Contended || vote.Verdict == commit.Queued) {
				hint.contendedUntil, hint.stalledUntil = now.Add(hintLifetime), time.Time{}
			}
			if isCause && vote.IsStalled { // The hint outlasts this attempt's wait.
				hint.stalledUntil = now.Add(attemptTimeout + hintLifetime)
			}
		}
		l.hints[hash] = hint
	}
}

// assignStages orders an attempt's prepares; by default they are all in stage 0.
//
// A SKU that is probably sold out goes first, so that the decline reserves nothing. So does one whose queue is stalled,
// so that the wait reserves no stock at other groups. Otherwise retries, and carts with a
// contended SKU, all take one order: payment, then inventory. An attempt that reserves the stock then has the funds and
// commits. After contention a retry prepares one participant at a time, so that it may wait in any queue.
//
// A payment group has no queue. So after a contended payment, a SKU that is probably sold out is prepared together with it.
// Otherwise the customer's carts would need the same funds or authorization, one after another, only to be declined.
func (l *leader) assignStages(now time.Time, a *attempt) {
	t := a.transaction
	if len(a.legs) < 2 || (len(l.hints) == 0 && t.retryCount == 0) {
		return
	}
	// A card cart that only has to prove its excess of a purchase limit needs inventory's vote, even if its authorization is contended.
	isLimitRetry := t.limitExcess != nil && len(t.authorization) > 0 && !t.hasYielded
	isContended, isSoldOut, lastStalledIndex := t.retryCount > 0 && !isLimitRetry, false, 0
	for i := 1; i < len(a.legs) && t.operation == schema.Checkout; i++ {
		for _, change := range a.legs[i].changes {
			hash := l.table.HashName(change.Name)
			switch hint, isFound := l.hints[hash]; {
			case !isFound:
			case (!t.hasYielded || t.wasPaymentContended) && hint.refusedAmount > 0 && change.Amount >= hint.refusedAmount:
				a.legs[i].isHinted, isSoldOut = true, true
			case now.Before(hint.stalledUntil) && len(a.legs) > 2:
				lastStalledIndex = i
			case now.Before(hint.contendedUntil) || now.Before(hint.stalledUntil):
				isContended = true
			case hint.refusedAmount == 0:
				delete(l.hints, hash)
			}
		}
	}
	// An earlier queue may be stalled only by the carts that wait in a later one, and reserving its SKU would keep it so.
	// A cart that has yielded anywhere else needs the participants' order to get its turn there.
	if lastStalledIndex > 0 && (!t.hasYielded || t.queuedLegIndex == lastStalledIndex) {
		a.legs[lastStalledIndex].isHinted, a.legs[lastStalledIndex].isStalled, isSoldOut = true, true, true
	}
	// Alternating orders would make each of a customer's carts wait for both stages of the previous one.
	hasDeferredPrepares := func(leg leg) bool { return leg.isHinted && len(leg.stream.deferred[t.ownerHash]) > 0 }
	if isSoldOut && !t.wasPaymentContended && slices.ContainsFunc(a.legs, hasDeferredPrepares) {
		isSoldOut, isContended = false, true
	}
	for i := range a.legs {
		switch leg := &a.legs[i]; {
		case i == 0 && len(t.authorization) > 0: // Any decline needs this vote, and its reservation blocks no other cart.
		case i == 0 && t.wasPaymentContended: // The payment stays first, so the customer's orders of stages do not alternate.
		case isSoldOut && !leg.isHinted:
			leg.stage = 1
		case isSoldOut:
		case t.hasYielded:
			leg.stage = i
		case isContended:
			leg.stage = min(i, 1)
		}
	}
}
