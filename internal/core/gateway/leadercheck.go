package gateway

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A copy that is sent to a stopped node gets no refusal, so the result of a write without a key can then be uncertain. Such a write
// therefore waits for a current hint of the leader (journal/bugs/replication/zone-stop-failed-unkeyed-writes.md).

// maxHintWait is when the write goes to the presumed leader anyway, because its query may be lost.
const maxHintWait = 250 * time.Millisecond

func (p *pendingCall) isUnkeyedWrite() bool {
	return isCreation(p.getOperation()) || p.getOperation() == schema.PatchSKU
}

// awaitsHint reports whether the call has had no copy yet.
func (p *pendingCall) awaitsHint() bool { return p.isRefused && !p.hasResponse }

func (g *Gateway) sendFirstCopy(id uint64, p *pendingCall) {
	if p.isUnkeyedWrite() && g.GetLeader(p.group) != g.self {
		g.tracker.Query(g.clock, p.group) // It also renews the subscription, so that further writes do not wait.
		if !g.tracker.IsWatched(g.clock, p.group) {
			p.isRefused, p.sentAt, g.groups[p.group].hasCallsAwaitingHint = true, g.now, true
			return
		}
	}
	g.sendCall(id, p)
}

func (g *Gateway) sendCallsAwaitingHint(group layout.GroupID) {
	if !g.groups[group].hasCallsAwaitingHint || !g.tracker.IsWatched(g.clock, group) {
		return
	}
	g.groups[group].hasCallsAwaitingHint = false
	for id, p := range g.listPending() {
		if p.group == group && p.awaitsHint() {
			g.sendCall(id, p)
		}
	}
}
