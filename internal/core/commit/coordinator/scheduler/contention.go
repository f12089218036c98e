package scheduler

import (
	"bytes"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A decline needs a moment at which the row is short whatever its reservations do. An empty account with a stream of
// deposits may never have one, and its buyers would retry forever. So a credit waits for the row's contended debits
// that arrived before it, which lets the pending credits end. A SKU's queue does that across coordinators, but lacks the
// debits that have yielded.
// For either kind of row, one vote that shows the shortage declines all contended debits.

// The wait is bounded, since those debits can depend on other rows and other coordinators. All delayed credits then start
// together: released one by one, they would form the same stream again.
const (
	minCreditDelay, maxCreditDelay = 150 * time.Millisecond, 1500 * time.Millisecond
	// creditDelayFactor is the number of vote latencies in which carts that yield to each other exhaust a row.
	creditDelayFactor = 20
)

// contendedRow has the transactions that have had a Contended or Queued vote for a debit of one row, oldest first.
type contendedRow struct {
	hash   uint64
	group  layout.GroupID
	name   []byte
	debits []contendedDebit
	// maxAmount is at least the largest amount in debits.
	maxAmount int64
	// hasRepeatedContention means that a debit has been contended in more than one attempt.
	hasRepeatedContention bool
}

type contendedDebit struct {
	transaction *Transaction
	amount      int64
}

func (r *contendedRow) hasEnded(debit contendedDebit) bool {
	return debit.transaction.state == Decided || !slices.Contains(debit.transaction.contendedRows, r)
}

// findOldest returns nil if no debit waits any longer.
func (r *contendedRow) findOldest() *Transaction {
	for ; len(r.debits) > 0; r.debits[0], r.debits = (contendedDebit{}), r.debits[1:] {
		if !r.hasEnded(r.debits[0]) {
			return r.debits[0].transaction
		}
	}
	return nil
}

func (s *Scheduler) findContendedRow(group layout.GroupID, name []byte) *contendedRow {
	if s.contendedRows.Len() == 0 {
		return nil
	}
	return s.contendedRows.Find(s.hasher.HashName(name), func(r *contendedRow) bool { return r.group == group && bytes.Equal(r.name, name) })
}

// ObserveVote takes each vote on the attempt of t. It must run before the vote concludes that attempt, so that no later
// commit of its customer has been proposed.
func (s *Scheduler) ObserveVote(now time.Time, t *Transaction, branch *twophase.Branch, vote *commit.Vote) {
	if !branch.Stream.IsPayment() {
		s.hints.observeVote(now, s.hasher, branch, vote)
	}
	if vote.IsShortage {
		s.observeShortage(now, t, branch, vote)
	}
}

// observeShortage handles a vote on a debit that its row could not certainly cover.
func (s *Scheduler) observeShortage(now time.Time, t *Transaction, branch *twophase.Branch, vote *commit.Vote) {
	row := s.findContendedRow(branch.Stream.GetGroup(), vote.Detail)
	if row != nil && row.maxAmount > vote.MaxQuantity {
		decline := Decline{Code: schema.OutOfStock, SKU: row.name, VoterSequence: t.attempt.Sequence}
		if branch.Stream.IsPayment() {
			decline.Code, decline.SKU = schema.InsufficientFunds, nil
		}
		s.declineDebits(now, row, t, decline, vote.MaxQuantity)
	}
	index := slices.IndexFunc(branch.Changes, func(change operation.Change) bool { return bytes.Equal(change.Name, vote.Detail) })
	if vote.Verdict == commit.No || index < 0 {
		return
	}
	if slices.Contains(t.contendedRows, row) {
		row.hasRepeatedContention = true
		return
	}
	change := branch.Changes[index]
	if row == nil {
		row = &contendedRow{hash: s.hasher.HashName(change.Name), group: change.Group, name: change.Name}
		s.contendedRows.Add(row.hash, row)
	}
	t.contendedRows = append(t.contendedRows, row)
	row.debits, row.maxAmount = append(row.debits, contendedDebit{t, change.Amount}), max(row.maxAmount, change.Amount)
}

// declineDebits uses the vote of voter for the transactions whose request has been waiting from the start of that attempt
// until now: the vote is then a fact about a moment during their requests too.
func (s *Scheduler) declineDebits(now time.Time, row *contendedRow, voter *Transaction, decline Decline, maxQuantity int64) {
	row.maxAmount = 0
	row.debits = slices.DeleteFunc(row.debits, func(debit contendedDebit) bool {
		switch t := debit.transaction; {
		case row.hasEnded(debit):
			return true
		case debit.amount <= maxQuantity || t == voter:
		case decline.VoterSequence < max(t.arrivalSequence, t.keyReadSequence) || t.IsPastDeadline(now):
		// Concurrent votes cost less than a search of its customer's orders.
		case t.Plan.HasAuthorization() && (t.attempt == nil || t.attempt.LacksAuthorizationVote()):
			if t.needsExclusiveAttempt() {
				t.pendingDecline, t.contendedRows = new(decline), nil
				t.dropExclusiveAttempt()
				return true
			}
		case t.attempt == nil || t.attempt.GetPhase() == twophase.Voting:
			s.Decline(now, t, decline)
			return true
		}
		row.maxAmount = max(row.maxAmount, debit.amount)
		return false
	})
}

// Decline is a decline that no vote of its own transaction has caused.
type Decline struct {
	Code schema.Code
	SKU  []byte
	// VoterSequence is that of the attempt whose vote has shown the cause, or 0 if the cause is permanent.
	VoterSequence uint64
}

// Decline decides a transaction that is not Decided, without asking any participant.
func (s *Scheduler) Decline(now time.Time, t *Transaction, decline Decline) {
	if t.attempt == nil {
		t.attempt = s.host.AddAttempt(now, t)
	}
	t.attempt.SKU, t.attempt.VoterSequence = decline.SKU, decline.VoterSequence
	// The proposal can be delayed, and a waiting transaction must not start another attempt meanwhile.
	t.state, t.creditCount = Decided, *s.getCreditCount(t)
	s.host.ConcludeAttempt(now, t.attempt, decline.Code)
}

// applyPendingDecline makes a new attempt of a card cart start as if inventory had voted No, unless its request arrived after
// that vote. It reports whether it did. The attempt then concludes on the vote on its authorization, before its second stage.
func (t *Transaction) applyPendingDecline(a *twophase.Attempt) bool {
	decline := t.pendingDecline
	if decline == nil {
		return false
	}
	if t.pendingDecline = nil; t.arrivalSequence > decline.VoterSequence {
		return false
	}
	a.Code, a.SKU, a.VoterSequence = decline.Code, decline.SKU, decline.VoterSequence
	for i := 1; i < len(a.Branches); i++ {
		a.Branches[i].Stage.Number = 1
	}
	return true
}

func (s *Scheduler) getCreditCount(t *Transaction) *uint32 {
	return &s.creditCounts[t.Plan.OwnerHash%uint64(len(s.creditCounts))]
}

// IsShortageOutdated reports whether a credit that the vote of another attempt did not count may precede the decline of t in the log.
func (s *Scheduler) IsShortageOutdated(t *Transaction) bool {
	a := t.attempt
	return a.Code == schema.InsufficientFunds && a.VoterSequence != a.Sequence && t.creditCount != *s.getCreditCount(t)
}

func isCredit(change operation.Change) bool {
	return change.Kind == commit.Return || change.Kind == commit.Supply
}

func (t *Transaction) creditsAccount() bool {
	changes := t.Plan.ListAccountChanges()
	return len(changes) > 0 && (isCredit(changes[0]) || changes[0].Kind == commit.CardReturn)
}

// mustDelayCredit reports whether t credits a row on which an earlier debit still waits.
func (s *Scheduler) mustDelayCredit(t *Transaction) bool {
	if s.contendedRows.Len() == 0 || t.retry.Count > 0 || t.retry.Reason == CreditDelayExpired {
		return false
	}
	return slices.ContainsFunc(t.Plan.Changes, func(change operation.Change) bool {
		if !isCredit(change) {
			return false
		}
		row := s.findContendedRow(change.Group, change.Name)
		return row != nil && row.findOldest() != nil && row.findOldest().arrivalSequence < t.arrivalSequence
	})
}

// mayDelayLonger reports whether t credits a row with debits that no queue protects. The end of a hold has a deadline.
func (s *Scheduler) mayDelayLonger(t *Transaction) bool {
	return t.Plan.Spec.Operation != schema.ReleaseHold && slices.ContainsFunc(t.Plan.Changes, func(change operation.Change) bool {
		row := s.findContendedRow(change.Group, change.Name)
		return row != nil && row.hasRepeatedContention
	})
}

func (s *Scheduler) startDelayedCredits(now time.Time) {
	delayed := s.delayedCredits
	s.delayedCredits = nil
	var firstArrival, firstLongArrival time.Time
	for _, t := range delayed {
		first, delay := &firstArrival, minCreditDelay
		if s.mayDelayLonger(t) {
			first, delay = &firstLongArrival, min(max(creditDelayFactor*s.attempts.GetSteadyVoteLatency(), minCreditDelay), maxCreditDelay)
		}
		if first.IsZero() {
			*first = t.arrivedAt
		}
		if now.Sub(*first) >= delay {
			t.retry.Reason = CreditDelayExpired
		}
		s.Start(now, t)
	}
}

func (s *Scheduler) removeUncontendedRows() {
	if s.contendedRows.Len() == 0 {
		return
	}
	for _, row := range slices.Collect(s.contendedRows.All()) {
		if row.findOldest() == nil {
			s.contendedRows.Remove(row.hash, row)
		}
	}
}
