package participant

import "heathmoor.example/checkoutdb/internal/core/replication"

// IsUnconfirmed implements replication.Reconciler.
func (p *Participant) IsUnconfirmed(appliedTerm uint64) bool {
	return p.terms.IsUnconfirmed(appliedTerm)
}

// AddNeighbor implements replication.Reconciler.
func (p *Participant) AddNeighbor(neighbor *replication.Replica) {
	p.terms.Neighbors = append(p.terms.Neighbors, neighbor)
}
