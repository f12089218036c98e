package sim

import (
	"fmt"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const clientTimeout = 500 * time.Millisecond

// history is what the clients sent and received. Its times are logical: each call and each return has its own.
type history struct {
	requests []*request
	// calls has the calls with a definite response, in the order of their returns.
	calls    []*call
	listings []*listing
	lastTime int64
	// gateways are the nodes that clients use.
	gateways []*node
	// isSuspended stops all calls, and areClientsStopped all new requests of the workload.
	isSuspended, areClientsStopped bool
}

// request is one body, which can be sent in several calls.
type request struct {
	// expectedRefusal is a code that a scenario allows, although it is wrong within the fault model.
	expectedRefusal schema.Code
	schema.Request
	group layout.GroupID
	// firstCallTime is 0 until the request is sent. answer is the first call with a definite response.
	firstCallTime, lastCallTime int64
	answer                      *call
	onAnswer                    func(*call) // may be nil
	// isRequired means that the run ends only once the request has an answer.
	isRequired bool
}

type call struct {
	*request
	callTime, returnTime int64
	response             schema.Response
}

// listing is a list from its start to its end.
type listing struct {
	*request
	items                [][]byte
	callTime, returnTime int64
	// isAtomic means that items is the state at one moment between the two times.
	isAtomic bool
}

func (h *history) advanceTime() int64 {
	h.lastTime++
	return h.lastTime
}

func (h *history) isAnswered() bool {
	return !slices.ContainsFunc(h.requests, func(r *request) bool { return r.isRequired && r.answer == nil })
}

func (r *request) isRead() bool { return r.Operation > schema.PatchSKU }

var operationNames = [...]string{
	schema.Checkout: "Checkout", schema.Deposit: "Deposit", schema.Withdrawal: "Withdrawal", schema.Adjustment: "Adjustment",
	schema.Refund: "Refund", schema.Cancel: "Cancel", schema.CreateAccounts: "CreateAccounts", schema.CreateSKUs: "CreateSKUs",
	schema.PatchSKU: "PatchSKU", schema.GetOutcome: "GetOutcome", schema.GetOrder: "GetOrder", schema.GetCharge: "GetCharge",
	schema.GetRow: "GetRow", schema.GetAvailability: "GetAvailability", schema.ListOrders: "ListOrders",
	schema.ListCharges: "ListCharges", schema.ListRows: "ListRows", schema.ListEvents: "ListEvents",
}

func (r *request) String() string {
	text := fmt.Sprintf("g%d %s %s %s", r.group, operationNames[r.Operation], r.Owner, r.Key)
	for _, line := range r.Cart.Lines {
		text += fmt.Sprintf(" %s*%d@%d", line.SKU, line.Quantity, line.UnitPrice)
	}
	for _, row := range r.Rows {
		text += fmt.Sprintf(" %s=%d", row.Name, row.Quantity)
	}
	switch r.Operation {
	case schema.Checkout:
		text += fmt.Sprintf(" total %d %s", r.Cart.GetTotal(), r.Cart.Payment.Authorization)
	case schema.Deposit, schema.Withdrawal, schema.Adjustment:
		text += fmt.Sprint(" ", r.Amount)
	case schema.Refund, schema.GetOrder, schema.GetCharge:
		text += fmt.Sprint(" ", r.Order.Attempt, " ", r.Restock)
	case schema.PatchSKU:
		text += fmt.Sprintf(" %+v", r.Patch)
	}
	return text
}

// newRequest adds a request, to the group of a kind that owns slot, to the history.
func (s *simulation) newRequest(kind layout.Kind, slot layout.Slot, body schema.Request) *request {
	r := &request{Request: body, group: s.layout.FindGroup(kind, slot)}
	s.history.requests = append(s.history.requests, r)
	return r
}

// newOwnedRequest is newRequest for the slot of body.Owner.
func (s *simulation) newOwnedRequest(kind layout.Kind, body schema.Request) *request {
	return s.newRequest(kind, layout.HashSlot(body.Owner), body)
}

// sendCall submits one copy of r at a node's gateway. It returns nil while calls are suspended.
func (s *simulation) sendCall(r *request, n *node) *gateway.Submission {
	if s.history.isSuspended {
		return nil
	}
	c := &call{request: r, callTime: s.history.advanceTime()}
	r.lastCallTime = c.callTime
	if r.firstCallTime == 0 {
		r.firstCallTime = c.callTime
	}
	s.tracef("call %d at %v: %v", c.callTime, n, r)
	body := r.Request
	if body.Operation == schema.Refund {
		body.Owner = nil // Only the coordinator knows the customer.
	}
	submission := &gateway.Submission{Calls: []gateway.Call{{Group: r.group, Request: body.Append(nil)}}, Timeout: s.gatewayTimeout}
	submission.OnDone = func() { s.finishCall(c, submission.Calls[0].Response) }
	n.postEvent(message.GatewayPort, []*gateway.Submission{submission})
	return submission
}

func (s *simulation) finishCall(c *call, response schema.Response) {
	c.returnTime, c.response = s.history.advanceTime(), response
	s.tracef("return %d of call %d: %v %v", c.returnTime, c.callTime, response.Code, response.Body)
	switch {
	case response.Code == schema.Unavailable || response.Code == schema.Overloaded:
		return
	case response.Code == c.expectedRefusal && response.Code != schema.OK:
	case response.Code != schema.OK && response.Code != schema.NotFound && response.Code != schema.KeyReused:
		failf("wrong answer: %v returned %v", c.request, response.Code)
	case c.isRead() && c.callTime != c.lastCallTime:
		return // Its client has timed out. Keeping such reads would make the linearizability search exponential.
	}
	s.history.calls = append(s.history.calls, c)
	if c.answer == nil {
		c.answer = c
		if c.onAnswer != nil {
			s.schedule(0, func() { c.onAnswer(c) })
		}
	}
}

func (s *simulation) sendToRandomNode(r *request) {
	s.sendCall(r, drawElement(s.random, s.history.gateways...))
}

// sendUntilAnswered sends r again, at another node, after each clientTimeout.
func (s *simulation) sendUntilAnswered(r *request) {
	r.isRequired = true
	if r.answer == nil {
		s.sendToRandomNode(r)
		s.schedule(clientTimeout, func() { s.sendUntilAnswered(r) })
	}
}

// retryUnanswered resolves every write with an unknown outcome, except a PatchSKU, which cannot be repeated.
func (s *simulation) retryUnanswered() {
	for _, r := range s.history.requests {
		if r.answer == nil && (r.isRequired || (!r.isRead() && r.Operation != schema.PatchSKU)) {
			s.sendUntilAnswered(r)
		}
	}
}

// readList reads the pages from first.Cursor to the end. Each call of onDone gets the items and the last page.
func (s *simulation) readList(first *request, items [][]byte, onDone func(items [][]byte, last *call, cursor []byte)) {
	first.onAnswer = func(c *call) {
		page := mustDecode(schema.DecodePage(c.response.Body))
		if len(page.Items) > c.Limit {
			failf("wrong answer: %v returned %d items for the limit %d", c.request, len(page.Items), c.Limit)
		}
		items = append(slices.Clip(items), page.Items...)
		if !page.HasMore {
			onDone(items, c, page.Cursor)
			return
		}
		body := first.Request
		body.Cursor = page.Cursor
		group := &s.layout.Groups[first.group]
		s.readList(s.newRequest(group.Kind, group.FirstSlot, body), items, onDone)
	}
	s.sendUntilAnswered(first)
}

// recordListing reads a whole list into the history.
func (s *simulation) recordListing(first *request, onDone func()) {
	s.readList(first, nil, func(items [][]byte, last *call, _ []byte) {
		l := &listing{first, items, first.answer.callTime, last.returnTime, last.request == first}
		s.history.listings = append(s.history.listings, l)
		onDone()
	})
}

func (s *simulation) listAllGroups() {
	operations := [][]schema.Operation{
		layout.Order: {schema.ListOrders, schema.ListEvents}, layout.Inventory: {schema.ListRows}, layout.Payment: {schema.ListRows, schema.ListCharges},
	}
	for _, group := range s.layout.Groups {
		for _, operation := range operations[group.Kind] {
			s.recordListing(s.newRequest(group.Kind, group.FirstSlot, schema.Request{Operation: operation, Limit: schema.MaxPageSize}), func() {})
		}
	}
}

func mustDecode[T any](value T, err error) T {
	if err != nil {
		failf("wrong answer: cannot decode a %T: %v", value, err)
	}
	return value
}
