package replication

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// Empty disks are either a new group or one that has lost everything, and no replica can tell which. So only CreateGroup
// starts a group. It raises the replica's term from 0 to recovery.CreatedTerm, after which the replica's disk counts as undamaged
// for as long as no member has an entry of a leader. The members then recover from each other's reports, as after a
// reboot. That tolerates two members whose disks are empty.

// CreateGroup makes an empty replica a founding member of its group, and changes no other replica. The sender is the
// authority that the group has never existed, and must have verified that for this disk, not merely for this node.
type CreateGroup struct {
	Group layout.GroupID
	// FirstCommand, unless it is nil, precedes every proposed command. All members that get one must get the same.
	FirstCommand []byte
}

func (g *raftGroup) createGroup(firstCommand []byte) {
	if g.log.state.Term > 0 || g.state == recovery.Detached {
		return
	}
	var record raftlog.Record
	if firstCommand != nil {
		data := codec.AppendBytes(nil, firstCommand)
		g.log.appendEntry(newEntry(recovery.CreatedTerm, 1, data))
		record.Entries = []raftlog.Entry{{Index: 1, Term: recovery.CreatedTerm, Data: data}}
	}
	g.log.state.Term, g.creationSequence = recovery.CreatedTerm, g.host.sentSequence+1
	g.writeRecord(record)
	g.logger.Info("created the group")
}

// isEmpty reports whether the replica has neither stored the creation of its group nor joined it.
func (g *raftGroup) isEmpty() bool {
	return g.log.state.Term == 0 && g.state != recovery.Detached || g.host.syncedSequence < g.creationSequence
}

// tickTarget creates a group that a resize has added, but only once, and only on a disk that precedes the group. Any other may
// stand in for one that has it, such as the mount point of a missing volume, and joins it as an empty disk.
func (g *raftGroup) tickTarget() {
	switch h := g.host; {
	case g.Step == 0 || g.ID < h.FirstCreatableGroup:
	case !g.isEmpty(): // Any earlier, a crash would leave too few disks that can create the group.
		if h.FirstCreatableGroup = g.ID + 1; h.OnFirstCreatableGroupRaised != nil {
			h.OnFirstCreatableGroupRaised(h.FirstCreatableGroup)
		}
	case h.Layout.Groups[g.ID].State == layout.ImportingGroup:
		g.createGroup(nil)
	}
}
