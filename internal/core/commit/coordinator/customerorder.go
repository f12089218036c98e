package coordinator

import "time"

// A customer's commits have one order, that of their attempts' sequences. The log, and so the feed and the purchase limits,
// follow it because a commit waits for its predecessors. Lists and restores sort by it. Each participant votes in it,
// because a prepare is not sent ahead of an earlier attempt's prepare for the same participant.

// deferredPrepare is a leg that waits for its stage, or for the deferred prepares of its customer's earlier attempts.
type deferredPrepare struct {
	attempt *attempt
	leg     *leg
}

// listAccountChanges returns the changes that name t's customers.
func (t *transaction) listAccountChanges() []plannedChange {
	count := 0
	for count < len(t.changes) && t.changes[count].stream.isPayment {
		count++
	}
	return t.changes[:count]
}

// enqueueBehindCustomers makes the newest attempt the successor of its customers' earlier ones.
func (l *leader) enqueueBehindCustomers(a *attempt) {
	for _, change := range a.transaction.listAccountChanges() {
		if previous := l.lastByCustomer.Swap(l.table.HashName(change.Name), a); previous != nil && previous != a {
			previous.successors = append(previous.successors, a)
			a.predecessorCount++
			if previous.phase == voting && previous.isQueued() {
				l.yieldingSequences = append(l.yieldingSequences, previous.sequence)
			}
		}
	}
}

// deferPrepares queues the legs of a new attempt that cannot be sent at once. A creation of accounts needs no position:
// it either has no effect on an account, or is contended with every other change of it.
func (l *leader) deferPrepares(a *attempt) {
	t := a.transaction
	for i := 0; i < len(a.legs) && t.operation.IsKeyed(); i++ {
		leg := &a.legs[i]
		if queue := leg.stream.deferred[t.ownerHash]; leg.stage > 0 || len(queue) > 0 {
			leg.isDeferred, leg.stream.deferred[t.ownerHash] = true, append(queue, deferredPrepare{a, leg})
		}
	}
}

// sendDeferredPrepares sends a customer's prepares up to the first whose stage has not started.
func (l *leader) sendDeferredPrepares(now time.Time, s *outgoingStream, customerHash uint64) {
	for queue := s.deferred[customerHash]; len(queue) > 0; queue[0], queue = (deferredPrepare{}), queue[1:] {
		switch a, leg := queue[0].attempt, queue[0].leg; {
		case a.phase != voting:
		case leg.stage > a.stage:
			s.deferred[customerHash] = queue
			return
		default:
			l.sendPrepare(now, a, leg)
		}
	}
	delete(s.deferred, customerHash)
}

// dropDeferredPrepares lets later attempts pass the prepares that a concluded attempt will never send.
func (l *leader) dropDeferredPrepares(a *attempt) {
	for i := range a.legs {
		if leg := &a.legs[i]; leg.isDeferred && !leg.isSent {
			l.sendDeferredPrepares(l.now, leg.stream, a.transaction.ownerHash)
		}
	}
}
