package liveness

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/scheduler"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase/twophasetest"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const inventory = twophasetest.FirstInventory

// fixture is the Host of one transaction.
type fixture struct {
	*twophasetest.Fixture
	checker     *Checker
	scheduler   *scheduler.Scheduler
	transaction scheduler.Transaction
	// result is that of the last ConfirmDecline.
	result Result
}

func newFixture() *fixture {
	f := &fixture{Fixture: twophasetest.NewFixture()}
	f.checker, f.scheduler = NewChecker(f.Now, f.Manager, f, f.Outbox), scheduler.New(f.Manager, nil, twophasetest.Hasher, nil)
	f.BuildPlan(&f.transaction.Plan, twophasetest.NewCheckout("ann", "b"))
	f.scheduler.Init(f.Now, &f.transaction, f.newWaiter(1))
	f.OnDecide = func(a *twophase.Attempt) bool {
		f.result = f.checker.ConfirmDecline(f.Now, a)
		return f.result != Pending
	}
	return f
}

func (f *fixture) GetLivenessState(a *twophase.Attempt) (*scheduler.Transaction, *Check) {
	return &f.transaction, a.Owner.(*Check)
}

func (f *fixture) GetLimitVersion(*twophase.Attempt) (uint32, bool) { return 0, true }

func (f *fixture) newWaiter(id uint64) *scheduler.Waiter {
	w := scheduler.NewWaiter(f.Now, &rpc.Request{Caller: rpc.Caller{ID: id}, Body: f.transaction.Plan.Request})
	w.ArrivalSequence = f.GetNextSequence()
	return &w
}

func (f *fixture) startAttempt() *twophase.Attempt {
	a := f.StartAttempt(&f.transaction.Plan)
	a.Owner = new(Check)
	f.TakeItems(inventory)
	return a
}

func (f *fixture) declineAttempt(a *twophase.Attempt, causeVersion uint64) {
	f.RecordVote(a, inventory, commit.Vote{Verdict: commit.No, Code: schema.OutOfStock, Detail: []byte("b"), CauseVersion: causeVersion})
	f.ConcludeAndAdvance(a, a.Code)
}

func (f *fixture) takeQueries() (queries []rpc.WaitQuery) {
	f.checker.Flush()
	for _, m := range f.Sent {
		_, reader := m.Open()
		queries = slices.AppendSeq(queries, rpc.ReadWaitQueries(&reader))
	}
	f.Sent = nil
	return queries
}

// answerQueries says that only the request with waitingID still waits.
func (f *fixture) answerQueries(waitingID uint64) { f.sendReplies(f.takeQueries(), waitingID) }

func (f *fixture) sendReplies(queries []rpc.WaitQuery, waitingID uint64) {
	gateway := rpc.NewWaitSender(f.Outbox)
	for _, query := range queries {
		gateway.SendReply(query, query.RequestID == waitingID)
	}
	gateway.Flush()
	_, reader := f.Sent[0].Open()
	f.Sent = nil
	f.checker.ReceiveReplies(f.Now, &reader)
}

func (f *fixture) requireResult(t *testing.T, expected Result) {
	t.Helper()
	if f.result != expected {
		t.Fatalf("the result is %d, expected %d", f.result, expected)
	}
}

func TestOnlyRequestFromBeforeVotesConfirmsDecline(t *testing.T) {
	for waitingID, expected := range map[uint64]Result{1: Confirmed, 2: Confirmed, 3: Unconfirmed} {
		f := newFixture()
		f.scheduler.Join(f.Now, &f.transaction, *f.newWaiter(2))
		a := f.startAttempt()
		f.scheduler.Join(f.Now, &f.transaction, *f.newWaiter(3))
		f.declineAttempt(a, 0)
		f.requireResult(t, Pending)
		f.answerQueries(waitingID)
		f.requireResult(t, expected)
	}
}

func TestSilentGatewayReleasesReservationsAndIsAskedUntilDeadline(t *testing.T) {
	f := newFixture()
	f.declineAttempt(f.startAttempt(), 0)
	f.takeQueries()
	f.checker.Sweep(f.Now.Add(twophase.SweepInterval), true)
	if items := f.TakeItems(inventory); len(items) != 1 || items[0].Type != commit.AbortItem {
		t.Fatalf("inventory got %v, expected an abort", items)
	}
	if f.checker.Sweep(f.Now.Add(minTimeout), true); len(f.takeQueries()) != 1 {
		t.Fatal("the query was not repeated")
	}
	f.requireResult(t, Pending)
	f.checker.Sweep(f.Now.Add(scheduler.MaxCopyLifetime+time.Millisecond), true)
	f.requireResult(t, Unconfirmed)
}

func TestRequestBetweenTwoVotesConfirmsUnchangedCause(t *testing.T) {
	for secondVersion, expected := range map[uint64]Result{7: Confirmed, 8: Pending} {
		f := newFixture()
		f.declineAttempt(f.startAttempt(), 7)
		f.answerQueries(0)
		f.requireResult(t, Unconfirmed)
		f.checker.ObserveRequest(f.Now, f.transaction.Plan.KeyHash, f.newWaiter(2))
		f.answerQueries(2)
		f.declineAttempt(f.startAttempt(), secondVersion)
		f.requireResult(t, expected)
	}
}
