package control

import (
	"slices"
	"testing"
)

func TestProblemSetHoldsOneProblemPerKindAndGroup(t *testing.T) {
	var set ProblemSet
	set.Set(Problem{Kind: "damage", Group: "b", Detail: "first"})
	set.Set(Problem{Kind: "damage", Group: "a", Detail: "cleared"})
	set.Set(Problem{Kind: "damage", Detail: "node"})
	set.Set(Problem{Kind: "damage", Group: "b", Detail: "second"})
	set.Clear("damage", "a")
	set.Clear("absent", "b")
	expected := []Problem{{Kind: "damage", Detail: "node"}, {Kind: "damage", Group: "b", Detail: "second"}}
	if actual := set.List(); !slices.Equal(actual, expected) {
		t.Errorf("List() = %v, expected %v", actual, expected)
	}
}
