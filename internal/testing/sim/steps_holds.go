package sim

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (s *Scenario) NewHold(key string, quantity, seconds int64) *ClientRequest {
	r := s.NewCheckout(key, quantity)
	r.Operation, r.Amount = schema.Hold, seconds
	return r
}

// AwaitHold sends r, which must commit.
func (s *Scenario) AwaitHold(r *ClientRequest) schema.HoldView {
	record := s.AwaitOutcome(s.Send(r), schema.OK)
	return schema.NewHoldView(&record, &r.Request)
}

func (s *Scenario) NewHoldCheckout(key string, hold schema.HoldView) *ClientRequest {
	cart := schema.Cart{Lines: hold.Lines, Hold: &schema.HoldReference{Text: []byte(hold.ID.String())}}
	return s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Checkout, Owner: hold.Customer, Key: []byte(key), Cart: cart})
}

func (s *Scenario) NewRelease(hold schema.HoldView) *ClientRequest {
	return s.NewOwnedRequest(layout.Order, hold.NewRelease())
}

func (s *Scenario) RequireHoldStatus(hold schema.HoldView, expected schema.HoldStatus) {
	RequireEqual("the status of "+hold.ID.String(), MustDecode(schema.DecodeHoldView(s.Execute(s.NewHoldRead(hold.ID)).Body)).Status, expected)
}

func (s *Scenario) RequireStock(expected int64) {
	RequireEqual("the stock", DecodeRowState(s.Execute(s.NewRead(InventoryGroup))).Quantity, expected)
}
