package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/rpc"

	"heathmoor.example/checkoutdb/internal/base/hashmap"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/grouptime"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const sweepInterval = 10 * time.Millisecond

// leader is the state of one term as coordinator. None of it survives the term: the log and the participants have what matters.
type leader struct {
	*Coordinator
	server         *rpc.Server
	reconciliation *commit.Reconciliation
	term           uint64
	electedAt      time.Time
	timestamps     grouptime.Source

	// transactions has the keyed transactions by the hash of their key.
	transactions     hashmap.Map[transaction]
	creations        []*transaction
	freeTransactions []*transaction
	// retries wait for their backoff, in no order.
	retries        []*transaction
	retryAt        time.Time
	contendedRows  hashmap.Map[contendedRow]
	delayedCredits []*transaction
	// creditCounts counts the proposed deposits and refunds by customer hash. A collision costs only a retry.
	creditCounts [4096]uint32
	// blocked has the transactions for which isBlockedByCustomer was true.
	blocked             []*transaction
	exclusiveByCustomer hashmap.Map[attempt]
	// yieldingSequences has the queued attempts that have got a successor.
	yieldingSequences []uint64
	// searches is in the order of their starts. The slow ones move to searchersByCustomer.
	searches            []authorizationSearch
	searchersByCustomer hashmap.Map[attempt]
	// suspended includes all transactions with isSuspended.
	suspended []*transaction
	confirmer confirmer

	// attempts[i] has the sequence firstSequence+i, or is nil if its decision is applied. attempts[0] is not nil.
	attempts      []*attempt
	firstSequence uint64
	attemptCount  int
	// proposed has the attempts whose decisions are not yet applied, in log order.
	proposed []*attempt
	// lastByCustomer and lastCommitByCustomer are keyed by the customer's hash; a collision only delays a commit.
	lastByCustomer       hashmap.Map[attempt]
	lastCommitByCustomer hashmap.Map[attempt]
	// ready is the work list of advanceAttempts.
	ready []*attempt
	// heldAttempts and heldDeliveries are stopped by a Hold, the former also by a backup's pause.
	heldAttempts, heldDeliveries []*attempt
	deferredKeyReads             []*deferredKeyReads

	streams        []*outgoingStream
	streamsByGroup map[layout.GroupID]*outgoingStream
	hints          stockHints
	sweepAt        time.Time
	// probe is the latest probe, or nil.
	probe     *pathProbe
	heartbeat heartbeat

	// proposedEpoch is that of the last barrier proposed in this term.
	proposedEpoch uint64

	// Scratch space.
	received []waiter
	request  schema.Request
	prepare  commit.Prepare
	buffer   []byte
}

func newLeader(now time.Time, c *Coordinator) *leader {
	l := &leader{
		Coordinator: c, term: c.proposer.GetTerm() + c.termOffset, electedAt: now, timestamps: c.newTimestampSource(),
		firstSequence:  schema.MinSequence + c.random.Uint64N(schema.MaxFirstSequence-schema.MinSequence),
		reconciliation: commit.NewReconciliation(c.layout, c.group, &c.terms.Confirmation),
		streamsByGroup: map[layout.GroupID]*outgoingStream{}, hints: stockHints{},
	}
	l.confirmer = confirmer{sender: rpc.NewWaitSender(c.outbox), roundTrips: map[layout.NodeID]time.Duration{}}
	c.gate.StartLeading()
	l.server = rpc.NewServer(c.group, c.responder, l.addToChunk)
	for _, participant := range c.layout.ListParticipants(c.group.ID) {
		s := newOutgoingStream(now, l, participant)
		l.streams, l.streamsByGroup[participant] = append(l.streams, s), s
	}
	return l
}

func (l *leader) findStream(kind layout.Kind, name []byte) *outgoingStream {
	return l.streamsByGroup[l.layout.FindGroup(kind, layout.HashSlot(name))]
}

func (l *leader) flush(now time.Time) (wakeAt time.Time) {
	l.openStreams(now)
	wakeAt = message.GetEarlier(l.server.Flush(now), l.gate.ExpireResponses(now))
	l.startChunk(now)
	l.serveDeferredKeyReads(now)
	l.proposeHeldDecisions()
	if len(l.retries) > 0 && !now.Before(l.retryAt) {
		l.startRetries(now)
	}
	if !now.Before(l.sweepAt) {
		l.sweepAt = now.Add(sweepInterval)
		l.abortExpiredAttempts(now)
		l.abortSlowCounts(now)
		l.expireConfirmations(now)
		l.abortAttemptsBehindSlowSearches(now)
		l.expireTransactions(now)
		l.removeUncontendedRows()
		for _, s := range l.streams {
			s.sweep(now)
		}
	}
	l.startDelayedCredits(now)
	l.startBlocked(now)
	isBusy := l.attemptCount > 0 || len(l.delayedCredits) > 0 || len(l.suspended) > 0 || len(l.blocked) > 0
	for _, s := range l.streams {
		s.startParked(now)
	}
	l.yieldToSuccessors(now)
	l.confirmer.sender.Flush()
	wakeAt = message.GetEarlier(wakeAt, l.flushPositions(now))
	for _, s := range l.streams {
		if now.Before(s.flushAt) {
			wakeAt = message.GetEarlier(wakeAt, s.flushAt)
		}
		isBusy = isBusy || len(s.unanswered) > 0 || len(s.parked) > 0
	}
	if len(l.retries) > 0 {
		wakeAt = message.GetEarlier(wakeAt, l.retryAt)
	}
	if isBusy {
		wakeAt = message.GetEarlier(wakeAt, l.sweepAt)
	}
	return message.GetEarlier(wakeAt, l.finishProbe(now))
}

// releaseHeld continues what the current Hold no longer stops.
func (l *leader) releaseHeld(now time.Time) {
	for _, a := range l.attempts {
		if a != nil && a.phase == voting {
			a.startedAt = now
		}
	}
	if !l.hold.Delivery {
		for _, a := range l.heldDeliveries {
			l.deliverDecision(now, a)
		}
		l.heldDeliveries = nil
	}
	l.proposeHeldDecisions()
}

// refuseWaiters sends every waiting request back to its gateway, which asks the next leader for the outcome.
func (l *leader) refuseWaiters() {
	l.server.Close()
	for _, w := range l.received {
		l.responder.RespondCode(w.caller, schema.NotLeader)
	}
	for _, deferred := range l.deferredKeyReads {
		for _, read := range deferred.reads {
			l.responder.RespondCode(read.caller, schema.NotLeader)
		}
	}
	for _, t := range slices.AppendSeq(l.creations, l.transactions.All()) {
		code := schema.NotLeader
		if t.operation == schema.CreateAccounts && t.isDecided {
			code = schema.Unavailable // The next leader can commit it, and has no key by which to replay it.
		}
		for _, w := range t.waiters {
			l.responder.RespondCode(w.caller, code)
		}
	}
}
