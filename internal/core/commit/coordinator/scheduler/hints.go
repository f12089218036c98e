package scheduler

import (
	"bytes"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	hintLifetime = time.Second
	maxHintCount = 1 << 16
)

// stockHint has a SKU's recent refusals. Hints only order the prepares; every decline needs a fresh vote.
type stockHint struct {
	// refusedAmount is the smallest quantity that was out of stock or not on sale, or 0.
	refusedAmount                int64
	contendedUntil, stalledUntil time.Time
}

// stockHints is keyed by the hash of the SKU.
type stockHints map[uint64]stockHint

// observeVote takes a vote of an inventory group.
func (h stockHints) observeVote(now time.Time, hasher index.Hasher, branch *twophase.Branch, vote *commit.Vote) {
	isRefusal := vote.Verdict == commit.No && (vote.Code == schema.OutOfStock || vote.Code == schema.NotOnSale)
	if (vote.Verdict == commit.Yes && !branch.Stage.IsHinted) || (vote.Verdict == commit.No && !isRefusal) {
		return
	}
	if len(h) >= maxHintCount {
		clear(h)
	}
	for _, change := range branch.Changes {
		hash := hasher.HashName(change.Name)
		hint, isFound := h[hash]
		switch isCause := bytes.Equal(change.Name, vote.Detail); {
		case isCause && isRefusal:
			if hint.refusedAmount == 0 || change.Amount < hint.refusedAmount {
				hint.refusedAmount = change.Amount
			}
		case isRefusal || (!isFound && !isCause):
			continue
		default:
			// No line of this branch was refused, so a hint that said otherwise is out of date.
			if change.Amount >= hint.refusedAmount {
				hint.refusedAmount = 0
			}
			if isCause && (vote.Verdict == commit.Contended || vote.Verdict == commit.Queued) {
				hint.contendedUntil, hint.stalledUntil = now.Add(hintLifetime), time.Time{}
			}
			if isCause && vote.IsStalled { // The hint outlasts this attempt's wait.
				hint.stalledUntil = now.Add(twophase.AttemptTimeout + hintLifetime)
			}
		}
		h[hash] = hint
	}
}

// forecastLines summarizes the hints for one branch of a cart, and drops the expired ones. A cart that other carts have kept
// from the stock ignores refusals: it needs the participants' order to get its turn.
func (h stockHints) forecastLines(now time.Time, hasher index.Hasher, lines []operation.Change, reason RetryReason) (forecast Forecast) {
	usesRefusals := !reason.isContention() || reason.isPaymentContention()
	for i := range lines {
		hash := hasher.HashName(lines[i].Name)
		switch hint, isFound := h[hash]; {
		case !isFound:
		case usesRefusals && hint.refusedAmount > 0 && lines[i].Amount >= hint.refusedAmount:
			forecast.IsSoldOut = true
		case now.Before(hint.stalledUntil):
			forecast.IsStalled = true
		case now.Before(hint.contendedUntil):
			forecast.IsContended = true
		case hint.refusedAmount == 0:
			delete(h, hash)
		}
	}
	return forecast
}

// assignStages applies PlanStages to a new attempt.
func (s *Scheduler) assignStages(now time.Time, t *Transaction, a *twophase.Attempt) {
	if len(a.Branches) < 2 || (len(s.hints) == 0 && t.retry.Count == 0) {
		return
	}
	s.forecasts = s.forecasts[:0]
	for i := range a.Branches {
		var forecast Forecast
		if branch := &a.Branches[i]; branch.Stream.IsPayment() {
			forecast.IsPayment = true
		} else if t.Plan.IsCart() {
			forecast = s.hints.forecastLines(now, s.hasher, branch.Changes, t.retry.Reason)
			forecast.HasDeferredPrepares = (forecast.IsSoldOut || forecast.IsStalled) && branch.Stream.HasDeferredPrepares(t.Plan.OwnerHash)
		}
		s.forecasts = append(s.forecasts, forecast)
	}
	s.stages = PlanStages(s.stages[:0], s.forecasts, t.retry, t.Plan.HasAuthorization())
	for i, stage := range s.stages {
		a.Branches[i].Stage = stage
	}
}
