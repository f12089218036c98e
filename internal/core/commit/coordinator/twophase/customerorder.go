package twophase

import (
	"iter"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/operation"
)

// A customer's commits have one order, that of their attempts' sequences. The log, and so the feed and the purchase limits,
// follow it because a commit waits for its predecessors. Lists and restores sort by it. Each participant votes in it,
// because a prepare is not sent ahead of an earlier attempt's prepare for the same participant.

// deferredPrepare is a branch that waits for its stage, or for the deferred prepares of its customer's earlier attempts.
type deferredPrepare struct {
	attempt *Attempt
	branch  *Branch
}

// HasPredecessor reports whether an earlier attempt of a customer of a is unproposed.
func (a *Attempt) HasPredecessor() bool { return a.predecessorCount > 0 }

// HasSuccessor reports whether a later attempt waits behind a in a customer's order.
func (a *Attempt) HasSuccessor() bool { return len(a.successors) > 0 }

// ListSuccessors yields the attempts behind a in its customer's order, up to one that has several direct successors.
func (a *Attempt) ListSuccessors() iter.Seq[*Attempt] {
	return func(yield func(*Attempt) bool) {
		for next := a; len(next.successors) == 1; {
			if next = next.successors[0]; !yield(next) {
				return
			}
		}
	}
}

// PrefetchOwner is a hint that an attempt with ownerHash is about to be added.
func (m *Manager) PrefetchOwner(ownerHash uint64) { m.lastByCustomer.PrefetchSlot(ownerHash) }

// listCustomers yields the hashes of the customers in whose order a plan has a position.
func (m *Manager) listCustomers(plan *operation.Plan) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if plan.Spec.KeyScope == operation.CustomerKey && len(plan.Changes) > 0 {
			yield(plan.OwnerHash)
			return
		}
		for _, change := range plan.ListAccountChanges() {
			if !yield(m.hasher.HashName(change.Name)) {
				return
			}
		}
	}
}

// enqueueBehindCustomers makes the newest attempt the successor of its customers' earlier ones.
func (m *Manager) enqueueBehindCustomers(a *Attempt) {
	for customerHash := range m.listCustomers(a.Plan) {
		if previous := m.lastByCustomer.Swap(customerHash, a); previous != nil && previous != a {
			previous.successors = append(previous.successors, a)
			a.predecessorCount++
			if previous.phase == Voting && previous.IsQueued() {
				m.followedSequences = append(m.followedSequences, previous.Sequence)
			}
		}
	}
}

// TakeFollowedAttempts visits the voting attempts that were queued when they got a successor, since its last call.
// This is a step of its own, because a successor can start while the attempt's own vote is being handled.
func (m *Manager) TakeFollowedAttempts(visit func(*Attempt)) {
	for _, sequence := range m.followedSequences {
		if a := m.FindVoting(sequence); a != nil {
			visit(a)
		}
	}
	m.followedSequences = m.followedSequences[:0]
}

func (m *Manager) clearAttempt(a *Attempt) {
	a.isCleared = true
	for _, successor := range a.successors {
		successor.predecessorCount--
		if successor.predecessorCount == 0 {
			m.ready = append(m.ready, successor)
		}
	}
	a.successors = nil
	for customerHash := range m.listCustomers(a.Plan) {
		m.lastByCustomer.Remove(customerHash, a)
	}
}

// HasDeferredPrepares reports whether a new prepare with ownerHash would wait for an earlier one.
func (s *Stream) HasDeferredPrepares(ownerHash uint64) bool { return len(s.deferred[ownerHash]) > 0 }

// deferPrepares queues the branches of a new attempt that cannot be sent at once. A creation of accounts needs no position:
// it either has no effect on an account, or is contended with every other change of it.
func (m *Manager) deferPrepares(a *Attempt) {
	ownerHash := a.Plan.OwnerHash
	for i := 0; i < len(a.Branches) && a.Plan.Spec.IsKeyed(); i++ {
		branch := &a.Branches[i]
		if queue := branch.Stream.deferred[ownerHash]; branch.Stage.Number > 0 || len(queue) > 0 {
			branch.isDeferred, branch.Stream.deferred[ownerHash] = true, append(queue, deferredPrepare{a, branch})
		}
	}
}

// sendDeferredPrepares sends a customer's prepares up to the first whose stage has not started.
func (m *Manager) sendDeferredPrepares(now time.Time, s *Stream, customerHash uint64) {
	for queue := s.deferred[customerHash]; len(queue) > 0; queue[0], queue = (deferredPrepare{}), queue[1:] {
		switch a, branch := queue[0].attempt, queue[0].branch; {
		case a.phase != Voting:
		case branch.Stage.Number > a.stage:
			s.deferred[customerHash] = queue
			return
		default:
			m.sendPrepare(now, a, branch)
		}
	}
	delete(s.deferred, customerHash)
}

// dropDeferredPrepares lets later attempts pass the prepares that a concluded attempt will never send.
func (m *Manager) dropDeferredPrepares(now time.Time, a *Attempt) {
	for i := range a.Branches {
		if branch := &a.Branches[i]; branch.isDeferred && !branch.isSent {
			m.sendDeferredPrepares(now, branch.Stream, a.Plan.OwnerHash)
		}
	}
}
