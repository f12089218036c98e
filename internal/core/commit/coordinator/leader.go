package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/freelist"
	"heathmoor.example/checkoutdb/internal/base/hashmap"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/liveness"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/purchaselimit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/scheduler"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/grouptime"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// leader is the state of one term as coordinator. None of it survives the term: the log and the participants have what matters.
type leader struct {
	*Coordinator
	term           uint64
	server         *rpc.Server
	reconciliation *reconcile.Reconciliation
	timestamps     grouptime.Source
	streams        []*outgoingStream

	attempts  *twophase.Manager
	scheduler *scheduler.Scheduler
	limits    *purchaselimit.Counter
	liveness  *liveness.Checker

	// transactions has the keyed transactions by the hash of their key, and creations the others.
	transactions     hashmap.Map[transaction]
	creations        []*transaction
	freeTransactions freelist.List[transaction]
	// searches is in the order of their starts.
	searches         []authorizationSearch
	deferredKeyReads []*deferredKeyReads
	unconfirmedReads *commit.ReadQueue
	idleRead         *storeRead
	idleSubjectRead  *subjectRead
	orderLocks       orderLocks
	feedWatches      []feedWatch
	expirer          expirer
	// heldAttempts and heldDeliveries are stopped by a DecisionFailpoint, the former also by a backup's pause.
	heldAttempts, heldDeliveries []*attempt

	sweepAt time.Time
	// probe is the latest probe, or nil.
	probe        *pathProbe
	heartbeat    heartbeat
	verification verification
	drain        drain
	termEnd      termEnd
	// proposedEpoch is that of the last barrier proposed in this term.
	proposedEpoch uint64
	// hasProposedServiceTime means that the last proposed command.CoordinatorReconciled has a time.
	hasProposedServiceTime bool

	// Scratch space.
	voteChunk voteChunk
	received  []scheduler.Waiter
	request   schema.Request
	buffer    []byte
}

func newLeader(now time.Time, c *Coordinator) *leader {
	l := &leader{
		Coordinator: c, term: c.proposer.GetTerm() + c.termOffset, timestamps: grouptime.NewSource(now, c.clock, &c.loggedTime),
		reconciliation: reconcile.NewReconciliation(c.layout, c.group, &c.state.Confirmation),
	}
	l.orderLocks.waitingCounts = map[schema.OrderID]int{}
	l.expirer.next.ExpiresAt, l.expirer.earliestNew = c.holdsActiveFrom, noExpiry
	first := schema.AttemptID{Term: l.term, Sequence: schema.MinSequence + c.random.Uint64N(schema.MaxFirstSequence-schema.MinSequence)}
	l.attempts = twophase.NewManager(first, c.table.Hasher, l)
	l.scheduler = scheduler.New(l.attempts, l, c.table.Hasher, c.random)
	l.scheduler.IsExpiryPaused = c.failpoint.isActive()
	l.limits = purchaselimit.NewCounter(l.attempts, l, c.table.Hasher)
	l.liveness = liveness.NewChecker(now, l.attempts, l, c.outbox)
	l.unconfirmedReads = commit.NewReadQueue(c.proposer, c.responder, l.serveRead)
	l.server = rpc.NewServer(c.group, c.responder, l.addToChunk)
	for _, participant := range c.layout.ListParticipants(c.group.ID) {
		l.addStream(now, participant)
	}
	return l
}

// StartRead is that of state.Store, but does not call done after this term.
func (l *leader) StartRead(read func(state.Reader), done func(isComplete bool)) {
	l.store.StartRead(read, func(isComplete bool) {
		if l.leader == l {
			done(isComplete)
		}
	})
}

func (l *leader) flush(now time.Time) (wakeAt time.Time) {
	l.openStreams(now)
	l.server.SetReachesParticipants(l.attempts.AreAllReachable(now))
	wakeAt = message.GetEarlier(l.server.Flush(now), l.gate.ExpireResponses(now))
	l.startChunk(now)
	l.serveDeferredKeyReads(now)
	wakeAt = message.GetEarlier(wakeAt, l.serveFeedWatches(now))
	l.proposeHeldDecisions()
	l.scheduler.StartRetries(now)
	if !now.Before(l.sweepAt) {
		l.sweep(now)
	}
	wakeAt = message.GetEarlier(wakeAt, l.expireHolds(now))
	l.grantOrderLocks(now)
	l.scheduler.StartUnblocked(now)
	attemptCount, _ := l.attempts.CountUnapplied()
	l.scheduler.StartParked(now)
	l.attempts.TakeFollowedAttempts(l.ContinueVoting)
	l.liveness.Flush()
	wakeAt = message.GetEarlier(wakeAt, message.GetEarlier(l.flushPositions(now), l.verifySales(now)))
	batchAt, needsSweep := l.attempts.GetWakeTime(now)
	if needsSweep || attemptCount > 0 || l.scheduler.NeedsSweep() || len(l.orderLocks.waiting) > 0 {
		wakeAt = message.GetEarlier(wakeAt, l.sweepAt)
	}
	wakeAt = message.GetEarlier(message.GetEarlier(wakeAt, batchAt), l.scheduler.GetRetryTime())
	return message.GetEarlier(wakeAt, l.finishProbe(now))
}

// sweep handles all timeouts.
func (l *leader) sweep(now time.Time) {
	l.sweepAt = now.Add(twophase.SweepInterval)
	l.abortExpiredAttempts(now)
	l.abortSlowLimitChecks(now)
	l.liveness.Sweep(now, !l.failpoint.isActive())
	l.abortAttemptsBehindSlowSearches(now)
	l.scheduler.Sweep(now)
	l.orderLocks.needsScan = true
	for _, s := range l.streams {
		s.Sweep(now)
	}
}

// refuseWaiters sends every waiting request back to its gateway, which asks the next leader for the outcome.
func (l *leader) refuseWaiters() {
	l.server.Close()
	for _, w := range l.received {
		l.responder.RespondCode(w.Caller, schema.NotLeader)
	}
	for _, watch := range l.feedWatches {
		l.responder.RespondCode(watch.caller, schema.NotLeader)
	}
	for _, deferred := range l.deferredKeyReads {
		for _, read := range deferred.reads {
			l.responder.RespondCode(read.caller, schema.NotLeader)
		}
	}
	for _, t := range slices.AppendSeq(l.creations, l.transactions.All()) {
		code := schema.NotLeader
		if !t.Plan.Spec.IsKeyed() && t.GetState() == scheduler.Decided {
			code = schema.Unavailable // The next leader can commit it, and has no key by which to replay it.
		}
		for _, w := range t.ListWaiters() {
			l.responder.RespondCode(w.Caller, code)
		}
	}
}
