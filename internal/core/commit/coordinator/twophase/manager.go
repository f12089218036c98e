// Package twophase runs two-phase commit for one term of a coordinator: attempts, their votes and decisions, and the
// streams to the participants. It does not know why an attempt starts, or what follows an abort.
//
// The caller takes each Attempt through Add, Start, RecordVote, Conclude, Advance, AppendProposal, FinishOldestProposal and
// Deliver. The package keeps these orders:
//
//   - An attempt is proposed once, and a participant learns a commit only after it is applied.
//   - A decision that depends on a customer's earlier attempts is offered for proposal only after all of them are proposed.
//   - Each participant receives a customer's prepares in the order of their attempts.
package twophase

import (
	"iter"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/hashmap"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/trace"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// Decider makes the final decisions.
type Decider interface {
	// DependsOnPredecessors reports whether the decision of a Concluded attempt must follow those of its customer's earlier ones.
	DependsOnPredecessors(a *Attempt) bool
	// Decide proposes the result of AppendProposal, or else calls Advance later. It must tolerate a repeated call meanwhile.
	Decide(a *Attempt)
}

// Manager has the attempts of one term.
type Manager struct {
	term    uint64
	hasher  index.Hasher
	decider Decider
	streams []*Stream
	// streamsByGroup is indexed by layout.GroupID.
	streamsByGroup []*Stream

	// attempts[i] has the sequence firstSequence+i, or is nil if its decision is applied. attempts[0] is not nil.
	attempts      []*Attempt
	firstSequence uint64
	attemptCount  int
	// declineSurplus is a saturating counter of the applied declines minus the commits.
	declineSurplus int
	// proposed has the attempts whose decisions are not yet applied, in log order.
	proposed []*Attempt
	// lastByCustomer and lastCommitByCustomer are keyed by the customer's hash; a collision only delays a commit.
	lastByCustomer, lastCommitByCustomer hashmap.Map[Attempt]
	// ready is the work list of Advance, which is running unless it is empty.
	ready []*Attempt
	// followedSequences has the queued attempts that have got a successor.
	followedSequences []uint64

	// Scratch space.
	prepare commit.Prepare
	buffer  []byte
}

// NewManager returns a Manager whose first attempt has the ID first.
func NewManager(first schema.AttemptID, hasher index.Hasher, decider Decider) *Manager {
	return &Manager{term: first.Term, firstSequence: first.Sequence, hasher: hasher, decider: decider}
}

// AddStream adds a participant, before the first attempt.
func (m *Manager) AddStream(s *Stream) {
	for len(m.streamsByGroup) <= int(s.GetGroup()) {
		m.streamsByGroup = append(m.streamsByGroup, nil)
	}
	m.streams, m.streamsByGroup[s.GetGroup()] = append(m.streams, s), s
}

// ListStreams returns the streams in the order of AddStream.
func (m *Manager) ListStreams() []*Stream { return m.streams }

// GetStream requires that group is a participant.
func (m *Manager) GetStream(group layout.GroupID) *Stream { return m.streamsByGroup[group] }

// AreAllReachable reports whether every stream is.
func (m *Manager) AreAllReachable(now time.Time) bool {
	for _, s := range m.streams {
		if !s.IsReachable(now) {
			return false
		}
	}
	return true
}

// FindUnreachablePayment returns a payment group's stream if none is reachable, and otherwise nil.
func (m *Manager) FindUnreachablePayment(now time.Time) (unreachable *Stream) {
	for _, s := range m.streams {
		if s.IsPayment() && s.IsReachable(now) {
			return nil
		}
		if s.IsPayment() && unreachable == nil {
			unreachable = s
		}
	}
	return unreachable
}

// GetTerm returns the term of all attempts.
func (m *Manager) GetTerm() uint64 { return m.term }

// GetID returns the ID of an attempt of this Manager.
func (m *Manager) GetID(a *Attempt) schema.AttemptID {
	return schema.AttemptID{Term: m.term, Sequence: a.Sequence}
}

// GetFirstSequence returns the lowest sequence whose decision is not applied.
func (m *Manager) GetFirstSequence() uint64 { return m.firstSequence }

// GetNextSequence returns the sequence of the next attempt.
func (m *Manager) GetNextSequence() uint64 { return m.firstSequence + uint64(len(m.attempts)) }

// CountUnapplied returns the number of attempts whose decision is not applied, and the start of the oldest.
func (m *Manager) CountUnapplied() (count int, since time.Time) {
	if len(m.attempts) == 0 {
		return 0, time.Time{}
	}
	return m.attemptCount, m.attempts[0].startedAt
}

// Find returns nil once the decision of the attempt with sequence is applied.
func (m *Manager) Find(sequence uint64) *Attempt {
	if index := sequence - m.firstSequence; index < uint64(len(m.attempts)) {
		return m.attempts[index]
	}
	return nil
}

// FindVoting returns nil once the attempt with sequence has concluded.
func (m *Manager) FindVoting(sequence uint64) *Attempt {
	if a := m.Find(sequence); a != nil && a.phase == Voting {
		return a
	}
	return nil
}

// ListFrom returns the unapplied attempt a and all later ones, with nil for those that are applied. The caller must not modify it.
func (m *Manager) ListFrom(a *Attempt) []*Attempt { return m.attempts[a.Sequence-m.firstSequence:] }

// ListVoting yields the attempts in the phase Voting, oldest first. The caller may conclude them.
func (m *Manager) ListVoting() iter.Seq[*Attempt] {
	return func(yield func(*Attempt) bool) {
		for _, a := range m.attempts {
			if a != nil && a.phase == Voting && !yield(a) {
				return
			}
		}
	}
}

// Add gives a new attempt its sequence and its position in its customers' order. It has no branches, so it can conclude at once.
func (m *Manager) Add(now time.Time, a *Attempt, plan *operation.Plan, createdAt int64) {
	a.Plan, a.Sequence, a.CreatedAt, a.startedAt = plan, m.GetNextSequence(), createdAt, now
	a.VoterSequence, m.attempts = a.Sequence, enqueue(m.attempts, a)
	m.attemptCount++
	m.enqueueBehindCustomers(a)
}

// enqueue is append for a queue that is resliced from its front. The usual growth would copy each element four times.
func enqueue(queue []*Attempt, a *Attempt) []*Attempt {
	if len(queue) == cap(queue) {
		const minFreeCount = 256
		queue = slices.Grow(queue, 3*len(queue)+minFreeCount)
	}
	return append(queue, a)
}

// AddBranches gives an attempt one branch for each participant of its plan. The caller may then set their stages.
func (m *Manager) AddBranches(a *Attempt) {
	changes := a.Plan.Changes
	a.Branches = a.firstBranches[:0]
	for start, end := 0, 1; start < len(changes); end++ {
		if end == len(changes) || changes[end].Group != changes[start].Group {
			a.Branches = append(a.Branches, Branch{Stream: m.streamsByGroup[changes[start].Group], Changes: changes[start:end]})
			start = end
		}
	}
}

// Start sends the prepares of stage 0. No other attempt may have been added since a.
func (m *Manager) Start(now time.Time, a *Attempt) {
	m.deferPrepares(a)
	m.sendStage(now, a)
}

// StartNextStage follows the result StageAccepted.
func (m *Manager) StartNextStage(now time.Time, a *Attempt) {
	a.stage++
	a.RestartTimeout(now)
	m.sendStage(now, a)
}

func (m *Manager) sendStage(now time.Time, a *Attempt) {
	for i := range a.Branches {
		switch branch := &a.Branches[i]; {
		case branch.Stage.Number != a.stage:
		case branch.isDeferred:
			m.sendDeferredPrepares(now, branch.Stream, a.Plan.OwnerHash)
		default:
			m.sendPrepare(now, a, branch)
		}
	}
}

func (m *Manager) sendPrepare(now time.Time, a *Attempt, branch *Branch) {
	plan, prepare := a.Plan, &m.prepare
	branch.isSent = true
	*prepare = commit.Prepare{Sequence: a.Sequence, CreatedAt: a.CreatedAt, Changes: prepare.Changes[:0]}
	if a.CreditTimeout > 0 {
		prepare.QueueTimeout = uint32(a.getExpiryQueueTimeout().Milliseconds())
		prepare.HasPriority = len(a.Branches) > 1
	}
	for i := range branch.Changes {
		prepare.Changes = append(prepare.Changes, branch.Changes[i].Change)
	}
	if branch.Stream.IsPayment() {
		prepare.Order, prepare.Authorization = plan.Order.Attempt, plan.Authorization
	}
	if a.isOrdered() && !branch.Stream.IsPayment() && !branch.Stage.IsHinted && branch.Stream.options.Outbox.VersionGate.Allows(version.Second) {
		prepare.QueueTimeout = uint32(a.getQueueTimeout().Milliseconds())
		prepare.HasPriority = a.stage > 0 && !a.Branches[a.stage-1].Stream.IsPayment()
	}
	if plan.Spec.IsStoredAtParticipants {
		prepare.Request = plan.Request
	}
	m.buffer = prepare.Append(m.buffer[:0])
	if id := branch.Stream.options.Outbox.Recorder.SampleRequest(plan.Request); id != 0 {
		branch.Stream.recordStep(trace.PrepareQueued, id, branch.Stream.GetNextNumber())
	}
	branch.Stream.addPrepare(now, m.buffer)
}
