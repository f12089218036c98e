package replication

import (
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Reconciler is a StateMachine whose peers must confirm its history while a Confirmation is pending.
type Reconciler interface {
	GetReconciliationState() ReconciliationState
	// SetHistory precedes all other calls.
	SetHistory(history History)
}

// ReconciliationState is what a replica knows of its peers' confirmation.
type ReconciliationState struct {
	// ReconciledTerm is the last term in which all peers confirmed the history.
	ReconciledTerm uint64
	// HasLostCommits means that a peer has commits which the group lacks. Only a leader knows that.
	HasLostCommits bool
	// IsStandby means that the group has yet to serve, or is retired. No other group of its replica set waits for it then.
	IsStandby bool
}

// publishedReconciliation is the ReconciliationState as of a Replica's last Flush, for other goroutines.
type publishedReconciliation struct {
	reconciledTerm atomic.Uint64
	hasLostCommits atomic.Bool
	isStandby      atomic.Bool
	// isActive is set by the Host while its layout has the group as active. A blocked Replica would not publish that.
	isActive atomic.Bool
	// isHistoryConfirmed is the Host's, as of its last tick.
	isHistoryConfirmed atomic.Bool
}

// IsHistoryConfirmed reports whether the replica's stored state has neither a recovery that awaits its confirmation nor a
// known loss. Unlike the problems in its status, it needs no leader. Any goroutine may call it.
func (r *Replica) IsHistoryConfirmed() bool { return r.isHistoryConfirmed.Load() }

// IsStandby returns ReconciliationState.IsStandby. Any goroutine may call it.
func (r *Replica) IsStandby() bool { return r.isStandby.Load() && !r.isActive.Load() }

func (r *Replica) publishReconciliation() {
	if reconciler, isReconciler := r.machine.(Reconciler); isReconciler {
		state := reconciler.GetReconciliationState()
		r.reconciledTerm.Store(state.ReconciledTerm)
		r.hasLostCommits.Store(state.HasLostCommits)
		r.isStandby.Store(state.IsStandby)
	}
}

// History is a Reconciler's access to its group's applied history, and to the last positions that it knows of its peers.
type History struct{ replica *Replica }

// GetLeadership returns the point that only histories with the current leadership have, once it is applied.
func (h History) GetLeadership() (point HistoryPoint, isApplied bool) {
	point = h.replica.getLastPoint()
	return point, point.Term == h.replica.electedTerm
}

// GetAppliedPoint returns the last applied entry. isApplied is that of GetLeadership.
func (h History) GetAppliedPoint() (point HistoryPoint, isApplied bool) {
	point, isApplied = h.GetLeadership()
	point.Index = h.replica.applied.Index
	return point, isApplied
}

// GetPosition returns the last applied entry.
func (h History) GetPosition() HistoryPoint {
	point, _ := h.GetAppliedPoint()
	return point
}

// ContainsPoint reports whether the applied history has point.
func (h History) ContainsPoint(point HistoryPoint) bool {
	lastIndex := h.replica.applied.Index
	return point.Index <= lastIndex && !h.replica.getChain().contradicts(point, lastIndex)
}

// GetPeerPosition returns the last value of SetPeerPosition, or the zero value.
func (h History) GetPeerPosition(peer layout.GroupID) HistoryPoint {
	return h.replica.peerPositions[peer]
}

// SetPeerPosition takes the last known entry of peer's log. It changes replicated state, so only StateMachine.Apply may call it.
func (h History) SetPeerPosition(peer layout.GroupID, position HistoryPoint) {
	h.replica.peerPositions[peer] = position
}

// RaisePeerPosition is SetPeerPosition, unless the known position has at least the index of position.
func (h History) RaisePeerPosition(peer layout.GroupID, position HistoryPoint) {
	if h.GetPeerPosition(peer).Index < position.Index {
		h.SetPeerPosition(peer, position)
	}
}
