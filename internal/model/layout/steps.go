package layout

import (
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

// A group's kind, slots and members never change. A resize is a sequence of steps, each of which replaces adjacent groups of
// one kind by new ones with the same slots. The steps finish in order, so their count identifies the active groups.

// Step is the replacement of Sources by Targets. Both are in slot order.
type Step struct {
	Number           uint32
	Sources, Targets []*Group
}

// Cutover is the result of a Step. It is zero in the groups of the cluster file, and in those whose step has not ended.
type Cutover struct {
	// ID is random, or 0 if the step was cancelled. A source and a target have the step's final rows only if they have logged it.
	ID uint64 `json:"id"`
	// CancelCause is set in the targets of the step at which a resize was cancelled.
	CancelCause string `json:"cancel_cause,omitzero"`
	// TermOffset is at least the term of every attempt of an order group's sources, and below that of each of its own.
	TermOffset uint64 `json:"term_offset,omitzero"`
}

// HasServed reports whether g is or was active.
func (g *Group) HasServed() bool { return g.Step == 0 || g.Cutover.ID != 0 }

// ContainsSlot reports whether slot is in the range of g.
func (g *Group) ContainsSlot(slot Slot) bool { return g.FirstSlot <= slot && slot < g.EndSlot }

// findLastOwner returns the latest group of kind that has served slot and satisfies condition, or nil.
func (l *Layout) findLastOwner(kind Kind, slot Slot, condition func(*Group) bool) *Group {
	for i := len(l.Groups) - 1; i >= 0; i-- {
		if g := &l.Groups[i]; g.Kind == kind && g.ContainsSlot(slot) && g.HasServed() && condition(g) {
			return g
		}
	}
	return nil
}

// FindCoordinator returns the order group that has made the attempts of a slot in term. Later steps do not change the result.
func (l *Layout) FindCoordinator(slot Slot, term uint64) GroupID {
	hasTerm := func(g *Group) bool { return g.Step == 0 || g.Cutover.TermOffset < term }
	if id := l.FindGroup(Order, slot); hasTerm(&l.Groups[id]) {
		return id
	}
	return l.findLastOwner(Order, slot, hasTerm).ID
}

// FindStep returns the step with number, which is at most StepCount+1. It has no Targets unless they import or have served.
func (l *Layout) FindStep(number uint32) Step {
	step := Step{Number: number}
	for i := range l.Groups {
		if g := &l.Groups[i]; g.Step == number && number > 0 && (g.State == ImportingGroup || g.HasServed()) {
			step.Targets = append(step.Targets, g)
		}
	}
	if len(step.Targets) == 0 {
		return step
	}
	for slot := step.Targets[0].FirstSlot; slot < step.Targets[len(step.Targets)-1].EndSlot; {
		source := l.findLastOwner(step.Targets[0].Kind, slot, func(g *Group) bool { return g.Step < number })
		step.Sources, slot = append(step.Sources, source), source.EndSlot
	}
	return step
}

// ListSuccessors returns, in slot order, the groups that have taken over the slots of the group id. It is empty until that is retired.
func (l *Layout) ListSuccessors(id GroupID) (successors []*Group) {
	for i := int(id) + 1; i < len(l.Groups); i++ {
		g := &l.Groups[i]
		if g.Kind == l.Groups[id].Kind && g.HasServed() && g.SharesSlots(&l.Groups[id]) && (successors == nil || g.Step == successors[0].Step) {
			successors = append(successors, g)
		}
	}
	return successors
}

// FinishStep returns the layout after the step StepCount+1.
func (l *Layout) FinishStep(cutover Cutover) *Layout {
	groups, step := slices.Clone(l.Groups), l.FindStep(l.StepCount+1)
	for _, source := range step.Sources {
		groups[source.ID].State = RetiredGroup
	}
	for _, target := range step.Targets {
		groups[target.ID].State, groups[target.ID].Cutover = ActiveGroup, cutover
	}
	return l.ReplaceGroups(groups)
}

// CancelSteps returns the layout in which all remaining steps have ended without a cutover. Their numbers stay used, so no
// message or log entry of theirs can be taken for one of a later resize.
func (l *Layout) CancelSteps(cause string) *Layout {
	groups := slices.Clone(l.Groups)
	for i := range groups {
		if groups[i].Step == l.StepCount+1 {
			groups[i].Cutover.CancelCause = cause
		}
		if groups[i].State < ActiveGroup {
			groups[i].State = DeletedGroup
		}
	}
	return l.ReplaceGroups(groups)
}

// FindCancelCause returns "" unless the last resize was cancelled.
func (l *Layout) FindCancelCause() string {
	for i := len(l.Groups) - 1; i >= 0 && l.Groups[i].State == DeletedGroup && !l.Groups[i].HasServed(); i-- {
		if cause := l.Groups[i].Cutover.CancelCause; cause != "" {
			return cause
		}
	}
	return ""
}

// GetInitial returns the layout in which the groups of the cluster file are active.
func (l *Layout) GetInitial() *Layout {
	if l.StepCount == 0 {
		return l
	}
	groups := slices.Clone(l.Groups)
	for i := range groups {
		if groups[i].State, groups[i].Cutover = ActiveGroup, (Cutover{}); groups[i].Step > 0 {
			groups[i].State = PlannedGroup
		}
	}
	return l.ReplaceGroups(groups)
}

// ReplaceGroups returns a layout of the same cluster. groups is as for New.
func (l *Layout) ReplaceGroups(groups []Group) *Layout {
	next := New(groups, l.HashSeed)
	next.Metadata = l.Metadata
	return next
}

// AppendGroups appends the encoding of l.Groups, which the logs and checkpoints of groups store.
func (l *Layout) AppendGroups(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(l.Groups)))
	for i := range l.Groups {
		g := &l.Groups[i]
		buffer = append(append(codec.AppendBytes(buffer, []byte(g.Name)), byte(g.Kind), byte(g.State)), g.LeaderRanks[:]...)
		for _, field := range []uint64{uint64(g.FirstSlot), uint64(g.EndSlot), uint64(g.Step), g.Cutover.ID, g.Cutover.TermOffset} {
			buffer = codec.AppendUint(buffer, field)
		}
		buffer = codec.AppendBytes(buffer, []byte(g.Cutover.CancelCause))
		for _, member := range g.Members {
			buffer = codec.AppendUint(buffer, uint64(member))
		}
	}
	return buffer
}

// DecodeGroups returns the layout of the same cluster whose AppendGroups has made encoded.
func (l *Layout) DecodeGroups(encoded []byte) (*Layout, error) {
	reader := codec.NewReader(encoded)
	groups := make([]Group, reader.ReadCount())
	for i := range groups {
		g := &groups[i]
		g.ID, g.Name, g.Kind, g.State = GroupID(i), string(reader.ReadBytes()), Kind(reader.ReadUint8()), GroupState(reader.ReadUint8())
		for member := range g.LeaderRanks {
			g.LeaderRanks[member] = reader.ReadUint8()
		}
		g.FirstSlot, g.EndSlot, g.Step = Slot(reader.ReadUint()), Slot(reader.ReadUint()), uint32(reader.ReadUint())
		g.Cutover = Cutover{ID: reader.ReadUint(), TermOffset: reader.ReadUint(), CancelCause: string(reader.ReadBytes())}
		for member := range g.Members {
			g.Members[member] = NodeID(reader.ReadUint())
		}
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode the groups of a layout: %w", err)
	}
	if err := validateGroups(groups); err != nil {
		return nil, err
	}
	return l.ReplaceGroups(groups), nil
}

// validateGroups checks that each slot of a kind has one active group, unless the kind has no group at all.
func validateGroups(groups []Group) error {
	for i, g := range groups {
		if int(g.ID) != i || g.ID >= MetadataGroupID || g.Kind >= Metadata || g.State < PlannedGroup || g.State > DeletedGroup || g.FirstSlot >= g.EndSlot || g.EndSlot > SlotCount {
			return fmt.Errorf("group %s at index %d has the id %d, the kind %d, the state %d and the slots [%d, %d)", g.Name, i, g.ID, g.Kind, int(g.State), g.FirstSlot, g.EndSlot)
		}
	}
	for kind, active := range New(groups, 0).byKind {
		end := Slot(0)
		for _, g := range active {
			if g.FirstSlot != end {
				return fmt.Errorf("the active group %s starts at slot %d, expected %d", g.Name, g.FirstSlot, end)
			}
			end = g.EndSlot
		}
		if end != SlotCount && slices.ContainsFunc(groups, func(g Group) bool { return g.Kind == Kind(kind) }) {
			return fmt.Errorf("no active %v group has slot %d", Kind(kind), end)
		}
	}
	return nil
}

// FindFirstOfSet returns the group with the lowest ID, in any state, that has the same members as group.
func (l *Layout) FindFirstOfSet(group *Group) *Group {
	for i := range l.Groups {
		if l.Groups[i].GetReplicaSet() == group.GetReplicaSet() {
			return &l.Groups[i]
		}
	}
	return group
}

// ListDeletedGroups returns the IDs of the groups in the state DeletedGroup.
func (l *Layout) ListDeletedGroups() (ids []GroupID) {
	for i := range l.Groups {
		if l.Groups[i].State == DeletedGroup {
			ids = append(ids, GroupID(i))
		}
	}
	return ids
}

// ListRemainingSteps returns the steps that are planned or running, and the layout after them, whose cutovers are made up.
func (l *Layout) ListRemainingSteps() (steps []Step, final *Layout) {
	groups := slices.Clone(l.Groups)
	for i := range groups {
		groups[i].State = max(groups[i].State, ImportingGroup)
	}
	for final = l.ReplaceGroups(groups); ; final = final.FinishStep(Cutover{ID: 1}) {
		step := final.FindStep(final.StepCount + 1)
		if step.Targets == nil {
			return steps, final
		}
		steps = append(steps, step)
	}
}
