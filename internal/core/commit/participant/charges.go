package participant

import (
	"bytes"
	"fmt"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

const chargePrefixSize = 2 // that of index.AppendCoordinatorPrefix

// recordCharge writes what a committed effect means for the charges.
func (p *Participant) recordCharge(coordinator layout.GroupID, id schema.AttemptID, fields *chargeFields, customer []byte, e effect) {
	switch e.kind {
	case commit.Purchase, commit.CardPurchase:
		charge := schema.Charge{Attempt: id, Customer: customer, Amount: e.amount, CreatedAt: fields.createdAt, Authorization: fields.authorization}
		p.storeCharge(coordinator, &charge)
	case commit.Return, commit.CardReturn:
		refund := schema.RefundRow{Order: schema.NewOrderID(customer, fields.order)}
		if !id.IsFromFormat1() { // Otherwise another replica may have applied it in format 1, which stored neither.
			refund.Attempt, refund.CreatedAt = id, fields.createdAt
		}
		p.index.AddRefund(refund)
		p.refundCount++
	}
}

func (p *Participant) storeCharge(coordinator layout.GroupID, charge *schema.Charge) {
	p.buffer = index.AppendItemKey(p.buffer[:0], coordinator, state.Location{Origin: schema.OrderID{Attempt: charge.Attempt}}, false)
	keySize := len(p.buffer)
	p.buffer = charge.Append(p.buffer)
	p.store.Put(state.Charges, p.buffer[:keySize], p.buffer[keySize:])
	p.indexCharge(charge)
}

func (p *Participant) indexCharge(charge *schema.Charge) {
	customerHash := p.index.HashName(charge.Customer)
	p.index.Add(state.CustomerIndex, customerHash, charge.Attempt)
	if len(charge.Authorization) > 0 {
		p.index.Add(state.KeyIndex, p.index.HashKey(customerHash, charge.Authorization), charge.Attempt)
	}
}

// chargeView reads charges. It has no state of its own, so it can run in any goroutine.
type chargeView struct {
	state.Reader
	index.Hasher
	layout *layout.Layout
}

func (p *Participant) newChargeView(reader state.Reader) chargeView {
	return chargeView{reader, p.index.Hasher, p.layout}
}

// decodeCharge adds the refund status to a copy of a stored charge.
func (v chargeView) decodeCharge(stored []byte) schema.Charge {
	charge, err := schema.DecodeCharge(stored)
	if err != nil {
		panic(fmt.Sprintf("stored charge %x: %v", stored, err))
	}
	charge.RefundStatus = index.GetRefundStatus(v.Reader, charge.GetOrderID())
	return charge
}

func (v chargeView) findCharge(id schema.OrderID) (charge schema.Charge, isFound bool) {
	key := index.AppendCoordinatorPrefix(make([]byte, 0, chargePrefixSize+schema.OrderKeySize), v.layout.FindGroup(layout.Order, id.Slot))
	stored := index.GetRow(v.Reader, state.Charges, id.AppendKey(key))
	if stored == nil {
		return charge, false
	}
	charge = v.decodeCharge(bytes.Clone(stored))
	return charge, charge.GetOrderID() == id
}

func (v chargeView) listCharges(request *schema.Request) schema.Response {
	var item []byte
	if len(request.Owner) > 0 {
		prefix := index.AppendCoordinatorPrefix(nil, v.layout.FindGroup(layout.Order, layout.HashSlot(request.Owner)))
		return v.ListCustomerPage(v.Reader, request, index.RowSource{Table: state.Charges, KeyPrefix: prefix}, func(id schema.OrderID) []byte {
			charge, isFound := v.findCharge(id)
			if !isFound || !bytes.Equal(charge.Customer, request.Owner) {
				return nil
			}
			item = charge.Append(item[:0])
			return item
		})
	}
	var page schema.PageBuilder
	pairs, next := state.ScanPage(v.Reader, state.Charges, request.Cursor, request.Limit, nil)
	for _, pair := range pairs {
		charge := v.decodeCharge(pair.Value)
		item = charge.Append(item[:0])
		page.Add(item)
	}
	return schema.Response{Body: page.Finish(next, next != nil)}
}
