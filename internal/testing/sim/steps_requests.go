package sim

import (
	"fmt"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (s *Scenario) NewCardCheckout(key string, line schema.Line) *ClientRequest {
	r := s.NewCheckout(key, 1)
	r.Cart.Lines[0], r.Cart.Payment = line, schema.Payment{Authorization: []byte("card"), Amount: InitialBalance}
	return r
}

var AvailableLine = schema.Line{SKU: SKUName, Quantity: 1, UnitPrice: UnitPrice}

func (s *Scenario) ExecuteCheckouts(keyPrefix string, count int) {
	for i := range count {
		s.AwaitOutcome(s.Send(s.NewCheckout(fmt.Sprint(keyPrefix, i), 1)), schema.OK)
	}
}

// SendAndAwaitApply returns once the leader has stored r, whose answer can wait for a witness.
func (s *Scenario) SendAndAwaitApply(r *ClientRequest) *gateway.Submission {
	store := s.GetLeader(r.Group).Process.Stores[r.Group]
	previousHash, submission := store.Hash, s.SendCall(r, s.Client)
	s.RunUntil("the effect of "+r.String(), func() bool { return store.Hash != previousHash })
	return submission
}

// SendAndDisconnect ends a request before its votes reach the coordinator.
func (s *Scenario) SendAndDisconnect(r *ClientRequest) {
	s.HoldMessages(IsVote)
	submission := s.SendCall(r, s.Client)
	s.RunFor(30 * time.Millisecond)
	submission.IsCancelled.Store(true)
	s.ReleaseMessages()
	s.RunFor(50 * time.Millisecond)
}

var ScarceLine = schema.Line{SKU: []byte("scarce"), Quantity: 1}

// CreateSoldOutSKU leaves the coordinator with a hint that the SKU of ScarceLine is sold out.
func (s *Scenario) CreateSoldOutSKU() {
	s.Execute(s.NewSKUCreation(schema.Row{Name: ScarceLine.SKU, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
	declined := s.NewCheckout("declined", 1)
	declined.Cart.Lines[0] = ScarceLine
	s.AwaitOutcome(s.Send(declined), schema.OutOfStock)
}

func (s *Scenario) AdjustStock(sku []byte, key string, amount int64) {
	s.AwaitOutcome(s.Send(s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Adjustment, Owner: sku, Key: []byte(key), Amount: amount})), schema.OK)
}

func (s *Scenario) SetPurchaseLimit(limit int64) {
	s.Execute(s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: SKUName, Patch: schema.Patch{HasPurchaseLimit: true, PurchaseLimit: limit}}))
}

func (s *Scenario) Maintain(group layout.GroupID, action schema.Maintenance) schema.GroupState {
	var body []byte
	s.callGroup(group, schema.Request{Operation: schema.Maintain, Argument: action.Append(nil)}, func(response schema.Response) { body = response.Body })
	s.RunUntil("the group's state", func() bool { return body != nil })
	return MustDecode(schema.DecodeGroupState(body))
}

// SubmitAt sends a write that is not part of the history. The returned function waits for its response, even an unknown one.
func (s *Scenario) SubmitAt(n *Node, group layout.GroupID, request schema.Request) func() schema.Response {
	isDone := false
	submission := &gateway.Submission{Calls: []gateway.Call{{Group: group, Request: request.Append(nil)}}, Timeout: s.GatewayTimeout, OnDone: func() { isDone = true }}
	n.PostEvent(message.GatewayPort, []*gateway.Submission{submission})
	return func() schema.Response {
		s.RunUntil("the response", func() bool { return isDone })
		return submission.Calls[0].Response
	}
}
