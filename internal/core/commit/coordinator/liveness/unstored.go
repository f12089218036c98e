package liveness

import (
	"crypto/sha256"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/scheduler"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A proxy can replace each request by a retry before its votes arrive. Three events in this order then confirm a decline:
// a vote shows its cause, a gateway confirms any copy of the request, and a later attempt's vote shows that the cause has
// held since the first.

const maxUnstoredDeclineCount = 1 << 16

// declineCause is equal for two attempts only if their decline was true throughout the time between them.
type declineCause struct {
	requestDigest [sha256.Size]byte
	code          schema.Code
	sku           string
	version       uint64
	limitVersion  uint32
}

// unstoredDecline remains of an attempt that was Unconfirmed.
type unstoredDecline struct {
	cause   declineCause
	attempt schema.AttemptID
	// confirmedSequence is that of the first attempt to start after a gateway's confirmation, or 0.
	confirmedSequence uint64
}

func hashRequest(encoded []byte) [sha256.Size]byte {
	return sha256.Sum256(orders.NormalizeRequest(encoded))
}

// findCause requires that the decline of a follows from its own votes, and that they have a version.
func (c *Checker) findCause(a *twophase.Attempt) (cause declineCause, isFound bool) {
	branch := a.FindCauseBranch()
	if a.VoterSequence != a.Sequence || branch == nil || branch.CauseVersion == 0 {
		return cause, false
	}
	cause = declineCause{requestDigest: hashRequest(a.Plan.Request), code: a.Code, sku: string(a.SKU), version: branch.CauseVersion}
	if a.Code == schema.PurchaseLimitExceeded {
		cause.limitVersion, isFound = c.host.GetLimitVersion(a)
		return cause, isFound && branch.Verdict == commit.Yes
	}
	return cause, branch.Verdict == commit.No
}

// addUnstoredDecline keeps an earlier entry with the same cause, whose confirmation remains valid.
func (c *Checker) addUnstoredDecline(now time.Time, a *twophase.Attempt, t *scheduler.Transaction) {
	keyHash := a.Plan.KeyHash
	cause, isFound := c.findCause(a)
	if earlier := c.unstored[keyHash]; !isFound || earlier != nil && earlier.cause == cause {
		return
	}
	if c.unstored == nil || len(c.unstored) == maxUnstoredDeclineCount {
		c.unstored = map[uint64]*unstoredDecline{}
	}
	c.unstored[keyHash] = &unstoredDecline{cause: cause, attempt: c.attempts.GetID(a)}
	for i := range t.ListWaiters() {
		c.ObserveRequest(now, keyHash, &t.ListWaiters()[i])
	}
}

// ObserveRequest takes each keyed request on its arrival.
func (c *Checker) ObserveRequest(now time.Time, keyHash uint64, w *scheduler.Waiter) {
	if d := c.unstored[keyHash]; d != nil && d.confirmedSequence == 0 && d.cause.requestDigest == hashRequest(w.Request) {
		c.sendQuery(now, w.Caller, d.attempt, keyHash, 0)
	}
}

func (c *Checker) confirmUnstoredDecline(token queryToken) {
	if d := c.unstored[token.keyHash]; d != nil && d.confirmedSequence == 0 && d.attempt == token.attempt {
		d.confirmedSequence = c.attempts.GetNextSequence()
	}
}

func (c *Checker) repeatsConfirmedCause(a *twophase.Attempt) bool {
	d := c.unstored[a.Plan.KeyHash]
	if d == nil || d.confirmedSequence == 0 || a.Sequence < d.confirmedSequence {
		return false
	}
	cause, isFound := c.findCause(a)
	return isFound && cause == d.cause
}
