package metadata

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// The controller only starts a resize and deletes what that has retired. The steps run without it; see package reshard.

// StartResize plans the steps to desired; see layout.Topology.PlanGroups. It accepts a running resize to the same groups.
func StartResize(desired []layout.Group) Change {
	return func(t *layout.Topology, reports Reports) error {
		current := t.GetLayout(layout.New(nil, 0))
		if _, final := current.ListRemainingSteps(); hasPlacement(final, desired) {
			return nil
		}
		if len(t.Operations) > 0 {
			return errors.New("a replacement is in progress; start the resize when it has finished")
		}
		c := newCluster(t.Clone(), reports)
		for i := range desired {
			if err := c.checkMembers(&desired[i], desired[:i]); err != nil {
				return err
			}
		}
		first := findFirstOrderGroup(t)
		if !slices.ContainsFunc(desired, func(g layout.Group) bool { return g.GetReplicaSet() == first.GetReplicaSet() }) {
			return fmt.Errorf("no group remains on the nodes of %s, which host the metadata group", first.Name)
		}
		return t.PlanGroups(desired)
	}
}

// findFirstOrderGroup returns the group of the cluster file whose members host the metadata group.
func findFirstOrderGroup(t *layout.Topology) *layout.PlacedGroup {
	return &t.Groups[slices.IndexFunc(t.Groups, func(g layout.PlacedGroup) bool { return g.Kind == layout.Order })]
}

// RequireStepCount fails transiently until the metadata group has learned of the cutovers that the requester knows.
func RequireStepCount(minCount uint32, change Change) Change {
	return func(t *layout.Topology, reports Reports) error {
		if count := t.GetLayout(layout.New(nil, 0)).StepCount; count < minCount {
			return fmt.Errorf("%w of the last cutover: min_step_count is %d, but it knows of %d steps", ErrNoReport, minCount, count)
		}
		return change(t, reports)
	}
}

func hasPlacement(l *layout.Layout, desired []layout.Group) bool {
	return len(desired) == len(l.ListActiveGroups()) && !slices.ContainsFunc(l.ListActiveGroups(), func(g *layout.Group) bool {
		return !slices.ContainsFunc(desired, func(d layout.Group) bool {
			return d.Kind == g.Kind && d.FirstSlot == g.FirstSlot && d.EndSlot == g.EndSlot && d.GetReplicaSet() == g.GetReplicaSet()
		})
	})
}

// checkMembers keeps each node in one replica set, of one database. The witnesses of a write rely on both.
func (c *cluster) checkMembers(group *layout.Group, earlier []layout.Group) error {
	set, role := group.GetReplicaSet(), "order"
	if group.Kind == layout.Payment {
		role = "payment"
	}
	otherSets := c.ListReplicaSets()
	for i := range earlier {
		otherSets = append(otherSets, earlier[i].GetReplicaSet())
	}
	for i, member := range set {
		index := slices.IndexFunc(c.machines, func(m *machine) bool { return m.Node == member })
		if index < 0 || i > 0 && set[i-1] == member {
			return fmt.Errorf("members is %v; expected five distinct nodes that are not retired", group.Members)
		}
		switch m := c.machines[index]; {
		case m.Role != role:
			return fmt.Errorf("node %s has the role %s, so it cannot host a group of kind %v", m.Name, m.Role, group.Kind)
		case slices.ContainsFunc(otherSets, func(other [layout.ReplicaCount]layout.NodeID) bool {
			return other != set && slices.Contains(other[:], member)
		}):
			return fmt.Errorf("node %s would be in two replica sets", m.Name)
		case m.State == layout.UnassignedMachine && m.report == nil:
			return fmt.Errorf("%w from the spare %s", ErrNoReport, m.Name)
		case m.State == layout.UnassignedMachine && m.report.NeedsRestart:
			return fmt.Errorf("%w from the spare %s since it has deleted its earlier groups", ErrNoReport, m.Name)
		case m.State == layout.UnassignedMachine && (m.report.HasProblem || !m.report.Versions.Contains(c.ClusterVersion)):
			return fmt.Errorf("the spare %s needs a writable disk, and a binary with cluster version %d", m.Name, c.ClusterVersion)
		}
	}
	return nil
}

// advanceResize changes nothing until a quorum of every serving replica set has the topology. No later leader can then lack a group
// that has replicas, and give its ID to another.
func advanceResize(t *layout.Topology, o observation) {
	c := newCluster(t, o.reports)
	if !c.isKnownToQuorums(o.stamp) {
		return
	}
	isResizing, hasProblem := t.IsResizing(), false
	for _, m := range c.machines {
		hasProblem = hasProblem || m.State == layout.MemberMachine && m.report != nil && m.report.HasProblem
	}
	for _, set := range c.sets {
		hasProblem = hasProblem || set[0].isServing && set.countReports((*Report).canVote) < quorumSize
	}
	for i := range t.Groups {
		switch g := &t.Groups[i]; {
		case g.State == layout.PlannedGroup:
			g.State = layout.ImportingGroup
		case g.State != layout.RetiredGroup || isResizing:
		// The groups of one resize expire together, because each deletion restarts the members.
		case g.RetiredAt.IsZero():
			g.RetiredAt = o.now.UTC().Truncate(time.Second)
		// A target that was rolled back or has lost its disks has only its sources' copy of the rows.
		case o.isRetentionOver(g, t.Settings.RetiredGroupRetention) && !hasProblem:
			g.State = layout.DeletedGroup
		}
	}
}
