package participant

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func appendChargeKey(buffer []byte, coordinator layout.GroupID, id schema.AttemptID) []byte {
	return id.AppendKey(binary.BigEndian.AppendUint16(buffer, uint16(coordinator)))
}

// recordCharge writes what a committed hold means for the charges.
func (p *Participant) recordCharge(coordinator layout.GroupID, id schema.AttemptID, r *reservation, h *hold) {
	switch h.kind {
	case commit.Purchase:
		charge := schema.Charge{Attempt: id, Customer: h.row.Name, Amount: h.amount, CreatedAt: r.createdAt}
		p.buffer = appendChargeKey(p.buffer[:0], coordinator, id)
		keySize := len(p.buffer)
		p.buffer = charge.Append(p.buffer)
		p.store.Put(state.Charges, p.buffer[:keySize], p.buffer[keySize:])
		p.index.Add(state.CustomerIndex, p.index.HashName(h.row.Name), id)
	case commit.Return:
		var prepare commit.Prepare
		_ = prepare.Decode(r.encoded) // It was decoded before it was reserved.
		p.index.MarkRefunded(schema.OrderID{Slot: layout.HashSlot(h.row.Name), Attempt: prepare.Order})
	}
}

// decodeCharge adds the refund status to a copy of a stored charge.
func (p *Participant) decodeCharge(stored []byte) schema.Charge {
	charge, err := schema.DecodeCharge(stored)
	if err != nil {
		panic(fmt.Sprintf("group %s: stored charge %x: %v", p.group.Name, stored, err))
	}
	charge.IsRefunded = p.index.IsRefunded(charge.GetOrderID())
	return charge
}

func (p *Participant) findCharge(id schema.OrderID) (charge schema.Charge, isFound bool) {
	p.buffer = appendChargeKey(p.buffer[:0], p.layout.FindGroup(layout.Order, id.Slot), id.Attempt)
	stored, isFound := p.store.Get(state.Charges, p.buffer)
	if !isFound {
		return charge, false
	}
	charge = p.decodeCharge(bytes.Clone(stored))
	return charge, charge.GetOrderID() == id
}

// findChargedCustomer returns the customer of a stored or reserved charge, or nil.
func (p *Participant) findChargedCustomer(id schema.OrderID) []byte {
	if s := p.escrow.sources[p.layout.FindGroup(layout.Order, id.Slot)]; s != nil {
		if r := s.reservations.find(id.Attempt); r != nil && len(r.holds) > 0 {
			return r.holds[0].row.Name
		}
	}
	charge, _ := p.findCharge(id)
	return charge.Customer
}

// listCharges returns an encoded page, or nil for an invalid cursor.
func (p *Participant) listCharges(request *schema.Request) []byte {
	var item []byte
	if len(request.Owner) > 0 {
		slot := layout.HashSlot(request.Owner)
		return p.index.ListCustomerPage(request, func(id schema.AttemptID) []byte {
			charge, isFound := p.findCharge(schema.OrderID{Slot: slot, Attempt: id})
			if !isFound || !bytes.Equal(charge.Customer, request.Owner) {
				return nil
			}
			item = charge.Append(item[:0])
			return item
		})
	}
	var page schema.PageBuilder
	pairs, next := state.ScanPage(p.store, state.Charges, request.Cursor, request.Limit, nil)
	for _, pair := range pairs {
		charge := p.decodeCharge(pair.Value)
		item = charge.Append(item[:0])
		page.Add(item)
	}
	return page.Finish(next, next != nil)
}
