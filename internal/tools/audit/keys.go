package audit

import (
	"context"
	"fmt"
	"hash/maphash"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"heathmoor.example/checkoutdb/client"
)

const (
	keyFilterWordCount = 1 << 22
	bitsPerKey         = 6
	// maxFilteredKeyCount is the number of orders after which the filter is cleared, so that few of them need a point read.
	maxFilteredKeyCount = 1 << 24
)

// keyChecker finds the orders whose idempotency key an earlier order has. A Bloom filter selects the candidates,
// and the key's outcome, which is its first, decides.
type keyChecker struct {
	*auditor
	filter   []atomic.Uint64
	keyCount atomic.Int64
	readers  errgroup.Group
}

func (a *auditor) newKeyChecker() *keyChecker {
	k := &keyChecker{auditor: a, filter: make([]atomic.Uint64, keyFilterWordCount)}
	k.readers.SetLimit(readConcurrency)
	return k
}

// addKey reports whether the filter may already have had the key of order.
func (k *keyChecker) addKey(order *client.Order) (mayBeRepeated bool) {
	if k.keyCount.Add(1)%maxFilteredKeyCount == 0 {
		for i := range k.filter {
			k.filter[i].Store(0)
		}
	}
	hash, mask := maphash.Comparable(k.seed, [2]string{order.CustomerID, order.IdempotencyKey}), uint64(0)
	for range bitsPerKey {
		hash, mask = hash/64, mask|1<<(hash%64)
	}
	return k.filter[hash%keyFilterWordCount].Or(mask)&mask == mask
}

// checkKey is complete once k.readers have finished.
func (k *keyChecker) checkKey(ctx context.Context, order *client.Order) {
	if !k.addKey(order) {
		return
	}
	orderID, customerID, key := order.OrderID, order.CustomerID, order.IdempotencyKey
	k.readers.Go(func() error {
		outcome, err := k.client.GetOutcome(ctx, customerID, key)
		if err != nil {
			return fmt.Errorf("read the outcome of the key of order %s: %w", orderID, err)
		}
		if outcome.OrderID != orderID {
			k.addMismatch(DuplicateRow, "the key %q of customer %q has the orders %s and %s", key, customerID, outcome.OrderID, orderID)
		}
		return nil
	})
}
