package rollback

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// TestRandomDiskHistoriesAfterRestore moves the cluster through a backup, and returns one set to its disks from before the restore.
func TestRandomDiskHistoriesAfterRestore(t *testing.T) {
	sim.RunSeedsWith(t, func(seed uint64) sim.Result {
		d := &diskFaults{timeline: newTimeline(seed)}
		return d.RunProtected(func() {
			d.createRows()
			for range 1 + d.Random.IntN(2) {
				d.executeWrites()
				d.rollBackRestore()
				d.requireAllWrites()
			}
		})
	}, *sim.FirstSeed, *diskSeedCount, "-disk-seed-count")
}

func (d *diskFaults) rollBackRestore() {
	b := &sim.Backup{Simulation: d.Simulation}
	b.Start()
	d.RunUntil("a complete backup", func() bool { return b.IsComplete })
	nodes := d.listStorageNodes()
	for _, n := range nodes {
		swapDisk(n, sim.NewDisk(n.Hosted).DiskImage, true)
	}
	d.StartBootstrap()
	d.startInTurn(nodes)
	d.RunUntil("a healthy cluster", d.isHealthy)
	d.RunFor(time.Second)
	members, old, latest := d.drawSet(), map[*sim.Node]sim.DiskImage{}, map[*sim.Node]sim.DiskImage{}
	for _, n := range members {
		old[n] = n.Disk.Clone()
	}
	d.importBackup(b)
	if d.DrawChance(25) { // A later write lets the digests show the rollback too.
		d.executeWrites()
	}
	d.runRandomDelay()
	d.Tracef("roll back the restore of %v", members)
	isReboot := d.DrawChance(70)
	for _, n := range members {
		d.swapLatestDisk(n, old[n], isReboot, latest)
	}
	d.startInTurn(members)
	d.probeRepeatedly()
	d.eraseExcludedDisks(d.returnLatestDisks(members, latest))
}

// importBackup restores b into an empty cluster, one item per batch.
func (d *diskFaults) importBackup(b *sim.Backup) {
	backupID, maxTerm := 1+d.Random.Uint64N(1<<62), uint64(0)
	for _, boundary := range b.Boundaries {
		maxTerm = max(maxTerm, boundary.Term)
	}
	d.Tracef("restore backup %d", backupID)
	for _, group := range d.Layout.Groups {
		d.Maintain(group.ID, schema.Maintenance{Action: schema.StopWrites})
		d.Maintain(group.ID, schema.Maintenance{Action: schema.StartRestore, BackupID: backupID, Number: maxTerm})
	}
	importCounts := map[layout.GroupID]uint64{}
	for _, group := range d.Layout.Groups {
		for _, table := range state.ListExportedTables(group.Kind) {
			section := table.GetSpec().Section
			for _, item := range b.Items[sim.BackupPart{Kind: group.Kind, Section: section}] {
				if d.Layout.FindGroup(group.Kind, sim.MustDecode(table.GetSpec().Locate(item)).Slot) == group.ID {
					d.Maintain(group.ID, schema.Maintenance{
						Action: schema.ImportItems, BackupID: backupID, Number: importCounts[group.ID], Section: section, Items: codec.AppendBytes(nil, item),
					})
					importCounts[group.ID]++
				}
			}
		}
	}
	for _, group := range slices.Backward(d.Layout.Groups) { // The order groups finish last.
		state := d.Maintain(group.ID, schema.Maintenance{Action: schema.FinishRestore, BackupID: backupID, Number: importCounts[group.ID]})
		sim.RequireEqual("the mode of "+group.Name+" after the restore", state.Mode, schema.Serving)
	}
}
