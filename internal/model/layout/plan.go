package layout

import (
	"errors"
	"fmt"
	"slices"
)

// PlanGroups adds the PlannedGroup values that turn the active groups into desired, of which it takes the kinds, slots, members
// and ranks. A group that desired has unchanged stays. The steps are as small as the common slot boundaries allow.
func (t *Topology) PlanGroups(desired []Group) error {
	if t.IsResizing() {
		return errors.New("a resize is in progress")
	}
	desired = slices.Clone(desired)
	for i := range desired {
		desired[i].ID, desired[i].State = GroupID(i), ActiveGroup
	}
	if err := validateGroups(desired); err != nil {
		return err
	}
	current, next := New(t.listGroups(), 0), New(desired, 0)
	stepNumber := current.StepCount
	// Inventory goes first, because each order group that a later step adds opens a stream to it.
	for _, kind := range []Kind{Inventory, Payment, Order} {
		sources, targets := current.ListGroups(kind), next.ListGroups(kind)
		for len(targets) > 0 {
			sourceCount, targetCount := countUntilCommonBoundary(sources, targets)
			if sourceCount > 1 || targetCount > 1 || sources[0].GetReplicaSet() != targets[0].GetReplicaSet() {
				stepNumber++
				for _, target := range targets[:targetCount] {
					t.addPlannedGroup(*target, stepNumber)
				}
			}
			sources, targets = sources[sourceCount:], targets[targetCount:]
		}
	}
	return t.Validate()
}

// countUntilCommonBoundary takes two lists that cover the same slots.
func countUntilCommonBoundary(a, b []*Group) (aCount, bCount int) {
	for aCount, bCount = 1, 1; a[aCount-1].EndSlot != b[bCount-1].EndSlot; {
		if a[aCount-1].EndSlot < b[bCount-1].EndSlot {
			aCount++
		} else {
			bCount++
		}
	}
	return aCount, bCount
}

// addPlannedGroup continues the numbers in the names of g's kind, since a name is also that of the group's directory.
func (t *Topology) addPlannedGroup(g Group, stepNumber uint32) {
	g.ID, g.State, g.Step, g.Cutover = GroupID(len(t.Groups)), PlannedGroup, stepNumber, Cutover{}
	for number := 0; ; number++ {
		g.Name = fmt.Sprintf("%v-%d", g.Kind, number)
		if !slices.ContainsFunc(t.Groups, func(other PlacedGroup) bool { return other.Name == g.Name }) {
			break
		}
	}
	t.Groups = append(t.Groups, PlacedGroup{Group: g})
}

// IsResizing reports whether a group has yet to become active.
func (t *Topology) IsResizing() bool {
	return slices.ContainsFunc(t.Groups, func(g PlacedGroup) bool { return g.State < ActiveGroup })
}
