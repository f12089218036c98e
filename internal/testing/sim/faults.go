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
	*Simulation
	workload *workload
	group    layout.GroupID
	members  []*Node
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
func (s *Simulation) injectRound(w *workload) {
	if s.DrawChance(50) {
		DrawElement(s.Random, s.Nodes...).Disk.TakeBackup()
	}
	for range DrawElement(s.Random, 1, 1, 2, 3) {
		s.RunFor(s.DrawDuration(s.GetCommitTime()))
		group := s.drawFaultGroup()
		limit := DrawElement(s.Random, 20*time.Millisecond, 300*time.Millisecond, 600*time.Millisecond, 2*time.Second)
		faultTypes[DrawElement(s.Random, s.faults...)](&fault{s, w, group, s.ListMembers(group), s.DrawDuration(limit)})
	}
	s.RunFor(s.DrawDuration(DrawElement(s.Random, 20*time.Millisecond, 100*time.Millisecond, 300*time.Millisecond, 600*time.Millisecond)))
}

// GetCommitTime returns the approximate duration of a transaction without faults.
func (s *Simulation) GetCommitTime() time.Duration {
	return 5*s.LinkDelay + 2*s.SyncDelay + 8*s.ActorDelay
}

// ListMembers returns a group's leader, and then its other nodes in random order.
func (s *Simulation) ListMembers(group layout.GroupID) []*Node {
	members := []*Node{s.GetLeader(group)}
	for _, index := range s.Random.Perm(layout.ReplicaCount) {
		if n := s.Nodes[s.Layout.FindGroupByID(group).Members[index]]; n != members[0] {
			members = append(members, n)
		}
	}
	return members
}

func (s *Simulation) ListOtherNodes(excluded []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return slices.Contains(excluded, n) })
}

// scheduleRepair ends a fault after a delay, unless all faults have been healed by then.
func (s *Simulation) scheduleRepair(delay time.Duration, repair func()) {
	healCount := s.healCount
	s.Schedule(delay, func() {
		if s.healCount == healCount {
			repair()
		}
	})
}

func (s *Simulation) HealFaults() {
	s.Tracef("heal")
	s.healCount++
	s.Network.degradedUntil, s.Network.Intercept = 0, nil
	s.updateLinks("restore", s.Nodes, s.Nodes, 0, func(l *link) { l.cutUntil, l.delayedUntil = 0, 0 })
	for _, n := range s.Nodes {
		n.Disk.SetFull(false)
		n.BlockActors(0)
		n.SetDecisionFailpoint(coordinator.DecisionFailpoint{})
		n.StartProcess()
	}
}

func (n *Node) SetDecisionFailpoint(failpoint coordinator.DecisionFailpoint) {
	for _, group := range n.Hosted {
		if group.Kind == layout.Order {
			n.PostEvent(message.GetGroupPort(group.ID), failpoint)
		}
	}
}

// drawTargets returns some members, with or without the leader.
func (f *fault) drawTargets() []*Node {
	count := DrawElement(f.Random, 1, 1, 1, 1, 2, 2, 3, 4, 5)
	if f.DrawChance(60) {
		return f.members[:count]
	}
	return f.members[layout.ReplicaCount-count:]
}

func (f *fault) stopNodes(nodes []*Node, isReboot bool) {
	for _, n := range nodes {
		n.StopProcess(isReboot)
		f.scheduleRepair(f.DrawDuration(f.duration), n.StartProcess)
	}
}

func (f *fault) killNodes() { f.stopNodes(f.drawTargets(), false) }

func (f *fault) rebootNodes() {
	if f.DrawChance(10) {
		f.stopNodes(f.Nodes, true)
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
func (f *fault) damageNode(n *Node) {
	f.stopNodes([]*Node{n}, f.DrawChance(50))
	if !n.CanDamage() {
		return
	}
	if f.DrawChance(30) { // A later rollback can then restore a copy that is newer than the disk.
		n.Disk.TakeBackup()
	}
	switch damage := DrawElement(f.Random, Emptied, RolledBack, RolledBack, Corrupted); f.Random.IntN(5) {
	case 0:
		n.DamageDisk(damage, Intact)
	case 1:
		n.DamageDisk(Intact, damage)
	default:
		n.DamageDisk(damage, damage)
	}
	n.recordDestroyedGroups()
}

// partitionNodes separates some members from the rest, in one or both directions, by loss or by delay.
func (f *fault) partitionNodes() {
	side := slices.Clone(f.drawTargets())
	if f.DrawChance(50) { // Nodes outside the group keep clients and coordinators talking to this side.
		for _, n := range f.ListOtherNodes(f.members) {
			if f.DrawChance(50) {
				side = append(side, n)
			}
		}
	}
	others := f.ListOtherNodes(side)
	if f.DrawChance(30) { // The nodes outside the group reach both sides.
		others = slices.DeleteFunc(others, func(n *Node) bool { return !slices.Contains(f.members, n) })
	}
	disturb, direction := DrawElement(f.Random, f.CutLinks, f.CutLinks, f.delayLinks), f.Random.IntN(4)
	if direction != 0 {
		disturb(side, others, f.duration)
	}
	if direction != 1 {
		disturb(others, side, f.duration)
	}
}

func (f *fault) disturbLinks() {
	nodes := DrawElement(f.Random, f.members, f.Nodes)
	for _, sender := range nodes {
		receivers := slices.DeleteFunc(slices.Clone(nodes), func(*Node) bool { return f.DrawChance(65) })
		DrawElement(f.Random, f.CutLinks, f.delayLinks)([]*Node{sender}, receivers, f.DrawDuration(f.duration))
	}
}

// delayVotes briefly holds back one inventory group's replies, so that attempts finish in another order than they started.
func (f *fault) delayVotes() {
	f.delayLinks([]*Node{f.GetLeader(DrawElement(f.Random, f.Layout.ListGroups(layout.Inventory)...).ID)}, f.Nodes, f.DrawDuration(10*f.GetCommitTime()))
	f.workload.startRound()
}

func (f *fault) degradeNetwork() {
	n := &f.Network
	n.lossPercent, n.duplicatePercent, n.longDelayPercent = DrawElement(f.Random, 0, 5, 30), DrawElement(f.Random, 0, 30), DrawElement(f.Random, 0, 10, 40)
	n.degradedUntil = f.Now + 2*f.duration
	f.Tracef("loss %d%%, duplicates %d%%, long delays %d%% for %v", n.lossPercent, n.duplicatePercent, n.longDelayPercent, 2*f.duration)
}

func (f *fault) pauseNodes() {
	for _, n := range f.drawTargets() {
		n.BlockActors(f.duration)
	}
}

func (f *fault) delayActor() {
	port := DrawElement(f.Random, message.ReplicationPort, message.GetGroupPort(f.group), message.GetGroupPort(f.group), message.GatewayPort)
	for _, n := range f.drawTargets() {
		n.BlockActors(f.duration, port)
	}
}

// readFromDeposedLeader isolates a leader whose Raft host is paused, and reads there after writes at its successor.
func (f *fault) readFromDeposedLeader() {
	const failoverTime = 300 * time.Millisecond
	leader, duration := f.members[:1], failoverTime+f.DrawDuration(failoverTime)+10*f.GetCommitTime()
	leader[0].BlockActors(duration, message.ReplicationPort)
	f.SplitNetwork(leader, f.Nodes, duration)
	f.RunFor(failoverTime)
	f.workload.startRound()
	f.RunFor(duration - failoverTime - time.Millisecond)
	f.workload.readRecentWrites(leader[0])
}

func (f *fault) stallDisks() {
	f.degradeStores()
	for _, n := range f.drawTargets() {
		if f.DrawChance(60) {
			n.BlockActors(f.duration, message.LogPort)
		} else {
			n.FillDisk(f.duration)
		}
	}
}

func (f *fault) drainNode() {
	n := f.members[0]
	f.Tracef("drain %v", n)
	n.PostEvent(message.ReplicationPort, replication.Drain{})
	f.RunFor(f.DrawDuration(3 * f.GetCommitTime()))
	f.stopNodes(f.members[:1], false)
}

// throttleNodes stops some members for most of every 100 ms, which makes the others replace them without a timeout.
func (f *fault) throttleNodes() {
	const period = 100 * time.Millisecond
	targets := f.drawTargets()
	for delay := time.Duration(0); delay < 2*f.duration; delay += period {
		f.scheduleRepair(delay, func() {
			for _, n := range targets {
				n.BlockActors(period * 4 / 5)
			}
		})
	}
	f.RunFor(f.duration)
	f.workload.startRound()
}

func (f *fault) holdDecisions() {
	n := f.GetLeader(DrawElement(f.Random, f.Layout.ListGroups(layout.Order)...).ID)
	failpoint := coordinator.DecisionFailpoint{Decisions: f.DrawChance(40), Delivery: f.DrawChance(70)}
	f.Tracef("hold %+v on %v for %v", failpoint, n, f.duration)
	n.SetDecisionFailpoint(failpoint)
	f.scheduleRepair(f.duration, func() { n.SetDecisionFailpoint(coordinator.DecisionFailpoint{}) })
	if f.DrawChance(50) {
		f.workload.startRound()
		f.RunFor(f.DrawDuration(3 * f.GetCommitTime()))
		f.stopNodes([]*Node{n}, false)
	}
}

func (f *fault) advanceClock() {
	n := f.drawTargets()[0]
	n.AdvanceClock(f.DrawDuration(10 * time.Second))
	f.Tracef("advance the clock of %v", n)
}

func (f *fault) reportFalsePeerDown() {
	for _, n := range f.members[1+f.Random.IntN(3):] {
		n.PostEvent(message.ReplicationPort, message.PeerDown{Node: f.members[0].ID})
	}
}

// eraseCommitHolder commits on exactly three replicas, damages one or two of them and cuts off the rest, so that the
// replicas without the commit have a majority.
func (f *fault) eraseCommitHolder() {
	holders, others := f.members[:QuorumSize], f.members[QuorumSize:]
	for _, n := range holders {
		n.Disk.TakeBackup()
	}
	f.SplitNetwork(holders, others, Forever)
	f.workload.startRound()
	f.RunFor(f.DrawDuration(3 * f.GetCommitTime()))
	f.Random.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	damagedCount := DrawElement(f.Random, 1, 1, 2)
	f.SplitNetwork(holders, others, 0)
	f.SplitNetwork(holders[damagedCount:], slices.Concat(holders[:damagedCount], others), 400*time.Millisecond+f.duration)
	f.duration /= 10
	for _, n := range holders[:damagedCount] {
		f.damageNode(n)
	}
}

// eraseSenderAfterReply damages replicas whose acknowledgements or votes are still in transit.
func (f *fault) eraseSenderAfterReply() {
	count := DrawElement(f.Random, 1, 2)
	damagedNodes := f.members[layout.ReplicaCount-count:]
	for _, n := range damagedNodes {
		n.Disk.TakeBackup()
	}
	if f.DrawChance(50) {
		f.stopNodes(f.members[:1], false)
		f.RunFor(f.DrawDuration(f.GetCommitTime()))
	} else {
		f.SplitNetwork(f.members[:1], f.members[1:QuorumSize], f.DrawDuration(f.duration))
	}
	f.delayLinks(damagedNodes, f.members, f.duration)
	f.workload.startRound()
	f.RunFor(f.DrawDuration(2 * f.GetCommitTime()))
	f.delayLinks(damagedNodes, f.members, 0)
	f.duration /= 10
	for _, n := range damagedNodes {
		f.damageNode(n)
	}
}

// eraseCandidate interrupts an election: it holds back one step of its messages, and damages two members meanwhile.
func (f *fault) eraseCandidate() {
	for _, n := range f.members {
		n.Disk.TakeBackup()
	}
	f.reportFalsePeerDown()
	f.RunFor(f.DrawDuration(f.GetCommitTime()))
	f.delayLinks(f.members, f.members, DrawElement(f.Random, f.duration, f.DrawDuration(maxDelayAfterRestart)))
	f.RunFor(f.DrawDuration(f.LinkDelay + 2*f.SyncDelay))
	f.delayLinks(f.members, f.members, 0)
	f.duration /= 50
	for _, n := range f.members[layout.ReplicaCount-maxDamagedCount:] {
		f.damageNode(n)
	}
}
