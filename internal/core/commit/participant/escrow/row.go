package escrow

import (
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Effect is what the commit of a change does to its row.
type Effect struct {
	Kind   commit.ChangeKind
	Amount int64
}

// IsCard reports whether e leaves the account alone. Its reservation only makes the customer's reads wait.
func (e Effect) IsCard() bool { return e.Kind == commit.CardPurchase || e.Kind == commit.CardReturn }

// IsDebit reports whether e lowers the quantity.
func (e Effect) IsDebit() bool { return e.Kind == commit.Purchase || e.Kind == commit.Withdraw }

// ChangeRow applies e.
func (e Effect) ChangeRow(row *schema.Row) {
	switch e.Kind {
	case commit.Purchase:
		row.Quantity -= e.Amount
	case commit.Return:
		row.Quantity += e.Amount
	case commit.Withdraw:
		row.Quantity, row.Supplied = row.Quantity-e.Amount, (row.Supplied-e.Amount)&schema.MaxAmount
	case commit.Supply, commit.Create:
		row.Quantity, row.Supplied = row.Quantity+e.Amount, (row.Supplied+e.Amount)&schema.MaxAmount
	case commit.WriteOff:
		row.WrittenOff = (row.WrittenOff + e.Amount) & schema.MaxAmount
	}
}

// StoredRow is a row's committed value.
type StoredRow struct {
	schema.Row
	// Hint is that of Name, which aliases a prepare.
	Hint   state.RowHint
	Exists bool
}

// Row is a row with the sums of its reservations.
type Row struct {
	StoredRow
	WaitList
	// An absent row's credit is deposits that would open it.
	debit, credit, creationCount int64
	// excessDebit is the part of the inherited debits that debit omits; see Reservation.LimitInheritedDebits.
	excessDebit int64
	// hasOverflowed means that the sums may have wrapped, which only the reservations of a takeover can cause.
	hasOverflowed bool
	// IsLost means that damage hid the value when the row was opened. Until it is closed, votes and reads are refused.
	IsLost    bool
	poolIndex uint32
}

// adjustBounds adds (sign +1) or removes (sign -1) a reserved effect.
func (r *Row) adjustBounds(e Effect, sign int64) {
	switch e.Kind {
	case commit.Purchase, commit.Withdraw:
		r.debit += sign * e.Amount
	case commit.Return, commit.Supply:
		r.credit += sign * e.Amount
	case commit.Create:
		r.creationCount += sign
	}
	r.hasOverflowed = r.hasOverflowed || r.debit|r.credit >= 1<<62
	r.AdjustCount(int(sign))
}

// GetBounds returns the range of the quantity, however the reservations end.
func (r *Row) GetBounds() (lowest, highest int64) {
	if r.hasOverflowed {
		return 0, schema.MaxAmount
	}
	return max(r.Quantity-r.debit, 0), min(r.Quantity+r.credit, schema.MaxAmount)
}

// IsReadable reports whether the row exists and its value is known. Otherwise EvaluateAbsence must accept a change first.
func (r *Row) IsReadable() bool { return r.Exists && !r.IsLost }

// EvaluateAbsence takes a row that is not readable. isOpening means that the change is a credit that creates an absent row.
func (r *Row) EvaluateAbsence(kind commit.ChangeKind, isOpening bool, decline schema.Code) (commit.Verdict, schema.Code) {
	switch {
	case r.IsLost || r.creationCount > 0 || (r.credit > 0 || r.hasOverflowed) && !isOpening:
		return commit.Contended, schema.OK
	case !isOpening && kind != commit.Create:
		return commit.No, decline
	}
	return commit.Yes, schema.OK
}

// EvaluateQuantity compares a change with the bounds. shortage is the decline of a debit.
func (r *Row) EvaluateQuantity(change *commit.Change, shortage schema.Code) (commit.Verdict, schema.Code) {
	lowest, highest := r.GetBounds()
	switch change.Kind {
	case commit.Purchase, commit.Withdraw:
		return compareBounds(change.Amount, lowest, highest, shortage)
	case commit.Return, commit.Supply:
		return compareBounds(change.Amount, schema.MaxAmount-highest, schema.MaxAmount-lowest, schema.LimitExceeded)
	}
	return commit.Yes, schema.OK
}

func compareBounds(amount, certain, possible int64, decline schema.Code) (commit.Verdict, schema.Code) {
	switch {
	case amount <= certain:
		return commit.Yes, schema.OK
	case amount > possible || failpoint.Active == failpoint.DeclineOnContention:
		return commit.No, decline
	}
	return commit.Contended, schema.OK
}
