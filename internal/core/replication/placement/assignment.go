package placement

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// Leading all of a set's groups adds leaderCost times the work of a follower.
	leaderCost = 3
	// inventoryWeight is the work of leading all stock, relative to that of leading all orders.
	inventoryWeight = 0.2
	// sharingCost keeps an inventory leader, for which every checkout waits, away from the queues of an order leader.
	sharingCost = 0.5
	// A move must lower the load of the busier member to maxMoveRatio, so the reverse move never follows.
	maxMoveRatio = 0.92
)

// assignment is a set's groups with their leaders, and the load that each member has from them.
type assignment struct {
	members [layout.ReplicaCount]memberLoad
	groups  []groupLoad
}

type memberLoad struct {
	condition                   liveness.Condition
	rank, utilization, slowness int
	canTakeGroups               bool
	// isIdle means that it leads nothing and has room. isSettled means that its utilization has no recent change of leaders in it.
	isIdle, isSettled bool
	// weight is the sum of that of its groups.
	weight                     float64
	groupCount, inventoryCount int
}

type groupLoad struct {
	// weight is the group's share of the set's leader work.
	weight      float64
	isInventory bool
	// leader is NoMember if the group needs a new one.
	leader int
}

func (m memberLoad) withGroup(group *groupLoad, sign int) memberLoad {
	m.weight, m.groupCount = m.weight+float64(sign)*group.weight, m.groupCount+sign
	if group.isInventory {
		m.inventoryCount += sign
	}
	return m
}

// isSharing reports whether the member leads both an inventory and an order group.
func (m memberLoad) isSharing() bool { return m.inventoryCount > 0 && m.inventoryCount < m.groupCount }

func (m memberLoad) isVerySlow() bool { return m.slowness > minSlowness }

// getLoad returns the member's expected utilization, relative to that of the fastest follower.
func (m memberLoad) getLoad() float64 {
	work := 1 + leaderCost*m.weight
	if m.isSharing() {
		work += sharingCost
	}
	return work * float64(100+m.slowness) / 100
}

func (a *assignment) load(view *View, reports *[layout.ReplicaCount]Report) {
	minStealPercent := maxSlowness
	for member, m := range view.Members {
		if m.Condition <= liveness.Demoted && reports[member].stealPercent > 0 {
			minStealPercent = min(minStealPercent, reports[member].stealPercent)
		}
	}
	for member, m := range view.Members {
		r := &reports[member]
		a.members[member] = memberLoad{
			condition: m.Condition, rank: m.Rank, utilization: r.utilization, slowness: r.getSlowness(minStealPercent),
			canTakeGroups: m.Condition <= liveness.Demoted && !r.isExcluded,
		}
	}
	totalWeight := 0.0
	for _, group := range view.Groups {
		totalWeight += getWeight(group.Group)
	}
	a.groups = a.groups[:0]
	for i, group := range view.Groups {
		a.groups = append(a.groups, groupLoad{getWeight(group.Group) / totalWeight, group.Kind == layout.Inventory, NoMember})
		if group.Leader != NoMember && view.Members[group.Leader].Condition < liveness.Degraded {
			a.moveGroup(i, group.Leader)
		}
	}
}

// getWeight assumes that keys are spread evenly over the slots.
func getWeight(group *layout.Group) float64 {
	if group.State != layout.ActiveGroup { // It serves no checkouts.
		return 1
	}
	slotCount := float64(max(group.EndSlot-group.FirstSlot, 1))
	if group.Kind == layout.Inventory {
		return inventoryWeight * slotCount
	}
	return slotCount
}

func (a *assignment) moveGroup(index, member int) {
	group := &a.groups[index]
	if group.leader != NoMember {
		a.members[group.leader] = a.members[group.leader].withGroup(group, -1)
	}
	group.leader, a.members[member] = member, a.members[member].withGroup(group, +1)
}

// getMedianUtilization describes the members that could take groups from excluded. It is 100 unless they have measured it.
func (a *assignment) getMedianUtilization(excluded int) int {
	percents := make([]int, 0, layout.ReplicaCount)
	for member, m := range a.members {
		if member != excluded && m.canTakeGroups && m.utilization > 0 {
			percents = append(percents, m.utilization)
		}
	}
	if len(percents) == 0 {
		return 100
	}
	slices.Sort(percents)
	return percents[len(percents)/2]
}

// getMaxUtilization returns that of the busiest leader.
func (a *assignment) getMaxUtilization() (percent int) {
	for _, m := range a.members {
		if m.groupCount > 0 {
			percent = max(percent, m.utilization)
		}
	}
	return percent
}

// planPacked appends each group's target. A loaded leader keeps its groups unless it is both busy and very slow, because
// a successor starts with cold memory, and takes seconds to reach its capacity. Otherwise speed and rank decide.
func (a *assignment) planPacked(targets []int, means *[layout.ReplicaCount]meanUtilization) []int {
	target := NoMember
	for member, m := range a.members {
		isLoaded := m.utilization >= comparedPercent || m.utilization > 0 && means[member].percent >= comparedPercent
		if m.groupCount == len(a.groups) && isLoaded && (m.utilization < busyPercent || !m.isVerySlow()) {
			target = member
		}
	}
	for range a.groups {
		targets = append(targets, target)
	}
	return targets
}

// planSpread appends each group's target. It places the groups without a leader, and then moves as few as it can.
func (a *assignment) planSpread(targets []int) []int {
	planned := *a
	planned.groups = slices.Clone(a.groups)
	for _, isInventory := range [...]bool{true, false} {
		for i, group := range planned.groups {
			if group.leader != NoMember || group.isInventory != isInventory {
				continue
			}
			if member, _ := planned.selectMember(&group); member != NoMember {
				planned.moveGroup(i, member)
			}
		}
	}
	for planned.makeBestMove() {
	}
	for _, group := range planned.groups {
		targets = append(targets, group.leader)
	}
	return targets
}

func (a *assignment) markReceivers(means *[layout.ReplicaCount]meanUtilization) {
	for member := range a.members {
		m := &a.members[member]
		m.isIdle = m.groupCount == 0 && m.utilization < busyPercent // A member that has just caught up is busy for a while.
		m.isSettled = means[member].duration >= settlingTime/2
	}
}

// isWorthTransfer requires a measured imbalance for a move between two leaders. It would lengthen a failover's backlog,
// and with a zone down, every commit waits for the busiest member. Every checkout waits for an inventory leader, so a
// busy one needs no margin. A member's only group leaves it on the terms of planPacked.
func isWorthTransfer(source, target *memberLoad) bool {
	isBusy := source.utilization >= busyPercent
	if source.groupCount == 1 && (!isBusy || !source.isVerySlow()) {
		return false
	}
	hasMargin := target.utilization <= source.utilization-minHeadroomPercent
	isImbalanced := hasMargin && (source.utilization >= busyPercent+minHeadroomPercent || isBusy && source.isVerySlow()) ||
		isBusy && source.isSharing() && target.utilization <= source.utilization
	return target.isIdle || isImbalanced && (target.isSettled && source.isSettled || target.groupCount == 0)
}

// selectMember returns the member that would have the lowest load with group, and that load.
func (a *assignment) selectMember(group *groupLoad) (selected int, selectedLoad float64) {
	const tolerance = 1e-6
	selected = NoMember
	for member, m := range a.members {
		if member == group.leader || !m.canTakeGroups || group.leader != NoMember && !isWorthTransfer(&a.members[group.leader], &m) {
			continue
		}
		load := m.withGroup(group, +1).getLoad()
		if selected == NoMember || load < selectedLoad-tolerance || load < selectedLoad+tolerance && m.rank < a.members[selected].rank {
			selected, selectedLoad = member, load
		}
	}
	return selected, selectedLoad
}

// makeBestMove relieves the busiest member that it can, and reports whether there was one. An inventory group moves
// last, because its transfer delays every checkout.
func (a *assignment) makeBestMove() bool {
	movedIndex, target, relievedLoad := -1, NoMember, 0.0
	for _, isInventory := range [...]bool{false, true} {
		for i, group := range a.groups {
			if group.leader == NoMember || group.isInventory != isInventory {
				continue
			}
			source := a.members[group.leader]
			member, load := a.selectMember(&group)
			if member != NoMember && source.getLoad() > relievedLoad && max(load, source.withGroup(&group, -1).getLoad()) <= maxMoveRatio*source.getLoad() {
				movedIndex, target, relievedLoad = i, member, source.getLoad()
			}
		}
	}
	if movedIndex >= 0 {
		a.moveGroup(movedIndex, target)
	}
	return movedIndex >= 0
}
