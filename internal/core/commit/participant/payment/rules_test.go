package payment

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func newTestRules() *Rules {
	return NewRules(layout.New([]layout.Group{{Kind: layout.Order, EndSlot: layout.SlotCount}}, 1), state.NewMemoryStore(), new(escrow.Book))
}

// requireVote reserves one unit of an absent account if the verdict is Yes.
func requireVote(t *testing.T, p *Rules, kind commit.ChangeKind, customer, authorization string, verdict commit.Verdict, code schema.Code) *escrow.Reservation {
	t.Helper()
	name := []byte(customer)
	hint := state.NewRowHint(name)
	row := p.book.FindRow(hint.Hash, name)
	if row == nil {
		row = p.book.NewRow(name, hint)
	}
	r := p.book.NewReservation(1)
	r.Authorization, r.AuthorizationHash = []byte(authorization), HashAuthorization(p.index.Hasher, name, []byte(authorization))
	r.Changes = append(r.Changes, escrow.ReservedChange{Row: row, Effect: escrow.Effect{Kind: kind, Amount: 1}})
	if vote := p.book.Vote(r, &commit.Prepare{Changes: []commit.Change{{Kind: kind, Name: name, Amount: 1}}}, p); vote.Verdict != verdict || vote.Code != code {
		t.Fatalf("a change of kind %d for %s got the verdict %d and %v, expected %d and %v", kind, customer, vote.Verdict, vote.Code, verdict, code)
	}
	if verdict == commit.Yes {
		p.book.Reserve(r, 0)
	}
	return r
}

func TestAbsentAccountIsUnknownUnlessReservationMayOpenIt(t *testing.T) {
	p := newTestRules()
	requireVote(t, p, commit.Purchase, "ann", "", commit.No, schema.UnknownAccount)
	requireVote(t, p, commit.Supply, "ann", "", commit.Yes, schema.OK)
	requireVote(t, p, commit.Supply, "ann", "", commit.Yes, schema.OK)
	requireVote(t, p, commit.Purchase, "ann", "", commit.Contended, schema.OK)
	requireVote(t, p, commit.Create, "ann", "", commit.Contended, schema.OK)
	requireVote(t, p, commit.Create, "bob", "", commit.Yes, schema.OK)
	requireVote(t, p, commit.Supply, "bob", "", commit.Contended, schema.OK)
}

func TestAuthorizationPaysForOneOrderOfItsCustomer(t *testing.T) {
	p, id := newTestRules(), schema.AttemptID{Term: 1, Sequence: schema.MinSequence}
	aborted := requireVote(t, p, commit.CardPurchase, "ann", "card", commit.Yes, schema.OK)
	requireVote(t, p, commit.CardPurchase, "ann", "card", commit.Contended, schema.OK)
	p.book.Release(aborted, false)
	committed := requireVote(t, p, commit.CardPurchase, "ann", "card", commit.Yes, schema.OK)
	p.RecordCommit(0, id, &committed.RecordFields, []byte("ann"), committed.Changes[0].Effect)
	p.book.Release(committed, true)
	requireVote(t, p, commit.CardPurchase, "bob", "card", commit.Yes, schema.OK)

	refund := escrow.RecordFields{CreatedAt: 7, Order: id}
	p.RecordCommit(0, schema.AttemptID{Term: 2, Sequence: schema.MinSequence}, &refund, []byte("ann"), escrow.Effect{Kind: commit.CardReturn})
	if charge, isFound := p.NewChargeView(p.store).FindCharge(schema.NewOrderID([]byte("ann"), id)); !isFound || charge.RefundedAt != 7 {
		t.Errorf("the charge is %+v, expected one that was refunded at 7", charge)
	}
	requireVote(t, p, commit.CardPurchase, "ann", "card", commit.No, schema.AuthorizationUsed)
}
