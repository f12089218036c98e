package coordinator

import (
	"bytes"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A decline needs a moment at which the row is short whatever its reservations do. An empty account with a stream of
// deposits may never have one, and its buyers would retry forever. So a credit waits for the row's contended debits
// that arrived before it, which lets the pending credits end. A SKU's queue does that across coordinators, but lacks the
// debits that have yielded.
// For either kind of row, one vote that shows the shortage declines all contended debits.

// maxCreditDelay bounds the wait, since those debits can depend on other rows and other coordinators.
// All delayed credits then start together: released one by one, they would form the same stream again.
const maxCreditDelay = 150 * time.Millisecond

// contendedRow has the transactions whose last Contended or Queued vote was for a debit of one row, oldest first.
type contendedRow struct {
	hash   uint64
	stream *outgoingStream
	name   []byte
	debits []contendedDebit
	// maxAmount is at least the largest amount in debits.
	maxAmount int64
}

type contendedDebit struct {
	transaction *transaction
	amount      int64
}

func (r *contendedRow) hasEnded(debit contendedDebit) bool {
	return debit.transaction.isDecided || debit.transaction.contendedRow != r
}

// findOldest returns nil if no debit waits any longer.
func (r *contendedRow) findOldest() *transaction {
	for ; len(r.debits) > 0; r.debits[0], r.debits = (contendedDebit{}), r.debits[1:] {
		if !r.hasEnded(r.debits[0]) {
			return r.debits[0].transaction
		}
	}
	return nil
}

func (l *leader) findContendedRow(s *outgoingStream, name []byte) *contendedRow {
	if l.contendedRows.Len() == 0 {
		return nil
	}
	return l.contendedRows.Find(l.table.HashName(name), func(r *contendedRow) bool { return r.stream == s && bytes.Equal(r.name, name) })
}

// observeShortage handles a vote on a debit that its row could not certainly cover. It runs before the vote concludes
// its own attempt, so no later commit of that attempt's customer has been proposed.
func (l *leader) observeShortage(now time.Time, a *attempt, leg *leg, vote *commit.Vote) {
	row := l.findContendedRow(leg.stream, vote.Detail)
	if row != nil && row.maxAmount > vote.MaxQuantity {
		l.declineDebits(now, row, a, vote.MaxQuantity)
	}
	t := a.transaction
	index := slices.IndexFunc(leg.changes, func(change plannedChange) bool { return bytes.Equal(change.Name, vote.Detail) })
	if vote.Verdict == commit.No || index < 0 || (row != nil && t.contendedRow == row) {
		return
	}
	change := leg.changes[index]
	if row == nil {
		row = &contendedRow{hash: l.table.HashName(change.Name), stream: leg.stream, name: change.Name}
		l.contendedRows.Add(row.hash, row)
	}
	t.contendedRow, row.debits, row.maxAmount = row, append(row.debits, contendedDebit{t, change.Amount}), max(row.maxAmount, change.Amount)
}

// declineDebits uses the vote of voter for the transactions that had arrived when it started: the vote is then
// a fact about a moment during their requests too.
func (l *leader) declineDebits(now time.Time, row *contendedRow, voter *attempt, maxQuantity int64) {
	code, sku := schema.OutOfStock, row.name
	if row.stream.isPayment {
		code, sku = schema.InsufficientFunds, nil
	}
	row.maxAmount = 0
	row.debits = slices.DeleteFunc(row.debits, func(debit contendedDebit) bool {
		switch t := debit.transaction; {
		case row.hasEnded(debit):
			return true
		case debit.amount <= maxQuantity || !t.isWithinRequest(now, voter) || voter.sequence < t.keyReadSequence || t == voter.transaction:
		case t.lacksAuthorizationVote(t.attempt): // Concurrent votes cost less than a search of its customer's orders.
			if t.needsExclusiveAttempt() {
				t.pendingDecline, t.wasQueued, t.contendedRow = &pendingDecline{code, sku, voter.sequence}, false, nil
				return true
			}
		case t.attempt == nil || t.attempt.phase == voting:
			l.declineTransaction(now, t, pendingDecline{code, sku, voter.sequence})
			return true
		}
		row.maxAmount = max(row.maxAmount, debit.amount)
		return false
	})
}

func (l *leader) getCreditCount(t *transaction) *uint32 {
	return &l.creditCounts[t.ownerHash%uint64(len(l.creditCounts))]
}

// isShortageOutdated reports whether a credit that the vote of another attempt did not count may precede the decline in the log.
func (l *leader) isShortageOutdated(a *attempt) bool {
	return a.code == schema.InsufficientFunds && a.voterSequence != a.sequence && a.creditCount != *l.getCreditCount(a.transaction)
}

// pendingDecline is a decline that no vote of its own transaction has caused. A card checkout keeps it until the payment
// group has voted on its authorization.
type pendingDecline struct {
	code          schema.Code
	sku           []byte
	voterSequence uint64
}

// applyPendingDecline makes a new attempt start as if inventory had voted No, unless its request arrived after that vote.
// It reports whether it did. The attempt then concludes on the payment vote, before its second stage.
func (a *attempt) applyPendingDecline() bool {
	t := a.transaction
	decline := t.pendingDecline
	t.pendingDecline = nil
	if decline == nil || t.arrivalSequence > decline.voterSequence {
		return false
	}
	a.code, a.sku, a.voterSequence = decline.code, decline.sku, decline.voterSequence
	for i := 1; i < len(a.legs); i++ {
		a.legs[i].stage = 1
	}
	return true
}

// mustDelayCredit reports whether t credits a row on which an earlier debit still waits.
func (l *leader) mustDelayCredit(t *transaction) bool {
	if l.contendedRows.Len() == 0 || t.operation == schema.Checkout || t.retryCount > 0 || t.isReleased {
		return false
	}
	return slices.ContainsFunc(t.changes, func(change plannedChange) bool {
		if change.Kind != commit.Return && change.Kind != commit.Supply {
			return false
		}
		row := l.findContendedRow(change.stream, change.Name)
		return row != nil && row.findOldest() != nil && row.findOldest().arrivalSequence < t.arrivalSequence
	})
}

func (l *leader) startDelayedCredits(now time.Time) {
	delayed := l.delayedCredits
	l.delayedCredits = nil
	for _, t := range delayed {
		t.isReleased = now.Sub(delayed[0].arrivedAt) >= maxCreditDelay
		l.startAttempt(now, t)
	}
}

func (l *leader) removeUncontendedRows() {
	if l.contendedRows.Len() == 0 {
		return
	}
	for _, row := range slices.Collect(l.contendedRows.All()) {
		if row.findOldest() == nil {
			l.contendedRows.Remove(row.hash, row)
		}
	}
}
