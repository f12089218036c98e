package salvage

import (
	"fmt"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit/participant"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
	"heathmoor.example/checkoutdb/internal/tools/dump"
)

// newFailover returns a leader's history with an uncommitted sale and deposit, and that of a successor that has served without a write.
func newFailover() (deposed, successor *history, markTail func(*groupState, *dump.Group)) {
	deposed = newShop()
	successor, markTail = deposed.fork(1), deposed.markUncommitted(len(deposed.writes))
	successor.isServed = true
	successor.createSKU("unused", 0).code = schema.NotFound
	deposed.sell("alice", "sale", "tent", 2)
	deposed.transfer(schema.Deposit, "alice", "deposit", 10)
	return deposed, successor, markTail
}

func TestTailThatSuccessorAbortedIsLeftOut(t *testing.T) {
	deposed, successor, markTail := newFailover()
	tail, older := deposed.dumpKinds(t, markTail, layout.Order), newShop().dumpKinds(t, nil, layout.Inventory, layout.Payment)
	unreconciled := successor.dumpKinds(t, func(_ *groupState, replica *dump.Group) { replica.History.ServedTerm = 0 }, layout.Order)
	for name, sources := range map[string][]string{
		"successor":                 {successor.dumpKinds(t, nil, layout.Order)},
		"successor and inventory":   {unreconciled, successor.dumpKinds(t, nil, layout.Inventory)},
		"payment group":             {successor.dumpKinds(t, nil, layout.Payment)},
		"backup":                    {successor.writeBackup(t, len(successor.writes))},
		"three dumps of one leader": {successor.dumpKinds(t, nil, layout.Order), deposed.dumpKinds(t, markTail, layout.Order), deposed.dumpKinds(t, markTail, layout.Order)},
	} {
		t.Run(name, func(t *testing.T) { requireSalvage(t, append(sources, tail, older)...).requireQuantities(t, 100, 50) })
	}
	requireSalvage(t, tail, older, successor.dumpKinds(t, nil, layout.Payment)).requireKeys(t, RecordVoided, "deposit", "sale")
}

func TestTailThatMayBeAcknowledgedIsKept(t *testing.T) {
	deposed, successor, markTail := newFailover()
	tail, participants := deposed.dumpKinds(t, markTail, layout.Order), successor.dumpKinds(t, nil, layout.Inventory, layout.Payment)
	undecided := successor.dumpKinds(t, func(g *groupState, replica *dump.Group) {
		if g.group.Kind == layout.Payment && len(replica.Streams) > 0 {
			replica.Streams[0].Undecided = []schema.Record{{Attempt: deposed.writes[2].attempt}, deposed.writes[3].getRecord()}
		}
	}, layout.Inventory, layout.Payment)
	majority := []string{participants}
	for _, deposed.nodeName = range []string{"n2", "n3"} {
		majority = append(majority, deposed.dumpKinds(t, markTail, layout.Order))
	}
	deposed.nodeName = ""
	for name, options := range map[string]Options{
		"still prepared":          {Sources: []string{undecided}},
		"in a participant":        {Sources: []string{participants, deposed.dumpKinds(t, nil, layout.Payment)}},
		"committed in other copy": {Sources: []string{participants, deposed.dumpKinds(t, nil, layout.Order)}},
		"in a majority":           {Sources: majority},
		"preferred":               {Sources: []string{participants}, PreferredSources: []string{tail}},
	} {
		t.Run(name, func(t *testing.T) {
			options.Sources = append([]string{tail}, options.Sources...)
			r, err := runSalvage(t, options)
			requireNoError(t, err)
			r.requireQuantities(t, 98, 58)
		})
	}
}

// The tail of a disk that recover-quorum gave up may have been acknowledged, although its successor served.
func TestTailOfGivenUpDiskIsNeverLeftOutSilently(t *testing.T) {
	givenUp, _, markTail := newFailover()
	successor := newShop().fork(8192)
	successor.isServed = true
	successor.createSKU("unused", 0).code = schema.NotFound
	tail := givenUp.dumpKinds(t, markTail, layout.Order)
	for name, source := range map[string]string{"dumps": successor.dumpKinds(t, nil, allKinds...), "backup": successor.writeBackup(t, len(successor.writes))} {
		t.Run(name, func(t *testing.T) {
			r := requireSalvage(t, tail, source)
			r.requireKeys(t, RecordVoided)
			r.requireQuantities(t, 98, 58)
		})
	}
	successor.sell("alice", "later", "tent", 1)
	options := Options{Sources: []string{tail, successor.dumpKinds(t, nil, allKinds...)}}
	if _, err := runSalvage(t, options); !strings.Contains(fmt.Sprint(err), "--prefer") {
		t.Errorf("two histories gave the error %v, expected a request for --prefer", err)
	}
	options.PreferredSources = options.Sources[:1]
	r, err := runSalvage(t, options)
	requireNoError(t, err)
	r.requireQuantities(t, 98, 58)
}

func TestBackupFromAfterRecoveryRevertsNoPatchOfGivenUpDisk(t *testing.T) {
	givenUp := newShop()
	successor := givenUp.fork(8192)
	givenUp.patchPrice("tent", 9)
	for range 3 {
		successor.createSKU("unused", 0).code = schema.NotFound
	}
	options := Options{Sources: []string{givenUp.dumpKinds(t, nil, allKinds...), successor.writeBackup(t, len(successor.writes))}}
	if _, err := runSalvage(t, options); !strings.Contains(fmt.Sprint(err), "--prefer") {
		t.Errorf("two prices gave the error %v, expected a request for --prefer", err)
	}
	options.PreferredSources = options.Sources[:1]
	r, err := runSalvage(t, options)
	requireNoError(t, err)
	if price := r.rows["tent"].Price; price != 9 {
		t.Errorf("the price is %d, expected 9", price)
	}
}

func TestBackupOfSuccessorIsRecentOnlyWithoutRecovery(t *testing.T) {
	replaced := &groupCopy{source: &source{manifest: &backupfile.Manifest{MaxTerm: 5}}, replica: &dump.Group{}}
	for maxTerm, expected := range map[uint64]bool{9: true, 8192 + 9: false} {
		successor := &groupCopy{source: &source{manifest: &backupfile.Manifest{MaxTerm: maxTerm}}, step: 1}
		if actual := isAsRecent(successor, replaced); actual != expected {
			t.Errorf("isAsRecent is %t for a backup with the term %d", actual, maxTerm)
		}
	}
}

func TestOtherGroupsOfReturnedDiskHideNoRecovery(t *testing.T) {
	recovered := &source{manifest: &backupfile.Manifest{MaxTerm: 8192 + 9}}
	for term, expected := range map[uint64]bool{5: false, 8192 + 5: true} {
		replaced := &groupCopy{source: recovered, replica: &dump.Group{}}
		replaced.replica.History.Last.Term = term
		if actual := isAsRecent(&groupCopy{source: recovered, step: 1}, replaced); actual != expected {
			t.Errorf("isAsRecent is %t for a replaced group with the term %d", actual, term)
		}
	}
}

func TestUncommittedDeclineGivesWayToTransferWithItsKey(t *testing.T) {
	deposed := newShop()
	successor, markTail := deposed.fork(1), deposed.markUncommitted(len(deposed.writes))
	deposed.transfer(schema.Withdrawal, "alice", "withdrawal", 60).code = schema.InsufficientFunds
	successor.transfer(schema.Deposit, "alice", "deposit", 10)
	successor.transfer(schema.Withdrawal, "alice", "withdrawal", 60)
	requireSalvage(t, deposed.dumpKinds(t, markTail, layout.Order), successor.dumpKinds(t, nil, layout.Inventory, layout.Payment)).requireQuantities(t, 100, 0)
}

func TestPatchThatSuccessorOverwroteIsLeftOut(t *testing.T) {
	deposed, successor, markTail := newFailover()
	deposed.writes = deposed.writes[:2]
	deposed.patchPrice("tent", 9)
	if price := requireSalvage(t, deposed.dumpKinds(t, markTail, layout.Inventory), successor.dumpKinds(t, nil, allKinds...)).rows["tent"].Price; price != 1 {
		t.Errorf("the price is %d, expected 1", price)
	}
}

// findCustomerOfOtherGroup returns a customer whose order group is not that of alice, and that group.
func findCustomerOfOtherGroup() (string, layout.GroupID) {
	own := testLayout.FindGroup(layout.Order, layout.HashSlot([]byte("alice")))
	for i := 0; ; i++ {
		name := fmt.Sprint("bob-", i)
		if group := testLayout.FindGroup(layout.Order, layout.HashSlot([]byte(name))); group != own {
			return name, group
		}
	}
}

func TestTailWhoseUnitsWereSoldAgainIsLeftOut(t *testing.T) {
	customer, otherGroup := findCustomerOfOtherGroup()
	for soldAgainCount, expectedKeys := range map[int64][]string{96: nil, 98: {"second"}, 100: {"first", "second"}} {
		deposed := newShop()
		deposed.createAccount(customer, 100)
		payments, successor, markTail := deposed.dumpKinds(t, nil, layout.Payment), deposed.fork(1), deposed.markUncommitted(len(deposed.writes))
		deposed.sell("alice", "first", "tent", 2)
		deposed.sell("alice", "second", "tent", 2)
		successor.isServed = true
		successor.sell(customer, "later", "tent", soldAgainCount)
		r := requireSalvage(t, payments, deposed.writeDump(t, map[layout.GroupID]int{1 - otherGroup: len(deposed.writes)}, markTail),
			successor.writeDump(t, map[layout.GroupID]int{otherGroup: len(successor.writes)}, nil), successor.dumpKinds(t, nil, layout.Inventory))
		r.requireKeys(t, RecordVoided, expectedKeys...)
		r.requireKeys(t, Compensation)
		r.requireQuantities(t, 0, 46+2*int64(len(expectedKeys)))
	}
}

func TestHoldInTailIsKeptUnlessItsUnitsAreNeeded(t *testing.T) {
	for heldCount, expectedStock := range map[int64]int64{3: 87, 95: 90} {
		deposed := newPlannedHistory()
		inventory, successor := deposed.dumpKinds(t, nil, layout.Inventory), deposed.fork(1)
		successor.isServed = true
		successor.createSKU("unused", 0).code = schema.NotFound
		deposed.hold("proven", 10)
		markTail := deposed.markUncommitted(len(deposed.writes))
		deposed.hold("unproven", heldCount)
		successor.createSKU("unused", 0).code = schema.NotFound
		r := requireSalvage(t, deposed.dumpKinds(t, markTail, layout.Order), inventory, successor.dumpKinds(t, nil, layout.Payment))
		r.requireKeys(t, RecordVoided)
		r.requireQuantities(t, expectedStock, 50)
	}
}

// The model counts no commits at inventory groups, so this test sets the counts of the tent's group.
func TestInventoryGroupProvesAbortOnlyWithEnoughCommits(t *testing.T) {
	customer, otherGroup := findCustomerOfOtherGroup()
	ownGroup, inventory := 1-otherGroup, testLayout.FindGroup(layout.Inventory, layout.HashSlot([]byte("tent")))
	for name, test := range map[string]struct {
		laterQuantity        int64
		ownCount, otherCount uint64
		expectedKeys         []string
	}{
		"it has both commits":            {1, 2, 1, nil},
		"it lacks the last commit":       {1, 1, 1, []string{"second"}},
		"it lacks both":                  {1, 0, 1, []string{"first", "second"}},
		"it has the oversale":            {98, 2, 1, []string{"second"}},
		"it is older than that oversale": {98, 2, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			deposed := newShop()
			deposed.createAccount(customer, 100)
			payments, successor, markTail := deposed.dumpKinds(t, nil, layout.Payment), deposed.fork(1), deposed.markUncommitted(len(deposed.writes))
			deposed.sell("alice", "first", "tent", 2)
			deposed.sell("alice", "second", "tent", 2)
			successor.isServed = true
			successor.sell(customer, "later", "tent", test.laterQuantity)
			requireSalvage(t, payments,
				deposed.writeDump(t, map[layout.GroupID]int{ownGroup: len(deposed.writes)}, func(g *groupState, replica *dump.Group) {
					markTail(g, replica)
					replica.CommitCounts[inventory] = 2
				}),
				successor.writeDump(t, map[layout.GroupID]int{otherGroup: len(successor.writes)}, func(_ *groupState, replica *dump.Group) { replica.CommitCounts[inventory] = 1 }),
				successor.writeDump(t, map[layout.GroupID]int{inventory: len(successor.writes)}, func(_ *groupState, replica *dump.Group) {
					replica.Streams = []participant.StreamSummary{{Coordinator: ownGroup, CommitCount: test.ownCount}, {Coordinator: otherGroup, CommitCount: test.otherCount}}
				}),
			).requireKeys(t, RecordVoided, test.expectedKeys...)
		})
	}
}

// The sale was aborted if the crashed leader's entry reached no quorum, and acknowledged if it did. Neither changes these dumps.
func TestAbortedSaleWithoutProofReturnsAsExpected(t *testing.T) {
	deposed := newShop()
	participants, markTail := deposed.dumpKinds(t, nil, layout.Inventory, layout.Payment), deposed.markUncommitted(len(deposed.writes))
	deposed.sell("alice", "aborted", "tent", 2)
	r := requireSalvage(t, participants, deposed.dumpKinds(t, markTail, layout.Order))
	isReturned := len(r.corrections[RecordVoided]) == 0
	if isReturned {
		r.requireKeys(t, ChargeRecovered, "aborted")
		r.requireQuantities(t, 98, 48)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, isReturned, "an aborted sale has returned with its charge")
}
