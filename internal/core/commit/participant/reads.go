package participant

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// maxWaitingReadCount bounds the reads that wait on one row, or on all rows, for a coordinator that has no quorum.
const maxWaitingReadCount = 1 << 16

func (p *Participant) receiveRequest(caller rpc.Caller, encoded []byte) {
	request := new(schema.Request)
	switch {
	case p.leader == nil:
		p.responder.RespondCode(caller, schema.NotLeader)
	case p.leader.reconciliation.GetRefusal() != schema.OK:
		p.responder.RespondCode(caller, p.leader.reconciliation.GetRefusal())
	case request.Decode(encoded) != nil:
		p.responder.RespondCode(caller, schema.InvalidRequest)
	case request.Operation == schema.Ping:
		p.responder.RespondCode(caller, schema.OK)
	case p.isCatalogWrite(request.Operation):
		p.proposeCatalogWrite(caller, encoded)
	case p.escrow.waitingReadCount >= maxWaitingReadCount && request.Operation != schema.GetAvailability:
		p.responder.RespondCode(caller, schema.Overloaded)
	default:
		p.leader.proposer.ConfirmRead(func(_ time.Time, isConfirmed bool) {
			if isConfirmed {
				p.serveRead(caller, request)
			} else {
				p.responder.RespondCode(caller, schema.NotLeader)
			}
		})
	}
}

// serveRead runs at the read point. It waits for the reservations that exist then, since any may already be reported
// as committed. One coordinator decides all of a customer's transactions, in order, so charges are read as they are afterwards.
func (p *Participant) serveRead(caller rpc.Caller, request *schema.Request) {
	switch request.Operation {
	case schema.GetRow:
		p.respondWithRow(caller, request.Owner)
	case schema.GetAvailability:
		row := p.openRow(request.Owner, state.NewRowHint(request.Owner))
		availability := schema.Availability{Row: row.Row, MinStock: row.Quantity - row.debit, MaxStock: row.Quantity + row.credit}
		p.respond(caller, availability.Append(nil), row.exists)
		p.closeRow(row)
	case schema.GetCharge:
		p.readRow(p.findChargedCustomer(request.Order), func(*schema.Row, bool) {
			charge, isFound := p.findCharge(request.Order)
			p.respond(caller, charge.Append(nil), isFound)
		})
	case schema.ListCharges:
		respondWithPage := func(*schema.Row, bool) {
			if page := p.listCharges(request); page != nil {
				p.respond(caller, page, true)
			} else {
				p.responder.RespondCode(caller, schema.InvalidRequest)
			}
		}
		if len(request.Owner) > 0 {
			p.readRow(request.Owner, respondWithPage)
		} else {
			p.waitForAllRows(respondWithPage)
		}
	case schema.ListRows:
		if p.isPayment { // A reservation can open an account, but cannot create a SKU.
			p.waitForAllRows(func(*schema.Row, bool) { p.listRows(caller, request) })
		} else {
			p.listRows(caller, request)
		}
	default:
		p.responder.RespondCode(caller, schema.InvalidRequest)
	}
}

func (p *Participant) respond(caller rpc.Caller, body []byte, isFound bool) {
	if isFound {
		p.responder.Respond(caller, schema.Response{Body: body})
	} else {
		p.responder.RespondCode(caller, schema.NotFound)
	}
}

func (p *Participant) respondWithRow(caller rpc.Caller, name []byte) {
	p.readRow(name, func(row *schema.Row, exists bool) {
		p.buffer = row.Append(p.buffer[:0])
		p.respond(caller, p.buffer, exists)
	})
}

// readRow passes callback the row's current value with those of its current reservations that commit.
// The row's later value would be wrong, because decisions from different coordinators arrive out of order.
func (p *Participant) readRow(name []byte, callback func(row *schema.Row, exists bool)) {
	if reserved := p.findRow(name); reserved != nil {
		p.waitFor(&reserved.waitList, &reserved.Row, reserved.exists, callback)
	} else if len(name) == 0 {
		callback(&schema.Row{}, false)
	} else {
		row := &schema.Row{Name: name}
		callback(row, p.loadRow(row, new(state.NewRowHint(name))))
	}
}

func (p *Participant) waitForAllRows(callback func(*schema.Row, bool)) {
	if p.escrow.all.reservationCount == 0 {
		callback(nil, false)
	} else {
		p.waitFor(&p.escrow.all, &schema.Row{}, false, callback)
	}
}

func (p *Participant) waitFor(list *waitList, row *schema.Row, exists bool, callback func(*schema.Row, bool)) {
	p.escrow.waitingReadCount++
	list.wait(p.escrow.serial, row, exists, func(row *schema.Row, exists bool) {
		p.escrow.waitingReadCount--
		callback(row, exists)
	})
}

func (p *Participant) listRows(caller rpc.Caller, request *schema.Request) {
	pairs, next := state.ScanPage(p.store, state.Rows, request.Cursor, request.Limit, nil)
	rows := make([]schema.Row, len(pairs))
	remainingCount := 1
	finishRow := func() {
		if remainingCount--; remainingCount > 0 {
			return
		}
		var page schema.PageBuilder
		for i := range rows {
			p.buffer = rows[i].Append(p.buffer[:0])
			page.Add(p.buffer)
		}
		p.respond(caller, page.Finish(next, next != nil), true)
	}
	for i, pair := range pairs {
		rows[i].Name = pair.Key
		if decodeRow(&rows[i], pair.Value); p.findRow(pair.Key) != nil {
			remainingCount++
			p.readRow(pair.Key, func(row *schema.Row, _ bool) {
				rows[i] = *row
				finishRow()
			})
		}
	}
	finishRow()
}
