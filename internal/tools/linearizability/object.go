// Package linearizability has the sequential specification of customers and SKUs, and searches a concurrent history for
// an order of operations that satisfies it. The check command and the simulator both use it. It shares no code with the
// server, so that they cannot share a mistake.
package linearizability

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// searchTimeout ends an exponential search. A typical one takes under a millisecond.
	searchTimeout = 2 * time.Minute
	// describedCount is the number of operations that an error lists on each side of the point of failure.
	describedCount = 12
)

// The errors of Check.
var (
	ErrNotLinearizable = errors.New("not linearizable")
	ErrUndecided       = errors.New("undecided: too many concurrent operations")
)

// Transition applies an operation to a state, and reports whether the operation's result is possible there.
type Transition func(s *State) bool

// Object is a unit of linearizability: a customer or a SKU.
type Object struct {
	Initial    Row
	writes     []*Write
	operations []porcupine.Operation
}

// AddOperation adds an operation that took effect between two times. The description is formatted only if the check fails.
func (o *Object) AddOperation(callTime, returnTime int64, apply Transition, description ...any) {
	o.operations = append(o.operations, porcupine.Operation{Call: callTime, Return: returnTime, Input: apply, Metadata: description})
}

// Check returns nil if the operations are linearizable.
func (o *Object) Check() error {
	model := porcupine.Model{
		Init: func() any { return State{Row: o.Initial} },
		Step: func(state, input, _ any) (bool, any) {
			next := state.(State)
			if !input.(Transition)(&next) {
				return false, nil
			}
			return true, next
		},
	}
	switch porcupine.CheckOperationsTimeout(model, o.operations, searchTimeout) {
	case porcupine.Illegal:
		return fmt.Errorf("%w: %s", ErrNotLinearizable, o.describeFailure(model))
	case porcupine.Unknown:
		return fmt.Errorf("%w: %s", ErrUndecided, o.describeFailure(model))
	}
	return nil
}

// describeFailure lists the end of the longest valid order of operations, and the first operations that it lacks.
func (o *Object) describeFailure(model porcupine.Model) string {
	_, info := porcupine.CheckOperationsVerbose(model, o.operations, searchTimeout/10)
	var longest []int
	for _, indexes := range info.PartialLinearizations()[0] {
		if len(indexes) > len(longest) {
			longest = indexes
		}
	}
	var lines []string
	state, isOrdered := model.Init(), map[int]bool{}
	for _, index := range longest {
		_, state = model.Step(state, o.operations[index].Input, nil)
		isOrdered[index] = true
		lines = append(lines, fmt.Sprintf("%s => quantity %d", describeOperation(o.operations[index]), state.(State).Quantity))
	}
	lines = append(lines[max(0, len(lines)-describedCount):], fmt.Sprintf("which leaves %+v, and cannot be extended to:", state.(State).Row))
	var remaining []porcupine.Operation
	for index, operation := range o.operations {
		if !isOrdered[index] {
			remaining = append(remaining, operation)
		}
	}
	slices.SortStableFunc(remaining, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	for _, operation := range remaining[:min(len(remaining), describedCount)] {
		lines = append(lines, describeOperation(operation))
	}
	return "the longest valid order ends with:\n  " + strings.Join(lines, "\n  ")
}

func describeOperation(operation porcupine.Operation) string {
	return fmt.Sprintf("%d..%d %+v", operation.Call, operation.Return, operation.Metadata)
}
