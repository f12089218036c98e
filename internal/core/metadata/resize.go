package metadata

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// The controller only starts a resize and deletes what that has retired. The steps run without it; see package reshard.

// advanceResize changes nothing until a quorum of every replica set has the topology. No later leader can then lack a group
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
	for i := range t.Groups {
		switch g := &t.Groups[i]; {
		case g.State == layout.PlannedGroup:
			g.State = layout.ImportingGroup
		case g.State != layout.RetiredGroup || isResizing:
		// The groups of one resize expire together, because each deletion restarts the members.
		case g.RetiredAt.IsZero():
			g.RetiredAt = o.now.UTC().Truncate(time.Second)
		// A target that was rolled back has only its sources' copy of the rows.
		case o.now.Sub(g.RetiredAt) >= t.Settings.RetiredGroupRetention && !hasProblem:
			g.State = layout.DeletedGroup
		}
	}
}
