package replication

import "go.etcd.io/raft/v3"

// A group whose majority has recovered from reports may be on old disks. It is unconfirmed until it, and every other
// group on the same five disks, has been reconciled with all its peers in a later term. Each term below only grows, and
// travels in the trailers, so every later leader has it: its voters include a member of the majority that recovered.

// overdueTicks is the time after which a leader reports that it is unconfirmed.
const overdueTicks = 120

// confirmation complements the terms in raftlog.RecoveryState.
type confirmation struct {
	// reconciledTerm is the highest ReconciliationState.ReconciledTerm of any member, which was learned at reconciledTick.
	reconciledTerm uint64
	reconciledTick int
	// mergedTick is when the last trailer was merged, and electedTick when this replica was last elected.
	mergedTick, electedTick int
	announced               Confirmation
}

// raiseTerm raises and stores a field of the RecoveryState.
func (g *raftGroup) raiseTerm(field *uint64, term uint64) {
	if term > *field {
		*field = term
		g.writeReplicaState()
	}
}

func (g *raftGroup) raiseReconciledTerm(term uint64) {
	if c := &g.confirmation; term > c.reconciledTerm {
		c.reconciledTerm, c.reconciledTick = term, g.host.tickCount
	}
}

// mergeConfirmation takes no term that this replica has not reached. A disk that has only heard of a confirmation
// would otherwise carry it into a later recovery from old copies.
func (g *raftGroup) mergeConfirmation(t *trailer) {
	state := &g.log.state
	if g.node == nil || t.recoveryTerm > state.Term {
		return
	}
	if state.RaiseRecoveryTerm(t.recoveryTerm) {
		g.writeReplicaState()
	}
	if max(t.confirmedTerm, t.reconciledTerm) <= g.log.getLast().Term {
		g.raiseTerm(&state.ConfirmedTerm, t.confirmedTerm)
		g.raiseReconciledTerm(t.reconciledTerm)
	}
	g.confirmation.mergedTick = g.host.tickCount
}

// tickConfirmation runs on every member, because the leader's own replica of another group may be out of service.
func (g *raftGroup) tickConfirmation() {
	g.raiseReconciledTerm(g.replica.reconciledTerm.Load())
	if !g.log.state.IsUnconfirmed() {
		return
	}
	if g.isLeader() && g.leaderTerm <= g.log.state.RecoveryTerm {
		g.restartRaft() // Only a later term can confirm the group.
	}
	for _, other := range g.set.groups {
		if other != g && other.replica.IsStandby() {
			continue
		}
		// A replica that has not heard from its group since may have missed a recovery.
		isCurrent := other.leaderID != raft.None && other.confirmation.mergedTick > g.confirmation.reconciledTick
		if !isCurrent || other.confirmation.reconciledTerm <= other.log.state.RecoveryTerm {
			return
		}
	}
	g.raiseTerm(&g.log.state.ConfirmedTerm, g.confirmation.reconciledTerm)
}

// announceConfirmation must precede the event of an election.
func (g *raftGroup) announceConfirmation() {
	state := &g.log.state
	current := Confirmation{}
	if state.IsUnconfirmed() {
		current.IsPending = true
		current.IsOverdue = g.isLeader() && g.host.tickCount-g.confirmation.electedTick > overdueTicks
	}
	if current != g.confirmation.announced {
		g.confirmation.announced = current
		g.postToReplica(current)
	}
}
