package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/liveness"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A decline takes effect at its vote, so its key must not read as unused after the cause has ended. For a customer's key,
// the commit that ends the cause follows the decline in this log. A SKU also changes through other groups, so the read of
// an adjustment's key waits for the attempt whose vote may precede it. That includes a commit, which a read of the SKU
// orders at its vote too.

const (
	// maxKeyReadWait exceeds a request's timeout. A gateway whose client still waits sends the read again.
	maxKeyReadWait = 6 * time.Second
	// maxKeyReadCount bounds the reads that wait for one attempt. Reads of other keys are never refused.
	maxKeyReadCount = 256
)

// deferredKeyReads wait until the decision of the attempt with sequence is applied. They are in the order of their expiry.
type deferredKeyReads struct {
	sequence uint64
	reads    []deferredKeyRead
}

type deferredKeyRead struct {
	*storeRead
	expiresAt time.Time
}

// deferKeyRead takes a schema.GetAdjustment whose leadership is confirmed.
func (l *leader) deferKeyRead(r *storeRead, encoded []byte) (isDeferred bool) {
	caller, request := &r.caller, &r.request
	keyHash := l.table.HashKey(l.table.HashName(request.Owner), request.Key)
	t := l.findTransaction(keyHash, encoded)
	if t == nil {
		return false
	}
	l.scheduler.ObserveKeyRead(&t.Transaction)
	a := l.attempts.Find(t.lastSequence)
	if a == nil || a.GetPhase() != twophase.Voting && a.Code != schema.OK && !liveness.IsRequired(a.Code) {
		return false
	}
	index := slices.IndexFunc(l.deferredKeyReads, func(d *deferredKeyReads) bool { return d.sequence == a.Sequence })
	if index < 0 {
		index, l.deferredKeyReads = len(l.deferredKeyReads), append(l.deferredKeyReads, &deferredKeyReads{sequence: a.Sequence})
	}
	switch d := l.deferredKeyReads[index]; {
	case slices.ContainsFunc(d.reads, func(read deferredKeyRead) bool { return read.caller.IsSame(*caller) }):
		caller.Discard()
	case len(d.reads) == maxKeyReadCount:
		l.responder.RespondCode(*caller, schema.Throttled)
	default:
		caller.Suspend()
		d.reads = append(d.reads, deferredKeyRead{r, l.now.Add(maxKeyReadWait)})
	}
	return true
}

func (l *leader) serveDeferredKeyReads(now time.Time) {
	l.deferredKeyReads = slices.DeleteFunc(l.deferredKeyReads, func(d *deferredKeyReads) bool {
		isApplied := l.attempts.Find(d.sequence) == nil
		for ; len(d.reads) > 0 && (isApplied || now.After(d.reads[0].expiresAt)); d.reads[0], d.reads = (deferredKeyRead{}), d.reads[1:] {
			if isApplied {
				d.reads[0].start()
			} else {
				l.responder.RespondCode(d.reads[0].caller, schema.Expired)
			}
		}
		return len(d.reads) == 0
	})
}
