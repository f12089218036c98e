package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/storage/background"
	"heathmoor.example/checkoutdb/internal/storage/wal"
)

// A bootstrap marker is an empty file outside the data directory, which says that this machine has taken part in the cluster.
// If all nodes start without their volumes, nothing else tells them from a new cluster.

func (n *node) getMarkerName() string { return "bootstrapped-" + n.config.ClusterID + "-" + n.Name }

func (n *node) listMarkerDirectories() []string {
	return slices.DeleteFunc([]string{n.MarkerDirectory, n.RunDirectory}, func(directory string) bool { return directory == "" })
}

// listBootstrapMarkers returns the paths of the markers that exist.
func (n *node) listBootstrapMarkers() (paths []string) {
	for _, directory := range n.listMarkerDirectories() {
		path := filepath.Join(directory, n.getMarkerName())
		if _, err := os.Stat(path); err == nil {
			paths = append(paths, path)
		}
	}
	return paths
}

// createBootstrapMarkers first waits until every hosted group has applied an entry, and so has finished its bootstrap.
func (n *node) createBootstrapMarkers(ctx context.Context) {
	if len(n.engine.Replicas) == 0 {
		return
	}
	for slices.ContainsFunc(n.engine.Replicas, func(replica *replication.Replica) bool { return replica.GetAppliedIndex() == 0 }) {
		if background.Sleep(ctx, replication.TickInterval) != nil {
			return
		}
	}
	for _, directory := range n.listMarkerDirectories() {
		files := wal.NewOSFileSystem(directory)
		file, err := files.OpenFile(n.getMarkerName(), false)
		if err == nil {
			err = errors.Join(file.Sync(), file.Close(), files.SyncDirectory())
		}
		if err != nil {
			n.Logger.Warn("cannot create the bootstrap marker", "directory", directory, "error", err)
		}
	}
}
