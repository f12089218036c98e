package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// errRestart ends a process whose successor runs other groups: those of a member that this spare replaces, or of a resize.
var errRestart = errors.New("the topology has other groups for this node")

// requestRestart implements core.TopologyOptions.Restart.
func (n *node) requestRestart() {
	select {
	case n.topology.mayRestart <- struct{}{}:
	default:
	}
}

// hasOtherGroups reports whether a process that starts from stored would run other groups than this one.
func (n *node) hasOtherGroups(stored *layout.Topology) bool {
	return stored != nil && !slices.EqualFunc(n.layout.ListHostedGroups(n.self.ID), stored.GetLayout(n.layout).ListHostedGroups(n.self.ID),
		func(a, b *layout.Group) bool { return a.ID == b.ID })
}

// removeDeletedStores frees the space of the groups that the metadata group has deleted. It runs beside the node's service.
func (n *node) removeDeletedStores() {
	if n.directory == nil {
		return
	}
	var err error
	for _, id := range n.layout.ListDeletedGroups() {
		err = errors.Join(err, n.directory.RemoveStore(n.layout.Groups[id].Name))
	}
	// A freed node can later replace a member, whose settings differ.
	if n.config.IsSpare(n.self) && n.config.GetTopology().Epoch > 0 {
		if removeErr := os.Remove(filepath.Join(n.DataDirectory, settingsFileName)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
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

// measureStores keeps the sizes for GetStatus, which must not wait for the disk.
func (n *node) measureStores(ctx context.Context) {
	const interval = 2 * time.Second
	for {
		for _, s := range n.stores {
			s.byteCount.Store(n.directory.MeasureStore(s.group.Name))
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
	}
}
