package rebootmodel

import (
	"hash/maphash"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Result is the outcome of Search.
type Result struct {
	// StateCount is the number of visited states, after the reduction by symmetry.
	StateCount int
	// Counterexample is a shortest sequence of steps that loses a write, or nil if no state within the bound does.
	Counterexample []string
}

// Search visits all states within the bound of rules, breadth-first, until one has lost an acknowledged write.
func Search(rules Rules) Result {
	type edge struct {
		parentIndex int32
		label       step
	}
	type pendingState struct {
		state
		edgeIndex int32
	}
	m, seeds := newModel(rules), [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}
	visited, edges := map[[2]uint64]struct{}{}, []edge{}
	var frontier []pendingState
	var parentIndex, lossIndex int32
	visit := func(label step, next state) {
		if rules.Defect != UncheckedToken {
			next.deleteUnmatchedTokens()
		}
		sorted := next.sortMembers()
		fingerprint := [2]uint64{maphash.Comparable(seeds[0], sorted), maphash.Comparable(seeds[1], sorted)}
		if _, isVisited := visited[fingerprint]; isVisited {
			return
		}
		if next.hasLostWrite {
			lossIndex = int32(len(edges))
		}
		visited[fingerprint] = struct{}{}
		frontier, edges = append(frontier, pendingState{next, int32(len(edges))}), append(edges, edge{parentIndex, label})
	}
	for visit(step{}, newState()); len(frontier) > 0 && lossIndex == 0; {
		current := frontier[0]
		frontier, parentIndex = frontier[1:], current.edgeIndex
		m.visitProtocolSteps(&current.state, layout.AllMembers, visit)
		m.visitFaults(&current.state, visit)
	}
	result := Result{StateCount: len(edges)}
	for index := lossIndex; index != 0; index = edges[index].parentIndex {
		result.Counterexample = append(result.Counterexample, edges[index].label.String())
	}
	slices.Reverse(result.Counterexample)
	return result
}

// canServe reports whether the members of reachable can commit a write without another fault.
func (m *model) canServe(initial state, reachable layout.MemberSet) (isCommitted bool) {
	visited, pending := map[state]bool{}, []state{initial}
	for len(pending) > 0 && !isCommitted {
		current := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		m.visitProtocolSteps(&current, reachable, func(label step, next state) {
			isCommitted = isCommitted || label.kind == commitStep
			if !visited[next] {
				visited[next], pending = true, append(pending, next)
			}
		})
	}
	return isCommitted
}
