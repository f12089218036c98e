package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/storage/nodefile"
	"heathmoor.example/checkoutdb/internal/storage/wal"
)

// errRestart ends a process whose successor runs other groups: those of a member that this spare replaces, or of a resize.
var errRestart = errors.New("the topology has other groups for this node")

// firstGroupFileName is a checksummed file in the data directory, with replication.HostOptions.FirstCreatableGroup in decimal.
// It precedes the disk's first topology. Earlier releases wrote none.
const firstGroupFileName = "first-creatable-group"

func (n *node) saveFirstCreatableGroup(id layout.GroupID) error {
	return n.directory.ReplaceFile(firstGroupFileName, nodefile.AppendChecksum(fmt.Append(nil, id)))
}

// saveFirstCreatableGroups keeps a disk that loses its log from creating a group again. After a failure, the next process repeats the save.
func (n *node) saveFirstCreatableGroups(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case id := <-n.firstCreatableGroups:
			if err := n.saveFirstCreatableGroup(id); err != nil {
				n.Logger.Warn("cannot save a file", "name", firstGroupFileName, "error", err)
			}
		}
	}
}

// readFirstCreatableGroup allows none of the present groups if the file is unreadable.
func (n *node) readFirstCreatableGroup() (id layout.GroupID) {
	content, err := nodefile.Read(filepath.Join(n.DataDirectory, firstGroupFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0
	}
	if _, scanErr := fmt.Sscan(string(content), &id); err != nil || scanErr != nil {
		return layout.GroupID(len(n.layout.Groups))
	}
	return id
}

// hasRemainingGroup reports whether next has not deleted one of groups. A process without a stored topology runs those of the cluster file.
func hasRemainingGroup(groups []*layout.Group, next *layout.Layout) bool {
	return slices.ContainsFunc(groups, func(g *layout.Group) bool { return next.Groups[g.ID].State != layout.DeletedGroup })
}

// hasOtherGroups reports whether a process that starts from stored would run other groups than this one.
func (n *node) hasOtherGroups(stored *layout.Topology) bool {
	return stored != nil && !slices.EqualFunc(n.layout.ListHostedGroups(n.self.ID), stored.GetLayout(n.layout).ListHostedGroups(n.self.ID),
		func(a, b *layout.Group) bool { return a.ID == b.ID })
}

// removeDeletedStores frees the space of the groups that the stored topology has as deleted, which the Agent
// has proven for each that the node ran. It runs beside the node's service.
func (n *node) removeDeletedStores() {
	if n.directory == nil {
		return
	}
	var err error
	for _, id := range n.layout.ListDeletedGroups() {
		err = errors.Join(err, n.directory.RemoveStore(n.layout.Groups[id].Name))
	}
	// A node with groups overwrites their records in time.
	if deleted := n.layout.ListDeletedGroups(); len(deleted) > 0 && len(n.layout.ListHostedGroups(n.self.ID)) == 0 {
		err = errors.Join(err, wal.EraseDeletedGroups(wal.Options{Files: wal.NewOSFileSystem(n.directory.GetLogDirectory()), Marks: n.marks, DeletedGroups: deleted}))
	}
	// A freed node can later replace a member, whose settings differ.
	if n.config.IsSpare(n.self) && n.config.GetTopology().Epoch > 0 {
		err = errors.Join(err, n.removeDataFile(settingsFileName))
	}
	if err != nil {
		n.Logger.Warn("cannot remove the files of a deleted group", "error", err)
	}
}

// listNeighbors returns the other members of each node's replica set. A freed node that a spare has replaced keeps its last
// ones, because the transport accepts a binding only to a node with neighbors.
func listNeighbors(l *layout.Layout, isBound func(layout.NodeID) bool) map[layout.NodeID][]layout.NodeID {
	neighbors := map[layout.NodeID][]layout.NodeID{}
	for _, group := range l.Groups {
		for i, member := range group.Members {
			if group.State != layout.DeletedGroup || isBound(member) {
				neighbors[member] = slices.Delete(slices.Clone(group.Members[:]), i, i+1)
			}
		}
	}
	return neighbors
}

// measureStores keeps the sizes for GetStatus, which must not wait for the disk. It also watches the free space during a resize.
func (n *node) measureStores(ctx context.Context) {
	const interval = 2 * time.Second
	for {
		for _, s := range n.stores {
			s.byteCount.Store(n.directory.MeasureStore(s.group.Name))
		}
		if disk := n.readDiskSpace(); disk != nil {
			if call, isNeeded := buildResizeCancellation(n.getConfig().Layout, n.self, disk.FreeBytes); isNeeded {
				n.Submit(0, &gateway.Submission{Calls: []gateway.Call{call}, Timeout: interval, IsUrgent: true, OnDone: func() {}})
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
	}
}

// buildResizeCancellation keeps a resize from filling the disk of self, which its serving groups may share.
func buildResizeCancellation(l *layout.Layout, self config.Node, freeBytes uint64) (call gateway.Call, isNeeded bool) {
	isImporting := func(group *layout.Group) bool { return group.State == layout.ImportingGroup }
	if freeBytes >= control.MinResizeFreeBytes || !slices.ContainsFunc(l.ListHostedGroups(self.ID), isImporting) {
		return call, false
	}
	steps, final := l.ListRemainingSteps()
	cause := fmt.Sprintf("node %s had only %d MiB of free disk space", self.Name, freeBytes>>20)
	return gateway.Call{Group: steps[0].Sources[0].ID, Request: schema.NewResizeCancellation(final.StepCount, cause)}, true
}
