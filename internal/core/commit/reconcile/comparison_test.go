package reconcile

import (
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const firstOrder, secondOrder, inventory, firstPayment, secondPayment layout.GroupID = 0, 1, 2, 3, 4

// newTestLayout gives the first order group both payment groups.
func newTestLayout() *layout.Layout {
	const half, quarter = layout.SlotCount / 2, layout.SlotCount / 4
	return layout.New([]layout.Group{
		{ID: firstOrder, Name: "order-0", Kind: layout.Order, EndSlot: half},
		{ID: secondOrder, Name: "order-1", Kind: layout.Order, FirstSlot: half, EndSlot: layout.SlotCount},
		{ID: inventory, Name: "inventory-0", Kind: layout.Inventory, EndSlot: layout.SlotCount},
		{ID: firstPayment, Name: "payment-0", Kind: layout.Payment, EndSlot: quarter},
		{ID: secondPayment, Name: "payment-1", Kind: layout.Payment, FirstSlot: quarter, EndSlot: layout.SlotCount},
	}, 1)
}

func newDigest(sequences ...uint64) (digest CommitDigest) {
	for _, sequence := range sequences {
		digest.AddAttempt(schema.AttemptID{Term: 1, Sequence: schema.MinSequence + sequence})
	}
	return digest
}

func TestCompareNamesEachSideThatLacksWrites(t *testing.T) {
	for name, test := range map[string]struct {
		coordinator, participant               Evidence
		hasCoordinatorLoss, hasParticipantLoss bool
	}{
		"equal commits in another order":    {Evidence{Digest: newDigest(1, 2)}, Evidence{Digest: newDigest(2, 1)}, false, false},
		"coordinator lacks a commit":        {Evidence{Digest: newDigest(1)}, Evidence{Digest: newDigest(1, 2)}, true, false},
		"participant lacks a commit":        {Evidence{Digest: newDigest(1, 2)}, Evidence{Digest: newDigest(1)}, false, true},
		"equally many different commits":    {Evidence{Digest: newDigest(1)}, Evidence{Digest: newDigest(2)}, true, true},
		"coordinator lacks a position":      {Evidence{LacksPosition: true}, Evidence{}, true, false},
		"participant lacks a position":      {Evidence{}, Evidence{LacksPosition: true}, false, true},
		"coordinator lacks a restore":       {Evidence{}, Evidence{BackupID: 7}, true, false},
		"participant lacks a restore":       {Evidence{BackupID: 7}, Evidence{}, false, true},
		"participant has another backup":    {Evidence{BackupID: 7}, Evidence{BackupID: 8}, false, true},
		"coordinator has started a restore": {Evidence{BackupID: 7, IsRestoring: true}, Evidence{}, false, false},
		"participant has started a restore": {Evidence{}, Evidence{BackupID: 7, IsRestoring: true}, false, false},
		"one side has finished a restore":   {Evidence{BackupID: 7}, Evidence{BackupID: 7, IsRestoring: true}, false, false},
	} {
		evidence := codec.NewReader(test.participant.Append(nil))
		encoded := codec.NewReader(Compare(test.coordinator, ReadEvidence(&evidence)).Append(nil))
		if c := ReadComparison(&encoded); c.hasCoordinatorLoss() != test.hasCoordinatorLoss || c.hasParticipantLoss() != test.hasParticipantLoss {
			t.Errorf("%s: the comparison is %+v, expected the losses %t and %t", name, c, test.hasCoordinatorLoss, test.hasParticipantLoss)
		}
	}
}

func TestOnlyTheEarlierOfTwoHistoriesIsBehind(t *testing.T) {
	l := newTestLayout()
	for name, test := range map[string]struct {
		coordinator, participant ServiceTime
		expected                 [2]bool
	}{
		"an earlier coordinator": {ServiceTime{1, 2}, ServiceTime{1, 3}, [2]bool{true, false}},
		"an earlier participant": {ServiceTime{1, 3}, ServiceTime{1, 2}, [2]bool{false, true}},
		"an unknown time":        {ServiceTime{1, 0}, ServiceTime{1, 2}, [2]bool{}},
		"two bootstraps":         {ServiceTime{1, 2}, ServiceTime{3, 4}, [2]bool{}},
	} {
		encoded := codec.NewReader(Evidence{LacksPosition: true, ServiceTime: test.participant}.Append(nil))
		comparison := Compare(Evidence{LacksPosition: true, ServiceTime: test.coordinator}, ReadEvidence(&encoded))
		for side, groups := range [][2]layout.GroupID{{firstOrder, firstPayment}, {firstPayment, firstOrder}} {
			r := NewReconciliation(l, &l.Groups[groups[0]], new(replication.Confirmation))
			if r.AddComparison(groups[1], comparison); r.IsBehind(groups[1]) != test.expected[side] {
				t.Errorf("%s: IsBehind is %t in group %d", name, !test.expected[side], groups[0])
			}
		}
	}
}

func TestPeerDigestsAreEncodedByGroupID(t *testing.T) {
	var digests, sparse PeerDigests
	*digests.GetDigest(300), *sparse.GetDigest(300) = newDigest(1), newDigest(1)
	digests.GetDigest(400) // Only a leader reads the digests of peers without commits.
	reader := codec.NewReader(digests.Append(nil))
	if decoded := ReadPeerDigests(&reader); *decoded.GetDigest(300) != newDigest(1) || string(digests.Append(nil)) != string(sparse.Append(nil)) {
		t.Errorf("the encoding is %x, expected %x", digests.Append(nil), sparse.Append(nil))
	}
}

func TestMismatchLastsUntilThatPeerMatches(t *testing.T) {
	l, confirmation := newTestLayout(), &replication.Confirmation{IsPending: true}
	r := NewReconciliation(l, &l.Groups[firstOrder], confirmation)
	requireState := func(isCompleted, expectsCompletion bool, expectedRefusal schema.Code) {
		t.Helper()
		if isCompleted != expectsCompletion || r.GetRefusal() != expectedRefusal {
			t.Fatalf("isCompleted is %t and the refusal %v, expected %t and %v", isCompleted, r.GetRefusal(), expectsCompletion, expectedRefusal)
		}
	}
	requireState(r.AddComparison(firstPayment, Comparison{}), false, schema.NotLeader)
	requireState(r.AddComparison(secondPayment, Comparison{CoordinatorLoss: MissingPosition}), false, schema.Unavailable)
	requireState(r.AddComparison(inventory, Comparison{}), false, schema.Unavailable)
	problem := r.ListProblems()[0]
	if !r.HasLostCommits() || problem.Kind != control.RolledBackProblem || !strings.HasPrefix(problem.Detail, "order-0 was rolled back") || !strings.Contains(problem.Detail, "salvage") {
		t.Fatalf("HasLostCommits is %t and the problem %+v, expected a rollback of order-0 that names salvage", r.HasLostCommits(), problem)
	}
	requireState(r.AddComparison(secondPayment, Comparison{}), true, schema.NotLeader)
	confirmation.IsPending = false
	requireState(r.AddComparison(secondPayment, Comparison{}), false, schema.OK)
}

func TestOnlyIntactInventoryGroupServesBesideMismatch(t *testing.T) {
	l := newTestLayout()
	for _, test := range []struct {
		group      layout.GroupID
		comparison Comparison
		expected   schema.Code
	}{
		{inventory, Comparison{CoordinatorLoss: MissingPosition}, schema.OK},
		{inventory, Comparison{ParticipantLoss: MissingPosition}, schema.Unavailable},
		{firstPayment, Comparison{CoordinatorLoss: MissingPosition}, schema.Unavailable},
	} {
		r := NewReconciliation(l, &l.Groups[test.group], new(replication.Confirmation))
		if r.AddComparison(firstOrder, test.comparison); r.GetRefusal() != test.expected {
			t.Errorf("group %d has the refusal %v after %+v, expected %v", test.group, r.GetRefusal(), test.comparison, test.expected)
		}
	}
}
