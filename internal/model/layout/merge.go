package layout

import (
	"bytes"
	"cmp"
	"slices"
)

// Merge returns the topology that a holder of t adopts when it learns of other. Either may be nil.
//
// Within one history, that is the one with the higher epoch. After a rollback of the metadata group, each can have changes
// that the other lacks. The result then keeps those that nodes cannot undo: the cluster version, machines, certificates,
// bindings, removals, revoked tokens and the states of groups. The rest is from the one that was changed last.
// The order and grouping of merges do not matter, so all nodes converge.
func (t *Topology) Merge(other *Topology) *Topology {
	if t == nil || other == nil {
		return cmp.Or(t, other)
	}
	if t.compareRevisions(other) < 0 {
		t, other = other, t
	}
	merged := t.Clone()
	merged.Epoch, merged.ClusterVersion = max(t.Epoch, other.Epoch), max(t.ClusterVersion, other.ClusterVersion)
	merged.Groups = mergeGroups(t.Groups, other.Groups)
	merged.RevokeTokens(other.RevokedTokens)
	for id, machine := range other.Machines {
		if id < len(merged.Machines) {
			merged.Machines[id] = mergeMachines(merged.Machines[id], machine)
		} else {
			merged.Machines = append(merged.Machines, machine)
		}
	}
	return merged
}

// compareRevisions orders by the time of the last change or else by epoch, and then arbitrarily by the fields that Merge takes from one side.
func (t *Topology) compareRevisions(other *Topology) int {
	if order := t.ChangedAt.Compare(other.ChangedAt); order != 0 {
		return order
	}
	if t.Epoch != other.Epoch && t.ChangedAt.IsZero() {
		return cmp.Compare(t.Epoch, other.Epoch)
	}
	return compareEncodings([]any{t.Settings, t.Operations, t.Groups[countCreated(t.Groups):]}, []any{other.Settings, other.Operations, other.Groups[countCreated(other.Groups):]})
}

// CountCreatedGroups returns the ID of the first group that is only planned, or that no plan has yet.
func (t *Topology) CountCreatedGroups() GroupID { return GroupID(countCreated(t.Groups)) }

// countCreated returns the number of groups before the planned ones, which are the last.
func countCreated(groups []PlacedGroup) int {
	if index := slices.IndexFunc(groups, func(g PlacedGroup) bool { return g.State == PlannedGroup }); index >= 0 {
		return index
	}
	return len(groups)
}

// mergeGroups takes each group's highest state. Only a plan can differ between two histories, so it comes from later alone.
func mergeGroups(later, earlier []PlacedGroup) []PlacedGroup {
	merged := slices.Clone(later)
	if countCreated(earlier) > countCreated(later) {
		merged = slices.Concat(later[:countCreated(later)], earlier[countCreated(later):countCreated(earlier)])
	}
	for id, g := range earlier[:countCreated(earlier)] {
		if known := &merged[id]; cmp.Or(cmp.Compare(g.State, known.State), g.RetiredAt.Compare(known.RetiredAt)) > 0 {
			*known = g
		}
	}
	return merged
}

// AdoptCutovers returns t with the steps that l has finished. A step is decided in the log of a source, and spreads from there.
func (t *Topology) AdoptCutovers(l *Layout) *Topology {
	adopted := t.Clone()
	adopted.Groups = mergeGroups(t.Groups, NewTopology(l, nil).Groups)
	return adopted
}

func mergeMachines(a, b Machine) Machine {
	if a == b {
		return a
	}
	binding := slices.MaxFunc([]Binding{a.Binding, b.Binding}, func(a, b Binding) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), compareEncodings(a, b))
	})
	isRemoved := a.IsRemoved || b.IsRemoved
	a.Binding, b.Binding, a.IsRemoved, b.IsRemoved = binding, binding, isRemoved, isRemoved
	if cmp.Or(cmp.Compare(a.Generation, b.Generation), compareEncodings(a, b)) < 0 {
		return b
	}
	return a
}

func compareEncodings(a, b any) int { return bytes.Compare(encodeJSON(a), encodeJSON(b)) }
