package metadata

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Change edits a clone of the current topology, which gets the next epoch if it differs in any way. An error discards the clone.
// A Change that has already been made edits nothing, so its request can be repeated.
type Change func(t *layout.Topology, reports Reports) error

// ErrEpochChanged is the error of RequireEpoch.
var ErrEpochChanged = errors.New("the topology has changed")

// RequireEpoch makes change a compare-and-swap for its requester.
func RequireEpoch(expected uint64, change Change) Change {
	return func(t *layout.Topology, reports Reports) error {
		if t.Epoch != expected {
			return fmt.Errorf("%w: expected_epoch is %d, but the epoch is %d", ErrEpochChanged, expected, t.Epoch)
		}
		return change(t, reports)
	}
}

// RaiseEpoch makes change start an epoch even if it edits nothing, after which no earlier request passes RequireEpoch.
func RaiseEpoch(change Change) Change {
	return func(t *layout.Topology, reports Reports) error {
		t.Epoch++
		return change(t, reports)
	}
}

// ChangeSettings sets each of values, or none.
func ChangeSettings(values map[string]string) Change {
	return func(t *layout.Topology, _ Reports) error {
		for _, name := range slices.Sorted(maps.Keys(values)) {
			if err := t.Settings.Set(name, values[name]); err != nil {
				return err
			}
		}
		return nil
	}
}

// RegisterMachines takes all machines of a cluster file. It adds those that the topology lacks, and adopts later certificates
// with their addresses.
func RegisterMachines(machines []layout.Machine) Change {
	return func(t *layout.Topology, _ Reports) error {
		for id, machine := range machines {
			machine.Binding, machine.IsRemoved = layout.Binding{}, false
			if id == len(t.Machines) {
				t.Machines = append(t.Machines, machine)
			}
			known := &t.Machines[id]
			if known.Name != machine.Name || known.Role != machine.Role || known.Zone != machine.Zone {
				return fmt.Errorf("node %d is %s (%s, zone %s) in the cluster, but %s (%s, zone %s) in the cluster file",
					id+1, known.Name, known.Role, known.Zone, machine.Name, machine.Role, machine.Zone)
			}
			if machine.Generation > known.Generation {
				known.Renew(machine)
			}
		}
		return t.Validate()
	}
}

// RemoveMachines retires the named spares and gateways for good, or none of them.
func RemoveMachines(names []string) Change {
	return func(t *layout.Topology, _ Reports) error {
		assignments := t.ListAssignments()
		for _, name := range names {
			id := slices.IndexFunc(t.Machines, func(m layout.Machine) bool { return m.Name == name })
			switch {
			case id < 0:
				return fmt.Errorf("the cluster has no node with the name %q", name)
			case assignments[id].State == layout.MemberMachine:
				return fmt.Errorf("node %s has replicas; only a spare or a gateway can be removed, and a node that a resize has freed becomes a spare after retired_group_retention", name)
			case assignments[id].State == layout.UnassignedMachine:
				t.Machines[id].IsRemoved = true
			}
		}
		return nil
	}
}

// OutdatedBinaryText identifies one refusal of FinalizeUpgrade, which reaches a command only as text.
const OutdatedBinaryText = "must be upgraded to a binary"

// FinalizeUpgrade activates the highest version that any member supports. Every member must report that it supports that
// version, and so must each other node that runs. A spare that returns with an older binary is not bound.
func FinalizeUpgrade(t *layout.Topology, reports Reports) error {
	c, target := newCluster(t, reports), t.ClusterVersion
	var silent, outdated []string
	for _, m := range c.machines {
		if m.State == layout.MemberMachine && m.report != nil {
			target = max(target, m.report.Versions.Max)
		}
	}
	for _, m := range c.machines {
		if m.report == nil && m.State == layout.MemberMachine {
			silent = append(silent, m.Name)
		} else if m.report != nil && !m.report.Versions.Contains(target) {
			outdated = append(outdated, m.Name)
		}
	}
	switch {
	case outdated != nil:
		return fmt.Errorf("%s %s that supports cluster version %d", strings.Join(outdated, ", "), OutdatedBinaryText, target)
	case silent != nil:
		return fmt.Errorf("%w from %s; start or replace each member first", ErrNoReport, strings.Join(silent, ", "))
	}
	t.ClusterVersion = target
	return nil
}
