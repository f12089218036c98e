package rollback

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

var diskSeedCount = flag.Uint64("disk-seed-count", 150, "the number of seeds of TestRandomDiskHistories")

// TestRandomDiskHistories goes beyond two damaged disks per group. It requires a right answer or a refusal at all times,
// and every acknowledged write once the latest disks have returned.
func TestRandomDiskHistories(t *testing.T) {
	counters := sim.RunSeedsWith(t, runDiskFaults, *sim.FirstSeed, *diskSeedCount, "-disk-seed-count")
	for _, name := range []string{
		"restored copies", "new clusters", "volumes returned in turn", "accepted losses", "trusted majorities", "erased disks of another history",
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
			sim.DrawElement(d.Random, d.restartRandomNodes, d.restoreCopy, d.restoreCopy, d.bootstrapAgain, d.acceptLoss, d.useWrongDisks, d.useWrongDisks, d.useWrongDisks)()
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

// restoreCopy returns the whole cluster to one copy, which abandons the present history.
func (d *diskFaults) restoreCopy() {
	d.copyDisks()
	c, nodes, isReboot := sim.DrawElement(d.Random, d.copies...), d.listStorageNodes(), d.DrawChance(50)
	isInTurn := c.bootstrapID != d.bootstrapID // A running cluster would rightly update its own old disks.
	d.Tracef("restore a copy, isInTurn %t", isInTurn)
	for _, n := range nodes {
		if swapDisk(n, c.images[n], isReboot); isInTurn {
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

// trustDisks runs trust-disk for each group of nodes, wherever it would be accepted, until every such group serves.
func (d *diskFaults) trustDisks(nodes []*sim.Node, isDone func() bool) {
	// A missing member that has reset no connection is awaited for 30 s, which the timeout does not cover.
	awaitsMissingMember, waitEnd := len(nodes) < layout.ReplicaCount, d.Now+30*time.Second
	repeatTrust := func() bool {
		awaitsMissingMember = false
		d.RunFor(d.DrawDuration(time.Second))
		for _, n := range nodes {
			for _, group := range n.Hosted {
				status := n.GetStatus(group.ID)
				awaitsMissingMember = awaitsMissingMember || len(nodes) < layout.ReplicaCount && strings.Contains(status.WaitingFor, "replies from")
				if slices.ContainsFunc(status.Problems, func(p control.Problem) bool { return p.Kind == commit.RolledBack }) {
					n.PostEvent(message.GetGroupPort(group.ID), commit.AcceptLoss{})
				} else if strings.Contains(status.WaitingFor, "trust-disk") {
					n.PostEvent(message.ReplicationPort, replication.TrustDisk{Group: group.ID})
				}
			}
		}
		return isDone()
	}
	for awaitsMissingMember && d.Now < waitEnd {
		if repeatTrust() {
			return
		}
	}
	d.RunUntil("the effect of trust-disk", repeatTrust)
}

// acceptLoss continues one set from its last copy, with or without a member that keeps the lost writes and returns later.
func (d *diskFaults) acceptLoss() {
	c, members := d.copies[len(d.copies)-1], d.drawSet()
	missing, present := members[:d.Random.IntN(2)], members
	d.Tracef("accept the loss of %v without %v", members, missing)
	for _, n := range missing {
		n.StopProcess(d.DrawChance(50))
		present = members[1:]
	}
	isReboot := d.DrawChance(50)
	for _, n := range present {
		swapDisk(n, c.images[n], isReboot)
	}
	for _, group := range members[0].Hosted {
		d.writes[group.ID] = c.writes[group.ID]
	}
	d.startInTurn(present)
	d.trustDisks(present, func() bool {
		return !slices.ContainsFunc(d.Layout.Groups, func(group layout.Group) bool { return !d.isServing(&group) })
	})
	d.Counters["accepted losses"]++
	d.executeWrites()
	d.startInTurn(missing)
	d.eraseExcludedDisks(missing)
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
			d.trustOtherSet(members)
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

// trustOtherSet reboots another set, whose disks are current, and runs trust-disk because one member is late.
func (d *diskFaults) trustOtherSet(excluded []*sim.Node) {
	members := d.drawSet()
	if slices.Contains(excluded, members[0]) {
		return
	}
	d.Tracef("trust %v", members[1:])
	members[0].StopProcess(true)
	d.RestartNodes(true, members[1:]...)
	d.RunFor(300 * time.Millisecond)
	for _, n := range members[1:] {
		for _, group := range n.Hosted {
			n.PostEvent(message.ReplicationPort, replication.TrustDisk{Group: group.ID})
		}
	}
	d.RunFor(time.Second)
	members[0].StartProcess()
	d.Counters["trusted majorities"]++
}
