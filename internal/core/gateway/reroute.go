package gateway

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/admission"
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
	assignRelayRoutes(next, groups)
	g.groups = groups
	g.sharedGroups.Store(&groups)
	for id, p := range g.listPending() {
		// A write without a key first waits for the refusal of its copy, without which its result would be uncertain.
		if g.groups[p.group].isRetired && (p.unrefusedCount == 0 || !isCreation(p.getOperation()) && p.getOperation() != schema.PatchSKU) {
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

// selectGroup returns the group that serves a call, or else the code with which that must complete. If the call's rows now
// belong to several groups, parts has a call for each.
func (g *Gateway) selectGroup(call *Call) (group layout.GroupID, parts []Call, code schema.Code) {
	if int(call.Group) >= len(g.layout.Groups) {
		return call.Group, nil, schema.Unavailable
	}
	var request schema.Request
	previous := &g.layout.Groups[call.Group]
	switch {
	case previous.State < layout.RetiredGroup:
		return call.Group, nil, schema.OK
	case request.Decode(call.Request) != nil:
		return call.Group, nil, schema.InvalidRequest
	case request.Operation == schema.ListEvents && previous.State == layout.RetiredGroup:
		return call.Group, nil, schema.OK
	case request.Operation == schema.WatchEvents:
		return call.Group, nil, schema.Unavailable
	case request.Operation == schema.Ping:
		return g.layout.FindGroup(previous.Kind, previous.FirstSlot), nil, schema.OK
	}
	slots := request.ListSlots()
	if len(slots) == 0 { // It refers to the group as a whole.
		return call.Group, nil, schema.CursorInvalidated
	}
	if first := g.layout.FindGroup(previous.Kind, slices.Min(slots)); first == g.layout.FindGroup(previous.Kind, slices.Max(slots)) {
		return first, nil, schema.OK
	}
	return call.Group, divideRequest(g.layout.ListGroups(previous.Kind), &request), schema.OK
}

// divideRequest returns a call for each of groups that owns some of the request's Rows or Names.
func divideRequest(groups []*layout.Group, request *schema.Request) (parts []Call) {
	for _, group := range groups {
		part := *request
		part.Rows = slices.DeleteFunc(slices.Clone(request.Rows), func(row schema.Row) bool { return !group.ContainsSlot(layout.HashSlot(row.Name)) })
		part.Names = slices.DeleteFunc(slices.Clone(request.Names), func(name []byte) bool { return !group.ContainsSlot(layout.HashSlot(name)) })
		if len(part.Rows)+len(part.Names) > 0 {
			parts = append(parts, Call{Group: group.ID, Request: part.Append(nil)})
		}
	}
	return parts
}

// routeCall takes a new call to a group that is unknown or retired. It reports whether the caller must still send it.
func (g *Gateway) routeCall(call *Call, submission *Submission) (needsSending bool) {
	group, parts, code := g.selectGroup(call)
	switch call.Group = group; {
	case code != schema.OK:
		submission.refuseCall(call, code)
	case parts != nil:
		g.startParts(call, submission, parts, false)
	default:
		return true
	}
	return false
}

// moveCall reports whether it has completed or sent a call to a retired group. It keeps the counts of the copies that the
// retired group may have executed.
func (g *Gateway) moveCall(id uint64, p *pendingCall) (isMoved bool) {
	successor, parts, code := g.selectGroup(p.call)
	switch {
	case code != schema.OK:
		g.completeCall(p, schema.Response{Code: code})
	case parts != nil:
		call, submission, mayBeExecuted := p.call, p.submission, p.unrefusedCount > 0
		submission.remainingCount++ // The parts finish the call again.
		g.completeCall(p, schema.Response{Code: schema.Unavailable})
		g.startParts(call, submission, parts, mayBeExecuted)
	case successor != p.group:
		g.groups[p.group].pendingCount--
		g.returnCredit(p, schema.Unavailable)
		p.call.Group, p.group, p.isResent, p.copyCount = successor, successor, false, 0
		g.countPending(p)
		g.sendCall(id, p)
	default:
		return false
	}
	return true
}

// startParts finishes call with the merged responses of parts. They are urgent, since a shed part would waste the others.
func (g *Gateway) startParts(call *Call, submission *Submission, parts []Call, mayBeExecuted bool) {
	g.startCalls(&Submission{Calls: parts, Timeout: submission.deadline - g.now, OnDone: func() {
		switch {
		case slices.ContainsFunc(parts, func(part Call) bool { return part.Response.Code != schema.OK }):
			call.Response = schema.Response{Code: schema.Unavailable} // Any other code would claim that nothing was stored.
		case isCreation(schema.PeekOperation(call.Request)):
			call.Response = mergeCounts(call, parts, mayBeExecuted)
		default:
			call.Response = mergePages(parts)
		}
		submission.finishCall()
	}}, admission.Urgent)
}

func mergeCounts(call *Call, parts []Call, mayBeExecuted bool) schema.Response {
	var createdCount uint64
	for i := range parts {
		reader := codec.NewReader(parts[i].Response.Body)
		createdCount += reader.ReadUint()
	}
	if mayBeExecuted && !call.hasRowCount(createdCount) {
		return schema.Response{Code: schema.Unavailable}
	}
	return schema.Response{Body: codec.AppendUint(nil, createdCount)}
}

func mergePages(parts []Call) schema.Response {
	var merged schema.PageBuilder
	for i := range parts {
		page, err := schema.DecodePage(parts[i].Response.Body)
		if err != nil {
			return schema.Response{Code: schema.Unavailable}
		}
		for _, item := range page.Items {
			merged.Add(item)
		}
	}
	return schema.Response{Body: merged.Finish(nil, false)}
}
