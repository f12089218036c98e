package history

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
)

const (
	searchTimeout = 2 * time.Minute
	// describedCount is the number of operations that a violation lists on each side of the point of failure.
	describedCount = 12
)

// object is a unit of linearizability: a customer or a SKU.
type object struct {
	initial    objectState
	outcomes   []*outcome
	operations []porcupine.Operation
}

func (c *checker) getObject(name string) *object {
	if c.objects[name] == nil {
		c.objects[name] = new(object)
	}
	return c.objects[name]
}

func (o *object) addOperation(start, end time.Duration, apply transition, source any) {
	o.operations = append(o.operations, porcupine.Operation{Call: int64(start), Return: int64(end), Input: apply, Metadata: source})
}

func (c *checker) checkLinearizability() {
	for _, o := range c.outcomes {
		if o.latest < o.earliest {
			c.addViolation(NotLinearizable, "%v was seen at %v, before its request at %v", o, o.latest, o.earliest)
			return
		}
		c.addWrite(o)
	}
	for _, call := range c.history.Calls {
		if apply := c.newReadTransition(call); apply != nil {
			c.getObject(call.Request.Owner).addOperation(call.Start, call.End, apply, call)
		}
	}
	var searches errgroup.Group
	var mutex sync.Mutex
	searches.SetLimit(runtime.GOMAXPROCS(0))
	for name, o := range c.objects {
		searches.Go(func() error {
			if result := porcupine.CheckOperationsTimeout(o.buildModel(), o.operations, searchTimeout); result != porcupine.Ok {
				kind := map[porcupine.CheckResult]string{porcupine.Illegal: NotLinearizable, porcupine.Unknown: SearchTimeout}[result]
				description := o.describeFailure()
				mutex.Lock()
				defer mutex.Unlock()
				c.addViolation(kind, "%s: %s", name, description)
			}
			return nil
		})
	}
	_ = searches.Wait() // The searches return no error.
}

func (o *object) buildModel() porcupine.Model {
	initial := o.initial
	initial.keys, initial.orders = o.formatAbsentOutcomes(), o.formatAbsentOutcomes()
	return porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) {
			next := state.(objectState)
			if !input.(transition)(&next) {
				return false, nil
			}
			return true, next
		},
	}
}

// describeFailure lists the end of the longest valid order of operations, and the first operations that it lacks.
func (o *object) describeFailure() string {
	model := o.buildModel()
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
		lines = append(lines, fmt.Sprintf("%s => quantity %d", describeOperation(o.operations[index]), state.(objectState).quantity))
	}
	lines = append(lines[max(0, len(lines)-describedCount):], "and cannot be extended to:")
	var remaining []porcupine.Operation
	for index, operation := range o.operations {
		if !isOrdered[index] {
			remaining = append(remaining, operation)
		}
	}
	slices.SortFunc(remaining, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	for _, operation := range remaining[:min(len(remaining), describedCount)] {
		lines = append(lines, describeOperation(operation))
	}
	return "the longest valid order ends with:\n  " + strings.Join(lines, "\n  ")
}

func describeOperation(operation porcupine.Operation) string {
	interval := fmt.Sprintf("%v..%v", time.Duration(operation.Call), time.Duration(operation.Return))
	call, isRead := operation.Metadata.(*Call)
	if !isRead {
		return fmt.Sprint(interval, " ", operation.Metadata)
	}
	r := &call.Response
	return fmt.Sprintf("%s %v at %s: %d %s quantity=%d bounds=%d..%d items=%d",
		interval, call.Request, call.Endpoint, call.StatusCode, r.Status, r.Balance+r.Stock, r.MinStock, r.MaxStock, len(r.Items))
}
