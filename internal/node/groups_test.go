package node

import (
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestOnlyTargetNodeWithoutSpaceCancelsResize(t *testing.T) {
	l := layout.New([]layout.Group{
		{EndSlot: layout.SlotCount, Members: [layout.ReplicaCount]layout.NodeID{0, 1, 2, 3, 4}},
		{ID: 1, EndSlot: layout.SlotCount, Members: [layout.ReplicaCount]layout.NodeID{5, 6, 7, 8, 9}, State: layout.ImportingGroup, Step: 1},
	}, 0)
	for _, test := range []struct {
		node      layout.NodeID
		freeBytes uint64
		expected  bool
	}{{5, control.MinResizeFreeBytes, false}, {0, 0, false}, {5, control.MinResizeFreeBytes - 1, true}} {
		call, isNeeded := buildResizeCancellation(l, config.Node{ID: test.node, Name: "full"}, test.freeBytes)
		if isNeeded != test.expected || isNeeded && (call.Group != 0 || !strings.Contains(string(call.Request), "node full had only 255 MiB")) {
			t.Errorf("%+v has isNeeded %t and the call %+v", test, isNeeded, call)
		}
	}
}

func TestSpareReportsItsDiskSpace(t *testing.T) {
	n := &node{self: config.Node{Role: config.RoleOrder}, layout: layout.New(nil, 0)}
	if n.DataDirectory = t.TempDir(); n.readDiskSpace() == nil {
		t.Error("a spare reports no disk space, so resize cannot check it")
	}
}

// A node with an empty disk runs its groups of the cluster file until it has the topology.
func TestOnlyUndeletedGroupsForbidBindingToAnotherMember(t *testing.T) {
	running := []*layout.Group{{ID: 0}, {ID: 1}}
	for state, expected := range map[layout.GroupState]bool{layout.ActiveGroup: true, layout.RetiredGroup: true, layout.DeletedGroup: false} {
		next := &layout.Layout{Groups: []layout.Group{{State: layout.DeletedGroup}, {ID: 1, State: state}}}
		if actual := hasRemainingGroup(running, next); actual != expected {
			t.Errorf("with a %v group the result is %t, expected %t", state, actual, expected)
		}
	}
}
