// Package liveness confirms that the client of a declined request still waits.
//
// A decline's cause must hold during a request, and a disconnect sends no message. So a decline is proposed only after a
// gateway has confirmed that a request which arrived before the votes still waits after them. Otherwise the transaction
// ends without an outcome, and the gateways send its remaining requests again. unstored.go covers shorter requests,
// and early.go overlaps the check with the votes.
//
// A proxy that keeps its connection open after its own client has left defeats the check.
package liveness

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/scheduler"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// minTimeout bounds how long a failed gateway delays a customer's other writes, unless it was slow before.
	minTimeout      = 100 * time.Millisecond
	roundTripFactor = 3
	// maxReleaseRetryCount keeps a customer's continuous declines from starving a commit.
	maxReleaseRetryCount = 1
)

// Check is the state of one attempt's queries. Its zero value is ready.
type Check struct {
	// sentAt is relative to Checker.startedAt.
	sentAt, timeout time.Duration
	// expectedCause is nil unless the queries are early. They then confirm no other cause.
	expectedCause *lineCause
	// pendingCount is the number of awaited replies.
	pendingCount int32
	// isStarted means that Start has run.
	isStarted, isConfirmed bool
	// resetCount identifies the queries since the last Reset.
	resetCount uint8
}

// Reset discards all queries and their replies, because the cause of the decline may have arisen after them.
func (c *Check) Reset() { *c = Check{resetCount: c.resetCount + 1} }

// Host gives a Checker the state that belongs to an attempt.
type Host interface {
	GetLivenessState(a *twophase.Attempt) (*scheduler.Transaction, *Check)
	// GetLimitVersion takes a schema.PurchaseLimitExceeded. Its count held throughout the time between two equal versions.
	GetLimitVersion(a *twophase.Attempt) (version uint32, isKnown bool)
}

// Checker has the checks of one term.
type Checker struct {
	attempts  *twophase.Manager
	host      Host
	self      message.Address
	sender    *rpc.WaitSender
	startedAt time.Time
	// sequences includes those of the attempts that await replies.
	sequences []uint64
	// roundTrips has the last sample of each node's gateways.
	roundTrips map[layout.NodeID]time.Duration
	// unstored is keyed by the hash of the idempotency key.
	unstored map[uint64]*unstoredDecline
	// lineCauses has the last refusal of each line. unvisitedSequence is where StartEarlyChecks continues.
	lineCauses        map[cartLine]*lineCause
	unvisitedSequence uint64
	buffer            []byte
}

// NewChecker returns a Checker for the attempts of a Manager.
func NewChecker(now time.Time, attempts *twophase.Manager, host Host, outbox message.Outbox) *Checker {
	return &Checker{
		attempts: attempts, host: host, self: outbox.Self, sender: rpc.NewWaitSender(outbox), startedAt: now,
		roundTrips: map[layout.NodeID]time.Duration{},
	}
}

// IsRequired excludes permanent causes, which also hold during any request that replays the decline.
func IsRequired(code schema.Code) bool {
	switch code {
	case schema.OK, twophase.AbortCode, schema.Cancelled, schema.AlreadyRefunded, schema.RefundExceedsOrder, schema.AuthorizationUsed,
		schema.HoldNotActive, schema.HoldMismatch:
		return false
	}
	return true
}

// Flush sends the queries.
func (c *Checker) Flush() { c.sender.Flush() }

// queryToken identifies a query in its reply.
type queryToken struct {
	attempt schema.AttemptID
	node    layout.NodeID
	// sentAt is relative to Checker.startedAt.
	sentAt time.Duration
	// keyHash is 0 unless the query is for an unstoredDecline.
	keyHash uint64
	// round is that of the Check.
	round uint64
}

// getRound differs between queries whose replies must not be confused.
func (c *Check) getRound() uint64 {
	if c.expectedCause != nil {
		return 0
	}
	return 1 + uint64(c.resetCount)
}

func (c *Checker) sendQuery(now time.Time, caller rpc.Caller, attempt schema.AttemptID, keyHash, round uint64) {
	c.buffer = codec.AppendUint(attempt.Append(c.buffer[:0]), uint64(caller.Node))
	c.buffer = codec.AppendUint(codec.AppendUint(codec.AppendInt(c.buffer, int64(now.Sub(c.startedAt))), keyHash), round)
	c.sender.SendQuery(caller, c.self, c.buffer)
}

func readQueryToken(reader *codec.Reader) queryToken {
	return queryToken{schema.ReadAttemptID(reader), layout.NodeID(reader.ReadUint()), time.Duration(reader.ReadInt()), reader.ReadUint(), reader.ReadUint()}
}

// Start must follow the votes of a. It sends queries unless earlier ones apply to the current decision.
func (c *Checker) Start(now time.Time, a *twophase.Attempt) {
	t, check := c.host.GetLivenessState(a)
	switch isEarlyCheckValid := check.expectedCause.isRepeatedBy(a); {
	case check.isStarted && (check.expectedCause == nil || isEarlyCheckValid):
		return
	case isEarlyCheckValid:
		check.isStarted, check.sentAt = true, now.Sub(c.startedAt) // Sweep measures how long the decision waits.
	default:
		c.recordLineCause(a)
		c.restartCheck(now, a, t, check)
	}
	if check.pendingCount > 0 { // Sweep tolerates a repeated element.
		c.sequences = append(c.sequences, a.Sequence)
	}
}

func (c *Checker) restartCheck(now time.Time, a *twophase.Attempt, t *scheduler.Transaction, check *Check) {
	*check = Check{sentAt: now.Sub(c.startedAt), isStarted: true, resetCount: check.resetCount}
	c.sendQueries(now, a, t, check)
}

func (c *Checker) sendQueries(now time.Time, a *twophase.Attempt, t *scheduler.Transaction, check *Check) {
	for _, w := range t.ListWaiters() {
		if w.ArrivalSequence <= a.VoterSequence && orders.IsSameRequest(w.Request, a.Plan.Request) {
			c.sendQuery(now, w.Caller, c.attempts.GetID(a), 0, check.getRound())
			check.pendingCount++
			check.timeout = max(check.timeout, roundTripFactor*c.roundTrips[w.Caller.Node], minTimeout)
		}
	}
}

// Result is what a Check allows.
type Result uint8

const (
	// Pending means that replies are awaited. Their end advances the attempt.
	Pending Result = iota
	Confirmed
	// Unconfirmed means that the attempt must abort, and its transaction end without an outcome.
	Unconfirmed
)

// ConfirmDecline takes a concluded attempt for whose code IsRequired is true.
func (c *Checker) ConfirmDecline(now time.Time, a *twophase.Attempt) Result {
	c.Start(now, a)
	switch t, check := c.host.GetLivenessState(a); {
	case check.isConfirmed || c.repeatsConfirmedCause(a):
		delete(c.unstored, a.Plan.KeyHash)
		return Confirmed
	case check.pendingCount > 0:
		return Pending
	default:
		c.addUnstoredDecline(now, a, t)
		return Unconfirmed
	}
}

// findPending returns nil unless the attempt with sequence awaits replies.
func (c *Checker) findPending(sequence uint64) (*twophase.Attempt, *scheduler.Transaction, *Check) {
	if a := c.attempts.Find(sequence); a != nil && a.GetPhase() <= twophase.Concluded {
		if t, check := c.host.GetLivenessState(a); check.pendingCount > 0 {
			return a, t, check
		}
	}
	return nil, nil, nil
}

// ReceiveReplies takes the rest of a message.WaitReplies.
func (c *Checker) ReceiveReplies(now time.Time, reader *codec.Reader) {
	for encoded, isWaiting := range rpc.ReadWaitReplies(reader) {
		tokenReader := codec.NewReader(encoded)
		token := readQueryToken(&tokenReader)
		if tokenReader.Err() != nil || token.attempt.Term != c.attempts.GetTerm() {
			continue
		}
		c.roundTrips[token.node] = min(now.Sub(c.startedAt)-token.sentAt, scheduler.MaxCopyLifetime)
		if token.keyHash != 0 && isWaiting {
			c.confirmUnstoredDecline(token)
		} else if a, _, check := c.findPending(token.attempt.Sequence); a != nil && token.round == check.getRound() {
			check.pendingCount--
			if isWaiting || check.pendingCount == 0 {
				c.finishCheck(a, check, isWaiting)
			}
		}
	}
}

func (c *Checker) finishCheck(a *twophase.Attempt, check *Check, isConfirmed bool) {
	check.pendingCount, check.isConfirmed = 0, isConfirmed
	if IsRequired(a.Code) {
		c.attempts.Advance(a)
	}
}

// Sweep handles late replies. If mayRelease is set, it also keeps the declines of a slow gateway from holding reservations
// and the admission window.
func (c *Checker) Sweep(now time.Time, mayRelease bool) {
	c.sequences = slices.DeleteFunc(c.sequences, func(sequence uint64) bool {
		a, _, _ := c.findPending(sequence)
		return a == nil
	})
	for _, sequence := range c.sequences {
		a, t, check := c.findPending(sequence)
		if a == nil {
			continue
		}
		switch age := now.Sub(c.startedAt) - check.sentAt; {
		case age >= check.timeout && (a.HasSuccessor() || len(t.ListWaiters()) > 1 || t.HasKeyReadAfter(a) || t.IsPastDeadline(now)):
			c.finishCheck(a, check, false)
		case age >= check.timeout: // The wait delays no other request.
			c.restartCheck(now, a, t, check)
		case !mayRelease || !IsRequired(a.Code):
		case age >= twophase.SweepInterval && !a.IsDelivered():
			c.releaseReservations(now, a, t)
		case age >= twophase.MaxReservedWait && !a.HasPredecessor():
			c.releaseSuccessors(now, a, age)
		}
	}
}

// releaseSuccessors spares an attempt until the check of a has taken longer than new votes would. It stops at a creation of accounts.
func (c *Checker) releaseSuccessors(now time.Time, a *twophase.Attempt, age time.Duration) {
	for successor := range a.ListSuccessors() {
		if !successor.Plan.Spec.IsKeyed() {
			return
		}
		t, _ := c.host.GetLivenessState(successor)
		if successor.GetPhase() == twophase.Concluded && !successor.IsDelivered() && t.GetRetryCount() <= maxReleaseRetryCount &&
			successor.EstimateVoteLatency() <= age {
			c.releaseReservations(now, successor, t)
		}
	}
}

// releaseReservations aborts an unproposed attempt at its participants. It can still be declined, but no leader commits it.
func (c *Checker) releaseReservations(now time.Time, a *twophase.Attempt, t *scheduler.Transaction) {
	t.ReleaseAdmission()
	c.attempts.Deliver(now, a)
}
