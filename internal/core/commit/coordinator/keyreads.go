package coordinator

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A decline takes effect at its vote, so its key must not read as unused after the cause has ended. For a customer's key,
// the commit that ends the cause follows the decline in this log. A SKU also changes through other groups, so the read of
// an adjustment's key waits for the attempt whose vote may precede it.

// deferredKeyRead waits until the decision of the attempt with sequence is applied.
type deferredKeyRead struct {
	caller   rpc.Caller
	request  *schema.Request
	sequence uint64
}

// deferKeyRead takes a schema.GetAdjustment whose leadership is confirmed.
func (l *leader) deferKeyRead(caller rpc.Caller, request *schema.Request, encoded []byte) (isDeferred bool) {
	keyHash := l.table.HashKey(l.table.HashName(request.Owner), request.Key)
	t := l.transactions.Find(keyHash, func(t *transaction) bool { return orders.HaveSameKey(t.request, encoded) })
	if t == nil {
		return false
	}
	t.keyReadSequence = l.getNextSequence()
	a := l.findAttempt(t.lastSequence)
	if a == nil || a.phase != voting && !a.needsConfirmation() {
		return false
	}
	caller.Suspend()
	l.deferredKeyReads = append(l.deferredKeyReads, deferredKeyRead{caller, request, a.sequence})
	return true
}

func (l *leader) serveDeferredKeyReads() {
	l.deferredKeyReads = slices.DeleteFunc(l.deferredKeyReads, func(read deferredKeyRead) bool {
		isApplied := l.findAttempt(read.sequence) == nil
		if isApplied {
			l.serveFromStore(read.caller, read.request)
		}
		return isApplied
	})
}
