package gateway

import (
	"cmp"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// IsShedding reports whether a call would be refused after precedingWork, so that the HTTP layer need not parse it.
// The group does not matter for admission.Batch and admission.Bulk. Any goroutine may call it.
func (g *Gateway) IsShedding(priority admission.Priority, group layout.GroupID, precedingWork admission.Work) bool {
	return g.getCredit(priority, group).IsExhausted(precedingWork)
}

// IsFlooded reports whether a batch that follows precedingWork should wait before it is decoded.
func (g *Gateway) IsFlooded(precedingWork admission.Work) bool {
	credit := g.getCredit(admission.Batch, 0)
	if !credit.IsFlooded(precedingWork) {
		return false
	}
	outageWork, _ := g.sumOutageBatchWork()
	return credit.IsFloodedWithout(outageWork, precedingWork)
}

// CountPending returns the number of unanswered calls. Any goroutine may call it.
func (g *Gateway) CountPending() int64 { return g.publishedCount.Load() }

// getCredit lets all groups share one credit for requests that can span groups, which only their bodies name.
func (g *Gateway) getCredit(priority admission.Priority, group layout.GroupID) *admission.Credit {
	if state := g.findSharedGroup(group); priority < admission.Batch && state != nil {
		return &state.flows[priority].credit
	}
	return &g.sharedCredits[max(priority, admission.Batch)-admission.Batch]
}

// getCreditToLimit spares the shared credit during a group's outage, which says nothing about the other groups.
func (g *Gateway) getCreditToLimit(p *pendingCall, isOutageReported bool) *admission.Credit {
	// An overloaded leader reports brief outages too, between its answers.
	if isOutageReported && !g.wasAvailable(p, max(g.now-admission.ClientTimeout, 0)) || g.hasOutage(p) {
		return &g.getFlow(p).credit
	}
	return g.getCredit(p.priority, p.group)
}

func (g *Gateway) limitCredit(credit *admission.Credit, isRefusal bool) {
	if isNew := credit.Limit(g.clock, isRefusal); isNew {
		g.limitedCredits = append(g.limitedCredits, credit)
	}
}

// expireLimits returns when the next limit can end, or the zero time.
func (g *Gateway) expireLimits() (nextEnd time.Time) {
	g.limitedCredits = slices.DeleteFunc(g.limitedCredits, func(credit *admission.Credit) bool {
		end := credit.ExpireLimit(g.clock)
		nextEnd = message.GetEarlier(nextEnd, end)
		return end.IsZero()
	})
	return nextEnd
}

func (g *Gateway) takeCredit(p *pendingCall) {
	if p.submission.FollowsBacklog {
		g.limitCredit(g.getCredit(p.priority, p.group), false)
	}
	g.getFlow(p).credit.Take(p.work)
	if p.priority >= admission.Batch {
		g.getCredit(p.priority, p.group).Take(p.work)
	}
}

func (g *Gateway) returnCredit(p *pendingCall, code schema.Code) {
	age, isAnswered := g.now-p.startedAt, code != schema.Overloaded && code != schema.Unavailable
	if isAnswered && cmp.Or(p.livenessCheckedAt, g.now)-p.startedAt < admission.ClientTimeout && p.isShopperWrite() {
		g.groups[p.group].timelyAt = g.now
	}
	g.getFlow(p).credit.Return(g.clock, p.work, age, isAnswered)
	if p.priority >= admission.Batch {
		g.getCredit(p.priority, p.group).Return(g.clock, p.work, age, isAnswered)
	}
}

// isUnreachable reports whether a new call would only wait for its client's timeout, while another node could serve it.
// The calls that are already pending notice when the group answers again.
func (g *Gateway) isUnreachable(group *groupState) bool {
	return g.isIsolated && group.pendingCount > 0 && g.now-group.answeredAt > group.flows[admission.Write].getResendTimeout()
}
