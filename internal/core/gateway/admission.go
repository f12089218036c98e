package gateway

import (
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// IsShedding reports whether a call would be refused after precedingWork, so that the HTTP layer need not parse it.
// The group does not matter for admission.Batch and admission.Bulk. Any goroutine may call it.
func (g *Gateway) IsShedding(priority admission.Priority, group layout.GroupID, precedingWork admission.Work) bool {
	return g.getCredit(priority, group).IsExhausted(precedingWork)
}

// IsFlooded reports whether a batch that follows precedingWork should wait before it is decoded.
func (g *Gateway) IsFlooded(precedingWork admission.Work) bool {
	return g.getCredit(admission.Batch, 0).IsFlooded(precedingWork)
}

// CountPending returns the number of unanswered calls. Any goroutine may call it.
func (g *Gateway) CountPending() int64 { return g.publishedCount.Load() }

// getCredit lets all groups share one credit for requests that can span groups, which only their bodies name.
func (g *Gateway) getCredit(priority admission.Priority, group layout.GroupID) *admission.Credit {
	if priority >= admission.Batch {
		group = 0
	}
	return &g.groups[group].flows[priority].credit
}

// isUnreachable reports whether a new call would only wait for its client's timeout, while another node could serve it.
// The calls that are already pending notice when the group answers again.
func (g *Gateway) isUnreachable(group *groupState) bool {
	return g.isIsolated && group.pendingCount > 0 && g.now-group.answeredAt > group.flows[admission.Write].getResendTimeout()
}
