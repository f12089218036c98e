package sim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// TestRandomDiskHistoriesAfterRestore moves the cluster through a backup, and returns one set to its disks from before the restore.
func TestRandomDiskHistoriesAfterRestore(t *testing.T) {
	runSeedsWith(t, func(seed uint64) Result {
		d := &diskFaults{timeline: newTimeline(seed)}
		return d.runProtected(func() {
			d.createRows()
			for range 1 + d.random.IntN(2) {
				d.executeWrites()
				d.rollBackRestore()
				d.requireAllWrites()
			}
		})
	}, *firstSeed, *diskSeedCount, "-disk-seed-count")
}

func (d *diskFaults) rollBackRestore() {
	b := &backup{simulation: d.simulation}
	b.start()
	d.runUntil("a complete backup", func() bool { return b.isComplete })
	nodes := d.listStorageNodes()
	for _, n := range nodes {
		n.swapDisk(newDisk(n.hosted).diskImage, true)
	}
	d.startInTurn(nodes)
	d.runUntil("a healthy cluster", d.isHealthy)
	d.runFor(time.Second)
	members, old, latest := d.drawSet(), map[*node]diskImage{}, map[*node]diskImage{}
	for _, n := range members {
		old[n] = n.disk.clone()
	}
	d.importBackup(b)
	if d.drawChance(25) { // A later write lets the tallies show the rollback too.
		d.executeWrites()
	}
	d.runRandomDelay()
	d.tracef("roll back the restore of %v", members)
	isReboot := d.drawChance(70)
	for _, n := range members {
		d.swapLatestDisk(n, old[n], isReboot, latest)
	}
	d.startInTurn(members)
	d.probeRepeatedly()
	d.eraseExcludedDisks(d.returnLatestDisks(members, latest))
}

// importBackup restores b into an empty cluster, one item per batch.
func (d *diskFaults) importBackup(b *backup) {
	backupID, maxTerm := 1+d.random.Uint64N(1<<62), uint64(0)
	for _, boundary := range b.boundaries {
		maxTerm = max(maxTerm, boundary.Term)
	}
	d.tracef("restore backup %d", backupID)
	for _, group := range d.layout.Groups {
		d.maintain(group.ID, schema.Maintenance{Action: schema.StopWrites})
		d.maintain(group.ID, schema.Maintenance{Action: schema.StartRestore, BackupID: backupID, Number: maxTerm})
	}
	importCounts := map[layout.GroupID]uint64{}
	for _, group := range d.layout.Groups {
		for _, section := range schema.ListSections(group.Kind) {
			for _, item := range b.items[backupPart{group.Kind, section}] {
				if d.layout.FindGroup(group.Kind, mustDecode(section.LocateItem(item)).Slot) == group.ID {
					d.maintain(group.ID, schema.Maintenance{
						Action: schema.ImportItems, BackupID: backupID, Number: importCounts[group.ID], Section: section, Items: codec.AppendBytes(nil, item),
					})
					importCounts[group.ID]++
				}
			}
		}
	}
	for _, group := range slices.Backward(d.layout.Groups) { // The order groups finish last.
		state := d.maintain(group.ID, schema.Maintenance{Action: schema.FinishRestore, BackupID: backupID, Number: importCounts[group.ID]})
		requireEqual("the mode of "+group.Name+" after the restore", state.Mode, schema.Serving)
	}
}
