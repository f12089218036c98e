package coordinator

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Summary is the replicated state that is not in the store.
type Summary struct {
	schema.MaintenanceState
	// TermOffset is the difference between an attempt's term and its Raft term.
	TermOffset uint64
	// Losses are those that an earlier release accepted.
	Losses []schema.AcceptedLoss
	// CommitCounts has the number of commits with each participant.
	CommitCounts map[layout.GroupID]uint64
}

// Inspect returns the Summary, for an offline export.
func (c *Coordinator) Inspect() Summary {
	summary := Summary{c.maintainer.MaintenanceState, c.termOffset, c.losses, map[layout.GroupID]uint64{}}
	for _, participant := range c.layout.ListPeers(c.group.ID) {
		summary.CommitCounts[participant] = c.digests.GetDigest(participant).Count
	}
	return summary
}
