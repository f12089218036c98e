package audit

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"heathmoor.example/checkoutdb/client"
)

const (
	keyFilterWordCount = 1 << 22
	bitsPerKey         = 6
	// maxFilteredKeyCount is the number of orders after which another filter is added, so that few of them need a point read.
	maxFilteredKeyCount = 1 << 24
)

// keyChecker finds the orders whose idempotency key an earlier order has. Bloom filters select the candidates,
// and the key's outcome, which is its first, decides.
type keyChecker struct {
	*auditor
	mutex    sync.Mutex
	filters  [][]uint64
	keyCount int64
	readers  errgroup.Group
}

func (a *auditor) newKeyChecker() *keyChecker {
	k := &keyChecker{auditor: a}
	k.readers.SetLimit(readConcurrency)
	return k
}

// addKey reports whether a filter may already have had the key of order.
func (k *keyChecker) addKey(order *client.Order) (mayBeRepeated bool) {
	hash, mask := maphash.Comparable(k.seed, [2]string{order.CustomerID, order.IdempotencyKey}), uint64(0)
	for range bitsPerKey {
		hash, mask = hash/64, mask|1<<(hash%64)
	}
	index := hash % keyFilterWordCount
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.keyCount%maxFilteredKeyCount == 0 {
		k.filters = append(k.filters, make([]uint64, keyFilterWordCount))
	}
	k.keyCount++
	mayBeRepeated = slices.ContainsFunc(k.filters, func(filter []uint64) bool { return filter[index]&mask == mask })
	k.filters[len(k.filters)-1][index] |= mask
	return mayBeRepeated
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
