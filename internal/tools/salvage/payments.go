package salvage

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// deriveFromRecords writes the kept records with their events, charges, refunds and transfers, and posts them to the ledgers.
func (s *slotMerge) deriveFromRecords() {
	firstUses := map[[2]string]*attempt{}
	for _, a := range s.attempts {
		if a.isKept {
			s.emitRecord(a)
		}
		switch {
		case a.isSupplyChange() && (a.isKept || a.recordHolders != 0 || len(a.transferHolders) > 0):
			s.postTransfer(a)
		case a.isKept && a.isCommit(schema.Checkout):
			s.postOrder(a, firstUses)
		case a.isKept && a.isCommit(schema.Refund):
			s.postRefund(a)
		case a.isKept && a.isCommit(schema.Hold):
			s.postHold(a)
		case a.charge != nil:
			s.reportVoidedCharge(a)
		case a.undecidedCharge != nil && a.encoded == nil:
			s.reportUndecidedCharge(a)
		case a.keylessTransfer != nil && a.encoded == nil:
			s.reportKeylessTransfer(a)
		}
	}
}

// postOrder takes the slot's first order of each customer and card authorization.
func (s *slotMerge) postOrder(a *attempt, firstUses map[[2]string]*attempt) {
	s.report.OrderCount++
	s.trackCharge(a)
	cart := &s.decodeRequest(a).Cart
	charge := schema.Charge{Attempt: a.id.Attempt, Customer: a.owner, Amount: cart.GetTotal(), CreatedAt: a.record.CreatedAt, Authorization: cart.Payment.Authorization}
	s.buffer = charge.Append(s.buffer[:0])
	s.emitItem(layout.Payment, schema.ChargeSection, s.slot, a.id, s.buffer)
	for _, line := range cart.Lines {
		sku := s.getSKU(line.SKU)
		sku.outflow, sku.isReferenced = sku.outflow+line.Quantity, true
		if a.record.CreatedAt >= sku.lastSoldAt {
			sku.lastPrice, sku.lastSoldAt = line.UnitPrice, a.record.CreatedAt
		}
	}
	if !cart.Payment.IsCard() {
		account := s.getAccount(a.owner)
		account.outflow, account.isReferenced = account.outflow+charge.Amount, true
	} else if use := [2]string{string(a.owner), string(charge.Authorization)}; firstUses[use] == nil {
		firstUses[use] = a
	} else {
		s.corrections.add(ReusedAuthorization, s.newCorrection(a), "authorization %q pays for order %s and also for %s; both are kept, and audit reports them",
			charge.Authorization, firstUses[use].id, s.describeRecord(a))
	}
	if a.charge == nil {
		s.corrections.add(ChargeRecovered, s.newCorrection(a), "%s had no charge", s.describeRecord(a))
	}
	s.reportVoidedRefunds(a)
}

func (s *slotMerge) reportUndecidedCharge(a *attempt) {
	charge, _ := schema.DecodeCharge(a.undecidedCharge) // sortInput has encoded it.
	s.corrections.add(UndecidedCharge, Correction{CustomerID: string(charge.Customer), OrderID: a.id.String(), Amount: charge.Amount},
		"the charge of %d for %q (order %s, authorization %q) was prepared, but no source has its decision, so there is no such order; check whether it was acknowledged",
		charge.Amount, charge.Customer, a.id, charge.Authorization)
}

func (s *slotMerge) reportKeylessTransfer(a *attempt) {
	keyless := &attempt{id: a.id}
	_ = s.setRecord(keyless, &schema.Record{Attempt: a.id.Attempt, Request: a.keylessTransfer}) // addItem has decoded it.
	s.corrections.add(UndecidedTransfer, s.newCorrection(keyless), "%s was prepared by an earlier release, which stored no key, and no source has its decision, "+
		"so it is not applied; if it was acknowledged, send it again with its own key", s.describeRecord(keyless))
}

func (s *slotMerge) reportVoidedCharge(a *attempt) {
	charge, _ := schema.DecodeCharge(a.charge) // Locate has decoded it.
	consequence := "its amount is back in the balance"
	switch {
	case len(a.chargeRefunds) > 0:
		consequence = "it was refunded, wholly or in part"
	case len(charge.Authorization) > 0:
		consequence = "its authorization is unused again"
	}
	s.corrections.add(ChargeVoided, Correction{CustomerID: string(charge.Customer), OrderID: a.id.String(), Amount: charge.Amount},
		"the charge of %d for %q (order %s, authorization %q) has no order; %s", charge.Amount, charge.Customer, a.id, charge.Authorization, consequence)
}
