package node

import "testing"

func TestCrowdedMachineHasNoMemoryToPrefault(t *testing.T) {
	if !hasMemoryForEachNode(0) || hasMemoryForEachNode(1<<16) {
		t.Error("expected enough memory for no nodes, and too little for 65,536")
	}
}
