package sim

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// fault is one injection into a group. members has the leader first and the others in random order.
type fault struct {
	*simulation
	workload *workload
	group    layout.GroupID
	members  []*node
	duration time.Duration
}

// faultTypes lists a type twice to make it more frequent.
var faultTypes = []func(*fault){
	(*fault).killNodes, (*fault).killNodes, (*fault).rebootNodes, (*fault).rebootNodes, (*fault).damageNodes, (*fault).damageNodes,
	(*fault).partitionNodes, (*fault).partitionNodes, (*fault).disturbLinks, (*fault).degradeNetwork, (*fault).pauseNodes,
	(*fault).delayActor, (*fault).stallDisks, (*fault).drainNode, (*fault).holdDecisions, (*fault).advanceClock,
	(*fault).eraseCommitHolder, (*fault).eraseSenderAfterReply, (*fault).reportFalsePeerDown, (*fault).delayVotes, (*fault).eraseCandidate,
	(*fault).readFromDeposedLeader, (*fault).throttleNodes,
}

// injectRound injects faults while the requests of a round are in flight, and then lets a random time pass.
func (s *simulation) injectRound(w *workload) {
	if s.drawChance(50) {
		drawElement(s.random, s.nodes...).disk.takeBackup()
	}
	for range drawElement(s.random, 1, 1, 2, 3) {
		s.runFor(s.drawDuration(s.getCommitTime()))
		group := drawElement(s.random, s.layout.Groups...).ID
		limit := drawElement(s.random, 20*time.Millisecond, 300*time.Millisecond, 600*time.Millisecond, 2*time.Second)
		faultTypes[drawElement(s.random, s.faults...)](&fault{s, w, group, s.listMembers(group), s.drawDuration(limit)})
	}
	s.runFor(s.drawDuration(drawElement(s.random, 20*time.Millisecond, 100*time.Millisecond, 300*time.Millisecond, 600*time.Millisecond)))
}

// getCommitTime returns the approximate duration of a transaction without faults.
func (s *simulation) getCommitTime() time.Duration {
	return 5*s.linkDelay + 2*s.syncDelay + 8*s.actorDelay
}

// listMembers returns a group's leader, and then its other nodes in random order.
func (s *simulation) listMembers(group layout.GroupID) []*node {
	members := []*node{s.getLeader(group)}
	for _, index := range s.random.Perm(layout.ReplicaCount) {
		if n := s.nodes[s.layout.Groups[group].Members[index]]; n != members[0] {
			members = append(members, n)
		}
	}
	return members
}

func (s *simulation) listOtherNodes(excluded []*node) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

// scheduleRepair ends a fault after a delay, unless all faults have been healed by then.
func (s *simulation) scheduleRepair(delay time.Duration, repair func()) {
	healCount := s.healCount
	s.schedule(delay, func() {
		if s.healCount == healCount {
			repair()
		}
	})
}

func (s *simulation) healFaults() {
	s.tracef("heal")
	s.healCount++
	s.network.degradedUntil, s.network.intercept = 0, nil
	s.updateLinks("restore", s.nodes, s.nodes, 0, func(l *link) { l.cutUntil, l.delayedUntil = 0, 0 })
	for _, n := range s.nodes {
		n.disk.setFull(false)
		n.blockActors(0)
		n.setHold(coordinator.Hold{})
		n.startProcess()
	}
}

func (n *node) setHold(hold coordinator.Hold) {
	for _, group := range n.hosted {
		if group.Kind == layout.Order {
			n.postEvent(message.GetGroupPort(group.ID), hold)
		}
	}
}

// drawTargets returns some members, with or without the leader.
func (f *fault) drawTargets() []*node {
	count := drawElement(f.random, 1, 1, 1, 1, 2, 2, 3, 4, 5)
	if f.drawChance(60) {
		return f.members[:count]
	}
	return f.members[layout.ReplicaCount-count:]
}

func (f *fault) stopNodes(nodes []*node, isReboot bool) {
	for _, n := range nodes {
		n.stopProcess(isReboot)
		f.scheduleRepair(f.drawDuration(f.duration), n.startProcess)
	}
}

func (f *fault) killNodes() { f.stopNodes(f.drawTargets(), false) }

func (f *fault) rebootNodes() {
	if f.drawChance(10) {
		f.stopNodes(f.nodes, true)
	} else {
		f.stopNodes(f.drawTargets(), true)
	}
}

func (f *fault) damageNodes() {
	for _, n := range f.drawTargets() {
		f.damageNode(n)
	}
}

// damageNode restarts a node, with a damaged disk if the fault model allows another one.
func (f *fault) damageNode(n *node) {
	f.stopNodes([]*node{n}, f.drawChance(50))
	if !n.canDamage() {
		return
	}
	if f.drawChance(30) { // A later rollback can then restore a copy that is newer than the disk.
		n.disk.takeBackup()
	}
	switch damage := drawElement(f.random, emptied, rolledBack, rolledBack, corrupted); f.random.IntN(5) {
	case 0:
		n.damageDisk(damage, intact)
	case 1:
		n.damageDisk(intact, damage)
	default:
		n.damageDisk(damage, damage)
	}
	n.recordDestroyedGroups()
}

// partitionNodes separates some members from the rest, in one or both directions, by loss or by delay.
func (f *fault) partitionNodes() {
	side := slices.Clone(f.drawTargets())
	if f.drawChance(50) { // Nodes outside the group keep clients and coordinators talking to this side.
		for _, n := range f.listOtherNodes(f.members) {
			if f.drawChance(50) {
				side = append(side, n)
			}
		}
	}
	others := f.listOtherNodes(side)
	if f.drawChance(30) { // The nodes outside the group reach both sides.
		others = slices.DeleteFunc(others, func(n *node) bool { return !slices.Contains(f.members, n) })
	}
	disturb, direction := drawElement(f.random, f.cutLinks, f.cutLinks, f.delayLinks), f.random.IntN(4)
	if direction != 0 {
		disturb(side, others, f.duration)
	}
	if direction != 1 {
		disturb(others, side, f.duration)
	}
}

func (f *fault) disturbLinks() {
	nodes := drawElement(f.random, f.members, f.nodes)
	for _, sender := range nodes {
		receivers := slices.DeleteFunc(slices.Clone(nodes), func(*node) bool { return f.drawChance(65) })
		drawElement(f.random, f.cutLinks, f.delayLinks)([]*node{sender}, receivers, f.drawDuration(f.duration))
	}
}

// delayVotes briefly holds back one inventory group's replies, so that attempts finish in another order than they started.
func (f *fault) delayVotes() {
	f.delayLinks([]*node{f.getLeader(drawElement(f.random, f.layout.ListGroups(layout.Inventory)...).ID)}, f.nodes, f.drawDuration(10*f.getCommitTime()))
	f.workload.startRound()
}

func (f *fault) degradeNetwork() {
	n := &f.network
	n.lossPercent, n.duplicatePercent, n.longDelayPercent = drawElement(f.random, 0, 5, 30), drawElement(f.random, 0, 30), drawElement(f.random, 0, 10, 40)
	n.degradedUntil = f.now + 2*f.duration
	f.tracef("loss %d%%, duplicates %d%%, long delays %d%% for %v", n.lossPercent, n.duplicatePercent, n.longDelayPercent, 2*f.duration)
}

func (f *fault) pauseNodes() {
	for _, n := range f.drawTargets() {
		n.blockActors(f.duration)
	}
}

func (f *fault) delayActor() {
	port := drawElement(f.random, message.ReplicationPort, message.GetGroupPort(f.group), message.GetGroupPort(f.group), message.GatewayPort)
	for _, n := range f.drawTargets() {
		n.blockActors(f.duration, port)
	}
}

// readFromDeposedLeader isolates a leader whose Raft host is paused, and reads there after writes at its successor.
func (f *fault) readFromDeposedLeader() {
	const failoverTime = 300 * time.Millisecond
	leader, duration := f.members[:1], failoverTime+f.drawDuration(failoverTime)+10*f.getCommitTime()
	leader[0].blockActors(duration, message.ReplicationPort)
	f.splitNetwork(leader, f.nodes, duration)
	f.runFor(failoverTime)
	f.workload.startRound()
	f.runFor(duration - failoverTime - time.Millisecond)
	f.workload.readRecentWrites(leader[0])
}

func (f *fault) stallDisks() {
	f.degradeStores()
	for _, n := range f.drawTargets() {
		if f.drawChance(60) {
			n.blockActors(f.duration, message.LogPort)
		} else {
			n.fillDisk(f.duration)
		}
	}
}

func (f *fault) drainNode() {
	n := f.members[0]
	f.tracef("drain %v", n)
	n.postEvent(message.ReplicationPort, replication.Drain{})
	f.runFor(f.drawDuration(3 * f.getCommitTime()))
	f.stopNodes(f.members[:1], false)
}

// throttleNodes stops some members for most of every 100 ms, which makes the others replace them without a timeout.
func (f *fault) throttleNodes() {
	const period = 100 * time.Millisecond
	targets := f.drawTargets()
	for delay := time.Duration(0); delay < 2*f.duration; delay += period {
		f.scheduleRepair(delay, func() {
			for _, n := range targets {
				n.blockActors(period * 4 / 5)
			}
		})
	}
	f.runFor(f.duration)
	f.workload.startRound()
}

func (f *fault) holdDecisions() {
	n := f.getLeader(drawElement(f.random, f.layout.ListGroups(layout.Order)...).ID)
	hold := coordinator.Hold{Decisions: f.drawChance(40), Delivery: f.drawChance(70)}
	f.tracef("hold %+v on %v for %v", hold, n, f.duration)
	n.setHold(hold)
	f.scheduleRepair(f.duration, func() { n.setHold(coordinator.Hold{}) })
	if f.drawChance(50) {
		f.workload.startRound()
		f.runFor(f.drawDuration(3 * f.getCommitTime()))
		f.stopNodes([]*node{n}, false)
	}
}

func (f *fault) advanceClock() {
	n := f.drawTargets()[0]
	n.clockOffset += f.drawDuration(10 * time.Second)
	f.tracef("advance the clock of %v", n)
}

func (f *fault) reportFalsePeerDown() {
	for _, n := range f.members[1+f.random.IntN(3):] {
		n.postEvent(message.ReplicationPort, message.PeerDown{Node: f.members[0].id})
	}
}

// eraseCommitHolder commits on exactly three replicas, damages one or two of them and cuts off the rest, so that the
// replicas without the commit have a majority.
func (f *fault) eraseCommitHolder() {
	holders, others := f.members[:quorumSize], f.members[quorumSize:]
	for _, n := range holders {
		n.disk.takeBackup()
	}
	f.splitNetwork(holders, others, forever)
	f.workload.startRound()
	f.runFor(f.drawDuration(3 * f.getCommitTime()))
	f.random.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	damagedCount := drawElement(f.random, 1, 1, 2)
	f.splitNetwork(holders, others, 0)
	f.splitNetwork(holders[damagedCount:], slices.Concat(holders[:damagedCount], others), 400*time.Millisecond+f.duration)
	f.duration /= 10
	for _, n := range holders[:damagedCount] {
		f.damageNode(n)
	}
}

// eraseSenderAfterReply damages replicas whose acknowledgements or votes are still in transit.
func (f *fault) eraseSenderAfterReply() {
	count := drawElement(f.random, 1, 2)
	damagedNodes := f.members[layout.ReplicaCount-count:]
	for _, n := range damagedNodes {
		n.disk.takeBackup()
	}
	if f.drawChance(50) {
		f.stopNodes(f.members[:1], false)
		f.runFor(f.drawDuration(f.getCommitTime()))
	} else {
		f.splitNetwork(f.members[:1], f.members[1:quorumSize], f.drawDuration(f.duration))
	}
	f.delayLinks(damagedNodes, f.members, f.duration)
	f.workload.startRound()
	f.runFor(f.drawDuration(2 * f.getCommitTime()))
	f.delayLinks(damagedNodes, f.members, 0)
	f.duration /= 10
	for _, n := range damagedNodes {
		f.damageNode(n)
	}
}

// eraseCandidate interrupts an election: it holds back one step of its messages, and damages two members meanwhile.
func (f *fault) eraseCandidate() {
	for _, n := range f.members {
		n.disk.takeBackup()
	}
	f.reportFalsePeerDown()
	f.runFor(f.drawDuration(f.getCommitTime()))
	f.delayLinks(f.members, f.members, drawElement(f.random, f.duration, f.drawDuration(maxDelayAfterRestart)))
	f.runFor(f.drawDuration(f.linkDelay + 2*f.syncDelay))
	f.delayLinks(f.members, f.members, 0)
	f.duration /= 50
	for _, n := range f.members[layout.ReplicaCount-maxDamagedCount:] {
		f.damageNode(n)
	}
}
