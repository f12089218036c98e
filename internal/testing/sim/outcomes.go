package sim

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

// never is the return time of an operation that no client saw finish.
const never = math.MaxInt64

// outcome is the one stored result of an idempotency key. It took effect between the first call of its request
// and the first response that showed it, whichever request or read that response belonged to.
type outcome struct {
	schema.Record
	encoded              []byte
	request              *ClientRequest
	callTime, returnTime int64
	write                linearizability.Write
	// order is set for a refund. refunds has the committed ones of an order, oldest first.
	order   *outcome
	refunds []*outcome
	// hold is set for a checkout or a release that names its customer's hold. holdEnd is the committed one of a hold.
	hold, holdEnd *outcome
}

type scopedKey struct {
	isSKU      bool
	owner, key string
}

// checker compares the history with the outcomes that the order groups have at the end.
type checker struct {
	*Simulation
	outcomes      []*outcome
	byKey         map[scopedKey]*outcome
	orders, holds map[schema.OrderID]*outcome
	// objects has the customers and SKUs in the order of first use.
	objects       []*object
	objectsByName map[objectName]*object
}

func getScopedKey(r *schema.Request) scopedKey {
	return scopedKey{r.Operation == schema.Adjustment, string(r.Owner), string(r.Key)}
}

// encodeCanonical is equal for the requests that count as the same one.
func encodeCanonical(r schema.Request) string {
	if r.Refunded != nil && r.Refunded.IsRequested {
		r.Cart.Lines = append([]schema.Line{{UnitPrice: r.Refunded.Amount}}, r.Refunded.Lines...)
	}
	if r.Cart.Hold != nil {
		r.Cart.Hold, r.Names = &schema.HoldReference{Text: r.Cart.Hold.Text}, nil
	}
	lines := make([]string, len(r.Cart.Lines))
	for i, line := range r.Cart.Lines {
		lines[i] = fmt.Sprint(line)
	}
	slices.Sort(lines)
	r.Cart.Lines, r.Refunded = nil, nil
	return fmt.Sprintf("%x %v", r.Append(nil), lines)
}

func (o *outcome) String() string {
	return fmt.Sprintf("%v: %v %s as %v", o.request, o.Code, o.SKU, o.Attempt)
}

func (o *outcome) observeAt(returnTime int64) { o.returnTime = min(o.returnTime, returnTime) }

func newChecker(s *Simulation) *checker {
	c := &checker{Simulation: s, byKey: map[scopedKey]*outcome{}, orders: map[schema.OrderID]*outcome{}, objectsByName: map[objectName]*object{}}
	c.holds = map[schema.OrderID]*outcome{}
	records := map[layout.GroupID][]schema.Record{}
	for _, group := range s.Layout.ListGroups(layout.Order) {
		s.GetLeader(group.ID).Process.Stores[group.ID].MemoryStore.Scan(state.Outcomes, nil, func(key, encoded []byte) bool {
			if len(key) == schema.AttemptKeySize { // A restored key is longer.
				records[group.ID] = append(records[group.ID], MustDecode(schema.DecodeRecord(encoded)))
			}
			c.addOutcome(group.ID, encoded)
			return true
		})
	}
	for _, o := range c.outcomes {
		if o.request.Operation == schema.Refund {
			c.linkRefund(o)
		} else if o.request.Cart.Hold != nil {
			c.linkHoldEnd(o)
		}
	}
	for _, group := range s.Layout.ListGroups(layout.Order) {
		c.checkTimestampOrder(group, records[group.ID])
	}
	return c
}

func (c *checker) addOutcome(group layout.GroupID, encoded []byte) {
	o := &outcome{Record: MustDecode(schema.DecodeRecord(encoded)), encoded: encoded, request: &ClientRequest{Group: group}, callTime: never, returnTime: never}
	if err := o.request.Decode(o.Request); err != nil || !o.request.Operation.IsKeyed() {
		return
	}
	key := getScopedKey(&o.request.Request)
	if c.byKey[key] != nil {
		Failf("repeated effect: one key has the outcomes %v and %v", c.byKey[key], o)
	}
	c.outcomes, c.byKey[key] = append(c.outcomes, o), o
	c.Counters["outcome "+o.Code.String()]++
	if o.request.Operation == schema.Checkout && o.Code == schema.OK {
		c.orders[o.GetOrderID()] = o
		c.countTopologyCoverage(o)
	}
	if o.request.Operation == schema.Hold && o.Code == schema.OK {
		c.holds[o.GetOrderID()] = o
	}
	o.write = o.describeWrite()
	if !key.isSKU {
		c.getObject(layout.Payment, o.request.Owner).AddKey(&o.write)
	}
}

func (c *checker) countTopologyCoverage(order *outcome) {
	findInventory := func(line schema.Line) layout.GroupID {
		return c.Layout.FindGroup(layout.Inventory, layout.HashSlot(line.SKU))
	}
	lines := order.request.Cart.Lines
	if slices.ContainsFunc(lines, func(line schema.Line) bool { return findInventory(line) != findInventory(lines[0]) }) {
		c.Counters["orders across inventory groups"]++
	}
	if len(c.Layout.ListParticipants(order.request.Group)) > 1+len(c.Layout.ListGroups(layout.Inventory)) {
		c.Counters["orders in groups that span payment groups"]++
	}
}

// checkKeyedResponses checks that every response agrees with its key's outcome, and sets the outcomes' call times.
func (c *checker) checkKeyedResponses() {
	isOriginal := map[*ClientRequest]bool{}
	for _, r := range c.History.Requests {
		if o := c.byKey[getScopedKey(&r.Request)]; o != nil && r.firstCallTime != 0 && r.Operation == o.request.Operation &&
			encodeCanonical(r.Request) == encodeCanonical(o.request.Request) {
			isOriginal[r], o.callTime = true, min(o.callTime, r.firstCallTime)
		}
	}
	hasFirstResponse := map[*outcome]bool{}
	for _, call := range c.History.calls {
		if !call.Operation.IsKeyed() {
			continue
		}
		o, response := c.byKey[getScopedKey(&call.Request)], call.Response
		if o == nil {
			Failf("lost outcome: %v returned %v, and its key has no outcome", call.ClientRequest, response.Code)
		}
		o.observeAt(call.returnTime)
		expected := schema.Response{Code: schema.KeyReused}
		if isOriginal[call.ClientRequest] || call.Operation == schema.Cancel || ((call.Operation == schema.Checkout || call.Operation == schema.Hold) && o.request.Operation == schema.Cancel) {
			expected = schema.Response{Body: o.encoded}
		}
		if response.Code != expected.Code || !bytes.Equal(response.Body, expected.Body) {
			Failf("changed outcome: %v returned %v %x, and its key has %v", call.ClientRequest, response.Code, response.Body, o)
		}
		if response.Code == schema.OK && !response.IsReplayed {
			if hasFirstResponse[o] || !isOriginal[call.ClientRequest] {
				Failf("repeated effect: %v was not marked as replayed", call.ClientRequest)
			}
			hasFirstResponse[o] = true
		}
	}
}

// sumQuantity returns the units of a SKU in the lines of a request.
func (o *outcome) sumQuantity(sku []byte) (quantity int64) {
	for _, line := range o.getLines() {
		if bytes.Equal(line.SKU, sku) {
			quantity += line.Quantity
		}
	}
	return quantity
}

func (o *outcome) getLines() []schema.Line {
	if o.order != nil {
		return o.getRefundedPart().Lines
	}
	return o.request.Cart.Lines
}

// listSKUs returns the distinct SKUs that the request uses.
func (o *outcome) listSKUs() (skus [][]byte) {
	if o.request.Operation == schema.Adjustment {
		return [][]byte{o.request.Owner}
	}
	for _, line := range o.getLines() {
		skus = append(skus, line.SKU)
	}
	slices.SortFunc(skus, bytes.Compare)
	return slices.CompactFunc(skus, bytes.Equal)
}
