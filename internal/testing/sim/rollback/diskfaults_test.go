package rollback

import (
	"flag"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

var diskSeedCount = flag.Uint64("disk-seed-count", 150, "the number of seeds of TestRandomDiskHistories")

// TestRandomDiskHistories goes beyond two damaged disks per group. It requires a right answer or a refusal at all times,
// and every acknowledged write once the latest disks have returned.
func TestRandomDiskHistories(t *testing.T) {
	counters := sim.RunSeedsWith(t, runDiskFaults, *sim.FirstSeed, *diskSeedCount, "-disk-seed-count")
	for _, name := range []string{
		"restored copies", "new clusters", "volumes returned in turn", "recovered quorums", "recovered quorums that lack writes", "late members given up", "erased disks of another history",
		"reads refused during disk faults", "writes acknowledged during disk faults",
	} {
		if counters[name] == 0 && *diskSeedCount >= 100 {
			t.Errorf("the seeds never reached %q", name)
		}
	}
}

// clusterCopy has the disks of all nodes at one moment, and the writes that were acknowledged by then.
type clusterCopy struct {
	images map[*sim.Node]sim.DiskImage
	writes [][]*sim.ClientRequest
	// bootstrapID is equal for the copies that descend from one bootstrap.
	bootstrapID int
}

type diskFaults struct {
	*timeline
	copies      []clusterCopy
	bootstrapID int
}

func runDiskFaults(seed uint64) sim.Result {
	d := &diskFaults{timeline: newTimeline(seed)}
	return d.RunProtected(func() {
		d.createRows()
		for range 2 + d.Random.IntN(5) {
			d.copyDisks()
			sim.DrawElement(d.Random, d.restartRandomNodes, d.restoreCopy, d.restoreCopy, d.bootstrapAgain, d.recoverQuorum, d.recoverQuorum, d.useWrongDisks, d.useWrongDisks, d.useWrongDisks)()
			d.requireAllWrites()
			d.executeWrites()
		}
	})
}

// copyDisks follows each copy by a delivered checkout in every group, so that a peer can always tell that the copy is old.
func (d *diskFaults) copyDisks() {
	d.RunUntil("a healthy cluster", d.isHealthy)
	d.RunFor(100 * time.Millisecond)
	c := clusterCopy{map[*sim.Node]sim.DiskImage{}, slices.Clone(d.writes), d.bootstrapID}
	for _, n := range d.listStorageNodes() {
		c.images[n] = n.Disk.Clone()
	}
	d.copies = append(d.copies, c)
	if d.DrawChance(30) {
		d.restartRandomNodes()
	}
	d.executeWrites()
	d.RunUntil("a healthy cluster", d.isHealthy)
}

func (d *diskFaults) listStorageNodes() []*sim.Node {
	return d.shuffleNodes(d.ListOtherNodes([]*sim.Node{d.Client}))
}

func (d *diskFaults) shuffleNodes(nodes []*sim.Node) []*sim.Node {
	d.Random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (d *diskFaults) drawSet() []*sim.Node {
	return d.shuffleNodes(d.ListMembers(sim.DrawElement(d.Random, d.Layout.Groups...).ID))
}

func (d *diskFaults) runRandomDelay() {
	d.RunFor(d.DrawDuration(sim.DrawElement(d.Random, 0, 30*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond)))
}

func (d *diskFaults) startInTurn(nodes []*sim.Node) {
	isStaggered := d.DrawChance(50)
	for _, n := range nodes {
		if n.StartProcess(); isStaggered {
			d.runRandomDelay()
		}
	}
}

func (d *diskFaults) restartRandomNodes() {
	for range 1 + d.Random.IntN(4) {
		d.RestartNodes(d.DrawChance(50), sim.DrawElement(d.Random, d.drawSet(), d.drawSet()[:1+d.Random.IntN(4)], d.listStorageNodes())...)
		d.runRandomDelay()
	}
}

// swapDisk stops n, and returns the disk that it had.
func swapDisk(n *sim.Node, image sim.DiskImage, isReboot bool) (previous sim.DiskImage) {
	n.StopProcess(isReboot)
	n.Tracef("swap the disk of %v", n)
	previous, n.Disk.DiskImage = n.Disk.DiskImage, image.Clone()
	return previous
}

// restoreCopy reboots the whole cluster from one copy, which abandons the present history.
func (d *diskFaults) restoreCopy() {
	d.copyDisks()
	c, nodes := sim.DrawElement(d.Random, d.copies...), d.listStorageNodes()
	isInTurn := c.bootstrapID != d.bootstrapID // A running cluster would rightly update its own old disks.
	d.Tracef("restore a copy, isInTurn %t", isInTurn)
	for _, n := range nodes {
		if swapDisk(n, c.images[n], true); isInTurn {
			n.StartProcess()
			d.runRandomDelay()
		}
	}
	d.writes, d.bootstrapID = slices.Clone(c.writes), c.bootstrapID
	if isInTurn {
		d.Counters["volumes returned in turn"]++
	}
	d.Counters["restored copies"]++
	d.startInTurn(nodes)
}

// bootstrapAgain starts every node without its volume.
func (d *diskFaults) bootstrapAgain() {
	d.Tracef("start a new cluster")
	nodes, isReboot := d.listStorageNodes(), d.DrawChance(50)
	for _, n := range nodes {
		swapDisk(n, sim.NewDisk(n.Hosted).DiskImage, isReboot)
	}
	d.writes, d.bootstrapID = make([][]*sim.ClientRequest, len(d.Groups)), len(d.copies)
	d.Counters["new clusters"]++
	d.StartBootstrap()
	d.startInTurn(nodes)
	d.createRows()
}

// recoverQuorum gives up one to four members of a set, of which three or more may be the only holders of the last writes.
// Their disks return at the end.
func (d *diskFaults) recoverQuorum() {
	members := d.drawSet()
	lostCount := 1 + d.Random.IntN(layout.ReplicaCount-1)
	lost, remaining, latest := members[:lostCount], members[lostCount:], map[*sim.Node]sim.DiskImage{}
	d.Tracef("give up %v", lost)
	if lostCount >= sim.QuorumSize && d.DrawChance(50) {
		d.SplitNetwork(remaining, d.Nodes, sim.Forever)
		d.executeWrites()
		d.RunFor(2 * sim.ClientTimeout)
	}
	d.RunFor(d.DrawDuration(time.Second)) // An idle log can have a heartbeat entry in progress.
	if d.DrawChance(50) {
		d.deposeLeader(members[0].Hosted[0])
	}
	for _, n := range lost {
		latest[n] = swapDisk(n, sim.NewDisk(n.Hosted).DiskImage, d.DrawChance(50))
	}
	d.RestartNodes(d.DrawChance(70), remaining...)
	d.SplitNetwork(members, d.Nodes, 0)
	replacementCount := max(d.Random.IntN(lostCount+1), sim.QuorumSize-len(remaining))
	d.startInTurn(lost[:replacementCount])
	isRolledBack := d.repeatRecoverQuorum(lost, slices.Concat(remaining, lost[:replacementCount]))
	sim.RequireEqual("whether two given-up disks have caused a rollback", isRolledBack && lostCount < sim.QuorumSize, false)
	erasable := lost
	if isRolledBack {
		d.Counters["recovered quorums that lack writes"]++
		d.probeRepeatedly()
		erasable = remaining
	} else {
		d.Counters["recovered quorums"]++
		d.executeWrites()
		lost = lost[replacementCount:]
	}
	for _, n := range lost {
		swapDisk(n, latest[n], false)
		n.StartProcess()
		d.runRandomDelay()
	}
	d.eraseExcludedDisks(erasable)
}

// deposeLeader cuts off the leader of group with entries that cannot commit. The others may elect a successor.
func (d *diskFaults) deposeLeader(group *layout.Group) {
	leader := d.GetLeader(group.ID)
	d.SplitNetwork([]*sim.Node{leader}, d.Nodes, sim.Forever)
	reads, _ := d.listReads(1)
	for range 30 {
		for _, read := range reads {
			if read.Group == group.ID {
				d.SendCall(d.NewOwnedRequest(group.Kind, read.Request), leader)
			}
		}
		d.RunFor(4 * time.Millisecond)
	}
	d.runRandomDelay()
}

// repeatRecoverQuorum restarts some of the running members until all groups serve, or one reports a rollback.
func (d *diskFaults) repeatRecoverQuorum(lost, running []*sim.Node) (isRolledBack bool) {
	restartCount := d.Random.IntN(4)
	d.RunUntil("the effect of recover-quorum", func() bool {
		d.PostGiveUpDisks(lost...)
		if d.RunFor(d.DrawDuration(300 * time.Millisecond)); restartCount > 0 {
			restartCount--
			d.RestartNodes(d.DrawChance(50), d.shuffleNodes(running)[:1+d.Random.IntN(len(running))]...)
			return false
		}
		isRolledBack = slices.ContainsFunc(d.Nodes, isReportingRollback)
		return isRolledBack || !slices.ContainsFunc(d.Layout.Groups, func(group layout.Group) bool { return !d.isServing(&group) })
	})
	return isRolledBack
}

func isReportingRollback(n *sim.Node) bool {
	return slices.ContainsFunc(n.Hosted, func(group *layout.Group) bool {
		return slices.ContainsFunc(n.GetStatus(group.ID).Problems, func(p control.Problem) bool { return p.Kind == control.RolledBackProblem })
	})
}

// eraseExcludedDisks follows the advice of status until the cluster is healthy. It erases only nodes, and restarts the others once.
func (d *diskFaults) eraseExcludedDisks(nodes []*sim.Node) {
	isRestarted := map[*sim.Node]bool{}
	d.RunUntil("a healthy cluster", func() bool {
		for _, n := range d.listStorageNodes() {
			switch {
			case !n.IsExcluded():
			case !slices.Contains(nodes, n) && !isRestarted[n] && !slices.ContainsFunc(nodes, (*sim.Node).IsExcluded):
				d.RestartNodes(false, n)
				isRestarted[n] = true
			case slices.Contains(nodes, n):
				swapDisk(n, sim.NewDisk(n.Hosted).DiskImage, d.DrawChance(50))
				n.StartProcess()
				d.Counters["erased disks of another history"]++
			}
		}
		d.RunFor(200 * time.Millisecond)
		return d.isHealthy()
	})
}

// useWrongDisks starts some members of a set from old, abandoned or empty disks, and then returns their latest ones in turn.
func (d *diskFaults) useWrongDisks() {
	members := d.drawSet()
	victims, latest := members[:sim.DrawElement(d.Random, 1, 2, 3, 3, 4, 5, 5)], map[*sim.Node]sim.DiskImage{}
	d.Tracef("use wrong disks on %v", victims)
	var lagging []*sim.Node
	if len(victims) >= sim.QuorumSize && d.DrawChance(50) { // The other members lack the last writes, so they may follow the wrong disks.
		lagging = members[len(victims):]
		d.SplitNetwork(lagging, d.Nodes, sim.Forever)
		d.executeWrites()
		d.RunFor(2 * sim.ClientTimeout)
	}
	for range sim.DrawElement(d.Random, 1, 1, 2, 3) {
		c, isMixed, isReboot := sim.DrawElement(d.Random, d.copies...), d.DrawChance(30), d.DrawChance(50)
		for _, n := range victims {
			image := c.images[n]
			if isMixed {
				image, isReboot = sim.DrawElement(d.Random, sim.DrawElement(d.Random, d.copies...).images[n], sim.NewDisk(n.Hosted).DiskImage), d.DrawChance(50)
			}
			d.swapLatestDisk(n, image, isReboot, latest)
		}
		if d.DrawChance(30) {
			d.RestartNodes(d.DrawChance(70), members[len(victims):]...)
		}
		d.SplitNetwork(members, d.Nodes, 0)
		d.startInTurn(victims)
		if d.DrawChance(15) {
			d.giveUpLateMember(members)
		}
		for range d.Random.IntN(4) {
			d.probeCluster()
			if d.DrawChance(20) {
				d.RestartNodes(d.DrawChance(50), d.shuffleNodes(slices.Clone(members))[:1+d.Random.IntN(5)]...)
			}
		}
		if slices.ContainsFunc(victims, func(n *sim.Node) bool { return n.Disk.HasServed }) && len(victims) >= sim.QuorumSize {
			break // The wrong disks have caught up, and are now the latest ones.
		}
	}
	d.eraseExcludedDisks(append(d.returnLatestDisks(victims, latest), lagging...))
}

func (d *diskFaults) swapLatestDisk(n *sim.Node, image sim.DiskImage, isReboot bool, latest map[*sim.Node]sim.DiskImage) {
	n.StopProcess(isReboot)
	_, isKnown := latest[n]
	if previous := swapDisk(n, image, isReboot); !isKnown || n.Disk.HasServed {
		latest[n] = previous
	}
	n.Disk.HasServed = false
}

// returnLatestDisks returns the victims that keep their present disks, because those have served.
func (d *diskFaults) returnLatestDisks(victims []*sim.Node, latest map[*sim.Node]sim.DiskImage) (unchanged []*sim.Node) {
	for _, n := range d.shuffleNodes(slices.Clone(victims)) {
		if n.StopProcess(d.DrawChance(50)); n.Disk.HasServed && len(victims) >= sim.QuorumSize {
			unchanged = append(unchanged, n)
		} else {
			swapDisk(n, latest[n], false)
		}
		n.StartProcess()
		if d.runRandomDelay(); d.DrawChance(30) {
			d.probeCluster()
		}
	}
	return unchanged
}

// giveUpLateMember reboots another set, whose disks are current, and gives up a member that is late. It returns with an
// empty disk, since its own may have a longer log.
func (d *diskFaults) giveUpLateMember(excluded []*sim.Node) {
	members := d.drawSet()
	if slices.Contains(excluded, members[0]) {
		return
	}
	d.Tracef("give up %v", members[0])
	swapDisk(members[0], sim.NewDisk(members[0].Hosted).DiskImage, true)
	d.RestartNodes(true, members[1:]...)
	lost := slices.DeleteFunc(slices.Clone(members), func(n *sim.Node) bool { return n != members[0] && !hasDamagedReplica(n) })
	if len(lost) < sim.QuorumSize { // Otherwise two earlier late members have yet to catch up, and status asks for all three.
		lost = members[:1]
	}
	d.RunRecoverQuorum(time.Second, lost...)
	members[0].StartProcess()
	d.Counters["late members given up"]++
}

func hasDamagedReplica(n *sim.Node) bool {
	return slices.ContainsFunc(n.Hosted, func(group *layout.Group) bool { return n.GetStatus(group.ID).IsDamaged })
}
