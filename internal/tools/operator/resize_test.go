package operator

import (
	"fmt"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestResizeNeedsEachTargetNodeWithSpaceForItsShare(t *testing.T) {
	c, statuses := &Client{Config: new(config.Config)}, map[layout.NodeID]*control.Status{}
	for id := range layout.NodeID(2 * layout.ReplicaCount) {
		c.Config.Nodes = append(c.Config.Nodes, config.Node{Name: fmt.Sprint("n", id)})
		statuses[id] = &control.Status{Disk: &control.DiskSpace{FreeBytes: 1536 << 20}}
	}
	plan := &ResizePlan{Steps: []ResizeStep{{SourceBytes: 1 << 30, step: layout.Step{Targets: []*layout.Group{
		{EndSlot: layout.SlotCount / 2, Members: [layout.ReplicaCount]layout.NodeID{0, 1, 2, 3, 4}},
		{FirstSlot: layout.SlotCount / 2, EndSlot: layout.SlotCount, Members: [layout.ReplicaCount]layout.NodeID{5, 6, 7, 8, 9}},
	}}}}}
	if err := c.checkTargetNodes(plan, statuses); err != nil {
		t.Fatal(err)
	}
	statuses[3], statuses[7].Disk.FreeBytes = nil, 1535<<20
	for _, expected := range []string{"node n3 would host a new group", "node n7 has 1535 MiB of free disk space, but its new groups need 1536 MiB"} {
		if err := c.checkTargetNodes(plan, statuses); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}
