package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// maxOrderWaiterCount is about the number of one order's transactions that can finish within a request's timeout.
const maxOrderWaiterCount = 256

// orderLocks implements operation.Spec.LocksOrder. A transaction has its lock from before the read of its subject until it
// ends. It waits for the lock without an attempt, so it delays nothing but its own key.
type orderLocks struct {
	holders map[schema.OrderID]*transaction
	// waiting is in the order of arrival.
	waiting       []*transaction
	waitingCounts map[schema.OrderID]int
	// needsScan means that a lock was released, or that a waiting transaction may have expired.
	needsScan bool
}

func (o *orderLocks) acquire(t *transaction) (isAcquired bool) {
	if o.holders[t.Plan.Order] != nil {
		return false
	}
	if o.holders == nil {
		o.holders, o.waitingCounts = map[schema.OrderID]*transaction{}, map[schema.OrderID]int{}
	}
	o.holders[t.Plan.Order] = t
	return true
}

func (o *orderLocks) release(t *transaction) {
	if len(o.holders) > 0 && o.holders[t.Plan.Order] == t {
		delete(o.holders, t.Plan.Order)
		o.needsScan = true
	}
}

// startWithOrderLock takes a transaction whose key has no outcome.
func (l *leader) startWithOrderLock(t *transaction, order schema.OrderID) {
	t.Plan.Order = order
	switch locks := &l.orderLocks; {
	case locks.waitingCounts[order] == 0 && locks.acquire(t), failpoint.Active == failpoint.EndHoldWithoutLock && t.Plan.Spec.ActiveHolds < 0:
		l.rereadSubject(t)
	case locks.waitingCounts[order] == maxOrderWaiterCount:
		l.refuseTransaction(t, schema.Throttled)
	default:
		t.ReleaseAdmission()
		locks.waiting = append(locks.waiting, t)
		locks.waitingCounts[order]++
		locks.needsScan = locks.needsScan || locks.holders[order] == nil
	}
}

// grantOrderLocks is a step of its own, because a transaction can end while the scheduler iterates.
func (l *leader) grantOrderLocks(now time.Time) {
	for locks := &l.orderLocks; locks.needsScan; {
		locks.needsScan = false
		var granted []*transaction
		locks.waiting = slices.DeleteFunc(locks.waiting, func(t *transaction) bool {
			order := t.Plan.Order
			switch {
			case t.IsAbandoned(now) && !l.scheduler.IsExpiryPaused:
				l.refuseTransaction(t, schema.Expired)
			case (!t.IsPastDeadline(now) || l.scheduler.IsExpiryPaused) && locks.acquire(t): // Otherwise it keeps its position for the next copy.
				granted = append(granted, t)
			default:
				return false
			}
			if locks.waitingCounts[order]--; locks.waitingCounts[order] == 0 {
				delete(locks.waitingCounts, order)
			}
			return true
		})
		for _, t := range granted {
			l.rereadSubject(t)
		}
	}
}

func (l *leader) rereadSubject(t *transaction) {
	spec, request := t.Plan.Spec, new(schema.Request)
	_ = request.Decode(t.Plan.Request) // It was decoded on arrival.
	var subject []byte
	l.StartRead(func(reader state.Reader) { subject = spec.FindSubject(l.table.NewView(reader), request) }, func(isComplete bool) {
		if !isComplete {
			l.refuseTransaction(t, schema.Unavailable)
			return
		}
		l.planTransaction(l.now, t, request, subject)
		if cancel := t.findCancellation(); cancel != nil {
			l.cancelTransaction(l.now, t, cancel)
		}
	})
}
