package backup

import "heathmoor.example/checkoutdb/internal/model/schema"

// listLosses returns each loss that an earlier release has accepted once, although a restore gives it to all groups that have its records. states is by group ID.
func (c *Cluster) listLosses(states []schema.GroupState) (losses []schema.AcceptedLoss) {
	for id, state := range states {
		for _, loss := range state.Losses {
			if schema.NewGroupSpan(&c.layout.Groups[id]).ContainsSlot(loss.Coordinator.FirstSlot) {
				losses = append(losses, loss)
			}
		}
	}
	return losses
}
