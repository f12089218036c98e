package layout

import (
	"slices"
	"testing"
)

// newTestLayout has an order group, 1, whose slots span two payment groups.
func newTestLayout(lastMembers [ReplicaCount]NodeID) *Layout {
	orderMembers, paymentMembers := [ReplicaCount]NodeID{0, 1, 2, 3, 4}, [ReplicaCount]NodeID{5, 6, 7, 8, 9}
	return New([]Group{
		{ID: 0, Kind: Order, Members: orderMembers, FirstSlot: 0, EndSlot: 100},
		{ID: 1, Kind: Order, Members: orderMembers, FirstSlot: 100, EndSlot: 200},
		{ID: 2, Kind: Order, Members: orderMembers, FirstSlot: 200, EndSlot: SlotCount},
		{ID: 3, Kind: Inventory, Members: orderMembers, FirstSlot: 0, EndSlot: SlotCount},
		{ID: 4, Kind: Payment, Members: paymentMembers, FirstSlot: 0, EndSlot: 150},
		{ID: 5, Kind: Payment, Members: paymentMembers, FirstSlot: 150, EndSlot: 200},
		{ID: 6, Kind: Payment, Members: lastMembers, FirstSlot: 200, EndSlot: SlotCount},
	}, 0)
}

// Stored rows, order IDs and clients all depend on this hash. 0xCBF43926 is the check value of CRC-32 (IEEE).
func TestHashSlotIsCRC32(t *testing.T) {
	if actual, expected := HashSlot([]byte("123456789")), Slot(0xCBF43926%16384); actual != expected {
		t.Errorf("expected slot %d, got %d", expected, actual)
	}
}

func TestFindGroupAtRangeBoundaries(t *testing.T) {
	l := newTestLayout([ReplicaCount]NodeID{5, 6, 7, 8, 9})
	for slot, expected := range map[Slot][3]GroupID{
		0: {0, 3, 4}, 99: {0, 3, 4}, 100: {1, 3, 4}, 150: {1, 3, 5}, 199: {1, 3, 5}, 200: {2, 3, 6}, SlotCount - 1: {2, 3, 6},
	} {
		if actual := [3]GroupID{l.FindGroup(Order, slot), l.FindGroup(Inventory, slot), l.FindGroup(Payment, slot)}; actual != expected {
			t.Errorf("slot %d: expected groups %v, got %v", slot, expected, actual)
		}
	}
}

func TestParticipantsAreOverlappingPaymentGroupsAndAllInventory(t *testing.T) {
	l := newTestLayout([ReplicaCount]NodeID{5, 6, 7, 8, 9})
	for group, expected := range map[GroupID][]GroupID{0: {4, 3}, 1: {4, 5, 3}, 2: {6, 3}} {
		if actual := l.ListParticipants(group); !slices.Equal(actual, expected) {
			t.Errorf("order group %d: expected participants %v, got %v", group, expected, actual)
		}
	}
}

func TestStorageNodeIsCountedOnceForAllItsGroups(t *testing.T) {
	for expected, members := range map[int][ReplicaCount]NodeID{10: {9, 8, 7, 6, 5}, 15: {10, 11, 12, 13, 14}} {
		if actual := newTestLayout(members).CountStorageNodes(); actual != expected {
			t.Errorf("7 groups are on %d nodes, expected %d", actual, expected)
		}
	}
}
