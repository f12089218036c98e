package gateway

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A retired group executes nothing, and its successors have all that it has executed. So a call moves to a successor as it
// does to a new leader. Until the gateway has the new layout, the retired group answers schema.NotLeader.

// setLayout takes a later layout of the cluster.
func (g *Gateway) setLayout(next *layout.Layout) {
	g.layout = next
	g.tracker.AddGroups(next)
	groups := slices.Clone(g.groups[:min(len(g.groups), len(next.Groups))])
	for len(groups) < len(next.Groups) {
		groups = append(groups, new(groupState))
	}
	// A plan that was replaced can have had more groups. None of them has got a call.
	groups = append(groups, g.groups[min(len(g.groups), len(groups)):]...)
	for id := range next.Groups {
		groups[id].isRetired = next.Groups[id].State >= layout.RetiredGroup
	}
	g.groups = groups
	g.sharedGroups.Store(&groups)
	for id, p := range g.listPending() {
		if g.groups[p.group].isRetired {
			g.moveCall(id, p)
		}
	}
}

// findSharedGroup returns nil for a group of a layout that this gateway has yet to get. Any goroutine may call it.
func (g *Gateway) findSharedGroup(id layout.GroupID) *groupState {
	if groups := *g.sharedGroups.Load(); int(id) < len(groups) {
		return groups[id]
	}
	return nil
}

// selectGroup returns the group that serves a call, or else the code with which that must complete.
func (g *Gateway) selectGroup(call *Call) (layout.GroupID, schema.Code) {
	if int(call.Group) >= len(g.layout.Groups) {
		return call.Group, schema.Unavailable
	}
	var request schema.Request
	switch previous := &g.layout.Groups[call.Group]; {
	case previous.State < layout.RetiredGroup:
		return call.Group, schema.OK
	case request.Decode(call.Request) != nil:
		return call.Group, schema.InvalidRequest
	case request.Operation == schema.ListEvents && previous.State == layout.RetiredGroup:
		return call.Group, schema.OK
	default:
		return selectSuccessor(g.layout, previous, &request)
	}
}

func selectSuccessor(l *layout.Layout, previous *layout.Group, request *schema.Request) (successor layout.GroupID, code schema.Code) {
	kind, slots := previous.Kind, request.ListSlots()
	if len(slots) == 0 && (len(request.Cursor) > 0 && request.Operation != schema.WatchEvents || request.Operation == schema.ListEvents || request.Operation == schema.Export) {
		return previous.ID, schema.CursorInvalidated
	}
	if len(slots) == 0 || l.FindGroup(kind, slices.Min(slots)) != l.FindGroup(kind, slices.Max(slots)) {
		return previous.ID, schema.Unavailable // Its sender divides it again.
	}
	return l.FindGroup(kind, slots[0]), schema.OK
}

// moveCall keeps the counts of the copies that the retired group may have executed.
func (g *Gateway) moveCall(id uint64, p *pendingCall) {
	successor, code := g.selectGroup(p.call)
	switch {
	case code != schema.OK:
		g.completeCall(p, schema.Response{Code: code})
	case successor != p.group:
		g.groups[p.group].pendingCount--
		g.returnCredit(p, schema.Unavailable)
		p.call.Group, p.group, p.isResent, p.copyCount = successor, successor, false, 0
		g.countPending(p)
		g.sendCall(id, p)
	}
}
