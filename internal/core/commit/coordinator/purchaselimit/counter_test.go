package purchaselimit

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase/twophasetest"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// fixture is a Host whose reads finish at once, or at store.Poll while isSlow is set.
type fixture struct {
	*twophasetest.Fixture
	counter                       *Counter
	store                         *state.MemoryStore
	isSlow                        bool
	finishedCount, continuedCount int
}

// newFixture returns a fixture in which the customer "ann" has bought storedCount units of the SKU "b".
func newFixture(storedCount uint64) *fixture {
	f := &fixture{Fixture: twophasetest.NewFixture(), store: state.NewMemoryStore()}
	f.counter, f.store.ShouldDefer = NewCounter(f.Manager, f, twophasetest.Hasher), func() bool { return f.isSlow }
	table, checkout := orders.NewTable(f.store.Put, uint64(twophasetest.Hasher)), twophasetest.NewCheckout("ann", "b")
	for sequence := range storedCount {
		table.AddRecord((&schema.Record{Attempt: schema.AttemptID{Sequence: sequence}, Request: checkout.Append(nil)}).Append(nil))
	}
	return f
}

func (f *fixture) StartRead(read func(state.Reader), done func(bool)) { f.store.StartRead(read, done) }
func (f *fixture) FinishCheck(*twophase.Attempt)                      { f.finishedCount++ }
func (f *fixture) ContinueVoting(*twophase.Attempt)                   { f.continuedCount++ }

func (f *fixture) startAttempt(cart *Cart) *Check {
	check := new(Check)
	check.Init(f.StartAttempt(f.BuildPlan(new(operation.Plan), twophasetest.NewCheckout("ann", "b"))), cart)
	return check
}

func encodeLimit(maxEarlierCount int64) []byte {
	return commit.AppendPurchaseLimit(nil, []byte("b"), maxEarlierCount)
}

func (f *fixture) checkCommit(cart *Cart, maxEarlierCount int64) *Check {
	check := f.startAttempt(cart)
	f.counter.ObserveVote(check, &commit.Vote{Verdict: commit.Yes, Detail: encodeLimit(maxEarlierCount)})
	f.counter.CheckCommit(f.Now, check)
	return check
}

func (f *fixture) proposeCommit() {
	a := f.startAttempt(new(Cart)).attempt
	f.ConcludeAndAdvance(a, schema.OK)
	f.counter.ObserveProposedCommit(a.Plan)
}

func TestCommitCheckCountsStoredAndProposedPurchases(t *testing.T) {
	for maxEarlierCount, expected := range map[int64]schema.Code{2: schema.PurchaseLimitExceeded, 3: schema.OK} {
		f := newFixture(2)
		f.proposeCommit()
		if a := f.checkCommit(new(Cart), maxEarlierCount).attempt; a.Code != expected || f.finishedCount != 1 {
			t.Errorf("with the limit %d, the code is %v after %d calls of FinishCheck, expected %v after 1", maxEarlierCount, a.Code, f.finishedCount, expected)
		}
	}
}

func TestDeclineThatCountsUnappliedCommitNeedsRetry(t *testing.T) {
	f, cart := newFixture(0), new(Cart)
	f.proposeCommit()
	if f.counter.ProveDecline(f.checkCommit(cart, 0)) || !cart.HasExcess() {
		t.Fatal("the decline is proven by a commit that may follow its vote")
	}
	if !f.counter.ProveDecline(f.checkCommit(cart, 0)) {
		t.Error("the retry is not proven by an excess from before its vote")
	}
}

func TestSlowCountReleasesItsAttemptAndServesRetry(t *testing.T) {
	f, cart := newFixture(2), new(Cart)
	f.isSlow = true
	check := f.checkCommit(cart, 1)
	var aborted *twophase.Attempt
	f.counter.AbandonSlowChecks(f.Now.Add(twophase.MaxReservedWait), func(a *twophase.Attempt) { aborted = a })
	if aborted != check.attempt || !cart.IsBlocking() {
		t.Fatal("the slow count has not aborted its attempt, or does not block the retry")
	}
	if f.store.Poll(); cart.IsBlocking() || f.finishedCount != 0 {
		t.Fatal("the finished count blocks the retry, or has finished the abandoned check")
	}
	if a := f.checkCommit(cart, 1).attempt; a.Code != schema.PurchaseLimitExceeded {
		t.Errorf("without another read, the retry has the code %v", a.Code)
	}
}

func TestCancelledCountDoesNotFinishItsCheck(t *testing.T) {
	f, cart := newFixture(2), new(Cart)
	f.isSlow = true
	a := f.checkCommit(cart, 1).attempt
	if f.counter.CancelCount(new(Cart), a.Plan.Owner) != nil || f.counter.CancelCount(cart, a.Plan.Owner) != a {
		t.Fatal("only the cart that has started the count should cancel it")
	}
	if f.store.Poll(); a.Code != schema.OK || f.finishedCount != 0 {
		t.Errorf("the cancelled count has set the code %v, and called FinishCheck %d times", a.Code, f.finishedCount)
	}
}

// newPlan gives all customers the same hash.
func newPlan(kind schema.Operation, customer, sku string, quantity int64) *operation.Plan {
	plan := &operation.Plan{Spec: operation.FindSpec(kind), Owner: []byte(customer), OwnerHash: twophasetest.Hasher.HashName([]byte("ann"))}
	plan.AddLine(commit.Purchase, schema.Line{SKU: []byte(sku), Quantity: quantity})
	return plan
}

func TestEarlyDeclineIsOutdatedByRefund(t *testing.T) {
	f := newFixture(2)
	check := f.startAttempt(new(Cart))
	f.counter.ObserveVote(check, &commit.Vote{Verdict: commit.Queued, PurchaseLimits: encodeLimit(1)})
	if check.attempt.Code != schema.PurchaseLimitExceeded || f.continuedCount != 1 || f.counter.IsDeclineOutdated(check) {
		t.Fatalf("the queued cart has the code %v after %d calls of ContinueVoting, or is outdated", check.attempt.Code, f.continuedCount)
	}
	if f.counter.ObserveProposedCommit(newPlan(schema.Refund, "ann", "b", 1)); !f.counter.IsDeclineOutdated(check) {
		t.Error("the decline may follow a refund that it has not counted")
	}
}

func TestLimitExcessEndsAtFirstCommitWithinLimit(t *testing.T) {
	counter, cart, plan := newFixture(0).counter, new(Cart), newPlan(schema.Checkout, "ann", "tent", 1)
	counter.setExcess(cart, plan, lineLimit{sku: []byte("tent"), interval: schema.AllTime, maxEarlierCount: 2, count: orders.Count{}.Add(4)})
	for i, step := range []struct {
		commit   *operation.Plan
		hasEnded bool
	}{
		{newPlan(schema.Refund, "ann", "tent", 1), false},
		{newPlan(schema.Refund, "ann", "peg", 9), false},
		{newPlan(schema.Checkout, "bob", "tent", 9), false},
		{newPlan(schema.Checkout, "ann", "tent", 1), false},
		{newPlan(schema.Refund, "ann", "tent", 1), false},
		{newPlan(schema.Refund, "ann", "tent", 1), true},
		{newPlan(schema.Checkout, "ann", "tent", 9), true},
	} {
		if counter.ObserveProposedCommit(step.commit); cart.excess.hasEnded != step.hasEnded {
			t.Fatalf("after commit %d, got %+v, expected hasEnded=%v", i, cart.excess, step.hasEnded)
		}
	}
	counter.setExcess(cart, plan, cart.excess.lineLimit)
	if counter.RemoveCart(cart, plan.OwnerHash); cart.HasExcess() || len(counter.excesses) > 0 {
		t.Errorf("RemoveCart left %+v and %v", cart.excess, counter.excesses)
	}
}
