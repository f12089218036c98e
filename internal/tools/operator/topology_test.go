package operator

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestCommandIgnoresGroupsOfLaterDisk(t *testing.T) {
	copied := &layout.Topology{Epoch: 2, Groups: []layout.PlacedGroup{{}}}
	later := &layout.Topology{Epoch: 9, Groups: []layout.PlacedGroup{{Group: layout.Group{State: layout.DeletedGroup}}, {Group: layout.Group{ID: 1, Step: 1}}}}
	for isClusterUp, expected := range map[bool]*layout.Topology{true: copied, false: later} {
		answers := []topologyAnswer{{topology: later}, {topology: copied, isCorroborated: isClusterUp}, {}}
		if actual := mergeAnswers(new(layout.Topology), answers); !actual.HasSameGroups(expected) {
			t.Errorf("with isClusterUp %t, the groups are %+v, expected %+v", isClusterUp, actual.Groups, expected.Groups)
		}
	}
}
