package salvage

import (
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/dump"
)

// A group that a resize has retired is an old copy of its successors. Their logs are unrelated, so only the history that a
// successor has inherited orders the two.

// mergeLayouts gives r.reference the latest layout of its history. Two histories use the same IDs for the groups of their own
// resizes, so those of the history that is not preferred get new ones.
func (r *salvageRun) mergeLayouts() error {
	var others []*source
	var groupCount int
	for _, s := range r.listDumps() {
		groupCount = max(groupCount, len(s.description.Layout))
		switch index := findContradiction(r.reference.description, s.description); {
		case index < 0:
			mergePlacements(r.reference.description, s.description)
		case s.description.Layout[index].Step == 0:
			return fmt.Errorf("%s and %s were dumped with cluster files that have different groups", r.reference.name, s.name)
		case s.isPreferred || !r.reference.isPreferred:
			return fmt.Errorf("%w: %s and %s have different resizes; choose the dumps of one of them with --prefer", ErrTwoHistories, r.reference.name, s.name)
		default:
			for _, other := range others {
				if findContradiction(other.description, s.description) >= 0 {
					return fmt.Errorf("%s, %s and %s are from three histories with different resizes; leave one out", r.reference.name, other.name, s.name)
				}
			}
			others = append(others, s)
		}
	}
	for _, s := range others {
		s.shiftGroupIDs(layout.GroupID(findContradiction(r.reference.description, s.description)), layout.GroupID(groupCount))
	}
	return nil
}

// findContradiction returns the first ID that the layouts give to different groups, or -1.
func findContradiction(a, b *dump.Description) int {
	for id := range min(len(a.Layout), len(b.Layout)) {
		first, second := &a.Layout[id], &b.Layout[id]
		if first.Span != second.Span || min(first.State, second.State) >= layout.ActiveGroup && first.Cutover != second.Cutover {
			return id
		}
	}
	return -1
}

// mergePlacements gives each group in reference the later of its two states.
func mergePlacements(reference, other *dump.Description) {
	for id, placement := range other.Layout {
		if id == len(reference.Layout) {
			reference.Layout = append(reference.Layout, placement)
		}
		known := &reference.Layout[id]
		if len(placement.Members) > len(known.Members) {
			known.Members = placement.Members
		}
		if placement.State > known.State {
			known.State, known.Cutover = placement.State, placement.Cutover
		}
	}
}

// shiftGroupIDs adds offset to each of a dump's group IDs from firstID on.
func (s *source) shiftGroupIDs(firstID, offset layout.GroupID) {
	shiftID := func(id layout.GroupID) layout.GroupID {
		if id >= firstID {
			return id + offset
		}
		return id
	}
	s.description.Layout = slices.Insert(s.description.Layout, int(firstID), slices.Repeat([]dump.Placement{{State: layout.DeletedGroup}}, int(offset))...)
	for _, c := range s.copies {
		replica := c.replica
		c.id, replica.ID = shiftID(c.id), shiftID(replica.ID)
		replica.CommitCounts, replica.History.PeerPositions = mapKeys(replica.CommitCounts, shiftID), mapKeys(replica.History.PeerPositions, shiftID)
		for i := range replica.Streams {
			replica.Streams[i].Coordinator = shiftID(replica.Streams[i].Coordinator)
		}
		for i := range replica.Lineage {
			replica.Lineage[i].ID = shiftID(replica.Lineage[i].ID)
		}
	}
}

func mapKeys[V any](values map[layout.GroupID]V, convertID func(layout.GroupID) layout.GroupID) map[layout.GroupID]V {
	converted := map[layout.GroupID]V{}
	for id, value := range values {
		converted[convertID(id)] = value
	}
	return converted
}

// isSuperseded reports whether intact dumps of its successors have all slots and all writes of the dump's copy b.
func isSuperseded(all []*groupCopy, b *groupCopy) bool {
	for slot := b.span.FirstSlot; slot < b.span.EndSlot; {
		index := slices.IndexFunc(all, func(a *groupCopy) bool {
			return a.step > b.step && a.span.Kind == b.span.Kind && a.span.ContainsSlot(slot) && a.replica != nil && b.replica != nil && !a.isDamaged() && descendsFrom(a, b)
		})
		if index < 0 {
			return false
		}
		slot = all[index].span.EndSlot
	}
	return true
}

// descendsFrom reports whether the dump's copy a, of a later step, is known to have the writes of b.
func descendsFrom(a, b *groupCopy) bool {
	// After the freeze that has led to a cutover, a source has no write that its successors lack.
	if b.replica != nil && b.replica.CutoverID != 0 && slices.ContainsFunc(a.source.description.Layout, func(placement dump.Placement) bool {
		return placement.Cutover.ID == b.replica.CutoverID && placement.Step <= a.step
	}) {
		return true
	}
	history := a.replica.Lineage.FindHistory(b.id)
	if history == nil {
		return false
	}
	return isAsRecent(&groupCopy{source: a.source, step: b.step, replica: &dump.Group{History: *history}, servedTerm: history.Last.Term}, b)
}
