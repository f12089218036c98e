package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/liveness"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/purchaselimit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/scheduler"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// attempt joins each package's state for one run of two-phase commit.
type attempt struct {
	transaction *transaction
	twophase.Attempt
	limitCheck    purchaselimit.Check
	livenessCheck liveness.Check
	// createdCount sums the votes on a creation of accounts.
	createdCount uint64
	// boundaryWait is for the retry after an abort by checkPeriod or checkExpiry, or nil.
	boundaryWait *boundaryWait
	// startedChecks is a set, which includes runningCheck.
	runningCheck, startedChecks checkKind
	// refusal, unless it is schema.OK, ends the transaction after an abort, instead of a retry.
	refusal schema.Code
	// isReusable means that finishAttempt has ended the transaction, so only the delivery still needs it.
	isReusable bool
}

func getAttempt(a *twophase.Attempt) *attempt { return a.Owner.(*attempt) }

// AddAttempt implements scheduler.Host.
func (l *leader) AddAttempt(now time.Time, scheduled *scheduler.Transaction) *twophase.Attempt {
	t := getTransaction(scheduled)
	a := &t.firstAttempt
	if a.transaction != nil {
		if a = new(attempt); t.Plan.Spec.Operation == schema.ReleaseHold && t.Plan.Decline == schema.OK {
			l.replanRelease(t)
		}
	}
	a.Owner, a.transaction = a, t
	a.limitCheck.Init(&a.Attempt, &t.cart)
	l.attempts.Add(now, &a.Attempt, &t.Plan, max(l.timestamps.IssueTimestamp(now), t.Plan.MinCreatedAt))
	if t.lastSequence = a.Sequence; t.Plan.IsCart() {
		t.Plan.PurchasedAt = a.CreatedAt
	}
	if t.Plan.Spec.Operation == schema.ReleaseHold {
		a.CreditTimeout = l.getCreditTimeout(&a.Attempt)
	}
	if failpoint.Active == failpoint.RecoverByKey {
		l.recordStartedTransaction(a)
	}
	return &a.Attempt
}

// GetLivenessState implements liveness.Host.
func (l *leader) GetLivenessState(a *twophase.Attempt) (*scheduler.Transaction, *liveness.Check) {
	return &getAttempt(a).transaction.Transaction, &getAttempt(a).livenessCheck
}

// GetLimitVersion implements liveness.Host.
func (l *leader) GetLimitVersion(a *twophase.Attempt) (version uint32, isKnown bool) {
	return l.limits.GetRefundCount(a.Plan.OwnerHash), !getAttempt(a).limitCheck.HasEarlyCheck()
}

// voteChunk is scratch space for the votes whose cache misses overlap. attempts[i] is that of votes[i], or nil.
type voteChunk struct {
	votes    [64]commit.Vote
	attempts [64]*twophase.Attempt
}

func (l *leader) receiveVoteChunk(now time.Time, from *twophase.Stream, reader *codec.Reader) {
	c, count := &l.voteChunk, 0
	for ; count < len(c.votes) && reader.HasMore(); count++ {
		cpucache.PrefetchAhead(reader.PeekRest()[:1])
		if c.votes[count] = commit.ReadVote(reader); reader.Err() != nil {
			break
		}
		c.attempts[count] = l.attempts.Find(c.votes[count].Sequence)
	}
	for i := -prefetchLevelCount * prefetchDistance; i < count; i++ {
		if l.prefetchVoters(c.attempts[:count], i); i >= 0 {
			l.receiveVote(now, from, &c.votes[i])
		}
	}
	clear(c.attempts[:count])
}

func (l *leader) receiveVote(now time.Time, from *twophase.Stream, vote *commit.Vote) {
	if vote.Verdict == commit.BarrierPassed {
		l.startBarrier(vote.Sequence)
		return
	}
	voting := l.attempts.FindVoting(vote.Sequence)
	if voting == nil {
		return
	}
	a, branch := getAttempt(voting), voting.FindOpenBranch(from)
	if branch == nil {
		return
	}
	if vote.HasPeriod() {
		if a.boundaryWait = l.checkPeriod(now, vote.Period); a.boundaryWait != nil {
			l.ConcludeAttempt(now, voting, twophase.AbortCode)
			return
		}
	}
	mustRelease := scheduler.MustReleaseEarlierSKUs(voting, branch, vote)
	switch {
	case scheduler.IsQueueTimeout(branch, vote):
		l.ConcludeAttempt(now, voting, twophase.AbortCode)
		return
	case vote.Verdict == commit.Queued && branch.Verdict == commit.Queued && !mustRelease: // It only reports a stall.
		return
	}
	scheduler.ResolveLateVote(voting, vote)
	a.RecordVote(branch, vote)
	l.scheduler.ObserveVote(now, &a.transaction.Transaction, branch, vote)
	if a.Plan.IsCart() {
		l.limits.ObserveVote(&a.limitCheck, vote)
	} else if reader := codec.NewReader(vote.Detail); vote.Verdict == commit.Yes && !a.Plan.Spec.IsKeyed() {
		a.createdCount += reader.ReadUint()
	}
	if l.ContinueVoting(voting); mustRelease && voting.GetPhase() == twophase.Voting {
		a.transaction.RecordContention(false)
		l.ConcludeAttempt(now, voting, twophase.AbortCode)
	}
}

// ContinueVoting concludes an attempt, or starts its next stage, if its votes allow that. It may be called at any time.
func (l *leader) ContinueVoting(voting *twophase.Attempt) {
	if voting.GetPhase() != twophase.Voting {
		return
	}
	a := getAttempt(voting)
	switch t, result := a.transaction, a.SummarizeVotes(); {
	case result == twophase.Incomplete:
	case (result == twophase.Accepted || result == twophase.Declined) && (a.Plan.Spec.IsKeyed() || !l.now.Before(l.termEnd.expiresAt)):
		l.ConcludeAttempt(l.now, voting, a.Code)
	case result == twophase.StageAccepted:
		l.attempts.StartNextStage(l.now, voting)
	case result == twophase.Queued && scheduler.MayWait(voting):
		t.ReleaseAdmission()
		a.RestartTimeout(l.now)
		l.scheduler.ObserveWait(voting)
	default:
		t.RecordContention(t.MayAwaitCount() && l.limits.AwaitRunningCount(&a.limitCheck))
		l.ConcludeAttempt(l.now, voting, twophase.AbortCode)
	}
}

func (l *leader) abortExpiredAttempts(now time.Time) {
	if l.failpoint.isActive() {
		return
	}
	for a := range l.attempts.ListOverdue(now) {
		if a.IsExpired(now, getAttempt(a).transaction.IsAbandoned(now)) {
			l.ConcludeAttempt(now, a, twophase.AbortCode)
		}
	}
}

// abortQueuedAttempts follows a change of the participant's leader, which loses its queues.
func (l *leader) abortQueuedAttempts(now time.Time, participant *twophase.Stream) {
	for a := range l.attempts.ListVoting() {
		if a.IsQueued() && a.Branches[a.FindQueuedBranch()].Stream == participant {
			l.ConcludeAttempt(now, a, twophase.AbortCode)
		}
	}
}
