package twophase

import (
	"fmt"
	"iter"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Conclude ends the voting of an attempt, or replaces its unproposed decision. Advance must follow.
func (m *Manager) Conclude(now time.Time, a *Attempt, code schema.Code) {
	if a.phase >= Proposed { // A second decision would let two attempts of one transaction commit.
		panic(fmt.Sprintf("attempt %v is concluded with %v after its proposal", m.GetID(a), code))
	}
	a.phase, a.Code = Concluded, code
	m.dropDeferredPrepares(now, a)
}

// Advance passes first to the Decider if it may be proposed, and then the attempts that waited for it. A call from within
// the Decider only queues its attempt, so a callback need not know whether it runs before its own start has returned.
func (m *Manager) Advance(first *Attempt) {
	if m.ready = append(m.ready, first); len(m.ready) > 1 {
		return
	}
	for i := 0; i < len(m.ready); i++ {
		a := m.ready[i]
		if a.phase == Concluded && (a.predecessorCount == 0 || !m.decider.DependsOnPredecessors(a) || failpoint.Active == failpoint.IgnoreCustomerOrder) {
			m.decider.Decide(a)
		}
		if a.phase >= Proposed && a.predecessorCount == 0 && !a.isCleared {
			m.clearAttempt(a)
		}
	}
	clear(m.ready)
	m.ready = m.ready[:0]
}

// AppendProposal fixes the decision of a Concluded attempt and appends its log command, which the caller must propose at once.
func (m *Manager) AppendProposal(buffer []byte, a *Attempt) []byte {
	if a.phase != Concluded || a.Code == schema.OK && a.isDelivered {
		panic(fmt.Sprintf("attempt %v is proposed with %v in phase %d, with isDelivered %t", m.GetID(a), a.Code, a.phase, a.isDelivered))
	}
	a.phase, m.proposed = Proposed, enqueue(m.proposed, a)
	switch a.Code {
	case AbortCode:
		return codec.AppendUint(append(buffer, command.Abort), a.Sequence)
	case schema.OK:
		if a.Plan.Spec.IsVisibleToChecks() {
			a.previousCommit = m.lastCommitByCustomer.Swap(a.Plan.OwnerHash, a)
		}
		buffer = codec.AppendUint(append(buffer, command.Commit), uint64(len(a.Branches)))
		for i := range a.Branches {
			buffer = codec.AppendUint(buffer, uint64(a.Branches[i].Stream.GetGroup()))
		}
	default:
		buffer = append(buffer, command.Record)
	}
	record := schema.Record{Attempt: m.GetID(a), Code: a.Code, CreatedAt: a.CreatedAt, SKU: a.SKU, Request: a.Plan.Request}
	return record.Append(buffer)
}

// ListProposed returns the proposed attempts in log order. The caller must not modify the result.
func (m *Manager) ListProposed() []*Attempt { return m.proposed }

// HasProposedCommit reports whether ListProposedCommits would yield a plan.
func (m *Manager) HasProposedCommit(customerHash uint64) bool {
	return m.lastCommitByCustomer.Find(customerHash, nil) != nil
}

// ListProposedCommits yields the unapplied commits with a customer's hash that are visible to checks, newest first. They
// precede any later proposal in the log, and so commit if it does.
func (m *Manager) ListProposedCommits(customerHash uint64) iter.Seq[*operation.Plan] {
	return func(yield func(*operation.Plan) bool) {
		for a := m.lastCommitByCustomer.Find(customerHash, nil); a != nil && a.phase == Proposed; a = a.previousCommit {
			if !yield(a.Plan) {
				return
			}
		}
	}
}

// FinishOldestProposal follows the apply of each decision of this term. isReusable means that the Manager will not refer to
// the attempt after Deliver.
func (m *Manager) FinishOldestProposal() (a *Attempt, isReusable bool) {
	a = m.proposed[0]
	m.proposed[0], m.proposed = nil, m.proposed[1:]
	a.phase, a.previousCommit, m.attempts[a.Sequence-m.firstSequence] = Applied, nil, nil
	m.attemptCount--
	m.countDecision(a.Code)
	for len(m.attempts) > 0 && m.attempts[0] == nil {
		m.attempts, m.firstSequence = m.attempts[1:], m.firstSequence+1
	}
	// A commit has left every queue, and a customer's last one is no attempt's previousCommit.
	return a, m.lastCommitByCustomer.Remove(a.Plan.OwnerHash, a)
}

// Deliver sends the decision once to each participant that got a prepare, whose followers do not know whether it was refused.
// Before the phase Applied it sends an abort: the attempt can then still be declined, but must not commit.
func (m *Manager) Deliver(now time.Time, a *Attempt) {
	for i := 0; i < len(a.Branches) && !a.isDelivered; i++ {
		if branch := &a.Branches[i]; branch.isSent {
			branch.Stream.AddDecision(now, m.GetID(a), a.Code == schema.OK && a.phase == Applied)
		}
	}
	a.isDelivered = true
}

// PrefetchCustomer is a hint that a is about to conclude or to be applied.
func (m *Manager) PrefetchCustomer(a *Attempt) {
	m.lastCommitByCustomer.PrefetchSlot(a.Plan.OwnerHash)
	if a.phase == Voting {
		m.lastByCustomer.PrefetchSlot(a.Plan.OwnerHash)
	}
}
