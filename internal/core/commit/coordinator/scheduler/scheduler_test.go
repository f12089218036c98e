package scheduler

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase/twophasetest"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const inventory, payment = twophasetest.FirstInventory, twophasetest.Payment

// fixture is a Host that proposes every decision at once.
type fixture struct {
	*twophasetest.Fixture
	scheduler                                   *Scheduler
	expiredCount, expiredWaiterCount, shedCount int
}

func newFixture(omittedGroups ...layout.GroupID) *fixture {
	f := &fixture{Fixture: twophasetest.NewFixture(omittedGroups...)}
	f.scheduler = New(f.Manager, f, twophasetest.Hasher, rand.New(rand.NewPCG(1, 2)))
	f.OnDecide = func(a *twophase.Attempt) bool {
		f.scheduler.ObserveProposal(a.Owner.(*Transaction))
		return true
	}
	return f
}

func (f *fixture) AddAttempt(now time.Time, t *Transaction) *twophase.Attempt {
	a := &twophase.Attempt{Owner: t}
	f.Add(now, a, &t.Plan, 0)
	return a
}

func (f *fixture) CanIssueTimestamp(time.Time) bool            { return true }
func (f *fixture) IsLateCheckout(time.Time, *Transaction) bool { return false }

func (f *fixture) ConcludeAttempt(_ time.Time, a *twophase.Attempt, code schema.Code) {
	f.scheduler.ObserveConclusion(a.Owner.(*Transaction), code)
	f.ConcludeAndAdvance(a, code)
}

func (f *fixture) ExpireTransaction(*Transaction) { f.expiredCount++ }
func (f *fixture) ShedTransaction(*Transaction)   { f.shedCount++ }
func (f *fixture) ExpireWaiter(Waiter)            { f.expiredWaiterCount++ }

func (f *fixture) newWaiter(t *Transaction, id uint64) Waiter {
	return NewWaiter(f.Now, &rpc.Request{Caller: rpc.Caller{ID: id}, Body: t.Plan.Request})
}

func (f *fixture) startTransaction(request schema.Request) *Transaction {
	t := new(Transaction)
	f.BuildPlan(&t.Plan, request)
	f.scheduler.Init(f.Now, t, new(f.newWaiter(t, 0)))
	f.scheduler.Start(f.Now, t)
	return t
}

func (f *fixture) sendRequest(t *Transaction, id uint64) {
	w := f.newWaiter(t, id)
	f.scheduler.ExtendDeadline(f.Now, t, w, f.scheduler.Join(f.Now, t, w))
}

func (f *fixture) receiveVote(t *Transaction, group layout.GroupID, vote commit.Vote) {
	f.scheduler.ObserveVote(f.Now, t, f.RecordVote(t.attempt, group, vote), &vote)
}

// abortAttempt also applies all proposals.
func (f *fixture) abortAttempt(t *Transaction) {
	f.ConcludeAttempt(f.Now, t.attempt, twophase.AbortCode)
	for len(f.ListProposed()) > 0 {
		f.FinishOldestProposal()
	}
	f.scheduler.ScheduleRetry(f.Now, t, nil, false)
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.Now = f.Now.Add(duration)
	f.scheduler.StartRetries(f.Now)
	f.scheduler.Sweep(f.Now)
	f.scheduler.StartUnblocked(f.Now)
	f.scheduler.StartParked(f.Now)
}

func requireState(t *testing.T, transaction *Transaction, expected TransactionState) {
	t.Helper()
	if transaction.GetState() != expected {
		t.Fatalf("the transaction is %v, expected %v", transaction.GetState(), expected)
	}
}

func newShortage(verdict commit.Verdict, name string, maxQuantity int64) commit.Vote {
	return commit.Vote{Verdict: verdict, Code: schema.OutOfStock, Detail: []byte(name), IsShortage: true, MaxQuantity: maxQuantity}
}

func TestTransactionRetriesOnlyWithinItsDeadline(t *testing.T) {
	f := newFixture()
	checkout := f.startTransaction(twophasetest.NewCheckout("ann", "b"))
	requireState(t, checkout, Running)
	f.abortAttempt(checkout)
	requireState(t, checkout, BackingOff)
	f.advanceTime(MaxCopyLifetime + time.Millisecond)
	requireState(t, checkout, Suspended)
	f.sendRequest(checkout, 0)
	requireState(t, checkout, Running)
	f.abortAttempt(checkout)
	f.advanceTime(MaxCopyLifetime + time.Millisecond)
	f.advanceTime(resendGracePeriod)
	requireState(t, checkout, Decided)
	if f.advanceTime(time.Second); f.expiredCount != 1 || f.scheduler.NeedsSweep() {
		t.Errorf("the transaction expired %d times, and NeedsSweep is %t", f.expiredCount, f.scheduler.NeedsSweep())
	}
}

func TestOldDuplicatesExpireAndFirstRequestStays(t *testing.T) {
	f := newFixture()
	checkout := f.startTransaction(twophasetest.NewCheckout("ann", "b"))
	f.sendRequest(checkout, 1)
	f.Now = f.Now.Add(MaxCopyLifetime + resendGracePeriod + time.Millisecond)
	f.sendRequest(checkout, 2)
	if waiters := checkout.ListWaiters(); f.expiredWaiterCount != 1 || len(waiters) != 2 || waiters[0].Caller.ID != 0 || waiters[1].Caller.ID != 2 {
		t.Errorf("%d waiters expired and %v remain, expected 1 and the IDs 0 and 2", f.expiredWaiterCount, waiters)
	}
}

func TestTransactionIsParkedWhileParticipantOrWitnessIsUnreachable(t *testing.T) {
	for _, request := range []schema.Request{twophasetest.NewCheckout("ann", "b"), {Operation: schema.Adjustment, Owner: []byte("b"), Amount: 1}} {
		f := newFixture()
		f.GetStream(payment).SendBatch(f.Now)
		f.Now = f.Now.Add(10 * time.Second)
		parked := f.startTransaction(request)
		f.advanceTime(time.Millisecond)
		requireState(t, parked, Parked)
		f.GetStream(payment).MarkAnswered(f.Now, commit.OpeningNumber)
		f.advanceTime(time.Millisecond)
		requireState(t, parked, Running)
	}
}

func TestParkedCheckoutsMakeRoomOnlyIfOthersCanUseIt(t *testing.T) {
	const requestCount = 5000
	for name, test := range map[string]struct {
		omittedGroups []layout.GroupID
		silence       time.Duration
		makesRoom     bool
	}{
		"the only inventory group is slow": {[]layout.GroupID{twophasetest.SecondInventory}, 400 * time.Millisecond, false},
		"it is down":                       {[]layout.GroupID{twophasetest.SecondInventory}, time.Second, true},
		"one of two is slow":               {nil, 400 * time.Millisecond, true},
	} {
		f, startedCount := newFixture(test.omittedGroups...), 0
		f.GetStream(inventory).SendBatch(f.Now)
		f.Now, f.Sent = f.Now.Add(test.silence), nil
		server := rpc.NewServer(new(layout.Group), rpc.NewResponder(f.Outbox), func(now time.Time, request rpc.Request) {
			parked := new(Transaction)
			f.BuildPlan(&parked.Plan, twophasetest.NewCheckout("ann", "b"))
			f.scheduler.Init(now, parked, new(NewWaiter(now, &request)))
			f.scheduler.Start(now, parked)
			requireState(t, parked, Parked)
			startedCount++
		})
		requester := rpc.NewRequester(f.Outbox, rand.New(rand.NewPCG(1, 2)))
		for i := range requestCount {
			checkout := twophasetest.NewCheckout(strconv.Itoa(i), "b")
			requester.Request(message.Address{}, rpc.Request{Priority: admission.Write, Body: checkout.Append(nil)})
		}
		requester.Flush()
		for _, sent := range f.Sent {
			_, reader := sent.Open()
			server.Receive(f.Now, 0, &reader)
		}
		for server.Flush(f.Now).Equal(f.Now) {
		}
		if (startedCount == requestCount) != test.makesRoom {
			t.Errorf("%s: %d of %d checkouts have left the queue", name, startedCount, requestCount)
		}
	}
}

func TestDeclinedTransactionLeavesItsWaitListWithoutAttempt(t *testing.T) {
	f := newFixture()
	checkout := f.startTransaction(twophasetest.NewCheckout("ann", "b"))
	f.abortAttempt(checkout)
	f.scheduler.Decline(f.Now, checkout, Decline{Code: schema.Cancelled})
	f.advanceTime(100 * time.Millisecond)
	if requireState(t, checkout, Decided); f.GetNextSequence() != 3 {
		t.Errorf("%d attempts started, expected the aborted one and the decline", f.GetNextSequence()-1)
	}
}

func TestShortageDeclinesOnlyRequestsThatPrecedeItsAttempt(t *testing.T) {
	f := newFixture()
	earlier, read := f.startTransaction(twophasetest.NewCheckout("ann", "b")), f.startTransaction(twophasetest.NewCheckout("bob", "b"))
	voter, later := f.startTransaction(twophasetest.NewCheckout("cat", "b")), f.startTransaction(twophasetest.NewCheckout("dan", "b"))
	for _, contended := range []*Transaction{earlier, read, later} {
		f.receiveVote(contended, inventory, newShortage(commit.Queued, "b", 1))
	}
	f.scheduler.ObserveKeyRead(read)
	f.receiveVote(voter, inventory, newShortage(commit.No, "b", 0))
	requireState(t, earlier, Decided)
	requireState(t, read, Running)
	requireState(t, later, Running)
	if decline := f.ListProposed()[0]; decline.Code != schema.OutOfStock || string(decline.SKU) != "b" || decline.VoterSequence != voter.attempt.Sequence {
		t.Errorf("the decline is %v of %q by the attempt %d", decline.Code, decline.SKU, decline.VoterSequence)
	}
}

// A revived debit would decline the next transaction in its memory for the amount of the committed one.
func TestContendedTransactionIsNotReusable(t *testing.T) {
	f := newFixture()
	checkout := f.startTransaction(twophasetest.NewCheckout("ann", "b"))
	wasReusable := checkout.IsReusable()
	f.receiveVote(checkout, inventory, newShortage(commit.Queued, "b", 1))
	if f.ConcludeAttempt(f.Now, checkout.attempt, schema.OK); !wasReusable || checkout.IsReusable() {
		t.Errorf("IsReusable is %t before the contention and %t after it", wasReusable, checkout.IsReusable())
	}
}

func TestCreditWaitsForEarlierDebitUpToMaxDelay(t *testing.T) {
	f := newFixture()
	debit := f.startTransaction(twophasetest.NewCheckout("ann", "b"))
	f.receiveVote(debit, payment, newShortage(commit.Contended, "ann", 1))
	credit := f.startTransaction(schema.Request{Operation: schema.Deposit, Owner: []byte("ann"), Amount: 1})
	requireState(t, f.startTransaction(schema.Request{Operation: schema.Deposit, Owner: []byte("bob"), Amount: 1}), Running)
	f.advanceTime(minCreditDelay - time.Millisecond)
	requireState(t, credit, DelayedBehindDebit)
	f.advanceTime(time.Millisecond)
	requireState(t, credit, Running)
}

func TestShortageDeclinesCartThatWasLastContendedElsewhere(t *testing.T) {
	f := newFixture()
	cart := f.startTransaction(twophasetest.NewCheckout("ann", "b"))
	f.receiveVote(cart, inventory, newShortage(commit.Queued, "b", 1))
	f.receiveVote(cart, payment, newShortage(commit.Contended, "ann", 1))
	f.receiveVote(f.startTransaction(twophasetest.NewCheckout("bob", "b")), inventory, newShortage(commit.No, "b", 0))
	requireState(t, cart, Decided)
}

func TestCartThatKeepsLeavingQueueBlocksItsCustomer(t *testing.T) {
	f := newFixture()
	cart := f.startTransaction(twophasetest.NewCheckout("ann", "b"))
	for range exclusiveRetryCount {
		f.receiveVote(cart, inventory, commit.Vote{Verdict: commit.Queued})
		cart.RecordContention(false)
		f.abortAttempt(cart)
		f.advanceTime(twophase.SweepInterval)
	}
	next := f.startTransaction(twophasetest.NewCheckout("ann", "a"))
	requireState(t, next, Blocked)
	requireState(t, f.startTransaction(twophasetest.NewCheckout("bob", "b")), Running)
	f.ConcludeAttempt(f.Now, cart.attempt, schema.OK)
	f.advanceTime(0)
	requireState(t, next, Running)
}

func TestQueuedCartYieldsToLaterParticipantAndToSuccessor(t *testing.T) {
	f := newFixture()
	first, last := f.startTransaction(twophasetest.NewCheckout("ann", "a", "b")), f.startTransaction(twophasetest.NewCheckout("bob", "a", "b"))
	f.receiveVote(first, twophasetest.FirstInventory, commit.Vote{Verdict: commit.Queued})
	f.receiveVote(last, twophasetest.SecondInventory, commit.Vote{Verdict: commit.Queued})
	if MayWait(first.attempt) || !MayWait(last.attempt) {
		t.Fatal("only the cart that is queued at the last participant should wait")
	}
	f.startTransaction(twophasetest.NewCheckout("bob", "a"))
	vote := commit.Vote{Verdict: commit.LateYes}
	if ResolveLateVote(last.attempt, &vote); MayWait(last.attempt) || vote.Verdict != commit.Contended {
		t.Errorf("a cart with a successor may wait, or its late vote has the verdict %d", vote.Verdict)
	}
}

func TestSoldOutHintLastsUntilYes(t *testing.T) {
	f := newFixture()
	f.receiveVote(f.startTransaction(twophasetest.NewCheckout("ann", "b")), inventory, newShortage(commit.No, "b", 0))
	hinted := f.startTransaction(twophasetest.NewCheckout("bob", "b"))
	f.receiveVote(hinted, inventory, commit.Vote{Verdict: commit.Yes})
	next := f.startTransaction(twophasetest.NewCheckout("cat", "b"))
	if hinted.attempt.IsStarted(0) || !next.attempt.IsStarted(0) {
		t.Error("only the cart between the No and the Yes should prepare inventory first")
	}
}

func TestParkedRequestsBeyondMemoryLimitAreShedAndBlockNoOthers(t *testing.T) {
	const requestCount, requestSize = 1000, 8 << 10
	for _, test := range []struct {
		operation  schema.Operation
		silence    time.Duration
		isShedding bool
	}{{schema.Refund, time.Second, true}, {schema.Checkout, 2 * time.Second, false}, {schema.Checkout, admission.MaxStallDuration, true}} {
		f := newFixture()
		f.GetStream(inventory).SendBatch(f.Now)
		f.Now = f.Now.Add(test.silence)
		var queue admission.Queue[int]
		startedCount := 0
		queue.DropIfExpired = func(time.Time, int) bool { return false }
		queue.Start = func(now time.Time, _ int, ticket admission.Ticket) {
			parked := new(Transaction)
			f.BuildPlan(&parked.Plan, twophasetest.NewCheckout("ann", "b")).Spec = operation.FindSpec(test.operation)
			f.scheduler.Init(now, parked, &Waiter{Caller: rpc.NewInternalCaller(ticket), Deadline: now})
			if f.scheduler.Start(now, parked); parked.GetState() == Decided {
				ticket.Finish(0)
			}
			startedCount++
		}
		for i := range requestCount {
			request := schema.Request{Operation: test.operation, Key: make([]byte, requestSize)}
			queue.Add(f.Now, admission.Write, request.Append(nil), i)
		}
		for queue.Flush(f.Now).Equal(f.Now) {
		}
		if (startedCount == requestCount) != test.isShedding || (f.shedCount > 0) != test.isShedding || f.shedCount > requestCount*2/3 {
			t.Errorf("%+v: %d of %d requests have left the queue, and %d were shed", test, startedCount, requestCount, f.shedCount)
		}
	}
}
