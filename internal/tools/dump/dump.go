// Package dump exports the groups of a stopped node for salvage. A dump has the format of a backup, with a Description.
package dump

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/commit/migration"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/store"
	"heathmoor.example/checkoutdb/internal/storage/wal"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
)

// Options configures Run.
type Options struct {
	DataDirectory, OutputDirectory string
	// ConfigDirectory replaces the cluster file in DataDirectory, and NodeName its identity, if they are set.
	ConfigDirectory, NodeName string
	// TopologyPath, if it is set, replaces the topology file in DataDirectory.
	TopologyPath string
}

// dumpRun is one call of Run.
type dumpRun struct {
	Options
	disk   *store.OfflineDirectory
	config *config.Config
	// topology gains the cutovers that the node's logs have and its file lacks.
	topology *layout.Topology
	output   *backupfile.Directory
	manifest backupfile.Manifest
}

// Run writes a dump. Damage is not an error: the report lists it.
func Run(ctx context.Context, options Options) (*Report, error) {
	disk, err := store.OpenOffline(options.DataDirectory)
	if errors.Is(err, store.ErrInUse) {
		return nil, fmt.Errorf("%w; stop the node first", err)
	} else if err != nil {
		return nil, err
	}
	defer disk.Close()
	d := &dumpRun{Options: options, disk: disk}
	node, err := d.identifyNode()
	if err != nil {
		return nil, err
	}
	if err := d.loadTopology(); err != nil {
		return nil, err
	}
	if d.output, err = backupfile.CreateNew(options.OutputDirectory, options.DataDirectory); err != nil {
		return nil, err
	}
	defer d.output.Close()
	return d.dumpGroups(ctx, node)
}

// identifyNode sets d.config.
func (d *dumpRun) identifyNode() (node config.Node, err error) {
	identity, err := d.disk.ReadIdentity()
	if _, statErr := os.Stat(d.disk.GetLogDirectory()); errors.Is(err, fs.ErrNotExist) && statErr != nil {
		return node, fmt.Errorf("%s is not a node's data directory, or is empty: %w", d.DataDirectory, err)
	}
	if errors.Is(err, store.ErrNewerFormat) {
		return node, err
	} else if err != nil && d.NodeName == "" {
		return node, fmt.Errorf("%w; name the disk's node with --name", err)
	} else if err != nil {
		identity.NodeName = d.NodeName
	}
	if d.ConfigDirectory != "" {
		d.config, err = config.Load(d.ConfigDirectory)
	} else if d.config, err = config.Load(d.DataDirectory); err != nil {
		err = fmt.Errorf("%w; earlier releases keep no copy of the cluster file on their disks, so name the cluster's configuration with --config", err)
	}
	switch {
	case err != nil:
		return node, err
	case identity.ClusterID != "" && identity.ClusterID != d.config.ClusterID:
		return node, fmt.Errorf("%s belongs to cluster %q, but the configuration has cluster_id %q", d.DataDirectory, identity.ClusterID, d.config.ClusterID)
	case d.NodeName != "" && d.NodeName != identity.NodeName:
		return node, fmt.Errorf("%s belongs to node %q, but --name is %q", d.DataDirectory, identity.NodeName, d.NodeName)
	}
	return d.config.FindNode(identity.NodeName)
}

func (d *dumpRun) dumpGroups(ctx context.Context, node config.Node) (*Report, error) {
	replacements := listReplacements(d.topology)
	groups := d.listGroups(node, replacements)
	var groupIDs []layout.GroupID
	for _, group := range groups {
		groupIDs = append(groupIDs, group.ID)
	}
	logs, logDamage, err := wal.ReadLogs(wal.NewOSFileSystem(d.disk.GetLogDirectory()), groupIDs)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, wal.ErrNewerFormat) {
		return nil, err
	} else if err != nil { // The stores have all but the last seconds.
		logDamage = err
	}
	d.manifest = backupfile.Manifest{ClusterID: d.config.ClusterID, CreatedAt: time.Now().UTC()}
	description := Description{Node: node.Name, Replacements: replacements}
	report := &Report{ClusterID: d.config.ClusterID, Node: node.Name, IsIntact: true}
	for _, group := range groups {
		dumped, itemCount, err := d.dumpGroup(ctx, group, logs[group.ID])
		if err != nil {
			return nil, fmt.Errorf("dump group %s: %w", group.Name, err)
		}
		delete(logs, group.ID)
		if logDamage != nil {
			dumped.addDamage("the log may lack entries: %v", logDamage)
		}
		description.Groups = append(description.Groups, new(dumped.Group))
		report.Groups = append(report.Groups, GroupReport{group.Name, dumped.History.Last.Index, dumped.History.Last.Term, itemCount, !dumped.resharder.HasAllRows(), dumped.Damage})
		report.IsIntact = report.IsIntact && len(dumped.Damage) == 0
	}
	description.Layout = listPlacements(d.topology)
	if d.manifest.Dump, err = json.Marshal(description); err != nil {
		return nil, err
	}
	return report, d.output.AddPoint(&d.manifest)
}

func (d *dumpRun) dumpGroup(ctx context.Context, group *layout.Group, log raftlog.GroupLog) (dumped *replica, itemCount int64, err error) {
	scratchPath := filepath.Join(d.OutputDirectory, ".converted")
	defer os.RemoveAll(scratchPath)
	checkpoint, err := d.disk.OpenStore(ctx, group.Name, migration.NewConverter(d.config.Layout, group).ConvertStore, scratchPath)
	if err != nil {
		return nil, 0, err
	}
	defer checkpoint.Close()
	r, err := replayReplica(d.getLayout(), group, checkpoint, log)
	if err != nil {
		return nil, 0, err
	}
	if d.topology = d.topology.AdoptCutovers(r.resharder.GetLayout()); !r.resharder.HasAllRows() {
		return r, 0, nil
	}
	for _, table := range state.ListExportedTables(group.Kind) {
		part := &backupfile.Part{PartKey: backupfile.PartKey{
			Group: group.ID, Kind: group.Kind, FirstSlot: group.FirstSlot, EndSlot: group.EndSlot, Section: table.GetSpec().Section, Coordinator: group.ID,
		}}
		writer := d.output.NewPartWriter(part)
		if err := errors.Join(r.exportTable(ctx, table, writer.Add), writer.Flush()); err != nil {
			return nil, 0, err
		}
		d.manifest.Parts, itemCount = append(d.manifest.Parts, part), itemCount+part.CountItems()
	}
	d.manifest.MaxTerm = max(d.manifest.MaxTerm, r.maxTerm)
	return r, itemCount, nil
}
