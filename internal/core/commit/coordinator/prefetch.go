package coordinator

import (
	"unsafe"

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

// A pass over attempts loads one level of pointers every prefetchDistance attempts ahead.
const prefetchDistance, prefetchLevelCount = 8, 3

// findAhead returns nil beyond the ends of queue.
func findAhead(queue []*twophase.Attempt, index, level int) *twophase.Attempt {
	if index += level * prefetchDistance; index >= 0 && index < len(queue) {
		return queue[index]
	}
	return nil
}

// prefetchVoters precedes the vote on queue[index]. Only the last vote on an attempt needs its whole transaction.
func (l *leader) prefetchVoters(queue []*twophase.Attempt, index int) {
	if a := findAhead(queue, index, 3); a != nil {
		cpucache.PrefetchFrom(a, unsafe.Sizeof(attempt{})-unsafe.Offsetof(attempt{}.Attempt))
	}
	if a := findAhead(queue, index, 2); a != nil && a.CountMissingVotes() <= 1 {
		cpucache.PrefetchValue(&getAttempt(a).transaction.Transaction)
	} else if a != nil {
		cpucache.PrefetchValue(&a.Plan.Spec)
	}
	if a := findAhead(queue, index, 1); a != nil && a.CountMissingVotes() <= 1 {
		cpucache.PrefetchBytes(a.Plan.Request[:min(len(a.Plan.Request), 128)])
		l.attempts.PrefetchCustomer(a)
	}
}

// prefetchAttempts precedes the apply of queue[0].
func (l *leader) prefetchAttempts(queue []*twophase.Attempt) {
	if a := findAhead(queue, 0, 3); a != nil {
		cpucache.PrefetchValue(a)
	}
	if a := findAhead(queue, 0, 2); a != nil {
		cpucache.PrefetchValue(getAttempt(a).transaction)
	}
	if a := findAhead(queue, 0, 1); a != nil {
		cpucache.PrefetchBytes(a.Plan.Request[:1])
		l.attempts.PrefetchCustomer(a)
		l.transactions.PrefetchSlot(a.Plan.KeyHash)
		getAttempt(a).transaction.ListWaiters()[0].Caller.Prefetch()
	}
}
