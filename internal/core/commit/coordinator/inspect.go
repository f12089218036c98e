package coordinator

import "heathmoor.example/checkoutdb/internal/model/schema"

// Inspect describes the replicated state that is not in the store, for an offline export. An attempt's term is termOffset
// plus its Raft term. losses are those that an earlier release accepted.
func (c *Coordinator) Inspect() (maintenance schema.MaintenanceState, termOffset uint64, losses []schema.AcceptedLoss) {
	return c.maintainer.MaintenanceState, c.termOffset, c.losses
}
