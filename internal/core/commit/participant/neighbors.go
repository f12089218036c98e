package participant

import "heathmoor.example/checkoutdb/internal/core/replication"

// GetReconciliationState implements replication.Reconciler.
func (p *Participant) GetReconciliationState(appliedTerm uint64) replication.ReconciliationState {
	return replication.ReconciliationState{
		ReconciledTerm: p.terms.Reconciled, IsUnconfirmed: p.terms.IsUnconfirmed(appliedTerm),
		HasLostCommits: p.leader != nil && p.leader.reconciliation.HasLostCommits(),
	}
}

// AddNeighbor implements replication.Reconciler.
func (p *Participant) AddNeighbor(neighbor *replication.Replica) {
	p.terms.Neighbors = append(p.terms.Neighbors, neighbor)
}
