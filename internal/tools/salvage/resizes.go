package salvage

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/dump"
)

// A group that a resize has retired is an old copy of its successors. Their logs are unrelated, so only the history that a
// successor has inherited orders the two.

// mergePlacements gives each group in reference the later of its two states. It returns false if the layouts contradict each other.
func mergePlacements(reference, other *dump.Description) (isCompatible bool) {
	for id, placement := range other.Layout {
		if id == len(reference.Layout) {
			reference.Layout = append(reference.Layout, placement)
		}
		known := &reference.Layout[id]
		if known.Span != placement.Span || min(known.State, placement.State) >= layout.ActiveGroup && known.Cutover != placement.Cutover {
			return false
		}
		if len(placement.Members) > len(known.Members) {
			known.Members = placement.Members
		}
		if placement.State > known.State {
			known.State, known.Cutover = placement.State, placement.Cutover
		}
	}
	return true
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
