package layout

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// newTestTopology has the members 0 to 4, and the spares 5 to 7.
func newTestTopology() *Topology {
	machines := make([]Machine, 8)
	for i := range machines {
		machines[i] = Machine{Name: fmt.Sprint("order-", i+1), Role: "order", Zone: "a", PeerAddress: fmt.Sprintf("host-%d:7100", i+1), APIAddress: fmt.Sprintf("host-%d:7200", i+1)}
	}
	group := Group{Name: "order-0", Members: [ReplicaCount]NodeID{4, 3, 2, 1, 0}, LeaderRanks: [ReplicaCount]uint8{1, 0, 2, 3, 4}, EndSlot: SlotCount}
	return NewTopology(New([]Group{group}, 1), machines)
}

// Data directories and logs have this encoding.
func TestTopologyEncodingMatchesGoldenFile(t *testing.T) {
	topology := newTestTopology()
	topology.Epoch, topology.Machines, topology.Operations = 3, topology.Machines[:6], []Operation{{ReplaceOperation, 2}}
	topology.Machines[5].Generation, topology.Machines[5].Binding = 7, Binding{2, 1, time.Date(2027, 1, 9, 21, 0, 0, 0, time.UTC)}
	expected, err := os.ReadFile("testdata/topology.json")
	if err != nil {
		t.Fatal(err)
	}
	if actual := topology.Encode(); !bytes.Equal(actual, bytes.TrimSpace(expected)) {
		t.Fatalf("the encoding is\n%s\nexpected\n%s", actual, expected)
	}
	if decoded, err := DecodeTopology(expected); err != nil || decoded.ComputeStamp() != topology.ComputeStamp() {
		t.Fatalf("decoded %+v with the error %v; expected %+v", decoded, err, topology)
	}
}

func TestDecodeTopologyRefusesBrokenReferences(t *testing.T) {
	for expected, damage := range map[string]func(*Topology){
		"cluster_version is 0":     func(t *Topology) { t.ClusterVersion = 0 },
		"0 groups":                 func(t *Topology) { t.Groups = nil },
		"member 4":                 func(t *Topology) { t.Machines = t.Machines[:4] },
		`name "order-1"`:           func(t *Topology) { t.Machines[7].Name = "order-1" },
		"order-1 is bound":         func(t *Topology) { t.Machines[0].Binding = Binding{Member: 1, Number: 1} },
		"order-6 is bound to node": func(t *Topology) { t.Machines[5].Binding = Binding{Member: 99, Number: 1} },
		"names node 6":             func(t *Topology) { t.Operations = []Operation{{ReplaceOperation, 6}} },
	} {
		topology := newTestTopology()
		damage(topology)
		if _, err := DecodeTopology(topology.Encode()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
}

func TestLatestBindingRetiresEarlierMachines(t *testing.T) {
	topology := newTestTopology()
	topology.Machines[2].Generation = 1 << 31 // No certificate revives a retired machine.
	topology.Machines[6].Binding, topology.Machines[5].Binding = Binding{Member: 2, Number: 1}, Binding{Member: 2, Number: 2}
	topology.Machines[5].Generation = 9
	var states []MachineState
	for _, assignment := range topology.ListAssignments() {
		states = append(states, assignment.State)
	}
	expectedStates := []MachineState{MemberMachine, MemberMachine, RetiredMachine, MemberMachine, MemberMachine, MemberMachine, RetiredMachine, UnassignedMachine}
	if !slices.Equal(states, expectedStates) {
		t.Errorf("the states are %v, expected %v", states, expectedStates)
	}
	generations, expected := topology.ListGenerations(), Generations{2: NewGeneration(2, 5, 9), 5: 9, 6: RetiredGeneration, 7: 0}
	if !slices.Equal(generations, expected) || generations[2].GetMachine(2) != 5 {
		t.Errorf("the generations are %v, expected %v", generations, expected)
	}
}

func drawTopology(random *rand.Rand) *Topology {
	t := newTestTopology()
	t.Epoch, t.Machines = 1+random.Uint64N(2), t.Machines[:5+random.IntN(4)]
	t.Settings.DeadNodeTimeout *= time.Duration(1 + random.IntN(2))
	if random.IntN(4) == 0 {
		t.ClusterVersion, t.ChangedAt = t.ClusterVersion+1, time.Unix(random.Int64N(2), 0).UTC()
	}
	for id := ReplicaCount; id < len(t.Machines); id++ {
		m := &t.Machines[id]
		m.Generation, m.PeerAddress = random.Uint32N(2), fmt.Sprint("host:", random.IntN(2))
		if number := uint16(random.IntN(3)); number > 0 {
			m.Binding = Binding{Member: NodeID(random.IntN(2)), Number: number}
		}
	}
	return t
}

func TestMergeConvergesInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		a, b, c := drawTopology(random), drawTopology(random), drawTopology(random)
		before, merged := a.ComputeStamp(), a.Merge(b).Merge(c)
		for _, other := range []*Topology{c.Merge(b).Merge(a), a.Merge(c.Merge(b)), merged.Merge(a), merged.Merge(merged)} {
			if other.ComputeStamp() != merged.ComputeStamp() {
				t.Fatalf("two merges of the same topologies differ:\n%s\n%s", merged.Encode(), other.Encode())
			}
		}
		if err := merged.Validate(); err != nil || a.ComputeStamp() != before {
			t.Fatalf("the merge has the error %v, or has changed its receiver", err)
		}
	}
}

func TestMergeKeepsBindingAndVersionOfLostHistory(t *testing.T) {
	lost, current := newTestTopology(), newTestTopology()
	lost.Epoch, lost.ClusterVersion, lost.Machines[7].Binding = 4, 2, Binding{Member: 1, Number: 1}
	current.Epoch, current.Machines, current.Settings.DeadNodeTimeout = 5, current.Machines[:6], time.Minute
	merged := current.Merge(lost)
	if merged.Epoch != 5 || merged.Settings != current.Settings || merged.ClusterVersion != 2 || merged.ListGenerations()[1].GetMachine(1) != 7 {
		t.Errorf("the merge is %s", merged.Encode())
	}
}

func TestSettingsRefuseInvalidValues(t *testing.T) {
	for _, test := range [][3]string{
		{"dead_node_timeout", "9s", `dead_node_timeout is "9s"; expected a duration of at least 10s`},
		{"dead_node_timeout", "300", `dead_node_timeout is "300"`},
		{"retired_group_retention", "-1h", `retired_group_retention is "-1h"`},
		{"timeout", "1m", `unknown setting "timeout"; expected one of ["dead_node_timeout" "retired_group_retention"]`},
	} {
		settings := defaultSettings
		if err := settings.Set(test[0], test[1]); err == nil || !strings.Contains(err.Error(), test[2]) || settings != defaultSettings {
			t.Errorf("%s=%s gave %v and the error %v; expected no change and %q", test[0], test[1], settings, err, test[2])
		}
	}
}

func TestAdoptBindingsTakesThoseThatOnlyGenerationsHave(t *testing.T) {
	bound, earlier := newTestTopology(), newTestTopology()
	bound.Machines[6].Binding = Binding{Member: 2, Number: 3, Time: time.Date(2027, 1, 9, 0, 0, 0, 0, time.UTC)}
	bound.Epoch, earlier.Epoch, earlier.Machines = 1, 1, earlier.Machines[:5]
	generations := bound.ListGenerations()
	if bound.AdoptBindings(generations, nil) != bound || earlier.AdoptBindings(generations, nil) != earlier {
		t.Error("a known binding, or that of an unknown machine, has changed the topology")
	}
	adopted := earlier.AdoptBindings(generations, newTestTopology().Machines)
	if adopted.ListGenerations()[2] != generations[2] || len(earlier.Machines) != 5 || adopted.Merge(bound).ComputeStamp() != bound.ComputeStamp() {
		t.Errorf("the result is %s", adopted.Encode())
	}
}
