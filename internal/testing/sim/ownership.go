package sim

import (
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/core/commit/participant"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// ownership checks each cutover against the most advanced replica of each group.
type ownership struct {
	groups map[layout.GroupID]*groupPhase
	// changeCount counts the changes of a phase, and each target's first page.
	changeCount int
}

type groupPhase struct {
	appliedIndex uint64
	phase        reshard.Phase
	hasImported  bool
	// finalItems is set at the retirement.
	finalItems []slotItem
	// servedPoint is the last entry in the phase reshard.Serving.
	servedPoint replication.HistoryPoint
}

type slotItem struct {
	slot layout.Slot
	text string
}

// GetPhase returns that of the replica of group that has applied the most entries.
func (s *Simulation) GetPhase(group layout.GroupID) reshard.Phase {
	return s.getGroupPhase(group).phase
}

func (s *Simulation) getGroupPhase(group layout.GroupID) *groupPhase {
	o := &s.ownership
	if o.groups == nil {
		o.groups = map[layout.GroupID]*groupPhase{}
	}
	if o.groups[group] == nil {
		if o.groups[group] = new(groupPhase); s.Layout.Groups[group].Step > 0 {
			o.groups[group].phase = reshard.Importing
		}
	}
	return o.groups[group]
}

func (p *process) checkOwnership(replica *replication.Replica) {
	machine, isResharded := replica.GetMachine().(interface{ GetResharder() *reshard.Resharder })
	if !isResharded {
		return
	}
	group, resharder := replica.Group, machine.GetResharder()
	known := p.getGroupPhase(group.ID)
	if replica.GetAppliedIndex() <= known.appliedIndex {
		return
	}
	previous, phase := known.phase, resharder.GetPhase()
	if phase == reshard.Retired {
		checkNoBatchAfterRetirement(group, p.Groups[group.ID].Committed[known.appliedIndex:replica.GetAppliedIndex()])
	}
	if known.appliedIndex, known.phase = replica.GetAppliedIndex(), phase; !known.hasImported && resharder.CountImportedItems() > 0 {
		known.hasImported = true
		p.ownership.changeCount++
	}
	if phase == reshard.Serving {
		known.servedPoint = resharder.History.GetPosition()
	}
	if count, _ := replica.GetMachine().CountInDoubt(); phase == reshard.Retired && count > 0 {
		Failf("false alert: the retired group %d reports %d transactions in doubt", group.ID, count)
	}
	if phase == previous {
		return
	}
	p.Tracef("g%d enters the phase %d at index %d", group.ID, phase, known.appliedIndex)
	switch p.ownership.changeCount++; {
	case phase == reshard.Lost:
		Failf("lost cutover: group %d, which was in the phase %d, lacks the cutover that its layout has", group.ID, previous)
	case phase == reshard.Retired:
		known.finalItems = listItems(p.Stores[group.ID].MemoryStore, group)
		p.checkNotCancelled(group, resharder.GetLayout().ListSuccessors(group.ID)[0])
	case previous == reshard.Importing:
		p.checkActivation(group, resharder.GetLayout().FindStep(group.Step))
		p.checkLineage(group, resharder)
	case previous == reshard.Committed:
		p.Counters["sources that resumed after a cancellation"]++
	case phase == reshard.Serving:
		p.Counters["aborted cutovers"]++
	}
}

// checkNoBatchAfterRetirement takes entries at whose end group is retired.
func checkNoBatchAfterRetirement(group *layout.Group, entries []raftlog.Entry) {
	hasBatch := false
	for _, entry := range entries {
		for _, encoded := range listCommands(entry) {
			hasBatch = encoded[0] != command.Reshard && (hasBatch || encoded[0] == command.StreamBatch || encoded[0] == command.BatchWithRows)
		}
	}
	if hasBatch && group.Kind != layout.Order {
		Failf("undecided prepares: a batch follows the retirement of group %d", group.ID)
	}
}

// checkActivation requires that every source is retired, and that the target has exactly their items of its slots.
func (p *process) checkActivation(target *layout.Group, step layout.Step) {
	var expected []string
	for _, source := range step.Sources {
		final := p.getGroupPhase(source.ID)
		if final.phase != reshard.Retired {
			Failf("two owners: group %d is active, while its source %d is in the phase %d", target.ID, source.ID, final.phase)
		}
		for _, item := range final.finalItems {
			if target.ContainsSlot(item.slot) {
				expected = append(expected, item.text)
			}
		}
	}
	var actual []string
	for _, item := range listItems(p.Stores[target.ID].MemoryStore, target) {
		actual = append(actual, item.text)
	}
	slices.Sort(expected)
	slices.Sort(actual)
	if !slices.Equal(actual, expected) {
		Failf("incomplete copy: group %d is activated with the items %q, expected %q", target.ID, actual, expected)
	}
	p.Counters["copied items"] += len(actual)
	p.Counters[fmt.Sprintf("activated %v groups", target.Kind)]++
	if len(step.Sources) > 1 {
		p.Counters["activated groups with several sources"]++
	}
}

func (p *process) checkNotCancelled(source, successor *layout.Group) {
	if known := &p.Layout.Groups[successor.ID]; known.State == layout.DeletedGroup && !known.HasServed() {
		Failf("lost cutover: group %d has retired, but its successor %d was cancelled", source.ID, successor.ID)
	}
}

// checkLineage requires that a target proves the last position at which each earlier owner of its slots has served, and no other history.
func (p *process) checkLineage(target *layout.Group, resharder *reshard.Resharder) {
	for _, earlier := range resharder.GetLayout().Groups[:target.ID] {
		if earlier.Kind != target.Kind || !earlier.HasServed() || !earlier.SharesSlots(target) || p.HasSeveralHistories {
			continue
		}
		point := p.getGroupPhase(earlier.ID).servedPoint
		other := replication.HistoryPoint{Index: point.Index, ID: point.ID + 1, Term: point.Term}
		if !resharder.HasAncestorPoint(earlier.ID, point) || resharder.HasAncestorPoint(earlier.ID, other) {
			Failf("wrong lineage: group %d has %+v, expected the point %+v of group %d", target.ID, resharder.GetLineage(), point, earlier.ID)
		}
	}
}

// listItems omits the events, which the consumers check.
func listItems(store *state.MemoryStore, group *layout.Group) (items []slotItem) {
	for _, table := range state.ListExportedTables(group.Kind) {
		spec := table.GetSpec()
		store.Scan(table, nil, func(key, item []byte) bool {
			if table == state.Rows {
				row := participant.DecodeStoredRow(key, item)
				item = row.Append(nil)
			}
			if spec.Scope != state.FeedScope && (spec.IsExported == nil || spec.IsExported(item)) {
				items = append(items, slotItem{MustDecode(spec.Locate(item)).Slot, fmt.Sprintf("%s %x", spec.Name, item)})
			}
			return true
		})
	}
	return items
}
