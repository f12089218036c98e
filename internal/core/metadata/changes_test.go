package metadata

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

func TestFinalizeUpgradeNeedsEveryMember(t *testing.T) {
	downgrade := func(r *Report) { r.Versions.Max = 1 }
	for name, test := range map[string]struct {
		prepare         func(*fixture)
		expectedVersion version.Version
		expectedError   string
	}{
		"all upgraded":         {func(*fixture) {}, 2, ""},
		"no member upgraded":   {func(f *fixture) { f.editReports(downgrade, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9) }, 1, ""},
		"old member":           {func(f *fixture) { f.editReports(downgrade, 7) }, 1, "n7 must be upgraded to a binary that supports cluster version 2"},
		"silent member":        {func(f *fixture) { f.stopMachines(3) }, 1, "no recent report from n3"},
		"old running spare":    {func(f *fixture) { f.editReports(downgrade, 11) }, 1, "n11 must be upgraded"},
		"silent spare":         {func(f *fixture) { f.stopMachines(11) }, 2, ""},
		"bound spare not seen": {func(f *fixture) { f.topology.Machines[10].Binding = layout.Binding{Number: 1} }, 1, "no recent report from n10"},
		"retired old machine": {func(f *fixture) {
			f.topology.Machines[10].Binding = layout.Binding{Number: 1}
			f.editReports(func(r *Report) { r.BindingNumber = 1 }, 0)
			f.editReports(downgrade, 10)
		}, 2, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(2)
			for node := range f.reports {
				f.editReports(func(r *Report) { r.Versions.Max = 2 }, node)
			}
			test.prepare(f)
			err := FinalizeUpgrade(f.topology, f.reports)
			if f.topology.ClusterVersion != test.expectedVersion || (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
				t.Errorf("version %d with the error %v, expected %d and %q", f.topology.ClusterVersion, err, test.expectedVersion, test.expectedError)
			}
		})
	}
}

func TestRegisterMachinesOnlyAddsAndRenews(t *testing.T) {
	topology := newFixture(2).topology
	configured := append(slices.Clone(topology.Machines), layout.Machine{Name: "added", Binding: layout.Binding{Number: 5}})
	topology.Machines[10].Binding, topology.Machines[11].Generation = layout.Binding{Number: 1}, 9
	configured[10].Generation, configured[10].PeerAddress, configured[11].PeerAddress = 7, "moved:1", "outdated:1"
	expected := topology.Clone()
	expected.Machines = append(expected.Machines, layout.Machine{Name: "added"})
	expected.Machines[10].Generation, expected.Machines[10].PeerAddress = 7, "moved:1"
	for _, machines := range [][]layout.Machine{configured, configured, configured[:10]} {
		if err := RegisterMachines(machines)(topology, nil); err != nil || topology.ComputeStamp() != expected.ComputeStamp() {
			t.Fatalf("the error is %v and the topology\n%s\nexpected\n%s", err, topology.Encode(), expected.Encode())
		}
	}
	configured[20].Name = "other"
	if err := RegisterMachines(configured)(topology, nil); err == nil || !strings.Contains(err.Error(), "node 21 is added") {
		t.Errorf("error = %v, expected a conflict for node 21", err)
	}
}

func TestRemovalOutlastsRenewalAndMerge(t *testing.T) {
	f := newFixture(2)
	for name, expected := range map[string]string{"n3": "n3 has replicas", "absent": `no node with the name "absent"`} {
		if err := RemoveMachines([]string{name})(f.topology.Clone(), nil); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the removal of %s has the error %v, expected %q", name, err, expected)
		}
	}
	other := f.topology.Clone()
	other.Epoch, other.Machines[10].Generation = 9, 7
	for _, change := range []Change{RemoveMachines([]string{"n10", "n11"}), RegisterMachines(other.Machines), RemoveMachines([]string{"n10"})} {
		if err := change(f.topology, nil); err != nil {
			t.Fatal(err)
		}
	}
	f.topology = f.topology.Merge(other)
	if generation := f.topology.ListGenerations()[10]; generation != layout.RetiredGeneration {
		t.Errorf("the removed spare has generation %v, expected the retired one", generation)
	}
	f.killMembers(0)
	observation := f.newObservation()
	if err := startReplacement(f.topology, observation); !strings.Contains(fmt.Sprint(err), "no running spare") {
		t.Errorf("the obstacle is %v, expected the lack of a spare", err)
	}
}
