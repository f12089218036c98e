package sim

import (
	"fmt"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const ClientTimeout = 500 * time.Millisecond

// history is what the clients sent and received. Its times are logical: each call and each return has its own.
type history struct {
	commits  []loggedCommit
	Requests []*ClientRequest
	// calls has the calls with a definite response, in the order of their returns.
	calls    []*Call
	listings []*listing
	lastTime int64
	// Gateways are the nodes that clients use.
	Gateways []*Node
	// isSuspended stops all calls, and areClientsStopped all new requests of the workload.
	isSuspended, areClientsStopped bool
}

// ClientRequest is one body, which can be sent in several calls.
type ClientRequest struct {
	// ExpectedRefusal is a code that a scenario allows, although it is wrong within the fault model.
	ExpectedRefusal schema.Code
	schema.Request
	Group layout.GroupID
	// firstCallTime is 0 until the request is sent. answer is the first call with a definite response.
	firstCallTime, LastCallTime int64
	Answer                      *Call
	OnAnswer                    func(*Call) // may be nil
	// IsRequired means that the run ends only once the request has an answer.
	IsRequired bool
}

type Call struct {
	*ClientRequest
	callTime, returnTime int64
	Response             schema.Response
}

// listing is a list from its start to its end.
type listing struct {
	*ClientRequest
	items                [][]byte
	callTime, returnTime int64
	// isAtomic means that items is the state at one moment between the two times.
	isAtomic bool
}

func (h *history) AdvanceTime() int64 {
	h.lastTime++
	return h.lastTime
}

func (h *history) IsAnswered() bool {
	return !slices.ContainsFunc(h.Requests, func(r *ClientRequest) bool { return r.IsRequired && r.Answer == nil })
}

func (r *ClientRequest) isRead() bool { return r.Operation > schema.PatchSKU && !r.Operation.IsKeyed() }

var OperationNames = [...]string{
	schema.Checkout: "Checkout", schema.Deposit: "Deposit", schema.Withdrawal: "Withdrawal", schema.Adjustment: "Adjustment",
	schema.Refund: "Refund", schema.Cancel: "Cancel", schema.CreateAccounts: "CreateAccounts", schema.CreateSKUs: "CreateSKUs",
	schema.PatchSKU: "PatchSKU", schema.GetOutcome: "GetOutcome", schema.GetOrder: "GetOrder", schema.GetCharge: "GetCharge",
	schema.GetRow: "GetRow", schema.GetAvailability: "GetAvailability", schema.ListOrders: "ListOrders",
	schema.ListCharges: "ListCharges", schema.ListRows: "ListRows", schema.ListEvents: "ListEvents", schema.GetAdjustment: "GetAdjustment",
	schema.Hold: "Hold", schema.ReleaseHold: "ReleaseHold", schema.GetHold: "GetHold", schema.ListHolds: "ListHolds",
}

func (r *ClientRequest) String() string {
	text := fmt.Sprintf("g%d %s %s", r.Group, OperationNames[r.Operation], r.Owner)
	if r.Operation != schema.ReleaseHold {
		text += " " + string(r.Key)
	}
	for _, line := range r.Cart.Lines {
		text += fmt.Sprintf(" %s*%d@%d", line.SKU, line.Quantity, line.UnitPrice)
	}
	for _, row := range r.Rows {
		text += fmt.Sprintf(" %s=%d", row.Name, row.Quantity)
	}
	switch r.Operation {
	case schema.Checkout:
		text += fmt.Sprintf(" total %d %s", r.Cart.GetTotal(), r.Cart.Payment.Authorization)
		if r.Cart.Hold != nil {
			text += " " + string(r.Cart.Hold.Text)
		}
	case schema.ReleaseHold, schema.GetHold:
		text += " " + schema.HoldID(r.Order).String()
	case schema.Deposit, schema.Withdrawal, schema.Adjustment, schema.Hold:
		text += fmt.Sprint(" ", r.Amount)
	case schema.Refund, schema.GetOrder, schema.GetCharge:
		text += fmt.Sprint(" ", r.Order.Attempt, " ", r.Restock)
		if r.Refunded != nil {
			text += fmt.Sprint(" ", *r.Refunded)
		}
	case schema.PatchSKU:
		patch := r.Patch
		patch.Sale = nil // Its address differs between replays.
		text += fmt.Sprintf(" %+v %+v", patch, r.Patch.Sale)
	}
	return text
}

// NewRequest adds a request, to the group of a kind that owns slot, to the history.
func (s *Simulation) NewRequest(kind layout.Kind, slot layout.Slot, body schema.Request) *ClientRequest {
	r := &ClientRequest{Request: body, Group: s.Layout.FindGroup(kind, slot)}
	s.History.Requests = append(s.History.Requests, r)
	return r
}

// NewOwnedRequest is NewRequest for the slot of body.Owner.
func (s *Simulation) NewOwnedRequest(kind layout.Kind, body schema.Request) *ClientRequest {
	return s.NewRequest(kind, layout.HashSlot(body.Owner), body)
}

// SendCall submits one copy of r at a node's gateway. It returns nil while calls are suspended.
func (s *Simulation) SendCall(r *ClientRequest, n *Node) *gateway.Submission {
	if s.History.isSuspended {
		return nil
	}
	c := &Call{ClientRequest: r, callTime: s.advanceTime()}
	r.LastCallTime = c.callTime
	if r.firstCallTime == 0 {
		r.firstCallTime = c.callTime
	}
	s.Tracef("call %d at %v: %v", c.callTime, n, r)
	body := r.Request
	if body.Operation == schema.Refund {
		body.Owner = nil // Only the coordinator knows the customer.
	}
	if body.Operation == schema.ReleaseHold {
		body = schema.Request{Operation: schema.ReleaseHold, Order: body.Order}
	}
	if body.Operation == schema.PatchSKU && len(body.Patch.ExpectedVersions) == 0 {
		return s.sendPatch(c, n)
	}
	return s.submitRequest(n, c, &body, func(response schema.Response) { s.finishCall(c, response) })
}

func (s *Simulation) finishCall(c *Call, response schema.Response) {
	c.returnTime, c.Response = s.advanceTime(), response
	s.Tracef("return %d of call %d: %v %v", c.returnTime, c.callTime, response.Code, response.Body)
	switch {
	case response.Code == schema.Unavailable || response.Code == schema.Overloaded || response.Code == schema.CursorInvalidated && s.isObsolete(c.ClientRequest):
		return
	case response.Code == c.ExpectedRefusal && response.Code != schema.OK:
	case response.Code != schema.OK && response.Code != schema.NotFound && response.Code != schema.KeyReused:
		Failf("wrong answer: %v returned %v", c.ClientRequest, response.Code)
	case c.isRead() && c.callTime != c.LastCallTime:
		return // Its client has timed out. Keeping such reads would make the linearizability search exponential.
	}
	s.History.calls = append(s.History.calls, c)
	if c.Answer == nil {
		c.Answer = c
		if c.OnAnswer != nil {
			s.Schedule(0, func() { c.OnAnswer(c) })
		}
	}
}

func (s *Simulation) sendToRandomNode(r *ClientRequest) {
	s.SendCall(r, DrawElement(s.Random, s.History.Gateways...))
}

// SendUntilAnswered sends r again, at another node, after each ClientTimeout.
func (s *Simulation) SendUntilAnswered(r *ClientRequest) {
	if r.IsRequired = !s.isObsolete(r); r.IsRequired && r.Answer == nil {
		s.sendToRandomNode(r)
		s.Schedule(ClientTimeout, func() { s.SendUntilAnswered(r) })
	}
}

// isObsolete reports whether r lists a whole group that is retired. Its client gives up.
func (s *Simulation) isObsolete(r *ClientRequest) bool {
	return s.Layout.Groups[r.Group].State >= layout.RetiredGroup && len(r.ListSlots()) == 0
}

// retryUnanswered resolves every write with an unknown outcome, except a PatchSKU, which cannot be repeated.
func (s *Simulation) retryUnanswered() {
	for _, r := range s.History.Requests {
		if r.Answer == nil && (r.IsRequired || (!r.isRead() && r.Operation != schema.PatchSKU)) {
			s.SendUntilAnswered(r)
		}
	}
}

// readList reads the pages from first.Cursor to the end. Each call of onDone gets the items and the last page.
func (s *Simulation) readList(first *ClientRequest, items [][]byte, onDone func(items [][]byte, last *Call, cursor []byte)) {
	first.OnAnswer = func(c *Call) {
		page := MustDecode(schema.DecodePage(c.Response.Body))
		if len(page.Items) > c.Limit {
			Failf("wrong answer: %v returned %d items for the limit %d", c.ClientRequest, len(page.Items), c.Limit)
		}
		items = append(slices.Clip(items), page.Items...)
		if !page.HasMore {
			onDone(items, c, page.Cursor)
			return
		}
		body := first.Request
		body.Cursor = page.Cursor
		group := &s.Layout.Groups[first.Group]
		next := s.NewRequest(group.Kind, group.FirstSlot, body)
		next.Group = first.Group
		s.readList(next, items, onDone)
	}
	s.SendUntilAnswered(first)
}

// RecordListing reads a whole list into the history.
func (s *Simulation) RecordListing(first *ClientRequest, onDone func()) {
	s.readList(first, nil, func(items [][]byte, last *Call, _ []byte) {
		l := &listing{first, items, first.Answer.callTime, last.returnTime, last.ClientRequest == first}
		s.History.listings = append(s.History.listings, l)
		onDone()
	})
}

func (s *Simulation) listAllGroups() {
	operations := [][]schema.Operation{
		layout.Order: {schema.ListOrders, schema.ListEvents, schema.ListHolds}, layout.Inventory: {schema.ListRows}, layout.Payment: {schema.ListRows, schema.ListCharges},
	}
	for _, group := range s.Layout.ListActiveGroups() {
		for _, operation := range operations[group.Kind] {
			s.RecordListing(s.NewRequest(group.Kind, group.FirstSlot, schema.Request{Operation: operation, Limit: schema.MaxPageSize}), func() {})
		}
	}
}

func MustDecode[T any](value T, err error) T {
	if err != nil {
		Failf("wrong answer: cannot decode a %T: %v", value, err)
	}
	return value
}
