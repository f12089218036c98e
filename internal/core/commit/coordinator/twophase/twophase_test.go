package twophase_test

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase/twophasetest"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const inventory, payment = twophasetest.FirstInventory, twophasetest.Payment

type item = twophasetest.Item

func startCheckout(f *twophasetest.Fixture, customer string, stages ...int16) *twophase.Attempt {
	return f.StartAttempt(f.BuildPlan(new(operation.Plan), twophasetest.NewCheckout(customer, "b")), stages...)
}

func requireItems(t *testing.T, f *twophasetest.Fixture, group layout.GroupID, itemType commit.ItemType, sequences ...uint64) {
	t.Helper()
	var expected []item
	for _, sequence := range sequences {
		expected = append(expected, item{Type: itemType, Sequence: sequence})
	}
	if actual := f.TakeItems(group); !slices.Equal(actual, expected) {
		t.Fatalf("group %d got the items %v, expected %v", group, actual, expected)
	}
}

func requireProposed(t *testing.T, f *twophasetest.Fixture, expected ...uint64) {
	t.Helper()
	var actual []uint64
	for _, a := range f.ListProposed() {
		actual = append(actual, a.Sequence)
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the proposed sequences are %v, expected %v", actual, expected)
	}
}

func TestSummarizeVotes(t *testing.T) {
	for name, test := range map[string]struct {
		isCard             bool
		inventoryStage     int16
		payment, inventory commit.Verdict
		expected           twophase.VoteResult
	}{
		"one Yes":                         {payment: commit.Yes, expected: twophase.Incomplete},
		"two Yes":                         {payment: commit.Yes, inventory: commit.Yes, expected: twophase.Accepted},
		"Yes of the first stage":          {inventoryStage: 1, payment: commit.Yes, expected: twophase.StageAccepted},
		"one No":                          {inventory: commit.No, expected: twophase.Declined},
		"No before a card's vote":         {isCard: true, inventory: commit.No, expected: twophase.Incomplete},
		"No after a card's vote":          {isCard: true, payment: commit.Contended, inventory: commit.No, expected: twophase.Declined},
		"Contended before the other vote": {payment: commit.Contended, expected: twophase.Incomplete},
		"Contended and Queued":            {payment: commit.Contended, inventory: commit.Queued, expected: twophase.Contended},
		"Queued":                          {payment: commit.Yes, inventory: commit.Queued, expected: twophase.Queued},
	} {
		f, request := twophasetest.NewFixture(), twophasetest.NewCheckout("ann", "b")
		if test.isCard {
			request.Cart.Payment.Authorization = []byte("card")
		}
		a := f.StartAttempt(f.BuildPlan(new(operation.Plan), request), 0, test.inventoryStage)
		for group, verdict := range map[layout.GroupID]commit.Verdict{payment: test.payment, inventory: test.inventory} {
			f.RecordVote(a, group, commit.Vote{Verdict: verdict, Code: schema.OutOfStock})
		}
		if actual := a.SummarizeVotes(); actual != test.expected {
			t.Errorf("%s: the result is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestOnlyQueuedVoteCanBeReplaced(t *testing.T) {
	f := twophasetest.NewFixture()
	a := startCheckout(f, "ann")
	f.RecordVote(a, inventory, commit.Vote{Verdict: commit.Queued})
	f.RecordVote(a, inventory, commit.Vote{Verdict: commit.Yes})
	if a.FindOpenBranch(f.GetStream(inventory)) != nil || a.FindOpenBranch(f.GetStream(twophasetest.SecondInventory)) != nil {
		t.Error("the attempt takes a second final vote, or one from a group without a branch")
	}
}

func TestCommitWaitsOnlyForItsOwnCustomer(t *testing.T) {
	f := twophasetest.NewFixture()
	first, second, declined, other := startCheckout(f, "ann"), startCheckout(f, "ann"), startCheckout(f, "ann"), startCheckout(f, "bob")
	f.ConcludeAndAdvance(second, schema.OK)
	f.ConcludeAndAdvance(declined, schema.OutOfStock)
	f.ConcludeAndAdvance(other, schema.OK)
	requireProposed(t, f, 3, 4)
	f.ConcludeAndAdvance(first, schema.OK)
	requireProposed(t, f, 3, 4, 1, 2)
	if plans := slices.Collect(f.ListProposedCommits(first.Plan.OwnerHash)); !slices.Equal(plans, []*operation.Plan{second.Plan, first.Plan}) {
		t.Errorf("the customer has %d proposed commits, expected the second and the first", len(plans))
	}
}

func TestAdvanceWithinDecideProposesOnce(t *testing.T) {
	f := twophasetest.NewFixture()
	first, second := startCheckout(f, "ann"), startCheckout(f, "ann")
	f.ConcludeAndAdvance(second, schema.OK)
	f.OnDecide = func(a *twophase.Attempt) bool {
		f.Advance(a) // As a read does that finishes at once.
		return true
	}
	f.ConcludeAndAdvance(first, schema.OK)
	requireProposed(t, f, 1, 2)
}

func TestSecondDecisionPanics(t *testing.T) {
	f := twophasetest.NewFixture()
	a := startCheckout(f, "ann")
	f.ConcludeAndAdvance(a, twophase.AbortCode)
	defer func() {
		if recover() == nil {
			t.Error("a proposed abort was replaced by a commit")
		}
	}()
	f.Conclude(f.Now, a, schema.OK)
}

func TestPrepareDoesNotPassCustomersEarlierStage(t *testing.T) {
	for _, isAborted := range []bool{false, true} {
		f := twophasetest.NewFixture()
		staged := startCheckout(f, "ann", 0, 1)
		startCheckout(f, "ann")
		startCheckout(f, "bob")
		requireItems(t, f, payment, commit.PrepareItem, 1, 2, 3)
		requireItems(t, f, inventory, commit.PrepareItem, 3)
		if isAborted {
			f.ConcludeAndAdvance(staged, twophase.AbortCode)
			requireItems(t, f, inventory, commit.PrepareItem, 2)
		} else {
			f.StartNextStage(f.Now, staged)
			requireItems(t, f, inventory, commit.PrepareItem, 1, 2)
		}
	}
}

func TestDeliverSendsCommitOnlyAfterApply(t *testing.T) {
	f := twophasetest.NewFixture()
	committed, released := startCheckout(f, "ann"), startCheckout(f, "bob", 0, 1)
	f.TakeItems(payment)
	f.TakeItems(inventory)
	f.Conclude(f.Now, released, schema.OK)
	f.Deliver(f.Now, released)
	requireItems(t, f, payment, commit.AbortItem, 2)
	requireItems(t, f, inventory, commit.AbortItem) // It got no prepare.
	f.ConcludeAndAdvance(committed, schema.OK)
	f.FinishOldestProposal()
	f.Deliver(f.Now, committed)
	f.Deliver(f.Now, committed)
	requireItems(t, f, inventory, commit.CommitItem, 1)
	if count, _ := f.CountUnapplied(); count != 1 || f.GetFirstSequence() != 2 || f.Find(1) != nil {
		t.Errorf("%d attempts from the sequence %d are unapplied, expected 1 from 2", count, f.GetFirstSequence())
	}
}

func TestAttemptExpiresLaterWhileParticipantAnswersOtherBatches(t *testing.T) {
	f := twophasetest.NewFixture()
	a := startCheckout(f, "ann")
	f.RecordVote(a, payment, commit.Vote{Verdict: commit.Yes})
	f.Now = f.Now.Add(twophase.AttemptTimeout)
	if overdue := slices.Collect(f.ListOverdue(f.Now)); len(overdue) != 1 || !a.IsExpired(f.Now, false) {
		t.Fatal("the attempt has not expired, although its participant is silent")
	}
	f.TakeItems(inventory)
	if a.IsExpired(f.Now, false) || !a.IsExpired(f.Now, true) {
		t.Error("with a participant that answers, only an abandoned attempt should expire")
	}
}

func listBatchNumbers(f *twophasetest.Fixture) (numbers []uint64) {
	for _, m := range f.Sent {
		if messageType, reader := m.Open(); messageType == message.StreamBatch {
			numbers = append(numbers, commit.ReadHeader(&reader).Number)
		}
	}
	f.Sent = nil
	return numbers
}

func TestStreamResendsOnlyWhatIsMissing(t *testing.T) {
	f := twophasetest.NewFixture()
	stream := f.GetStream(payment)
	for range 4 {
		stream.SendBatch(f.Now)
	}
	listBatchNumbers(f)
	for _, step := range []struct {
		name     string
		delay    time.Duration
		run      func(now time.Time)
		expected []uint64
	}{
		{"silence", 10 * time.Second, stream.Sweep, []uint64{4}},
		{"a gap", 0, func(now time.Time) { stream.ReceiveGap(now, 3) }, []uint64{3, 4}},
		{"the same gap from the next batch", 0, func(now time.Time) { stream.ReceiveGap(now, 3) }, nil},
		{"a reply after lost replies", 10 * time.Second, func(now time.Time) { stream.MarkAnswered(now, 3) }, []uint64{1, 2}},
		{"a new leader", 0, stream.ResendBatches, []uint64{1, 2, 4}},
	} {
		f.Now = f.Now.Add(step.delay)
		step.run(f.Now)
		if actual := listBatchNumbers(f); !slices.Equal(actual, step.expected) {
			t.Errorf("after %s the stream sent the batches %v, expected %v", step.name, actual, step.expected)
		}
	}
	if stream.IsReachable(f.Now) || f.FindUnreachablePayment(f.Now) != stream {
		t.Error("a participant that has not answered the oldest batch for 20 s is reachable")
	}
}
