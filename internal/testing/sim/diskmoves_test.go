package sim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// TestRandomDiskHistoriesWithLittleEvidence draws the faults that TestRandomDiskHistories omits: a rollback that not every
// group's tallies show, an earlier disk with its own mark, and empty disks in both databases beside a stale member.
func TestRandomDiskHistoriesWithLittleEvidence(t *testing.T) {
	runSeedsWith(t, func(seed uint64) Result {
		d := &diskFaults{timeline: newTimeline(seed)}
		return d.runProtected(func() {
			d.createRows()
			for range 1 + d.random.IntN(3) {
				d.executeWrites()
				d.runUntil("a healthy cluster", d.isHealthy)
				drawElement(d.random, d.rollBackOneWrite, d.rollBackOneWrite, d.returnToEarlierMachine, d.emptyBothDatabases)()
				d.requireAllWrites()
			}
		})
	}, *firstSeed, *diskSeedCount, "-disk-seed-count")
}

// rollBackOneWrite starts the set of an order group from a copy that lacks one cancellation or checkout.
func (d *diskFaults) rollBackOneWrite() {
	write := d.newWrite(drawElement(d.random, schema.Checkout, schema.Cancel), drawElement(d.random, d.customers...))
	members, old, latest := d.listMembers(write.group), map[*node]diskImage{}, map[*node]diskImage{}
	d.tracef("roll back %v", write)
	d.runFor(time.Second)
	for _, n := range members {
		old[n] = n.disk.clone()
	}
	if d.drawChance(40) { // Only a later leadership than the copy's can show an undelivered commit.
		d.restartNodes(false, members...)
		d.runUntil("a healthy cluster", d.isHealthy)
		d.runFor(time.Second)
		d.getLeader(write.group).postEvent(message.GetGroupPort(write.group), coordinator.Hold{Delivery: true})
	}
	d.requireAnswer(write)
	d.recordWrite(write)
	d.runFor(time.Second)
	isReboot := d.drawChance(50)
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
	d.tracef("move %v to another machine and back", moved)
	moved.stopProcess(false)
	first := moved.disk
	moved.disk = newDisk(moved.hosted)
	moved.startProcess()
	d.runUntil("a healthy cluster", d.isHealthy)
	d.splitNetwork(lagging, d.nodes, forever)
	d.executeWrites()
	for _, n := range members {
		n.stopProcess(false)
	}
	moved.disk = first
	d.splitNetwork(members, d.nodes, 0)
	d.startInTurn(members[2:])
	d.probeRepeatedly()
	d.startInTurn(holders)
}

// emptyBothDatabases starts the payment nodes and four members of an order group without their volumes. The fifth is stale.
func (d *diskFaults) emptyBothDatabases() {
	members := d.shuffleNodes(d.listMembers(drawElement(d.random, d.layout.ListGroups(layout.Order)...).ID))
	victims, latest := slices.Concat(members[1:], d.listMembers(d.layout.ListGroups(layout.Payment)[0].ID)), map[*node]diskImage{}
	d.tracef("empty the disks of %v", victims)
	members[0].stopProcess(false)
	d.executeWrites()
	d.runFor(time.Second)
	for _, n := range victims {
		d.swapLatestDisk(n, newDisk(n.hosted).diskImage, d.drawChance(50), latest)
	}
	d.startInTurn(append(slices.Clone(victims), members[0]))
	d.probeRepeatedly()
	d.returnLatestDisks(victims, latest)
}

func (d *diskFaults) probeRepeatedly() {
	for range 1 + d.random.IntN(4) {
		d.runRandomDelay()
		d.probeCluster()
	}
}
