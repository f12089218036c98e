package coordinator

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestTargetInheritsEarliestFirstServiceTime(t *testing.T) {
	newMachine := func(firstServiceTime int64) reshardMachine {
		c := &Coordinator{maintainer: commit.NewMaintainer(&layout.Group{}, nil)}
		c.leader, c.serviceTime.First = &leader{Coordinator: c}, firstServiceTime
		return reshardMachine{c}
	}
	target := newMachine(0)
	for _, first := range []int64{2000, 0, 1000, 3000} {
		target.Inherit(newMachine(first).GetInheritance().State)
	}
	if target.serviceTime.First != 1000 || target.serviceTime.Last != 0 {
		t.Errorf("the target has the service time %+v, expected only the first time 1000", target.serviceTime)
	}
}
