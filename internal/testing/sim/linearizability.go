package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// searchTimeout turns an exponential search into a failure with its seed. A typical search takes under a millisecond.
const searchTimeout = 2 * time.Minute

// outcomeSet has a bit for each index of a customer's outcomes.
type outcomeSet [4]uint64

func (s *outcomeSet) add(o *outcome)           { s[o.index/64] |= 1 << (o.index % 64) }
func (s *outcomeSet) contains(o *outcome) bool { return s[o.index/64]>>(o.index%64)&1 != 0 }

// rowState is the comparable form of a schema.Row.
type rowState struct {
	exists, onSale                                       bool
	quantity, price, purchaseLimit, supplied, writtenOff int64
}

func newRowState(row schema.Row) rowState {
	return rowState{true, row.OnSale, row.Quantity, row.Price, row.PurchaseLimit, row.Supplied, row.WrittenOff}
}

// objectState is the sequential specification's state of a customer or, using only rowState, of a SKU.
type objectState struct {
	rowState
	keys, orders, refundedOrders outcomeSet
}

// transition applies an operation to a state, and reports whether the operation's result is possible there.
type transition func(s *objectState) bool

type objectName struct {
	kind layout.Kind // Payment for a customer, Inventory for a SKU
	name string
}

// object is a unit of linearizability.
type object struct {
	objectName
	outcomes   []*outcome
	operations []porcupine.Operation
}

var objectModel = porcupine.Model{
	Init: func() any { return objectState{} },
	Step: func(state, input, _ any) (bool, any) {
		next := state.(objectState)
		if !input.(transition)(&next) {
			return false, nil
		}
		return true, next
	},
}

func (c *checker) getObject(kind layout.Kind, name []byte) *object {
	key := objectName{kind, string(name)}
	if c.objectsByName[key] == nil {
		c.objectsByName[key] = &object{objectName: key}
		c.objects = append(c.objects, c.objectsByName[key])
	}
	return c.objectsByName[key]
}

// addOperation adds an operation to the history of o. The description is formatted only if the check fails.
func (o *object) addOperation(callTime, returnTime int64, apply transition, description ...any) {
	o.operations = append(o.operations, porcupine.Operation{Call: callTime, Return: returnTime, Input: apply, Metadata: description})
}

func (c *checker) checkHistory() {
	c.checkKeyedResponses()
	for _, r := range c.history.requests {
		c.addUnkeyedWrite(r)
	}
	for _, call := range c.history.calls {
		c.addPointRead(call)
	}
	for _, l := range c.history.listings {
		c.addListing(l)
	}
	// The reads have now lowered the return times, which makes an effect seen in one object binding for all others.
	for _, o := range c.outcomes {
		c.addKeyedWrite(o)
	}
	for _, l := range c.history.listings {
		c.checkListingIsComplete(l)
	}
	for _, o := range c.objects {
		switch porcupine.CheckOperationsTimeout(objectModel, o.operations, searchTimeout) {
		case porcupine.Illegal:
			failf("not linearizable: the history of %s, in logical time:\n%s", o.name, o.describeOperations())
		case porcupine.Unknown:
			failf("undecided: the history of %s has too many concurrent operations:\n%s", o.name, o.describeOperations())
		}
	}
}

func (o *object) describeOperations() string {
	slices.SortStableFunc(o.operations, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	var text strings.Builder
	for _, operation := range o.operations {
		fmt.Fprintf(&text, "  %d..%d %+v\n", operation.Call, operation.Return, operation.Metadata)
	}
	return text.String()
}
