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
// bindings and removals. The order and grouping of merges do not matter, so all nodes converge.
func (t *Topology) Merge(other *Topology) *Topology {
	if t == nil || other == nil {
		return cmp.Or(t, other)
	}
	if t.compareRevisions(other) < 0 {
		t, other = other, t
	}
	merged := t.Clone()
	merged.ClusterVersion = max(t.ClusterVersion, other.ClusterVersion)
	for id, machine := range other.Machines {
		if id < len(merged.Machines) {
			merged.Machines[id] = mergeMachines(merged.Machines[id], machine)
		} else {
			merged.Machines = append(merged.Machines, machine)
		}
	}
	return merged
}

// compareRevisions orders by epoch, and then arbitrarily by the fields that Merge takes from one side.
func (t *Topology) compareRevisions(other *Topology) int {
	if t.Epoch != other.Epoch {
		return cmp.Compare(t.Epoch, other.Epoch)
	}
	return compareEncodings(Topology{Groups: t.Groups, Settings: t.Settings, Operations: t.Operations},
		Topology{Groups: other.Groups, Settings: other.Settings, Operations: other.Operations})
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
