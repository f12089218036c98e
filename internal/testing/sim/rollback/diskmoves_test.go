package rollback

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// TestRandomDiskHistoriesWithLittleEvidence draws the faults that TestRandomDiskHistories omits: a rollback that not every
// group's digests show, an earlier disk with its own mark, and empty disks in both databases beside a stale member.
func TestRandomDiskHistoriesWithLittleEvidence(t *testing.T) {
	sim.RunSeedsWith(t, func(seed uint64) sim.Result {
		d := &diskFaults{timeline: newTimeline(seed)}
		return d.RunProtected(func() {
			d.createRows()
			for range 1 + d.Random.IntN(3) {
				d.executeWrites()
				d.RunUntil("a healthy cluster", d.isHealthy)
				sim.DrawElement(d.Random, d.rollBackOneWrite, d.rollBackOneWrite, d.returnToEarlierMachine, d.emptyBothDatabases)()
				d.requireAllWrites()
			}
		})
	}, *sim.FirstSeed, *diskSeedCount, "-disk-seed-count")
}

// rollBackOneWrite starts the set of an order group from a copy that lacks one cancellation or checkout, as soon as that is answered.
func (d *diskFaults) rollBackOneWrite() {
	write := d.newWrite(sim.DrawElement(d.Random, schema.Checkout, schema.Cancel), sim.DrawElement(d.Random, d.customers...))
	members, old, latest := d.ListMembers(write.Group), map[*sim.Node]sim.DiskImage{}, map[*sim.Node]sim.DiskImage{}
	d.Tracef("roll back %v", write)
	d.RunFor(d.DrawDuration(time.Second))
	for _, n := range members {
		old[n] = n.Disk.Clone()
	}
	if write.Operation == schema.Checkout {
		awaitLaterOrderEntries(d.timeline)
		d.GetLeader(write.Group).PostEvent(message.GetGroupPort(write.Group), coordinator.DecisionFailpoint{Delivery: true})
	}
	d.requireAnswer(write)
	d.recordWrite(write)
	isReboot := d.DrawChance(50)
	for _, n := range members {
		d.swapLatestDisk(n, old[n], isReboot, latest)
	}
	d.startInTurn(members)
	d.probeRepeatedly()
	d.eraseExcludedDisks(d.returnLatestDisks(members, latest))
}

// returnToEarlierMachine lets a member acknowledge writes on a second machine, and then starts its first one again.
func (d *diskFaults) returnToEarlierMachine() {
	members := d.drawSet()
	holders, moved, lagging := members[:2], members[2], members[3:]
	d.Tracef("move %v to another machine and back", moved)
	moved.StopProcess(false)
	first := moved.Disk
	moved.Disk = sim.NewDisk(moved.Hosted)
	moved.StartProcess()
	d.RunUntil("a healthy cluster", d.isHealthy)
	d.SplitNetwork(lagging, d.Nodes, sim.Forever)
	d.executeWrites()
	for _, n := range members {
		n.StopProcess(false)
	}
	moved.Disk = first
	d.SplitNetwork(members, d.Nodes, 0)
	d.startInTurn(members[2:])
	d.probeRepeatedly()
	d.startInTurn(holders)
}

// emptyBothDatabases starts the payment nodes and four members of an order group without their volumes. The fifth is stale.
func (d *diskFaults) emptyBothDatabases() {
	members := d.shuffleNodes(d.ListMembers(sim.DrawElement(d.Random, d.Layout.ListGroups(layout.Order)...).ID))
	victims, latest := slices.Concat(members[1:], d.ListMembers(d.Layout.ListGroups(layout.Payment)[0].ID)), map[*sim.Node]sim.DiskImage{}
	d.Tracef("empty the disks of %v", victims)
	members[0].StopProcess(false)
	d.executeWrites()
	for _, n := range victims {
		d.swapLatestDisk(n, sim.NewDisk(n.Hosted).DiskImage, d.DrawChance(50), latest)
	}
	d.startInTurn(append(slices.Clone(victims), members[0]))
	d.probeRepeatedly()
	d.returnLatestDisks(victims, latest)
}

func (d *diskFaults) probeRepeatedly() {
	for range 1 + d.Random.IntN(4) {
		d.runRandomDelay()
		d.probeCluster()
	}
}
