package layout

import (
	"fmt"
	"math"
)

// MachineID is a machine's index in the cluster file. A machine runs the node with the same index until it is bound to
// another one.
type MachineID uint16

// Generation orders the processes that have run as one node, of which only the highest may take part.
//
// From the most significant bit, it has the number of the node's binding (16 bits), the bound machine (16), and the
// generation of that machine's certificate (32). The first two are 0 until the node is bound. A generation thus names its
// machine: two machines never tie, even after a rollback of the metadata group, and a binding spreads with it.
type Generation uint64

// RetiredGeneration is above every certificate. It fences the node that a retired machine ran as a spare.
const RetiredGeneration Generation = math.MaxUint32

// NewGeneration ignores machine if bindingNumber is 0.
func NewGeneration(bindingNumber uint16, machine MachineID, certificateGeneration uint32) Generation {
	if bindingNumber == 0 {
		return Generation(certificateGeneration)
	}
	return Generation(bindingNumber)<<48 | Generation(machine)<<32 | Generation(certificateGeneration)
}

// GetBindingNumber returns how often the node has been bound.
func (g Generation) GetBindingNumber() uint16 { return uint16(g >> 48) }

// GetMachine returns the machine that runs node in generation g.
func (g Generation) GetMachine(node NodeID) MachineID {
	if g.GetBindingNumber() == 0 {
		return MachineID(node)
	}
	return MachineID(g >> 32)
}

func (g Generation) String() string {
	if g.GetBindingNumber() == 0 {
		return fmt.Sprint(uint32(g))
	}
	return fmt.Sprintf("%d.%d.%d", g.GetBindingNumber(), g.GetMachine(0), uint32(g))
}

// Generations is indexed by NodeID. The nodes beyond its length have generation 0.
type Generations []Generation

// Get returns the generation of node.
func (g Generations) Get(node NodeID) Generation {
	if int(node) >= len(g) {
		return 0
	}
	return g[node]
}

// FindSuccessor returns the generation that fences a process which runs node in generation. A bound machine is also fenced
// by the entry at its own index, which is the only one that its removal raises.
func (g Generations) FindSuccessor(node NodeID, generation Generation) (successor Generation, isFenced bool) {
	if successor = g.Get(node); successor > generation || generation.GetBindingNumber() == 0 {
		return successor, successor > generation
	}
	successor = g.Get(NodeID(generation.GetMachine(node)))
	return successor, successor > Generation(uint32(generation))
}

// ListValidCertificates returns the lowest certificate generation that is not revoked, by MachineID.
func (g Generations) ListValidCertificates() []uint32 {
	lowest := make([]uint32, len(g))
	for machine, generation := range g {
		lowest[machine] = uint32(min(generation, RetiredGeneration))
	}
	return lowest
}

// Covers reports whether no generation in other exceeds that in g.
func (g Generations) Covers(other Generations) bool {
	for node, generation := range other {
		if generation > g.Get(NodeID(node)) {
			return false
		}
	}
	return true
}

// Merge returns a new table with the higher generation of each node.
func (g Generations) Merge(other Generations) Generations {
	merged := make(Generations, max(len(g), len(other)))
	for node := range merged {
		merged[node] = max(g.Get(NodeID(node)), other.Get(NodeID(node)))
	}
	return merged
}
