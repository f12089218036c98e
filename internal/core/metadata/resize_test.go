package metadata

import (
	"fmt"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// listGroupsAfterMove replaces the members of the payment group of newFixture(2).
func listGroupsAfterMove(f *fixture, members ...layout.NodeID) []layout.Group {
	groups := []layout.Group{f.topology.Groups[0].Group, f.topology.Groups[1].Group}
	copy(groups[1].Members[:], members)
	return groups
}

func TestStartResizeRefusesUnusableMembers(t *testing.T) {
	for expected, members := range map[string][]layout.NodeID{
		"five distinct nodes":       {15, 15, 17, 18, 19},
		"that are not retired":      {15, 16, 17, 18, 99},
		"n10 has the role order":    {10, 16, 17, 18, 19},
		"n5 would be in two":        {5, 16, 17, 18, 19},
		"n19 needs a writable disk": {15, 16, 17, 18, 19},
	} {
		f := newFixture(2)
		f.editReports(func(r *Report) { r.HasProblem = true }, 19)
		if err := StartResize(listGroupsAfterMove(f, members...))(f.topology, f.reports); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the members %v have the error %v, expected %q", members, err, expected)
		}
	}
}

func TestRepeatedStartResizePlansOnce(t *testing.T) {
	f := newFixture(2)
	for range 2 {
		if err := StartResize(listGroupsAfterMove(f, 15, 16, 17, 18, 19))(f.topology, f.reports); err != nil || len(f.topology.Groups) != 3 {
			t.Fatalf("the topology has %d groups and the error %v, expected 3 groups", len(f.topology.Groups), err)
		}
	}
	if err := StartResize(listGroupsAfterMove(f))(f.topology, f.reports); !strings.Contains(fmt.Sprint(err), "in progress") {
		t.Errorf("another resize has the error %v, expected a refusal", err)
	}
}

func TestStoppedFreedNodesBlockNoReplacement(t *testing.T) {
	f := newFixture(2)
	moved := f.topology.Groups[1]
	moved.ID, moved.Step, moved.Members = 2, 1, [layout.ReplicaCount]layout.NodeID{15, 16, 17, 18, 19}
	f.topology.Groups = append(f.topology.Groups, moved)
	f.topology.Groups[1].State = layout.RetiredGroup
	f.stopMachines(listSetMembers(5)...)
	f.killMembers(2)
	if obstacles := startReplacement(f.topology, f.newObservation()); obstacles != nil || f.findMachine(2) != 12 {
		t.Errorf("node 2 runs on machine %d with the obstacles %v, expected the spare 12", f.findMachine(2), obstacles)
	}
}

func TestResizeAfterUnreportedCutoverIsRepeated(t *testing.T) {
	f := newFixture(2)
	if err := StartResize(listGroupsAfterMove(f, 15, 16, 17, 18, 19))(f.topology, f.reports); err != nil {
		t.Fatal(err)
	}
	if err := RequireStepCount(1, StartResize(listGroupsAfterMove(f)))(f.topology, f.reports); !IsTransient(err) {
		t.Errorf("a resize that follows an unreported cutover has the error %v, expected a transient one", err)
	}
}
