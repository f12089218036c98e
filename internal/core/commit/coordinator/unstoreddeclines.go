package coordinator

import (
	"crypto/sha256"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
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
	refundCount   uint32
}

// unstoredDecline remains of an attempt that was aborted for lack of a confirmation.
type unstoredDecline struct {
	cause    declineCause
	sequence uint64
	// confirmedSequence is that of the first attempt to start after a gateway's confirmation, or 0.
	confirmedSequence uint64
}

// findDeclineCause requires that the decline of a follows from its own votes, and that they have a version.
func (l *leader) findDeclineCause(a *attempt) (cause declineCause, isFound bool) {
	if a.voterSequence != a.sequence || len(a.legs) == 0 {
		return cause, false
	}
	leg := &a.legs[0]
	if a.sku != nil {
		leg = a.findLeg(l.findStream(layout.Inventory, a.sku))
	}
	if leg == nil || leg.causeVersion == 0 {
		return cause, false
	}
	cause = declineCause{requestDigest: sha256.Sum256(a.transaction.request), code: a.code, sku: string(a.sku), version: leg.causeVersion}
	if a.code == schema.PurchaseLimitExceeded {
		cause.refundCount = *l.purchases.getRefundCount(a.transaction)
		return cause, leg.verdict == commit.Yes && !a.hasQueuedCheck // A refund can follow the count of a queued check.
	}
	return cause, leg.verdict == commit.No
}

// addUnstoredDecline keeps an earlier entry with the same cause, whose confirmation remains valid.
func (l *leader) addUnstoredDecline(a *attempt) {
	c, t := &l.confirmer, a.transaction
	cause, isFound := l.findDeclineCause(a)
	if earlier := c.unstoredDeclines[t.keyHash]; !isFound || earlier != nil && earlier.cause == cause {
		return
	}
	if c.unstoredDeclines == nil || len(c.unstoredDeclines) == maxUnstoredDeclineCount {
		c.unstoredDeclines = map[uint64]*unstoredDecline{}
	}
	c.unstoredDeclines[t.keyHash] = &unstoredDecline{cause: cause, sequence: a.sequence}
	for _, w := range t.waiters {
		l.queryForUnstoredDecline(t.keyHash, w)
	}
}

func (l *leader) queryForUnstoredDecline(keyHash uint64, w waiter) {
	if d := l.confirmer.unstoredDeclines[keyHash]; d != nil && d.confirmedSequence == 0 && d.cause.requestDigest == sha256.Sum256(w.request) {
		l.sendWaitQuery(w.caller, waitToken{attempt: schema.AttemptID{Term: l.term, Sequence: d.sequence}, keyHash: keyHash})
	}
}

func (l *leader) confirmUnstoredDecline(token waitToken) {
	if d := l.confirmer.unstoredDeclines[token.keyHash]; d != nil && d.confirmedSequence == 0 && d.sequence == token.attempt.Sequence {
		d.confirmedSequence = l.getNextSequence()
	}
}

func (l *leader) repeatsConfirmedCause(a *attempt) bool {
	d := l.confirmer.unstoredDeclines[a.transaction.keyHash]
	if d == nil || d.confirmedSequence == 0 || a.sequence < d.confirmedSequence {
		return false
	}
	cause, isFound := l.findDeclineCause(a)
	return isFound && cause == d.cause
}
