package participant

import (
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// After an accepted loss an order does not imply its charge, so a refund credits an account only for an unrefunded charge.

// findCreditedOrder returns the order whose charge prepare returns to an account.
func (p *Participant) findCreditedOrder(prepare *commit.Prepare) (order schema.OrderID, isFound bool) {
	if !p.isPayment || len(prepare.Changes) == 0 || prepare.Changes[0].Kind != commit.Return || prepare.Changes[0].Amount == 0 {
		return order, false
	}
	return schema.NewOrderID(prepare.Changes[0].Name, prepare.Order), true
}

// evaluateRefund returns Yes unless prepare is a credit that its charge does not cover. schema.NotFound means that there is no charge.
func (p *Participant) evaluateRefund(prepare *commit.Prepare) (commit.Verdict, schema.Code) {
	order, isCredit := p.findCreditedOrder(prepare)
	// The commit of a pending purchase will precede that of its refund.
	if !isCredit || p.escrow.peekSource(p.layout.FindGroup(layout.Order, order.Slot)).pending.find(order.Attempt) != nil {
		return commit.Yes, schema.OK
	}
	p.escrow.hasCredits = true
	var code schema.Code
	switch isLost := p.tryRead(func(reader state.Reader) { code = p.newChargeView(reader).checkRefundable(order) }); {
	case isLost || p.maintainer.Mode.IsInRestore():
		return commit.Contended, schema.OK
	case code != schema.OK:
		return commit.No, code
	}
	return commit.Yes, schema.OK
}

func (v chargeView) checkRefundable(order schema.OrderID) schema.Code {
	if index.GetRefundStatus(v.Reader, order).IsRefunded {
		return schema.AlreadyRefunded
	}
	if _, isFound := v.findCharge(order); !isFound {
		return schema.NotFound
	}
	return schema.OK
}

// loadCharges loads what evaluateRefund will read for orders.
func (p *Participant) loadCharges(orders []schema.OrderID) {
	if len(orders) == 0 {
		return
	}
	p.store.Preload(func(reader state.Reader) {
		for _, order := range orders {
			p.newChargeView(reader).checkRefundable(order)
		}
	})
}
