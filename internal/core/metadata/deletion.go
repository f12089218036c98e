package metadata

import (
	"slices"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A node removes the files of each group that its stored topology has as deleted. So it stores a deleted group that it runs
// as retired, until the groups that serve those slots now have shown that they include its own replica's history.

const (
	deletionCheckTimeout = 2 * time.Second
	// deletionWarningTicks is the interval of the warning about a replica that stays.
	deletionWarningTicks = 60
)

// ReplicaHistory is what a replica's own disk says about its group.
type ReplicaHistory struct {
	// Committed is the last entry that it knows to be committed.
	Committed replication.HistoryPoint
	// CutoverID is that of its freeze as of Committed, or 0.
	CutoverID uint64
	// MayHaveServed is false in a target that has not logged its activation as of Committed.
	MayHaveServed bool
}

// deletionCheck asks the current owners of the slots of some deleted groups.
type deletionCheck struct {
	submission gateway.Submission
	// subjects is parallel to the calls.
	subjects []deletionSubject
	isDone   atomic.Bool
}

type deletionSubject struct {
	group layout.GroupID
	// needsPoint is false if the replica's own log has the cutover, so that the owner only has to serve.
	needsPoint bool
}

// listRetainedGroups returns the running groups that are deleted in Topology, but not yet for this node.
func (a *Agent) listRetainedGroups() []layout.GroupID {
	return slices.DeleteFunc(slices.Clone(a.runningGroups), func(id layout.GroupID) bool {
		return a.Layout.Groups[id].State != layout.DeletedGroup || slices.Contains(a.deletableGroups, id)
	})
}

// deliverTopology passes Topology to the node, except for the deletions that lack their proof.
func (a *Agent) deliverTopology() {
	local := a.Topology.Clone()
	for _, id := range a.listRetainedGroups() {
		local.Groups[id].State = layout.RetiredGroup
	}
	// A machine that is bound to another member cannot keep a replica. It stays as it is until it may delete them all.
	if local.Validate() == nil {
		a.Adopt(local)
	}
}

// checkDeletions runs at each tick.
func (a *Agent) checkDeletions() {
	previousCount := len(a.deletableGroups)
	if check := a.deletionCheck; check != nil && check.isDone.Load() {
		a.deletionCheck, a.deletableGroups = nil, append(a.deletableGroups, check.listProvenGroups()...)
	}
	if a.deletionCheck == nil {
		a.startDeletionCheck()
	}
	if len(a.deletableGroups) > previousCount {
		a.deliverTopology()
	}
	if retained := a.listRetainedGroups(); len(retained) == 0 {
		a.retainedTicks = 0
	} else if a.retainedTicks++; a.retainedTicks%deletionWarningTicks == 0 {
		a.Logger.Warn("keeping the files of a deleted group, because its successors do not answer or lack this replica's writes; "+
			"if the disk is from a history that was given up, erase it", "group", a.Layout.Groups[retained[0]].Name, "group_count", len(retained))
	}
}

func (a *Agent) startDeletionCheck() {
	check := new(deletionCheck)
	for _, id := range a.listRetainedGroups() {
		group := &a.Layout.Groups[id]
		switch history, isKnown := a.GetReplicaHistory(id); {
		case !isKnown:
		case history.Committed.Index == 0 || !group.HasServed() && !history.MayHaveServed: // It has no write of its own.
			a.deletableGroups = append(a.deletableGroups, id)
		case group.HasServed():
			check.addCalls(a.Layout, group, history)
		}
	}
	if len(check.subjects) > 0 {
		check.submission.Timeout, check.submission.IsUrgent, check.submission.OnDone = deletionCheckTimeout, true, func() { check.isDone.Store(true) }
		a.deletionCheck = check
		a.Submit(&check.submission)
	}
}

func (c *deletionCheck) addCalls(l *layout.Layout, group *layout.Group, history ReplicaHistory) {
	action := schema.Maintenance{Action: schema.GetState, Items: codec.AppendUint(history.Committed.Append(nil), uint64(group.ID))}
	request := (&schema.Request{Operation: schema.Maintain, Argument: action.Append(nil)}).Append(nil)
	needsPoint := !slices.ContainsFunc(l.ListSuccessors(group.ID), func(g *layout.Group) bool { return g.Cutover.ID == history.CutoverID })
	for _, owner := range l.ListGroups(group.Kind) {
		if owner.SharesSlots(group) {
			c.submission.Calls = append(c.submission.Calls, gateway.Call{Group: owner.ID, Request: request})
			c.subjects = append(c.subjects, deletionSubject{group.ID, needsPoint})
		}
	}
}

func (c *deletionCheck) listProvenGroups() (proven []layout.GroupID) {
	isRefuted := map[layout.GroupID]bool{}
	for i, subject := range c.subjects {
		response := c.submission.Calls[i].Response
		state, err := schema.DecodeGroupState(response.Body)
		if response.Code != schema.OK || err != nil || subject.needsPoint && !state.HasPoint {
			isRefuted[subject.group] = true
		}
		proven = append(proven, subject.group)
	}
	return slices.DeleteFunc(slices.Compact(proven), func(id layout.GroupID) bool { return isRefuted[id] })
}
