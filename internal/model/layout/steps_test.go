package layout

import (
	"fmt"
	"slices"
	"testing"
)

// planOrderGroups plans order groups that end at endSlots, on the set of the first one.
func planOrderGroups(t *testing.T, topology *Topology, endSlots ...Slot) {
	t.Helper()
	var desired []Group
	for i, end := range endSlots {
		desired = append(desired, Group{Members: topology.Groups[0].Members, EndSlot: end})
		if i > 0 {
			desired[i].FirstSlot = endSlots[i-1]
		}
	}
	if err := topology.PlanGroups(desired); err != nil {
		t.Fatal(err)
	}
}

// finishSteps gives step n the term offset 10n.
func finishSteps(topology *Topology) *Layout {
	for i := range topology.Groups {
		topology.Groups[i].State = max(topology.Groups[i].State, ImportingGroup)
	}
	l := topology.GetLayout(New(nil, 0))
	for l.FindStep(l.StepCount+1).Targets != nil {
		l = l.FinishStep(Cutover{ID: 7, TermOffset: 10 * uint64(l.StepCount+1)})
	}
	for i := range topology.Groups {
		topology.Groups[i].Group = l.Groups[i]
	}
	return l
}

func listGroupIDs(groups []*Group) (ids []GroupID) {
	for _, group := range groups {
		ids = append(ids, group.ID)
	}
	return ids
}

func TestPlanDividesAtCommonBoundariesAndKeepsUnchangedGroups(t *testing.T) {
	topology := newTestTopology()
	planOrderGroups(t, topology, 100, 200, 300, 400, SlotCount)
	if err := topology.PlanGroups(nil); err == nil {
		t.Error("a second plan was accepted during a resize")
	}
	finishSteps(topology)
	planOrderGroups(t, topology, 150, 200, 300, SlotCount)
	steps, final := topology.GetLayout(New(nil, 0)).ListRemainingSteps()
	var actual []string
	for _, step := range steps {
		actual = append(actual, fmt.Sprint(step.Number, listGroupIDs(step.Sources), listGroupIDs(step.Targets)))
	}
	if expected := []string{"2 [1 2] [6 7]", "3 [4 5] [8]"}; !slices.Equal(actual, expected) {
		t.Errorf("the steps are %q, expected %q", actual, expected)
	}
	if actual, expected := listGroupIDs(final.ListGroups(Order)), []GroupID{6, 7, 3, 8}; !slices.Equal(actual, expected) {
		t.Errorf("the final groups are %v, expected %v", actual, expected)
	}
}

func TestFindCoordinatorFollowsTermOffsets(t *testing.T) {
	topology := newTestTopology()
	planOrderGroups(t, topology, 100, SlotCount)
	finishSteps(topology)
	planOrderGroups(t, topology, SlotCount)
	l := finishSteps(topology)
	for term, expected := range map[uint64]GroupID{1: 0, 10: 0, 11: 2, 20: 2, 21: 3} {
		if actual := l.FindCoordinator(100, term); actual != expected {
			t.Errorf("the coordinator of term %d is %d, expected %d", term, actual, expected)
		}
	}
	if decoded, err := l.DecodeGroups(l.AppendGroups(nil)); err != nil || !slices.Equal(decoded.Groups, l.Groups) {
		t.Errorf("decoded %+v with the error %v, expected %+v", decoded, err, l.Groups)
	}
}

func TestMergeRevertsNoCutover(t *testing.T) {
	finished := newTestTopology()
	planOrderGroups(t, finished, 100, SlotCount)
	laterEpoch := finished.Clone()
	laterEpoch.Epoch = 9
	expected := finishSteps(finished)
	for _, merged := range []*Topology{finished.Merge(laterEpoch), laterEpoch.Merge(finished)} {
		if actual := merged.GetLayout(expected); merged.Epoch != 9 || !slices.Equal(actual.Groups, expected.Groups) {
			t.Errorf("the merge has the epoch %d and the groups %+v, expected 9 and %+v", merged.Epoch, actual.Groups, expected.Groups)
		}
	}
}
