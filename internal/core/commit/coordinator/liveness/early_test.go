package liveness

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const soldOutVersion = 7

// newSoldOutFixture has seen one decline of the transaction's line.
func newSoldOutFixture() *fixture {
	f := newFixture()
	f.declineAttempt(f.startAttempt(), soldOutVersion)
	f.answerQueries(1)
	f.result = Pending
	return f
}

func (f *fixture) startHintedAttempt() *twophase.Attempt {
	a := f.startAttempt()
	a.Branches[1].Stage.IsHinted = true
	f.checker.StartEarlyChecks(f.Now)
	return a
}

func TestEarlyReplyConfirmsOnlyUnchangedCause(t *testing.T) {
	for name, testCase := range map[string]struct {
		vote     commit.Vote
		expected Result
	}{
		"same cause":    {commit.Vote{Code: schema.OutOfStock, CauseVersion: soldOutVersion}, Confirmed},
		"other version": {commit.Vote{Code: schema.OutOfStock, CauseVersion: soldOutVersion + 1}, Pending},
		"no version":    {commit.Vote{Code: schema.OutOfStock}, Pending},
		"other code":    {commit.Vote{Code: schema.NotOnSale, CauseVersion: soldOutVersion}, Pending},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSoldOutFixture()
			a := f.startHintedAttempt()
			f.answerQueries(1)
			testCase.vote.Verdict, testCase.vote.Detail = commit.No, []byte("b")
			f.RecordVote(a, inventory, testCase.vote)
			f.ConcludeAndAdvance(a, a.Code)
			f.requireResult(t, testCase.expected)
			if queryCount := len(f.takeQueries()); (queryCount == 0) != (testCase.expected == Confirmed) {
				t.Fatalf("the vote caused %d queries, expected one only for a changed cause", queryCount)
			}
		})
	}
}

func TestEarlyReplyAfterVoteConfirmsOnlyUnchangedCause(t *testing.T) {
	for version, expected := range map[uint64]Result{soldOutVersion: Confirmed, soldOutVersion + 1: Pending} {
		f := newSoldOutFixture()
		a := f.startHintedAttempt()
		earlyQueries := f.takeQueries()
		f.declineAttempt(a, version)
		f.requireResult(t, Pending)
		f.takeQueries()
		f.sendReplies(earlyQueries, 1)
		f.requireResult(t, expected)
	}
}

func TestEarlyReplyWithoutWaitingClientConfirmsNothing(t *testing.T) {
	f := newSoldOutFixture()
	a := f.startHintedAttempt()
	f.answerQueries(0)
	f.declineAttempt(a, soldOutVersion)
	f.requireResult(t, Unconfirmed)
}

func TestOnlyHintedLineWithEqualQuantityIsCheckedEarly(t *testing.T) {
	f := newSoldOutFixture()
	f.startAttempt()
	f.checker.StartEarlyChecks(f.Now)
	queryCount := len(f.takeQueries())
	f.transaction.Plan.Changes[1].Amount++
	f.startHintedAttempt()
	if queryCount += len(f.takeQueries()); queryCount > 0 {
		t.Fatalf("the attempts caused %d queries, expected 0", queryCount)
	}
}
