package coordinator

import (
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// prefetchKey starts to load what startKeyed looks up.
func (l *leader) prefetchKey(encoded []byte) {
	cpucache.PrefetchAhead(encoded)
	if requested, owner, key := schema.PeekKey(encoded); operation.IsKeyed(requested) {
		ownerHash := l.table.HashName(owner)
		keyHash := l.table.HashKey(ownerHash, key)
		l.attempts.PrefetchOwner(ownerHash)
		l.transactions.PrefetchSlot(keyHash)
		l.store.PrefetchHash(state.KeyIndex, keyHash)
	}
}

// prefetchAttempts overlaps the cache misses of the attempts that follow queue[0], one level of pointers per distance.
func (l *leader) prefetchAttempts(queue []*twophase.Attempt) {
	const distance = 4
	if len(queue) <= 3*distance {
		return
	}
	cpucache.PrefetchValue(queue[3*distance])
	if a := queue[2*distance]; a != nil {
		cpucache.PrefetchValue(getAttempt(a).transaction)
	}
	if a := queue[distance]; a != nil {
		cpucache.PrefetchBytes(a.Plan.Request[:min(len(a.Plan.Request), 128)])
		l.attempts.PrefetchCustomer(a)
		if a.GetPhase() != twophase.Voting {
			l.transactions.PrefetchSlot(a.Plan.KeyHash)
			getAttempt(a).transaction.ListWaiters()[0].Caller.Prefetch()
		}
	}
}
