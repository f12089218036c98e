package coordinator

import (
	"iter"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A decline's cause must hold during a request, and a disconnect sends no message. So a decline is proposed only after a
// gateway has confirmed that a request which arrived before the votes still waits after them. Otherwise the transaction
// ends without an outcome, and the gateways send its remaining requests again. unstoreddeclines.go covers shorter requests.

// minConfirmationTimeout bounds how long a failed gateway delays a customer's other writes, unless it was slow before.
const minConfirmationTimeout = 100 * time.Millisecond

// maxReleaseRetryCount keeps a customer's continuous declines from starving a commit.
const maxReleaseRetryCount = 1

// confirmation is the state of one attempt's queries.
type confirmation struct {
	// sentAt is zero until they are sent.
	sentAt  time.Time
	timeout time.Duration
	// pendingCount is the number of awaited replies.
	pendingCount int
	isConfirmed  bool
}

// confirmer is a leader's state for all confirmations.
type confirmer struct {
	sender *rpc.WaitSender
	// sequences includes those of the attempts that await replies.
	sequences []uint64
	// roundTrips has the last sample of each node's gateways.
	roundTrips map[layout.NodeID]time.Duration
	// unstoredDeclines is keyed by the hash of the idempotency key.
	unstoredDeclines map[uint64]*unstoredDecline
}

// waitToken identifies a query in its reply.
type waitToken struct {
	attempt schema.AttemptID
	node    layout.NodeID
	// sentAt is relative to leader.electedAt.
	sentAt time.Duration
	// keyHash is 0 unless the query is for an unstoredDecline.
	keyHash uint64
}

func (l *leader) sendWaitQuery(caller rpc.Caller, token waitToken) {
	l.buffer = codec.AppendUint(token.attempt.Append(l.buffer[:0]), uint64(caller.Node))
	l.buffer = codec.AppendInt(l.buffer, int64(l.now.Sub(l.electedAt)))
	l.buffer = codec.AppendUint(l.buffer, token.keyHash)
	l.confirmer.sender.SendQuery(caller, l.outbox.Self, l.buffer)
}

func readWaitToken(reader *codec.Reader) waitToken {
	return waitToken{schema.ReadAttemptID(reader), layout.NodeID(reader.ReadUint()), time.Duration(reader.ReadInt()), reader.ReadUint()}
}

func (c *confirmer) getTimeout(node layout.NodeID) time.Duration {
	return max(latencyFactor*c.roundTrips[node], minConfirmationTimeout)
}

// needsConfirmation excludes permanent causes, which also hold during any request that replays the decline.
func (a *attempt) needsConfirmation() bool {
	switch a.code {
	case schema.OK, abortAttempt, schema.Cancelled, schema.AlreadyRefunded, schema.AuthorizationUsed:
		return false
	}
	return true
}

// mayExceedPurchaseLimit is also true of a concluded attempt whose limits are yet to be checked.
func (a *attempt) mayExceedPurchaseLimit() bool {
	return a.code == schema.PurchaseLimitExceeded || a.code == schema.OK && len(a.purchaseLimits) > 0
}

// listConcludedSuccessors yields the unproposed decisions behind a in its customer's order, up to a creation of accounts.
func (a *attempt) listConcludedSuccessors() iter.Seq[*attempt] {
	return func(yield func(*attempt) bool) {
		for next := a; len(next.successors) == 1 && next.successors[0].transaction.operation.IsKeyed(); {
			if next = next.successors[0]; next.phase == concluded && !yield(next) {
				return
			}
		}
	}
}

// startConfirmation must follow the votes of a. Only its first call has an effect.
func (l *leader) startConfirmation(a *attempt) {
	if a.confirmation.sentAt.IsZero() {
		l.confirmer.sequences = append(l.confirmer.sequences, a.sequence)
		l.sendWaitQueries(a)
	}
}

func (l *leader) sendWaitQueries(a *attempt) {
	c, t := &a.confirmation, a.transaction
	*c = confirmation{sentAt: l.now}
	for _, w := range t.waiters {
		if w.arrivalSequence <= a.voterSequence && orders.IsSameRequest(w.request, t.request) {
			l.sendWaitQuery(w.caller, waitToken{attempt: l.getAttemptID(a)})
			c.pendingCount, c.timeout = c.pendingCount+1, max(c.timeout, l.confirmer.getTimeout(w.caller.Node))
		}
	}
}

// confirmDecline may change a decline into an abort. It returns false while replies are awaited, whose end advances a.
func (l *leader) confirmDecline(a *attempt) (isFinished bool) {
	a.transaction.isDecided = true // No other attempt may be in the log when the abort removes the transaction.
	l.startConfirmation(a)
	switch c := &a.confirmation; {
	case c.isConfirmed || l.repeatsConfirmedCause(a):
		delete(l.confirmer.unstoredDeclines, a.transaction.keyHash)
	case c.pendingCount > 0:
		return false
	default:
		l.addUnstoredDecline(a)
		a.code, a.refusal = abortAttempt, schema.Expired
	}
	return true
}

// findConfirmingAttempt returns nil unless the attempt with sequence awaits replies.
func (l *leader) findConfirmingAttempt(sequence uint64) *attempt {
	if a := l.findAttempt(sequence); a != nil && a.phase == concluded && a.confirmation.pendingCount > 0 {
		return a
	}
	return nil
}

func (l *leader) receiveWaitReplies(now time.Time, reader *codec.Reader) {
	for encoded, isWaiting := range rpc.ReadWaitReplies(reader) {
		tokenReader := codec.NewReader(encoded)
		token := readWaitToken(&tokenReader)
		if tokenReader.Err() != nil || token.attempt.Term != l.term {
			continue
		}
		l.confirmer.roundTrips[token.node] = min(now.Sub(l.electedAt)-token.sentAt, maxCopyLifetime)
		if token.keyHash != 0 && isWaiting {
			l.confirmUnstoredDecline(token)
		} else if a := l.findConfirmingAttempt(token.attempt.Sequence); a != nil {
			a.confirmation.pendingCount--
			if isWaiting || a.confirmation.pendingCount == 0 {
				l.finishConfirmation(a, isWaiting)
			}
		}
	}
}

func (l *leader) finishConfirmation(a *attempt, isConfirmed bool) {
	a.confirmation.pendingCount, a.confirmation.isConfirmed = 0, isConfirmed
	if a.needsConfirmation() {
		l.advanceAttempts(a)
	}
}

// expireConfirmations also keeps the declines of a slow gateway from holding reservations and the admission window.
func (l *leader) expireConfirmations(now time.Time) {
	l.confirmer.sequences = slices.DeleteFunc(l.confirmer.sequences, func(sequence uint64) bool { return l.findConfirmingAttempt(sequence) == nil })
	for _, sequence := range l.confirmer.sequences {
		switch a := l.findConfirmingAttempt(sequence); {
		case a == nil:
		case now.Sub(a.confirmation.sentAt) >= a.confirmation.timeout:
			if t := a.transaction; len(a.successors) > 0 || len(t.waiters) > 1 || a.sequence < t.keyReadSequence || now.After(t.deadline) {
				l.finishConfirmation(a, false)
			} else { // The wait delays no other request.
				l.sendWaitQueries(a)
			}
		case now.Sub(a.confirmation.sentAt) >= sweepInterval && a.needsConfirmation() && !a.isDelivered && !l.hold.isActive():
			l.releaseReservations(now, a)
		case now.Sub(a.confirmation.sentAt) >= maxReservedCountTime && a.needsConfirmation() && a.predecessorCount == 0 && !l.hold.isActive():
			l.releaseSuccessors(now, a)
		}
	}
}

// releaseSuccessors spares an attempt until the confirmation of a has taken longer than new votes would.
func (l *leader) releaseSuccessors(now time.Time, a *attempt) {
	hasSlowerVotes := func(leg leg) bool { return leg.stream.voteTimer.latency > now.Sub(a.confirmation.sentAt) }
	for successor := range a.listConcludedSuccessors() {
		if !successor.isDelivered && successor.transaction.retryCount <= maxReleaseRetryCount && !slices.ContainsFunc(successor.legs, hasSlowerVotes) {
			l.releaseReservations(now, successor)
		}
	}
}

// releaseReservations aborts an unproposed attempt at its participants. It can still be declined, but no leader commits it.
func (l *leader) releaseReservations(now time.Time, a *attempt) {
	a.transaction.waiters[0].caller.Suspend()
	l.deliverDecision(now, a)
}
