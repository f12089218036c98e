package escrow

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// quantityRules has no rule but the bounds.
type quantityRules struct{ Rules }

func (quantityRules) EvaluateChange(_ *Reservation, change *commit.Change, row *Row) (commit.Verdict, schema.Code) {
	return row.EvaluateQuantity(change, schema.OutOfStock)
}

var rowName, rowHint = []byte("row"), state.NewRowHint([]byte("row"))

// tryReserve votes on one change of a row whose stored quantity is 10. The reservation is nil unless the vote is Yes.
func tryReserve(b *Book, serial uint64, kind commit.ChangeKind, amount int64) (*Reservation, commit.Vote) {
	row := b.FindRow(rowHint.Hash, rowName)
	if row == nil {
		row = b.NewRow(rowName, rowHint)
		row.Quantity, row.Exists = 10, true
	}
	r := b.NewReservation(1)
	r.Changes = append(r.Changes, ReservedChange{row, Effect{kind, amount}})
	vote := b.Vote(r, &commit.Prepare{Changes: []commit.Change{{Kind: kind, Name: rowName, Amount: amount}}}, quantityRules{})
	if !r.IsAccepted {
		b.Discard(r)
		return nil, vote
	}
	b.Reserve(r, serial)
	return r, vote
}

func TestVoteHoldsHoweverReservationsEnd(t *testing.T) {
	for _, test := range []struct {
		kind     commit.ChangeKind
		amount   int64
		expected commit.Verdict
	}{
		{commit.Purchase, 6, commit.Yes}, {commit.Purchase, 7, commit.Contended}, {commit.Purchase, 13, commit.Contended}, {commit.Purchase, 14, commit.No},
		{commit.Supply, schema.MaxAmount - 13, commit.Yes}, {commit.Supply, schema.MaxAmount - 6, commit.Contended}, {commit.Supply, schema.MaxAmount - 5, commit.No},
	} {
		b := new(Book)
		tryReserve(b, 1, commit.Withdraw, 4)
		tryReserve(b, 2, commit.Return, 3)
		_, vote := tryReserve(b, 3, test.kind, test.amount)
		isShortage := test.kind == commit.Purchase && test.expected != commit.Yes
		if vote.Verdict != test.expected || vote.IsShortage != isShortage || isShortage && vote.MaxQuantity != 13 {
			t.Errorf("between 6 and 13 units, %+v got %+v", test, vote)
		}
	}
}

func TestReadWaitsOnlyForReservationsOfItsReadPoint(t *testing.T) {
	b := new(Book)
	committed, _ := tryReserve(b, 1, commit.Purchase, 1)
	aborted, _ := tryReserve(b, 2, commit.Purchase, 2)
	row, quantity := committed.Changes[0].Row, int64(-1)
	row.Wait(2, &row.Row, true, WaitCallback{Run: func(row *schema.Row, _ bool) { quantity = row.Quantity }})
	later, _ := tryReserve(b, 3, commit.Purchase, 4)
	b.Release(later, true).Run()
	if b.Release(committed, true).Run(); quantity != -1 {
		t.Fatalf("the read returned %d while a reservation was undecided", quantity)
	}
	if b.Release(aborted, false).Run(); quantity != 9 || b.FindRow(rowHint.Hash, rowName) != nil {
		t.Errorf("the read returned %d, expected 9, or the row is still reserved", quantity)
	}
}

func TestVoteAgainDoesNotCountItsOwnReservation(t *testing.T) {
	b := new(Book)
	r, _ := tryReserve(b, 1, commit.Purchase, 10)
	r.IsAccepted = false
	b.VoteAgain(r, &commit.Prepare{Changes: []commit.Change{{Kind: commit.Purchase, Name: rowName, Amount: 10}}}, quantityRules{})
	if _, vote := tryReserve(b, 2, commit.Purchase, 1); !r.IsAccepted || vote.Verdict != commit.Contended {
		t.Errorf("IsAccepted is %t, and the next purchase has the verdict %d", r.IsAccepted, vote.Verdict)
	}
}

func TestCauseVersionChangesIfShortageMayHaveEnded(t *testing.T) {
	b := new(Book)
	_, first := tryReserve(b, 1, commit.Purchase, 11)
	_, second := tryReserve(b, 2, commit.Purchase, 11)
	credit, _ := tryReserve(b, 3, commit.Supply, 1)
	b.Release(credit, false)
	if _, third := tryReserve(b, 4, commit.Purchase, 11); first.CauseVersion != second.CauseVersion || third.CauseVersion == first.CauseVersion {
		t.Errorf("the versions are %d and %d before a credit, and %d after it", first.CauseVersion, second.CauseVersion, third.CauseVersion)
	}
}

func TestInheritedDebitsTakeAtMostQuantityAtTakeover(t *testing.T) {
	b := new(Book)
	row := b.NewRow(rowName, rowHint)
	row.Quantity, row.Exists = 3, true
	reserve := func(effect Effect) *Reservation {
		r := b.NewReservation(1)
		r.Changes = append(r.Changes, ReservedChange{row, effect})
		b.Reserve(r, 0)
		return r
	}
	debit := Effect{commit.Purchase, 2}
	inherited := []*Reservation{reserve(debit), reserve(debit), reserve(debit), reserve(debit)}
	for _, r := range inherited {
		r.LimitInheritedDebits()
	}
	reserve(Effect{commit.WriteOff, 1}) // It keeps the row open.
	for i, test := range []struct {
		reservation    *Reservation
		isCommit       bool
		expectedLowest int64
	}{{reserve(Effect{commit.Supply, 5}), true, 5}, {inherited[0], false, 5}, {inherited[1], true, 5}, {inherited[2], false, 5}, {inherited[3], false, 6}} {
		if test.isCommit {
			test.reservation.Changes[0].ChangeRow(&row.Row)
		}
		b.Release(test.reservation, test.isCommit)
		if lowest, _ := row.GetBounds(); lowest != test.expectedLowest {
			t.Fatalf("the lowest quantity is %d after step %d, expected %d", lowest, i, test.expectedLowest)
		}
	}
}
