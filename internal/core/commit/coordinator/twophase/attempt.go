package twophase

import (
	"bytes"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Phase is the progress of an Attempt. It only increases.
type Phase uint8

const (
	Voting Phase = iota
	// Concluded means that the decision is known. It can still change, and may wait for the customer's earlier attempts.
	Concluded
	Proposed
	Applied
)

// AbortCode is the code of a decision that stores no outcome.
const AbortCode = schema.Unavailable

// Stage says when a Branch is sent: once all branches with a lower Number have voted Yes.
type Stage struct {
	Number int16
	// IsHinted means that it goes first because it is expected to fail, and IsStalled that the expected failure is a queue
	// that waits for a transaction in doubt.
	IsHinted, IsStalled bool
}

// Branch is one participant's part of an Attempt.
type Branch struct {
	Stream  *Stream
	Changes []operation.Change
	// Verdict and CauseVersion are those of its last vote, or 0.
	CauseVersion uint64
	Verdict      commit.Verdict
	Stage        Stage
	isSent       bool
	// isDeferred means that it passes through Stream.deferred.
	isDeferred bool
}

// Attempt is one run of two-phase commit. Its zero value is ready for Manager.Add, and it must not be copied afterwards.
type Attempt struct {
	// Owner is the caller's state for the attempt.
	Owner    any
	Plan     *operation.Plan
	Sequence uint64
	// CreatedAt is the time of the outcome, in the order group and at the participants.
	CreatedAt int64
	// Code and SKU are the decision, from the phase Concluded on. Before that, they are those of a No.
	Code schema.Code
	// phase, isDelivered and isCleared fill the padding after Code.
	phase Phase
	// isDelivered means that the decision is in the participants' streams. Before the phase Applied, that is an abort.
	isDelivered bool
	isCleared   bool
	// hasQueuedVote stays set after the final vote.
	hasQueuedVote bool
	// stage is the highest that has started.
	stage int16
	SKU   []byte
	// VoterSequence is that of the earliest attempt whose votes a decline may use.
	VoterSequence uint64
	// Branches has the payment group's first. It is empty if the decision needed no vote.
	Branches  []Branch
	startedAt time.Time
	// CreditTimeout is positive for an expiry, which inventory reserves after at most that long in a queue. It therefore
	// needs no stages, and may wait in all queues at once.
	CreditTimeout time.Duration
	// progressAge is its age at the start of its latest stage or wait in a queue, from which its timeouts count.
	progressAge time.Duration

	// An attempt is cleared once it is proposed and all its predecessors, the earlier attempts of its customers, are cleared.
	predecessorCount int
	successors       []*Attempt
	// previousCommit links the proposed, unapplied commits with one customer hash, newest first.
	previousCommit *Attempt

	firstBranches [3]Branch
}

// GetPhase returns the progress of a.
func (a *Attempt) GetPhase() Phase { return a.phase }

// IsDelivered reports whether the participants have been sent a decision.
func (a *Attempt) IsDelivered() bool { return a.isDelivered }

// HasQueuedVote reports whether a participant has ever queued a.
func (a *Attempt) HasQueuedVote() bool { return a.hasQueuedVote }

// IsStarted reports whether the stage of a branch has started.
func (a *Attempt) IsStarted(branchIndex int) bool {
	return a.Branches[branchIndex].Stage.Number <= a.stage
}

// isOrdered reports whether a is a cart with several inventory groups, and prepares one participant at a time in their order.
func (a *Attempt) isOrdered() bool {
	lastIndex := len(a.Branches) - 1
	return lastIndex > 0 && int(a.Branches[lastIndex].Stage.Number) == lastIndex && !a.Branches[lastIndex-1].Stream.IsPayment() && a.Plan.IsCart()
}

// FindQueuedBranch returns the index of the first branch that waits in a participant's queue, or -1.
func (a *Attempt) FindQueuedBranch() int { return a.findVerdict(commit.Queued) }

// IsQueued reports whether a branch waits in a participant's queue.
func (a *Attempt) IsQueued() bool { return a.FindQueuedBranch() >= 0 }

// IsContended reports whether a participant has voted commit.Contended.
func (a *Attempt) IsContended() bool { return a.findVerdict(commit.Contended) >= 0 }

func (a *Attempt) findVerdict(verdict commit.Verdict) int {
	for i := range a.Branches {
		if a.Branches[i].Verdict == verdict {
			return i
		}
	}
	return -1
}

// CountMissingVotes returns the number of branches without a vote.
func (a *Attempt) CountMissingVotes() (count int) {
	for i := range a.Branches {
		if a.Branches[i].Verdict == 0 {
			count++
		}
	}
	return count
}

// FindCauseBranch returns the branch with the row that caused the decline of a, or nil.
func (a *Attempt) FindCauseBranch() *Branch {
	for i := range a.Branches {
		branch := &a.Branches[i]
		isCause := func(change operation.Change) bool { return bytes.Equal(change.Name, a.SKU) }
		if a.SKU == nil || !branch.Stream.IsPayment() && slices.ContainsFunc(branch.Changes, isCause) {
			return branch
		}
	}
	return nil
}

// LacksAuthorizationVote reports whether a card pays, and the payment group has not accepted its authorization.
func (a *Attempt) LacksAuthorizationVote() bool {
	return a.Plan.HasAuthorization() && (len(a.Branches) == 0 || a.Branches[0].Verdict != commit.Yes)
}

// FindOpenBranch returns the branch of a participant, unless a has none or its vote is final.
func (a *Attempt) FindOpenBranch(participant *Stream) *Branch {
	for i := range a.Branches {
		if branch := &a.Branches[i]; branch.Stream == participant && (branch.Verdict == 0 || branch.Verdict == commit.Queued) {
			return branch
		}
	}
	return nil
}

// RecordVote takes a vote on a result of FindOpenBranch. The caller has resolved a commit.LateYes.
func (a *Attempt) RecordVote(branch *Branch, vote *commit.Vote) {
	branch.Verdict, branch.CauseVersion = vote.Verdict, vote.CauseVersion
	switch {
	case vote.Verdict == commit.Queued:
		a.hasQueuedVote = true
	case vote.Verdict == commit.No && branch.Stream.IsPayment():
		a.Code, a.SKU = vote.Code, nil
	case vote.Verdict == commit.No:
		a.Code, a.SKU = vote.Code, vote.Detail
	}
}

// VoteResult is what the votes of an Attempt allow so far.
type VoteResult uint8

const (
	// Incomplete includes a contended attempt, which another participant's No would end without a retry.
	Incomplete VoteResult = iota
	Declined
	Contended
	Queued
	// StageAccepted calls for Manager.StartNextStage.
	StageAccepted
	Accepted
)

// SummarizeVotes requires the phase Voting.
func (a *Attempt) SummarizeVotes() VoteResult {
	var isAwaitingVote, isContended, isQueued, hasUnsentBranch bool
	for i := range a.Branches {
		branch := &a.Branches[i]
		isAwaitingVote = isAwaitingVote || branch.Verdict == 0 && branch.Stage.Number <= a.stage
		isContended, isQueued = isContended || branch.Verdict == commit.Contended, isQueued || branch.Verdict == commit.Queued
		hasUnsentBranch = hasUnsentBranch || !branch.isSent
	}
	switch {
	// A storefront voids an authorization after any decline but schema.AuthorizationUsed, so that one takes precedence.
	case a.Code != schema.OK && (!a.Plan.HasAuthorization() || a.Branches[0].Verdict != 0):
		return Declined
	case isAwaitingVote:
		return Incomplete
	case isContended:
		return Contended
	case isQueued:
		return Queued
	case hasUnsentBranch:
		return StageAccepted
	}
	return Accepted
}
