package layout

import (
	"math"
	"strings"
	"time"
)

// MaxMachineCount leaves one NodeID for encodings of "no node".
const MaxMachineCount = math.MaxUint16

// Machine is one host and key, with its own name.
type Machine struct {
	Name        string `json:"name"`
	Role        string `json:"role"`
	Zone        string `json:"zone"`
	PeerAddress string `json:"peer_address"`
	APIAddress  string `json:"api_address"`
	// Generation is that of its certificate.
	Generation uint32  `json:"generation,omitzero"`
	Binding    Binding `json:"binding,omitzero"`
	// IsRemoved retires a spare or a gateway. Only a merge of two histories gives a member this mark, which then has no effect.
	IsRemoved bool `json:"removed,omitzero"`
}

// Binding makes a spare run a member of a replica set. A machine is bound at most once; until then Number is 0.
type Binding struct {
	Member NodeID `json:"member"`
	// Number exceeds that of the member's earlier bindings.
	Number uint16    `json:"number"`
	Time   time.Time `json:"time"`
}

// GetHost returns the host of the peer address.
func (m *Machine) GetHost() string {
	return m.PeerAddress[:max(strings.LastIndexByte(m.PeerAddress, ':'), 0)]
}

// Renew takes the addresses and the certificate of configured, and keeps what only the metadata group changes.
func (m *Machine) Renew(configured Machine) {
	configured.Binding, configured.IsRemoved = m.Binding, m.IsRemoved
	*m = configured
}

// MachineState is what a machine does for its cluster.
type MachineState string

const (
	// MemberMachine runs a node that has replicas.
	MemberMachine MachineState = "member"
	// UnassignedMachine is a spare or a gateway.
	UnassignedMachine MachineState = "unassigned"
	// RetiredMachine has been replaced or removed, for good.
	RetiredMachine MachineState = "retired"
)

// Assignment is the node that a machine runs, or that it ran before it was retired.
type Assignment struct {
	Node       NodeID
	Generation Generation
	State      MachineState
}

// ListAssignments is indexed by MachineID. Of the machines of one member, that with the highest generation is not retired.
func (t *Topology) ListAssignments() []Assignment {
	assignments, highest, isMember := make([]Assignment, len(t.Machines)), make(Generations, len(t.Machines)), t.findMembers()
	for id, m := range t.Machines {
		a := &assignments[id]
		a.Node, a.Generation = NodeID(id), NewGeneration(m.Binding.Number, MachineID(id), m.Generation)
		if m.Binding.Number > 0 {
			a.Node = m.Binding.Member
		}
		highest[a.Node] = max(highest[a.Node], a.Generation)
	}
	for id := range assignments {
		switch a := &assignments[id]; {
		case a.Generation < highest[a.Node]:
			a.State = RetiredMachine
		case isMember[a.Node]:
			a.State = MemberMachine
		case t.Machines[id].IsRemoved:
			a.State = RetiredMachine
		default:
			a.State = UnassignedMachine
		}
	}
	return assignments
}

// ListGenerations returns the generations below which processes are fenced. The index of a bound spare keeps the
// generation of its certificate, so that the spare can run as that node until it learns of its binding.
func (t *Topology) ListGenerations() Generations {
	generations := make(Generations, len(t.Machines))
	for id, a := range t.ListAssignments() {
		own := Generation(t.Machines[id].Generation)
		if a.State == RetiredMachine {
			own = RetiredGeneration
		}
		generations[id] = max(generations[id], own)
		generations[a.Node] = max(generations[a.Node], a.Generation)
	}
	return generations
}

// AdoptBindings returns t with the bindings that only generations has, or t itself. A generation can be stored and announced
// without its topology, and fences the member's earlier machine. configured has the machines that t may lack.
func (t *Topology) AdoptBindings(generations Generations, configured []Machine) *Topology {
	adopted := t
	for node, generation := range generations {
		id := int(generation.GetMachine(NodeID(node)))
		if generation.GetBindingNumber() == 0 || id >= max(len(adopted.Machines), len(configured)) || id < len(adopted.Machines) && adopted.Machines[id].Binding.Number > 0 {
			continue
		}
		adopted = adopted.Clone()
		if id >= len(adopted.Machines) {
			adopted.Machines = append(adopted.Machines, configured[len(adopted.Machines):id+1]...)
		}
		adopted.Machines[id].Binding = Binding{Member: NodeID(node), Number: generation.GetBindingNumber()}
	}
	return adopted
}
