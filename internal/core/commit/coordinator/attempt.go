package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

type phase uint8

const (
	voting    phase = iota
	concluded       // the decision is known; a commit may wait for earlier attempts of its customer
	proposed
	applied
)

// checkState is the progress of checkOrderRules, if it reads the store.
type checkState uint8

const (
	unchecked checkState = iota
	checking
	checked
)

// abortAttempt is the code of a decision that stores no outcome.
const abortAttempt = schema.Unavailable

// leg is one participant's part of an attempt.
type leg struct {
	stream  *outgoingStream
	changes []plannedChange
	// A leg is sent once all legs of lower stages have voted Yes. isHinted means that it is expected to vote No.
	stage            int
	isSent, isHinted bool
	// isStalled means that it goes first because its queue probably waits for a transaction in doubt.
	isStalled bool
	// isDeferred means that it passes through outgoingStream.deferred.
	isDeferred   bool
	verdict      commit.Verdict
	causeVersion uint64
}

// attempt is one run of two-phase commit.
type attempt struct {
	transaction *transaction
	sequence    uint64
	// createdAt is the time of both the order and the charge. startedAt starts the timeout, and a Hold moves it.
	createdAt int64
	startedAt time.Time
	phase     phase
	ruleCheck checkState
	// refusal, unless it is schema.OK, ends the transaction after an abort, instead of a retry.
	refusal schema.Code
	// isDelivered means that the decision is in the participants' streams. Before the phase applied, that is an abort.
	isDelivered bool
	// code and sku are the decision, from the phase concluded on. Before that, they are those of a No.
	code schema.Code
	sku  []byte
	legs []leg
	// stage is the highest that has started.
	stage int
	// purchaseLimits joins the details of inventory's Yes votes.
	purchaseLimits []byte
	// hasQueuedVote stays set after the final vote.
	hasQueuedVote bool
	// hasQueuedCheck means that checkQueuedPurchase has run. refundCount is the customer's from before its first run.
	hasQueuedCheck bool
	refundCount    uint32
	createdCount   uint64
	// voterSequence is that of the earliest attempt whose votes a decline may use.
	voterSequence uint64
	// creditCount is the customer's when the vote of another attempt has declined this one.
	creditCount  uint32
	confirmation confirmation
	// exceededLimit is set with schema.PurchaseLimitExceeded, and isLimitProven once it is known to have been exceeded at the vote.
	exceededLimit purchaseLimit
	isLimitProven bool

	// An attempt is cleared once it is proposed and all its predecessors, the earlier attempts of its customers, are cleared.
	predecessorCount int
	successors       []*attempt
	isCleared        bool
	// previousCommit links the proposed, unapplied commits with one customer hash, newest first.
	previousCommit *attempt

	firstLegs [2]leg
}

func (a *attempt) findLeg(s *outgoingStream) *leg {
	for i := range a.legs {
		if a.legs[i].stream == s {
			return &a.legs[i]
		}
	}
	return nil
}

func (a *attempt) isContended() bool {
	return slices.ContainsFunc(a.legs, func(leg leg) bool { return leg.verdict == commit.Contended })
}

func (l *leader) getNextSequence() uint64 { return l.firstSequence + uint64(len(l.attempts)) }

func (l *leader) newAttempt(now time.Time, t *transaction) *attempt {
	a := &t.firstAttempt
	if a.transaction != nil {
		a = new(attempt)
	}
	a.transaction, a.sequence, a.createdAt, a.startedAt = t, l.getNextSequence(), max(l.timestamps.IssueTimestamp(now), t.minCreatedAt), now
	a.voterSequence, t.lastSequence = a.sequence, a.sequence
	t.attempt, l.attempts = a, append(l.attempts, a)
	l.attemptCount++
	if failpoint.Active == failpoint.RecoverByKey {
		l.recordStartedTransaction(a)
	}
	return a
}

// startAttempt sends the first prepares, unless a participant is unreachable: reservations at the others would only block stock.
func (l *leader) startAttempt(now time.Time, t *transaction) {
	if l.expireTransaction(now, t) {
		return
	}
	if now.After(t.deadline) {
		l.suspendTransaction(t)
		return
	}
	if l.mustDelayCredit(t) {
		l.delayedCredits = append(l.delayedCredits, t)
		return
	}
	if l.isBlockedByCustomer(t) {
		l.blocked = append(l.blocked, t)
		t.waiters[0].caller.Suspend()
		return
	}
	for i := range t.changes {
		if s := t.changes[i].stream; !s.isReachable(now) {
			l.parkTransaction(now, s, t)
			return
		}
	}
	if t.operation == schema.Adjustment { // Its reservation lasts until it is witnessed.
		if s := l.findUnreachableWitness(now); s != nil {
			l.parkTransaction(now, s, t)
			return
		}
	}
	a := l.newAttempt(now, t)
	a.legs = a.firstLegs[:0]
	for start, end := 0, 1; start < len(t.changes); end++ {
		if end == len(t.changes) || t.changes[end].stream != t.changes[start].stream {
			a.legs = append(a.legs, leg{stream: t.changes[start].stream, changes: t.changes[start:end]})
			start = end
		}
	}
	if !a.applyPendingDecline() {
		l.assignStages(now, a)
	}
	if t.needsExclusiveAttempt() {
		l.exclusiveByCustomer.Add(t.ownerHash, a)
	}
	t.hasYielded, t.wasPaymentContended = false, false
	l.enqueueBehindCustomers(a)
	l.deferPrepares(a)
	l.sendPrepares(now, a, 0)
}

// sendPrepares starts a stage.
func (l *leader) sendPrepares(now time.Time, a *attempt, stage int) {
	a.stage = stage
	for i := range a.legs {
		switch leg := &a.legs[i]; {
		case leg.stage != stage:
		case leg.isDeferred:
			l.sendDeferredPrepares(now, leg.stream, a.transaction.ownerHash)
		default:
			l.sendPrepare(now, a, leg)
		}
	}
}

func (l *leader) sendPrepare(now time.Time, a *attempt, leg *leg) {
	t := a.transaction
	leg.isSent = true
	l.prepare = commit.Prepare{Sequence: a.sequence, Changes: l.prepare.Changes[:0]}
	for _, change := range leg.changes {
		if change.Kind == commit.Return && l.isSaleLost(t.refundedOrder, change) {
			change.Amount = 0 // The group never removed these units.
		}
		l.prepare.Changes = append(l.prepare.Changes, change.Change)
	}
	if leg.stream.isPayment {
		l.prepare.CreatedAt, l.prepare.Order, l.prepare.Authorization = a.createdAt, t.refundedOrder.Attempt, t.authorization
	}
	if t.operation.IsTransfer() {
		l.prepare.CreatedAt, l.prepare.Request = a.createdAt, t.request
	}
	l.buffer = l.prepare.Append(l.buffer[:0])
	leg.stream.addPrepare(now, l.buffer)
}

// prefetchAttempts overlaps the cache misses of the attempts that follow queue[0], one level of pointers per distance.
func (l *leader) prefetchAttempts(queue []*attempt) {
	const distance = 3
	if len(queue) <= 3*distance {
		return
	}
	cpucache.PrefetchValue(queue[3*distance])
	if a := queue[2*distance]; a != nil {
		cpucache.PrefetchValue(a.transaction)
	}
	if a := queue[distance]; a != nil {
		t := a.transaction
		cpucache.PrefetchBytes(t.request[:min(len(t.request), 128)])
		l.lastCommitByCustomer.PrefetchSlot(t.ownerHash)
		if a.phase == voting {
			l.lastByCustomer.PrefetchSlot(t.ownerHash)
		} else {
			l.transactions.PrefetchSlot(t.keyHash)
		}
	}
}

// findAttempt returns nil once the decision of the attempt with sequence is applied.
func (l *leader) findAttempt(sequence uint64) *attempt {
	if index := sequence - l.firstSequence; index < uint64(len(l.attempts)) {
		return l.attempts[index]
	}
	return nil
}

// findVotingAttempt returns nil once the attempt with sequence has concluded.
func (l *leader) findVotingAttempt(sequence uint64) *attempt {
	if a := l.findAttempt(sequence); a != nil && a.phase == voting {
		return a
	}
	return nil
}

func (l *leader) receiveVote(now time.Time, from *outgoingStream, vote *commit.Vote) {
	if vote.Verdict == commit.BarrierPassed {
		l.startBarrier(vote.Sequence)
		return
	}
	a := l.findVotingAttempt(vote.Sequence)
	if a == nil {
		return
	}
	l.prefetchAttempts(l.attempts[vote.Sequence-l.firstSequence:])
	leg := a.findLeg(from)
	if leg == nil || leg.verdict != 0 && leg.verdict != commit.Queued {
		return
	}
	if vote.Verdict == commit.LateYes && a.mustYieldToSuccessor() {
		*vote = commit.Vote{Verdict: commit.Contended}
	} else if vote.Verdict == commit.LateYes {
		vote.Verdict = commit.Yes
	}
	leg.verdict, leg.causeVersion = vote.Verdict, vote.CauseVersion
	l.updateHints(now, leg, vote)
	if vote.IsShortage {
		l.observeShortage(now, a, leg, vote)
	}
	switch vote.Verdict {
	case commit.Queued:
		a.hasQueuedVote = true
		l.checkQueuedPurchase(a, slices.Concat(a.purchaseLimits, vote.PurchaseLimits))
	case commit.Contended:
		l.checkQueuedPurchase(a, a.purchaseLimits)
	case commit.No:
		if from.isPayment {
			a.code, a.sku = vote.Code, nil
		} else {
			a.code, a.sku = vote.Code, vote.Detail
		}
	case commit.Yes:
		if reader := codec.NewReader(vote.Detail); a.transaction.operation == schema.CreateAccounts {
			a.createdCount += reader.ReadUint()
		} else {
			a.purchaseLimits = append(a.purchaseLimits, vote.Detail...)
			if len(vote.Detail) > 0 && (a.isQueued() || a.isContended()) {
				l.checkQueuedPurchase(a, vote.Detail)
			}
		}
	}
	l.advanceVoting(now, a)
}

// advanceVoting concludes a, or starts its next stage, if its votes allow that.
func (l *leader) advanceVoting(now time.Time, a *attempt) {
	isAwaitingVote, hasUnsentLeg := false, false
	for i := range a.legs {
		leg := &a.legs[i]
		isAwaitingVote, hasUnsentLeg = isAwaitingVote || (leg.stage <= a.stage && leg.verdict == 0), hasUnsentLeg || !leg.isSent
	}
	switch {
	case a.code != schema.OK && !a.isAwaitingAuthorization():
		l.concludeAttempt(a, a.code)
	case isAwaitingVote: // This includes a contended attempt, which a No would end without a retry.
	case a.isContended() || a.isQueued() && !a.mayWait():
		a.transaction.hasYielded, a.transaction.wasQueued, a.transaction.queuedLegIndex = true, a.isQueued(), a.findQueuedLeg()
		a.transaction.wasPaymentContended = a.legs[0].verdict == commit.Contended && !a.isQueued()
		l.awaitQueuedCount(a)
		l.concludeAttempt(a, abortAttempt)
	case a.isQueued():
		a.transaction.waiters[0].caller.Suspend()
	case hasUnsentLeg:
		l.sendPrepares(now, a, a.stage+1)
	default:
		l.concludeAttempt(a, schema.OK)
	}
}

// declineTransaction decides a transaction that has no proposed outcome, without asking any participant.
func (l *leader) declineTransaction(now time.Time, t *transaction, decline pendingDecline) {
	a := t.attempt
	if a == nil {
		a = l.newAttempt(now, t)
		l.enqueueBehindCustomers(a)
	}
	// A Hold can delay the proposal, and a parked or retrying transaction must not start another attempt meanwhile.
	a.sku, a.voterSequence, t.isDecided = decline.sku, decline.voterSequence, true
	a.creditCount = *l.getCreditCount(t)
	l.concludeAttempt(a, decline.code)
}
