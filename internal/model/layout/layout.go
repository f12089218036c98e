// Package layout maps customers and SKUs to replica groups, and groups to nodes.
package layout

import (
	"cmp"
	"slices"
	"sort"
)

const (
	// SlotCount is the number of hash slots. It is part of the disk format and of every order ID.
	SlotCount = 16384
	// ReplicaCount is the number of replicas in each group.
	ReplicaCount = 5
)

// NodeID is a node's index in the cluster file. A member keeps it when another machine replaces its own.
type NodeID uint16

// GroupID is a group's index in the cluster file. A resize continues the numbers, and never repeats one.
type GroupID uint16

// Slot is a hash partition of customer IDs or SKUs.
type Slot uint16

// Kind says which rows a group stores.
type Kind uint8

// Order and Inventory groups form the order database; Payment groups form the payment database.
const (
	Order Kind = iota
	Inventory
	Payment
	// Metadata owns no slots, and has the Topology.
	Metadata
	kindCount
)

var kindNames = [kindCount]string{"order", "inventory", "payment", "metadata"}

func (k Kind) String() string { return kindNames[k] }

// Group is one Raft group. While it is active, it owns the slots [FirstSlot, EndSlot) of its kind.
type Group struct {
	ID    GroupID    `json:"id"`
	Name  string     `json:"name"`
	Kind  Kind       `json:"kind"`
	State GroupState `json:"state"`
	// Members is in the order of the Raft IDs.
	Members [ReplicaCount]NodeID `json:"members"`
	// LeaderRanks orders Members by preference for leadership; see GetRank.
	LeaderRanks [ReplicaCount]uint8 `json:"leader_ranks"`
	FirstSlot   Slot                `json:"first_slot"`
	EndSlot     Slot                `json:"end_slot"`
	// Step is the number of the Step whose target it is, or 0 for a group of the cluster file.
	Step    uint32  `json:"step,omitzero"`
	Cutover Cutover `json:"cutover,omitzero"`
}

// Layout is the immutable placement of a cluster.
type Layout struct {
	// Groups is indexed by GroupID, and has those of every state.
	Groups []Group
	// StepCount is the number of steps that have finished or were cancelled.
	StepCount uint32
	// Metadata is not among Groups, so nothing that serves or copies rows can come to depend on it.
	Metadata *Group
	// HashSeed keys the on-disk indexes, so that a client cannot choose colliding names.
	HashSeed         uint64
	active           []*Group
	byKind           [kindCount][]*Group
	storageNodeCount int
}

// New indexes groups. The active groups of each kind must cover all slots, and Groups[i].ID must be i.
func New(groups []Group, hashSeed uint64) *Layout {
	l := &Layout{Groups: groups, HashSeed: hashSeed}
	members := map[NodeID]bool{}
	for i := range groups {
		g := &groups[i]
		if g.Kind == Order && l.Metadata == nil {
			l.Metadata = newMetadataGroup(g)
		}
		if g.State >= ActiveGroup {
			l.StepCount = max(l.StepCount, g.Step)
		}
		if g.State != ActiveGroup {
			continue
		}
		l.active, l.byKind[g.Kind] = append(l.active, g), append(l.byKind[g.Kind], g)
		for _, member := range g.Members {
			members[member] = true
		}
	}
	for _, sameKind := range l.byKind {
		slices.SortStableFunc(sameKind, func(a, b *Group) int { return cmp.Compare(a.FirstSlot, b.FirstSlot) })
	}
	l.storageNodeCount = len(members)
	return l
}

// ListActiveGroups returns the active groups of all kinds, by ID. The caller must not modify the result.
func (l *Layout) ListActiveGroups() []*Group { return l.active }

// CountStorageNodes returns the number of nodes that host an active group.
func (l *Layout) CountStorageNodes() int { return l.storageNodeCount }

// IsScaledOut reports whether a database has more than one replica set.
func (l *Layout) IsScaledOut() bool { return l.CountStorageNodes() > 2*ReplicaCount }

// ListGroups returns the active groups of one kind in slot order. The caller must not modify the result.
func (l *Layout) ListGroups(kind Kind) []*Group { return l.byKind[kind] }

// FindGroup returns the group of a kind that owns slot.
func (l *Layout) FindGroup(kind Kind, slot Slot) GroupID {
	groups := l.byKind[kind]
	// The ranges are usually equal. A search mispredicts half of its branches.
	if g := groups[int(slot)%SlotCount*len(groups)/SlotCount]; g.FirstSlot <= slot && slot < g.EndSlot {
		return g.ID
	}
	return groups[sort.Search(len(groups)-1, func(i int) bool { return slot < groups[i].EndSlot })].ID
}

// ListParticipants returns every group that transactions coordinated by an order group can use.
func (l *Layout) ListParticipants(orderGroup GroupID) []GroupID {
	coordinator := &l.Groups[orderGroup]
	var participants []GroupID
	for _, group := range l.byKind[Payment] {
		if group.SharesSlots(coordinator) {
			participants = append(participants, group.ID)
		}
	}
	for _, group := range l.byKind[Inventory] {
		participants = append(participants, group.ID)
	}
	return participants
}

// ListPeers returns the participants of an order group, or the coordinators of a participant.
func (l *Layout) ListPeers(id GroupID) []GroupID {
	group := &l.Groups[id]
	if group.Kind == Order {
		return l.ListParticipants(id)
	}
	var coordinators []GroupID
	for _, coordinator := range l.byKind[Order] {
		if group.Kind == Inventory || group.SharesSlots(coordinator) {
			coordinators = append(coordinators, coordinator.ID)
		}
	}
	return coordinators
}

// SharesSlots reports whether the ranges of g and other overlap.
func (g *Group) SharesSlots(other *Group) bool {
	return g.FirstSlot < other.EndSlot && other.FirstSlot < g.EndSlot
}

// ListHostedGroups returns the groups that have a replica on node.
func (l *Layout) ListHostedGroups(node NodeID) []*Group {
	var hosted []*Group
	for i := range l.Groups {
		if l.Groups[i].State.HasReplicas() && l.Groups[i].FindMember(node) >= 0 {
			hosted = append(hosted, &l.Groups[i])
		}
	}
	return hosted
}

// FindMember returns the index of node in Members, or -1.
func (g *Group) FindMember(node NodeID) int {
	for i, member := range g.Members {
		if member == node {
			return i
		}
	}
	return -1
}

// GetReplicaSet returns Members in ascending order.
func (g *Group) GetReplicaSet() [ReplicaCount]NodeID {
	members := g.Members
	slices.Sort(members[:])
	return members
}
