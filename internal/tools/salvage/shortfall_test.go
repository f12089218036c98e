package salvage

import (
	"reflect"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/tools/dump"
)

func markLegacy(h *history) *history {
	for _, w := range h.writes {
		w.isLegacy = true
	}
	return h
}

// forgetPositions makes a dump one of the second release.
func forgetPositions(_ *groupState, replica *dump.Group) {
	for i := range replica.Streams {
		replica.Streams[i].LastUnrecordedTransfer.Sequence = commit.UnknownSequence
	}
}

func (r *result) requireUnidentifiedAmounts(t *testing.T, stock, balance int64) {
	t.Helper()
	amounts := map[string]int64{}
	for _, c := range r.corrections[UnidentifiedSupply] {
		amounts[c.SKU+c.CustomerID] = c.Amount
	}
	if amounts["tent"] != stock || amounts["alice"] != balance {
		t.Errorf("the report lists %v under %s, expected %d for tent and %d for alice", amounts, UnidentifiedSupply, stock, balance)
	}
}

func TestTransferThatOrderGroupLostRepeatsNoOppositeOne(t *testing.T) {
	h := newShop()
	early := h.writeBackup(t, len(h.writes))
	h.transfer(schema.Deposit, "alice", "kept", 10)
	h.transfer(schema.Adjustment, "tent", "kept", -4)
	backup, orders := markLegacy(h).writeBackup(t, len(h.writes)), h.dumpKinds(t, nil, layout.Order)
	h.transfer(schema.Withdrawal, "alice", "lost", 10)
	h.transfer(schema.Adjustment, "tent", "lost", 4)
	participants := markLegacy(h).dumpKinds(t, nil, layout.Inventory, layout.Payment)
	// trust-disk gives the participants the order groups' counts.
	accept := func(losses ...schema.AcceptedLoss) string {
		return h.dumpKinds(t, func(_ *groupState, replica *dump.Group) {
			for i := range replica.Streams {
				replica.Streams[i].CommitCount, replica.Streams[i].Losses = 1, losses
			}
		}, layout.Inventory, layout.Payment)
	}
	_, losses := newLegacyLoss(0)
	for i := range losses {
		losses[i].From = losses[i].To
	}
	sourcesByName := map[string][]string{
		"no order disks":     {participants, backup},
		"second release":     {h.dumpKinds(t, forgetPositions, layout.Inventory, layout.Payment), backup},
		"older order disks":  {participants, orders, early},
		"with a loss record": {accept(losses...), orders, early},
	}
	h.sell("alice", "lost-sale", "tent", 1)
	markLegacy(h)
	sourcesByName["accepted, with a charge that has no order"] = []string{accept(), orders, early}
	for name, sources := range sourcesByName {
		t.Run(name, func(t *testing.T) {
			r := requireSalvage(t, sources...)
			r.requireQuantities(t, 100, 50)
			r.requireUnidentifiedAmounts(t, 4, -10)
		})
	}
}

// Its leader would not have continued after a loss.
func TestShortfallIsNoTransferThatItsTermContinuedAfter(t *testing.T) {
	h := newShop()
	early := h.writeBackup(t, len(h.writes))
	h.transfer(schema.Deposit, "alice", "first", 10).isLostByParticipants = true
	h.transfer(schema.Deposit, "alice", "second", 1)
	r := requireSalvage(t, markLegacy(h).dumpKinds(t, nil, allKinds...), early)
	r.requireQuantities(t, 100, 51)
	r.requireUnidentifiedAmounts(t, 0, -10)
}

func TestWrappedSuppliedIsNoShortfall(t *testing.T) {
	h := &history{clusterID: "cluster"}
	h.createSKU("tent", 100)
	h.createAccount("alice", schema.MaxAmount-4)
	h.sell("alice", "sale", "tent", 5)
	h.transfer(schema.Deposit, "alice", "deposit", 5)
	r := requireSalvage(t, markLegacy(h).dumpKinds(t, func(g *groupState, _ *dump.Group) {
		if row := g.rows["alice"]; row != nil {
			row.Supplied &= schema.MaxAmount
			g.items[schema.RowSection] = [][]byte{row.Append(nil)}
		}
	}, allKinds...))
	r.requireQuantities(t, 95, schema.MaxAmount-4)
	r.requireUnidentifiedAmounts(t, 0, 0)
}

// The second release's trust-disk left no record, and no record has an initial balance. So two histories give the same data.
func TestUnrecordedLossOfDepositLooksLikeLowerInitialBalanceAsExpected(t *testing.T) {
	var results []*result
	for _, initialBalance := range []int64{50, 45} {
		h := &history{clusterID: "cluster"}
		h.createAccount("alice", initialBalance)
		h.transfer(schema.Deposit, "alice", "deposit", 5).isLostByParticipants = initialBalance == 50
		results = append(results, requireSalvage(t, markLegacy(h).writeBackup(t, len(h.writes))))
	}
	if results[0].manifest.ComputeContentID() != results[1].manifest.ComputeContentID() {
		t.Error("the results of the two histories differ, so the data shows the loss")
	}
	results[1].requireQuantities(t, 0, 50)
	knownissue.ExpectFailure(t, knownissue.Deterministic, results[0].rows["alice"].Quantity == 50, "the balance is 50 instead of 55")
}

// Earlier releases sent a participant only the amount, so the key was in the order group alone.
func TestEarlierDepositThatOrderGroupLostIsRefused(t *testing.T) {
	for name, edit := range map[string]func(*groupState, *dump.Group){"third release": nil, "second release": forgetPositions} {
		t.Run(name, func(t *testing.T) {
			h := newShop()
			orders := h.dumpKinds(t, nil, layout.Order, layout.Inventory)
			h.transfer(schema.Deposit, "alice", "lost", 7).isLegacy = true
			r := requireSalvage(t, orders, h.dumpKinds(t, edit, layout.Payment))
			r.requireQuantities(t, 100, 57)
			if !r.needsConsent || len(r.corrections[EarlierRelease]) == 0 {
				t.Errorf("needsConsent is %t with the report %v, expected a refusal and %s", r.needsConsent, r.corrections, EarlierRelease)
			}
			if r = requireSalvage(t, h.dumpKinds(t, nil, layout.Order, layout.Inventory), h.dumpKinds(t, nil, layout.Payment)); r.needsConsent {
				t.Errorf("salvage refused an order group that has the key: %v", r.corrections)
			}
		})
	}
}

// Two histories that differ only in the key leave the same sources, so no result can replay it.
func TestAcceptedDepositOfEarlierReleaseHasNoKeyAsExpected(t *testing.T) {
	var results []*result
	for _, key := range []string{"lost", "other"} {
		h := newShop()
		orders := h.dumpKinds(t, nil, layout.Order, layout.Inventory)
		h.transfer(schema.Deposit, "alice", key, 7).isLegacy = true
		results = append(results, requireSalvage(t, orders, h.dumpKinds(t, nil, layout.Payment)))
	}
	results[0].requireQuantities(t, 100, 57)
	for _, r := range results {
		delete(r.items, layout.Inventory) // Each SKU gets a random ETag.
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, reflect.DeepEqual(results[0].items, results[1].items), "the balance has the deposit, but the result lacks its key")
}

// The order group lost a withdrawal, which the second release accepted. That looks like the payment group's loss of the deposit.
func TestTransferIsNotRepeatedByItsRowTotalWithoutConsent(t *testing.T) {
	h := newShop()
	early := h.writeBackup(t, len(h.writes))
	h.transfer(schema.Deposit, "alice", "deposit", 10).isLostByParticipants = true
	if r := requireSalvage(t, markLegacy(h).writeBackup(t, len(h.writes)), early); !r.needsConsent || len(r.corrections[TransferApplied]) != 1 {
		t.Errorf("needsConsent is %t with the report %v, expected a refusal and %s", r.needsConsent, r.corrections, TransferApplied)
	}
}
