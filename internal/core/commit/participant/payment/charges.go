package payment

import (
	"bytes"
	"fmt"

	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

const chargePrefixSize = 2 // that of index.AppendCoordinatorPrefix

// RecordCommit implements escrow.Rules. It stores a charge or a refund.
func (p *Rules) RecordCommit(coordinator layout.GroupID, id schema.AttemptID, fields *escrow.RecordFields, customer []byte, e escrow.Effect) {
	switch e.Kind {
	case commit.Purchase, commit.CardPurchase:
		var charge schema.Charge
		charge.Attempt, charge.Customer, charge.Amount, charge.CreatedAt, charge.Authorization = id, customer, e.Amount, fields.CreatedAt, fields.Authorization
		p.storeCharge(coordinator, &charge)
	case commit.Return, commit.CardReturn:
		refund := schema.RefundRow{Order: schema.NewOrderID(customer, fields.Order), Progress: schema.PeekRefundProgress(fields.Request)}
		if !id.IsFromFormat1() { // Otherwise another replica may have applied it in format 1, which stored neither.
			refund.Attempt, refund.CreatedAt = id, fields.CreatedAt
		}
		p.index.AddRefund(refund)
	}
}

func (p *Rules) storeCharge(coordinator layout.GroupID, charge *schema.Charge) {
	p.buffer = charge.Attempt.AppendKey(index.AppendCoordinatorPrefix(p.buffer[:0], coordinator))
	keySize := len(p.buffer)
	p.buffer = charge.Append(p.buffer)
	p.put(state.Charges, p.buffer[:keySize], p.buffer[keySize:])
	p.IndexCharge(charge)
}

// IndexCharge adds a stored charge under its customer and its authorization.
func (p *Rules) IndexCharge(charge *schema.Charge) {
	customerHash := p.index.HashName(charge.Customer)
	p.index.Add(state.CustomerIndex, customerHash, charge.Attempt)
	if len(charge.Authorization) > 0 {
		p.index.Add(state.KeyIndex, p.index.HashKey(customerHash, charge.Authorization), charge.Attempt)
	}
}

// ChargeView reads charges. It has no state of its own, so it can run in any goroutine.
type ChargeView struct {
	state.Reader
	index.Hasher
	layout *layout.Layout
}

// NewChargeView returns a view of reader. Any goroutine may call it.
func (p *Rules) NewChargeView(reader state.Reader) ChargeView {
	return ChargeView{reader, p.index.Hasher, p.layout.Load()}
}

// decodeCharge adds the refund status to a copy of a stored charge.
func (v ChargeView) decodeCharge(stored []byte) schema.Charge {
	charge, err := schema.DecodeCharge(stored)
	if err != nil {
		panic(fmt.Sprintf("stored charge %x: %v", stored, err))
	}
	charge.RefundStatus = index.GetRefundStatus(v.Reader, charge.GetOrderID())
	return charge
}

// FindCharge returns a copy of the charge of an order, with its refund status.
func (v ChargeView) FindCharge(id schema.OrderID) (charge schema.Charge, isFound bool) {
	coordinator := v.layout.FindCoordinator(id.Slot, id.Attempt.Term)
	if failpoint.Active == failpoint.ChargeUnderCurrentCoordinator {
		coordinator = v.layout.FindGroup(layout.Order, id.Slot)
	}
	key := index.AppendCoordinatorPrefix(make([]byte, 0, chargePrefixSize+schema.OrderKeySize), coordinator)
	stored := index.GetRow(v.Reader, state.Charges, id.AppendKey(key))
	if stored == nil {
		return charge, false
	}
	charge = v.decodeCharge(bytes.Clone(stored))
	return charge, charge.GetOrderID() == id
}

// ListCharges answers a schema.ListCharges.
func (v ChargeView) ListCharges(request *schema.Request) schema.Response {
	var item []byte
	if len(request.Owner) > 0 {
		prefix := index.AppendCoordinatorPrefix(nil, v.layout.FindGroup(layout.Order, layout.HashSlot(request.Owner)))
		return v.ListCustomerPage(v.Reader, request, index.RowSource{Table: state.Charges, KeyPrefix: prefix}, func(id schema.OrderID) []byte {
			charge, isFound := v.FindCharge(id)
			if !isFound || !bytes.Equal(charge.Customer, request.Owner) {
				return nil
			}
			item = charge.Append(item[:0])
			return item
		})
	}
	var page schema.PageBuilder
	pairs, next := state.ScanPage(v.Reader, state.Charges, request.Cursor, request.Limit, func(stored []byte) bool {
		charge, _ := schema.DecodeCharge(stored) // A checksum has covered it since it was encoded.
		return request.Filter.ContainsTime(charge.CreatedAt)
	})
	for _, pair := range pairs {
		charge := v.decodeCharge(pair.Value)
		item = charge.Append(item[:0])
		page.Add(item)
	}
	return schema.Response{Body: page.Finish(next, next != nil)}
}
