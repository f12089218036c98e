package coordinator

import (
	"hash/maphash"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/base/hashmap"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// maxOrderWaiterCount is about the number of one order's transactions that can finish within a request's timeout.
const maxOrderWaiterCount = 256

// orderLocks implements operation.Spec.LocksOrder. A transaction has its lock from before the read of its subject until it
// ends. It waits for the lock without an attempt, so it delays nothing but its own key.
type orderLocks struct {
	holders hashmap.Map[transaction]
	// waiting is in the order of arrival.
	waiting       []*transaction
	waitingCounts map[schema.OrderID]int
	// needsScan means that a lock was released, or that a waiting transaction may have expired.
	needsScan bool
}

// hashOrder is seeded, because a client can name any order.
func hashOrder(order schema.OrderID) uint64 {
	return maphash.Comparable(orderSeed, [...]uint64{order.Attempt.Sequence, order.Attempt.Term<<16 | uint64(order.Slot)})
}

var orderSeed = maphash.MakeSeed()

func (o *orderLocks) isLocked(order schema.OrderID) bool {
	return o.holders.Find(hashOrder(order), func(t *transaction) bool { return t.Plan.Order == order }) != nil
}

func (o *orderLocks) acquire(t *transaction) (isAcquired bool) {
	if o.isLocked(t.Plan.Order) {
		return false
	}
	o.holders.Add(hashOrder(t.Plan.Order), t)
	return true
}

func (o *orderLocks) release(t *transaction) {
	if t.Plan.Order != (schema.OrderID{}) && o.holders.Remove(hashOrder(t.Plan.Order), t) {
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
		locks.needsScan = locks.needsScan || !locks.isLocked(order)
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

// subjectRead follows the acquisition of a lock. It is reused with its bound methods, because most reads end before they return.
type subjectRead struct {
	leader      *leader
	transaction *transaction
	// run may use only the following fields.
	spec           *operation.Spec
	request        schema.Request
	subject        []byte
	view           orders.View
	runFunction    func(state.Reader)
	finishFunction func(isComplete bool)
}

func (l *leader) rereadSubject(t *transaction) {
	r := l.idleSubjectRead
	if l.idleSubjectRead = nil; r == nil {
		r = &subjectRead{leader: l}
		r.runFunction, r.finishFunction = r.run, r.finish
	}
	r.transaction, r.spec = t, t.Plan.Spec
	_ = r.request.Decode(t.Plan.Request) // It was decoded on arrival.
	l.store.StartRead(r.runFunction, r.finishFunction)
}

func (r *subjectRead) run(reader state.Reader) {
	r.view = r.leader.table.NewView(reader)
	r.subject = r.spec.FindSubject(&r.view, &r.request)
}

func (r *subjectRead) finish(isComplete bool) {
	l, t := r.leader, r.transaction
	switch {
	case l.leader != l:
	case !isComplete:
		l.refuseTransaction(t, schema.Unavailable)
	default:
		l.planTransaction(l.now, t, &r.request, r.subject)
		if cancel := t.findCancellation(); cancel != nil {
			l.cancelTransaction(l.now, t, cancel)
		}
	}
	r.transaction, r.subject, r.view, l.idleSubjectRead = nil, nil, orders.View{}, r
}
