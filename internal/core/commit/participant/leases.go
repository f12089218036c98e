package participant

import (
	"bytes"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A patch waits for a round trip to its client between reading a SKU's version and writing on that condition, so a distant
// client would lose every race. Leases serve those reads one at a time. They only avoid conflicts: the condition orders the patches.

const (
	maxLeaseDuration = 2 * time.Second
	// maxLeaseWaiterCount keeps the wait within a patch's timeout. The gateways of further patches ask again.
	maxLeaseWaiterCount = 32
	// leaseWaiterLifetime exceeds the interval at which a gateway resends a request whose client still waits.
	leaseWaiterLifetime = 2 * time.Second
)

type leaseRequest struct {
	caller  rpc.Caller
	request *schema.Request
	// queuedAt is the arrival of its first copy, and receivedAt that of its last.
	queuedAt, receivedAt time.Time
}

type skuLease struct {
	sku string
	// holder is the Key of a schema.LeaseSKU.
	holder    []byte
	expiresAt time.Time
	waiters   []leaseRequest
	// isPreemptible means that the holder has lost no race yet, and will ask for a longer lease if it does.
	isPreemptible bool
}

// leaseTable is a leader's leases.
type leaseTable struct {
	serveRead func(rpc.Caller, *schema.Request)
	refuse    func(rpc.Caller, schema.Code)
	// leases has the values of bySKU, in a deterministic order.
	leases    []*skuLease
	bySKU     map[string]*skuLease
	advanceAt time.Time
}

func (t *leaseTable) addRequest(now time.Time, caller rpc.Caller, request *schema.Request) {
	lease := t.bySKU[string(request.Owner)]
	if lease == nil {
		lease = &skuLease{sku: string(request.Owner)}
		t.leases, t.bySKU[lease.sku] = append(t.leases, lease), lease
	}
	index := slices.IndexFunc(lease.waiters, func(w leaseRequest) bool { return bytes.Equal(w.request.Key, request.Key) })
	switch added := (leaseRequest{caller, request, now, now}); {
	case bytes.Equal(lease.holder, request.Key):
		t.serveRequest(now, added)
	case index >= 0:
		lease.waiters[index].caller.Discard()
		added.queuedAt = lease.waiters[index].queuedAt
		lease.waiters[index] = added
	case lease.isPreemptible && request.Amount == 0:
		// The holder would outdate the version that this patch's client has read.
		t.grantLease(now, lease, added)
	default:
		lease.waiters = append(lease.waiters, added)
		t.refuseSurplusWaiter(lease)
	}
	t.advanceAt = now
}

// refuseSurplusWaiter prefers the last first attempt, because a repeated read's time outside the queue counts as a stall.
func (t *leaseTable) refuseSurplusWaiter(lease *skuLease) {
	if len(lease.waiters) <= maxLeaseWaiterCount {
		return
	}
	index := maxLeaseWaiterCount
	if time.Duration(lease.waiters[index].request.Amount) > schema.MinLeaseDuration {
		for i, waiter := range lease.waiters {
			if time.Duration(waiter.request.Amount) == schema.MinLeaseDuration {
				index = i
			}
		}
	}
	t.refuse(lease.waiters[index].caller, schema.Expired)
	lease.waiters = slices.Delete(lease.waiters, index, index+1)
}

// releaseLease follows the schema.PatchSKU that has the lease's key.
func (t *leaseTable) releaseLease(now time.Time, patch *schema.Request) {
	lease := t.bySKU[string(patch.Owner)]
	if lease == nil || !bytes.Equal(lease.holder, patch.Key) {
		return
	}
	lease.expiresAt, t.advanceAt = now, now
}

// advance passes on the leases that have ended. Its result is as for message.Actor.
func (t *leaseTable) advance(now time.Time) time.Time {
	if t.advanceAt.IsZero() || now.Before(t.advanceAt) {
		return t.advanceAt
	}
	t.advanceAt = time.Time{}
	t.leases = slices.DeleteFunc(t.leases, func(lease *skuLease) bool {
		for !now.Before(lease.expiresAt) {
			if len(lease.waiters) == 0 {
				delete(t.bySKU, lease.sku)
				return true
			}
			t.grantToFirstWaiter(now, lease)
		}
		t.advanceAt = message.GetEarlier(t.advanceAt, lease.expiresAt)
		return false
	})
	return t.advanceAt
}

func (t *leaseTable) grantToFirstWaiter(now time.Time, lease *skuLease) {
	first := lease.waiters[0]
	lease.waiters = slices.Delete(lease.waiters, 0, 1)
	if now.Sub(first.receivedAt) > leaseWaiterLifetime {
		t.refuse(first.caller, schema.Expired)
		return
	}
	t.grantLease(now, lease, first)
}

func (t *leaseTable) grantLease(now time.Time, lease *skuLease, holder leaseRequest) {
	duration := time.Duration(holder.request.Amount)
	lease.holder, lease.expiresAt = holder.request.Key, now.Add(min(max(duration, schema.MinLeaseDuration), maxLeaseDuration))
	lease.isPreemptible = duration == schema.MinLeaseDuration
	t.serveRequest(now, holder)
}

// serveRequest replaces the lease's duration in Amount by the response's QueueTime.
func (t *leaseTable) serveRequest(now time.Time, r leaseRequest) {
	r.request.Amount = int64(now.Sub(r.queuedAt))
	t.serveRead(r.caller, r.request)
}

func (t *leaseTable) refuseWaiters() {
	for _, lease := range t.leases {
		for _, waiter := range lease.waiters {
			t.refuse(waiter.caller, schema.NotLeader)
		}
	}
}
