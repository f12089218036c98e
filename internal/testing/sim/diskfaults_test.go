package sim

import (
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

var diskSeedCount = flag.Uint64("disk-seed-count", 150, "the number of seeds of TestRandomDiskHistories")

// TestRandomDiskHistories goes beyond two damaged disks per group. It requires a right answer or a refusal at all times,
// and every acknowledged write once the latest disks have returned.
func TestRandomDiskHistories(t *testing.T) {
	counters := runSeedsWith(t, runDiskFaults, *firstSeed, *diskSeedCount, "-disk-seed-count")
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
	images map[*node]diskImage
	writes [][]*request
	// bootstrapID is equal for the copies that descend from one bootstrap.
	bootstrapID int
}

type diskFaults struct {
	*timeline
	copies      []clusterCopy
	bootstrapID int
}

func runDiskFaults(seed uint64) Result {
	d := &diskFaults{timeline: newTimeline(seed)}
	return d.runProtected(func() {
		d.createRows()
		for range 2 + d.random.IntN(5) {
			d.copyDisks()
			drawElement(d.random, d.restartRandomNodes, d.restoreCopy, d.restoreCopy, d.bootstrapAgain, d.acceptLoss, d.useWrongDisks, d.useWrongDisks, d.useWrongDisks)()
			d.requireAllWrites()
			d.executeWrites()
		}
	})
}

// copyDisks follows each copy by a delivered checkout in every group, so that a peer can always tell that the copy is old.
func (d *diskFaults) copyDisks() {
	d.runUntil("a healthy cluster", d.isHealthy)
	d.runFor(100 * time.Millisecond)
	c := clusterCopy{map[*node]diskImage{}, slices.Clone(d.writes), d.bootstrapID}
	for _, n := range d.listStorageNodes() {
		c.images[n] = n.disk.clone()
	}
	d.copies = append(d.copies, c)
	if d.drawChance(30) {
		d.restartRandomNodes()
	}
	d.executeWrites()
	d.runUntil("a healthy cluster", d.isHealthy)
}

func (d *diskFaults) listStorageNodes() []*node {
	return d.shuffleNodes(d.listOtherNodes([]*node{d.client}))
}

func (d *diskFaults) shuffleNodes(nodes []*node) []*node {
	d.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (d *diskFaults) drawSet() []*node {
	return d.shuffleNodes(d.listMembers(drawElement(d.random, d.layout.Groups...).ID))
}

func (d *diskFaults) runRandomDelay() {
	d.runFor(d.drawDuration(drawElement(d.random, 0, 30*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond)))
}

func (d *diskFaults) startInTurn(nodes []*node) {
	isStaggered := d.drawChance(50)
	for _, n := range nodes {
		if n.startProcess(); isStaggered {
			d.runRandomDelay()
		}
	}
}

func (d *diskFaults) restartRandomNodes() {
	for range 1 + d.random.IntN(4) {
		d.restartNodes(d.drawChance(50), drawElement(d.random, d.drawSet(), d.drawSet()[:1+d.random.IntN(4)], d.listStorageNodes())...)
		d.runRandomDelay()
	}
}

// swapDisk stops n, and returns the disk that it had.
func (n *node) swapDisk(image diskImage, isReboot bool) (previous diskImage) {
	n.stopProcess(isReboot)
	n.tracef("swap the disk of %v", n)
	previous, n.disk.diskImage = n.disk.diskImage, image.clone()
	return previous
}

// restoreCopy returns the whole cluster to one copy, which abandons the present history.
func (d *diskFaults) restoreCopy() {
	d.copyDisks()
	c, nodes, isReboot := drawElement(d.random, d.copies...), d.listStorageNodes(), d.drawChance(50)
	isInTurn := c.bootstrapID != d.bootstrapID // A running cluster would rightly update its own old disks.
	d.tracef("restore a copy, isInTurn %t", isInTurn)
	for _, n := range nodes {
		if n.swapDisk(c.images[n], isReboot); isInTurn {
			n.startProcess()
			d.runRandomDelay()
		}
	}
	d.writes, d.bootstrapID = slices.Clone(c.writes), c.bootstrapID
	if isInTurn {
		d.counters["volumes returned in turn"]++
	}
	d.counters["restored copies"]++
	d.startInTurn(nodes)
}

// bootstrapAgain starts every node without its volume.
func (d *diskFaults) bootstrapAgain() {
	d.tracef("start a new cluster")
	nodes, isReboot := d.listStorageNodes(), d.drawChance(50)
	for _, n := range nodes {
		n.swapDisk(newDisk(n.hosted).diskImage, isReboot)
	}
	d.writes, d.bootstrapID = make([][]*request, len(d.groups)), len(d.copies)
	d.counters["new clusters"]++
	d.startInTurn(nodes)
	d.createRows()
}

// trustDisks runs trust-disk for each group of nodes, wherever it would be accepted, until every such group serves.
func (d *diskFaults) trustDisks(nodes []*node, isDone func() bool) {
	// A missing member that has reset no connection is awaited for 30 s, which the timeout does not cover.
	awaitsMissingMember, waitEnd := len(nodes) < layout.ReplicaCount, d.now+30*time.Second
	repeatTrust := func() bool {
		awaitsMissingMember = false
		d.runFor(d.drawDuration(time.Second))
		for _, n := range nodes {
			for _, group := range n.hosted {
				status := n.getStatus(group.ID)
				awaitsMissingMember = awaitsMissingMember || len(nodes) < layout.ReplicaCount && strings.Contains(status.WaitingFor, "replies from")
				if slices.ContainsFunc(status.Problems, func(p control.Problem) bool { return p.Kind == commit.RolledBack }) {
					n.postEvent(message.GetGroupPort(group.ID), commit.AcceptLoss{})
				} else if strings.Contains(status.WaitingFor, "trust-disk") {
					n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: group.ID})
				}
			}
		}
		return isDone()
	}
	for awaitsMissingMember && d.now < waitEnd {
		if repeatTrust() {
			return
		}
	}
	d.runUntil("the effect of trust-disk", repeatTrust)
}

// acceptLoss continues one set from its last copy, with or without a member that keeps the lost writes and returns later.
func (d *diskFaults) acceptLoss() {
	c, members := d.copies[len(d.copies)-1], d.drawSet()
	missing, present := members[:d.random.IntN(2)], members
	d.tracef("accept the loss of %v without %v", members, missing)
	for _, n := range missing {
		n.stopProcess(d.drawChance(50))
		present = members[1:]
	}
	isReboot := d.drawChance(50)
	for _, n := range present {
		n.swapDisk(c.images[n], isReboot)
	}
	for _, group := range members[0].hosted {
		d.writes[group.ID] = c.writes[group.ID]
	}
	d.startInTurn(present)
	d.trustDisks(present, func() bool {
		return !slices.ContainsFunc(d.layout.Groups, func(group layout.Group) bool { return !d.isServing(&group) })
	})
	d.counters["accepted losses"]++
	d.executeWrites()
	d.startInTurn(missing)
	d.eraseExcludedDisks(missing)
}

func (n *node) isExcluded() bool { return slices.ContainsFunc(n.hosted, n.isErasureAdvised) }

// eraseExcludedDisks follows the advice of status until the cluster is healthy. It erases only nodes, and restarts the others once.
func (d *diskFaults) eraseExcludedDisks(nodes []*node) {
	isRestarted := map[*node]bool{}
	d.runUntil("a healthy cluster", func() bool {
		for _, n := range d.listStorageNodes() {
			switch {
			case !n.isExcluded():
			case !slices.Contains(nodes, n) && !isRestarted[n] && !slices.ContainsFunc(nodes, (*node).isExcluded):
				d.restartNodes(false, n)
				isRestarted[n] = true
			case slices.Contains(nodes, n):
				n.swapDisk(newDisk(n.hosted).diskImage, d.drawChance(50))
				n.startProcess()
				d.counters["erased disks of another history"]++
			}
		}
		d.runFor(200 * time.Millisecond)
		return d.isHealthy()
	})
}

var rolledBackMembersPattern = regexp.MustCompile(`the latest disks of \[(.*)\], or empty ones`)

func (n *node) isErasureAdvised(group *layout.Group) bool {
	return strings.Contains(n.getStatus(group.ID).WaitingFor, "erase") || slices.ContainsFunc(group.Members[:], func(member layout.NodeID) bool {
		match := rolledBackMembersPattern.FindStringSubmatch(n.nodes[member].getStatus(group.ID).WaitingFor)
		return match != nil && slices.Contains(strings.Fields(match[1]), fmt.Sprint(n.id))
	})
}

// useWrongDisks starts some members of a set from old, abandoned or empty disks, and then returns their latest ones in turn.
func (d *diskFaults) useWrongDisks() {
	members := d.drawSet()
	victims, latest := members[:drawElement(d.random, 1, 2, 3, 3, 4, 5, 5)], map[*node]diskImage{}
	d.tracef("use wrong disks on %v", victims)
	var lagging []*node
	if len(victims) >= quorumSize && d.drawChance(50) { // The other members lack the last writes, so they may follow the wrong disks.
		lagging = members[len(victims):]
		d.splitNetwork(lagging, d.nodes, forever)
		d.executeWrites()
		d.runFor(2 * clientTimeout)
	}
	for range drawElement(d.random, 1, 1, 2, 3) {
		c, isMixed, isReboot := drawElement(d.random, d.copies...), d.drawChance(30), d.drawChance(50)
		for _, n := range victims {
			image := c.images[n]
			if isMixed {
				image, isReboot = drawElement(d.random, drawElement(d.random, d.copies...).images[n], newDisk(n.hosted).diskImage), d.drawChance(50)
			}
			d.swapLatestDisk(n, image, isReboot, latest)
		}
		if d.drawChance(30) {
			d.restartNodes(d.drawChance(70), members[len(victims):]...)
		}
		d.splitNetwork(members, d.nodes, 0)
		d.startInTurn(victims)
		if d.drawChance(15) {
			d.trustOtherSet(members)
		}
		for range d.random.IntN(4) {
			d.probeCluster()
			if d.drawChance(20) {
				d.restartNodes(d.drawChance(50), d.shuffleNodes(slices.Clone(members))[:1+d.random.IntN(5)]...)
			}
		}
		if slices.ContainsFunc(victims, func(n *node) bool { return n.disk.hasServed }) && len(victims) >= quorumSize {
			break // The wrong disks have caught up, and are now the latest ones.
		}
	}
	d.eraseExcludedDisks(append(d.returnLatestDisks(victims, latest), lagging...))
}

func (d *diskFaults) swapLatestDisk(n *node, image diskImage, isReboot bool, latest map[*node]diskImage) {
	n.stopProcess(isReboot)
	_, isKnown := latest[n]
	if previous := n.swapDisk(image, isReboot); !isKnown || n.disk.hasServed {
		latest[n] = previous
	}
	n.disk.hasServed = false
}

// returnLatestDisks returns the victims that keep their present disks, because those have served.
func (d *diskFaults) returnLatestDisks(victims []*node, latest map[*node]diskImage) (unchanged []*node) {
	for _, n := range d.shuffleNodes(slices.Clone(victims)) {
		if n.stopProcess(d.drawChance(50)); n.disk.hasServed && len(victims) >= quorumSize {
			unchanged = append(unchanged, n)
		} else {
			n.swapDisk(latest[n], false)
		}
		n.startProcess()
		if d.runRandomDelay(); d.drawChance(30) {
			d.probeCluster()
		}
	}
	return unchanged
}

// trustOtherSet reboots another set, whose disks are current, and runs trust-disk because one member is late.
func (d *diskFaults) trustOtherSet(excluded []*node) {
	members := d.drawSet()
	if slices.Contains(excluded, members[0]) {
		return
	}
	d.tracef("trust %v", members[1:])
	members[0].stopProcess(true)
	d.restartNodes(true, members[1:]...)
	d.runFor(300 * time.Millisecond)
	for _, n := range members[1:] {
		for _, group := range n.hosted {
			n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: group.ID})
		}
	}
	d.runFor(time.Second)
	members[0].startProcess()
	d.counters["trusted majorities"]++
}
