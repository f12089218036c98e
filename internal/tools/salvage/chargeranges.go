package salvage

import (
	"cmp"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The second release did not record the losses that it accepted. But a payment group that is rolled back loses all attempts
// of a coordinator's term from some point on, so the charges that it lacks show which deposits and withdrawals it lacks too.

// leadershipBits are the low bits of a sequence, which count one leader's attempts. The others are random, and tell apart the
// order groups that have the same term.
const leadershipBits = 32

// chargeRangeKey is one leader's attempts at one payment group.
type chargeRangeKey struct {
	payments         *groupCopy
	term, leadership uint64
}

// chargeRange has sequences, or 0 for none.
type chargeRange struct{ lastKept, firstLost uint64 }

type chargeRanges map[chargeRangeKey]chargeRange

func newChargeRangeKey(payments *groupCopy, id schema.AttemptID) chargeRangeKey {
	return chargeRangeKey{payments, id.Term, id.Sequence >> leadershipBits}
}

func (ranges chargeRanges) hasLoss() bool {
	for _, r := range ranges {
		if r.firstLost != 0 {
			return true
		}
	}
	return false
}

// trackCharge notes which copies have the charge of an order. It omits the first release's orders, whose sequences all start at 1.
func (s *slotMerge) trackCharge(order *attempt) {
	id := order.id.Attempt
	for i, c := range s.copiesByKind[layout.Payment] {
		if c.replica != nil && !hasUnrecordedTransfers(c) || c.lacksItemsOf(schema.ChargeSection) || id.IsFromFormat1() {
			continue
		}
		key := newChargeRangeKey(c, id)
		r := s.chargeRanges[key]
		if order.chargeHolders>>i&1 == 1 {
			r.lastKept = max(r.lastKept, id.Sequence)
		} else if s.shouldHaveCharge(c, order) {
			r.firstLost = min(cmp.Or(r.firstLost, id.Sequence), id.Sequence)
		}
		s.chargeRanges[key] = r
	}
}

// shouldHaveCharge is false for an order that is later than a backup, or whose decision had yet to arrive.
func (s *slotMerge) shouldHaveCharge(c *groupCopy, order *attempt) bool {
	if c.replica == nil {
		return s.findEvidenceInBackup(c.source, order) == inferred
	}
	stream := s.findStream(c, order.id.Attempt.Term)
	return stream != nil && !stream.isUndecided[order.id.Attempt] && order.id.Attempt.Compare(stream.LastUnrecordedTransfer) <= 0
}

// findEvidenceInCharges returns otherwise if the charges of the transfer's leader show nothing.
func (s *slotMerge) findEvidenceInCharges(c *groupCopy, a *attempt, otherwise evidence) evidence {
	r, sequence := s.knownChargeRanges[newChargeRangeKey(c, a.id.Attempt)], a.id.Attempt.Sequence
	switch {
	case sequence < min(r.lastKept, cmp.Or(r.firstLost, r.lastKept)):
		return inferred
	case r.firstLost == 0:
		return otherwise
	case sequence > max(r.lastKept, r.firstLost):
		return absent
	}
	return unverified
}
