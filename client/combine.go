package client

import (
	"context"
	"sync"
)

// maxSKUReadCount limits the requests in flight for one SKU of a large cluster. A read of a popular SKU waits for the
// slowest coordinator, so any failover would otherwise open thousands of connections to that SKU's group.
const maxSKUReadCount = 4

// skuReads combines concurrent reads of one SKU. A call shares only a request that is sent after it began, which
// keeps it linearizable.
type skuReads struct {
	mutex  sync.Mutex
	byName map[string]*skuQueue
}

type skuQueue struct {
	inFlightCount int
	// next is shared by the calls that wait for a request to end, or is nil.
	next *sharedRead
}

type sharedRead struct {
	done chan struct{}
	sku  *SKU
	err  error
}

// readSKU returns a copy of the result of a later call of read.
func (r *skuReads) readSKU(ctx context.Context, name string, read func() (*SKU, error)) (*SKU, error) {
	r.mutex.Lock()
	q := r.byName[name]
	if q == nil {
		q = new(skuQueue)
		r.byName[name] = q
	}
	if q.next == nil {
		q.next = &sharedRead{done: make(chan struct{})}
	}
	shared := q.next
	if q.inFlightCount < maxSKUReadCount {
		q.inFlightCount, q.next = q.inFlightCount+1, nil
		go r.sendReads(name, shared, read)
	}
	r.mutex.Unlock()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-shared.done:
	}
	if shared.err != nil {
		return nil, shared.err
	}
	sku := *shared.sku
	if sku.PurchaseLimit != nil {
		sku.PurchaseLimit = new(*sku.PurchaseLimit)
	}
	return &sku, nil
}

// sendReads performs shared, and then those that have formed meanwhile.
func (r *skuReads) sendReads(name string, shared *sharedRead, read func() (*SKU, error)) {
	for shared != nil {
		shared.sku, shared.err = read()
		close(shared.done)
		r.mutex.Lock()
		q := r.byName[name]
		if shared, q.next = q.next, nil; shared == nil {
			if q.inFlightCount--; q.inFlightCount == 0 {
				delete(r.byName, name)
			}
		}
		r.mutex.Unlock()
	}
}
