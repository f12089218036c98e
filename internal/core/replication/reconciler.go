package replication

import (
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Reconciler is a StateMachine whose peers must confirm its history after RecoveredFromReports.
type Reconciler interface {
	// GetReconciliationState returns the state after the entries up to one of appliedTerm.
	GetReconciliationState(appliedTerm uint64) ReconciliationState
	// AddNeighbor names the node's replica of another group on the same five disks.
	AddNeighbor(neighbor *Replica)
}

// ReconciliationState is what a replica knows of its peers' confirmation.
type ReconciliationState struct {
	// ReconciledTerm is the last term in which all peers confirmed the history.
	ReconciledTerm uint64
	// IsUnconfirmed means that the confirmation is outstanding.
	IsUnconfirmed bool
	// HasLostCommits means that a peer has commits which the group lacks. Only a leader knows that.
	HasLostCommits bool
}

// publishedReconciliation is the ReconciliationState as of a Replica's last Flush, for other goroutines.
type publishedReconciliation struct {
	reconciledTerm                atomic.Uint64
	isUnconfirmed, hasLostCommits atomic.Bool
}

func (r *Replica) publishReconciliation() {
	if reconciler, isReconciler := r.machine.(Reconciler); isReconciler {
		state := reconciler.GetReconciliationState(r.applied.term)
		r.reconciledTerm.Store(state.ReconciledTerm)
		r.isUnconfirmed.Store(state.IsUnconfirmed)
		r.hasLostCommits.Store(state.HasLostCommits)
	}
}

// IsUnconfirmed returns that field of the ReconciliationState as of the last Flush. Any goroutine may call it.
func (r *Replica) IsUnconfirmed() bool { return r.isUnconfirmed.Load() }

// linkNeighbor makes r wait for the confirmation of neighbor. That of an inventory group would need every order group.
func (r *Replica) linkNeighbor(neighbor *Replica) {
	if reconciler, isReconciler := r.machine.(Reconciler); isReconciler && neighbor.Group.Kind != layout.Inventory {
		reconciler.AddNeighbor(neighbor)
	}
}
