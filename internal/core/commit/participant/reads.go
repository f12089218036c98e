package participant

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// maxSKUPageSize keeps rereadSKUs, which runs in the replica, under a millisecond.
const maxSKUPageSize = 1000

func (p *Participant) receiveRequest(caller rpc.Caller, encoded []byte) {
	var request *schema.Request
	operation := schema.PeekOperation(encoded)
	if operation.IsMaintenance() || p.isCatalogWrite(operation) {
		request = new(schema.Request)
	}
	switch {
	case p.getRefusal() != schema.OK:
		p.responder.RespondCode(caller, p.getRefusal())
	case request != nil && (request.Decode(encoded) != nil || operation == schema.PatchSKU && len(request.Patch.ExpectedVersions) == 0):
		p.responder.RespondCode(caller, schema.InvalidRequest)
	case operation.IsMaintenance():
		p.receiveMaintenance(caller, request)
	case p.maintainer.Mode.GetRefusal() != schema.OK:
		p.responder.RespondCode(caller, p.maintainer.Mode.GetRefusal())
	case p.isCatalogWrite(operation) && p.state.NeedsSalvage:
		p.responder.RespondCode(caller, schema.SalvageRequired)
	case p.isCatalogWrite(operation):
		p.proposeIfReadable(caller, request, encoded)
	case failpoint.Active == failpoint.UnconfirmedParticipantRead:
		p.serveRead(p.now, caller, encoded)
	default:
		p.leader.unconfirmedReads.Add(caller, encoded)
	}
}

// serveRead runs at the read point. It waits for the reservations that exist then, since any may already be reported
// as committed. One coordinator decides all of a customer's transactions, in order, so charges are read as they are afterwards.
func (p *Participant) serveRead(_ time.Time, caller rpc.Caller, encoded []byte) {
	var request schema.Request
	if request.Decode(encoded) != nil {
		p.responder.RespondCode(caller, schema.InvalidRequest)
		return
	}
	if row := p.findRow(request.Owner); row != nil && request.Operation != schema.GetAvailability {
		if p.isWaitListFull(&row.WaitList) {
			p.responder.RespondCode(caller, schema.Throttled)
			return
		}
		if request.Limit <= schema.DefaultPageSize {
			caller.Suspend()
		}
	}
	switch request.Operation {
	case schema.GetRow:
		caller.Suspend() // A popular SKU waits for every coordinator, which must not delay the reads of other rows.
		p.respondWithRow(caller, request.Owner)
	case schema.GetAvailability:
		p.respondWithAvailability(caller, request.Owner)
	case schema.ListAvailability:
		p.listAvailability(caller, request.Names)
	case schema.GetCharge:
		p.respondWithCharge(caller, request.Order)
	default:
		p.serveList(caller, new(request)) // Only lists keep their request, which would otherwise be allocated for every read.
	}
}

func (p *Participant) serveList(caller rpc.Caller, request *schema.Request) {
	switch request.Operation {
	case schema.ListCharges:
		respondWithPage := func() {
			p.reads.Serve(caller, request.Limit, func(reader state.Reader) schema.Response {
				return p.payments.NewChargeView(reader).ListCharges(request)
			})
		}
		switch {
		case len(request.Owner) == 0:
			p.waitForAllRows(&caller, respondWithPage)
		case request.Limit <= schema.DefaultPageSize:
			p.waitForRow(caller, request.Owner, respondWithPage)
		default:
			p.waitForRows(&caller, [][]byte{request.Owner}, respondWithPage)
		}
	case schema.ListRows:
		respondWithPage := func() { p.listRows(caller, request) }
		switch {
		case p.traits.HasCatalog:
			respondWithPage()
		case len(request.Names) > 0:
			p.waitForRows(&caller, request.Names, respondWithPage)
		default: // A reservation can create a row.
			p.waitForAllRows(&caller, respondWithPage)
		}
	default:
		p.responder.RespondCode(caller, schema.InvalidRequest)
	}
}

func (p *Participant) respondWithRow(caller rpc.Caller, name []byte) {
	p.readRow(name, func(response schema.Response) { p.respondWhenWitnessed(caller, name, response) })
}

// readRow passes done the row's current value with those of its current reservations that commit.
// The row's later value would be wrong, because decisions from different coordinators arrive out of order.
func (p *Participant) readRow(name []byte, done func(schema.Response)) {
	if reserved := p.findRow(name); reserved != nil && failpoint.Active != failpoint.ReadSkipsReservations {
		if reserved.IsLost {
			done(schema.Response{Code: schema.Unavailable})
			return
		}
		p.waitFor(&reserved.WaitList, &reserved.Row, reserved.Exists, func(row *schema.Row, exists bool) {
			done(encodeRow(row, exists, (*schema.Row).Append))
		})
	} else {
		p.readStoredRow(name, (*schema.Row).Append, done)
	}
}

type rowEncoder func(row *schema.Row, buffer []byte) []byte

// encodeRow takes a nil row for a read whose leadership has ended.
func encodeRow(row *schema.Row, exists bool, encode rowEncoder) schema.Response {
	const typicalFieldSize = 32
	if row == nil {
		return schema.Response{Code: schema.NotLeader}
	}
	if !exists {
		return schema.Response{Code: schema.NotFound}
	}
	return schema.Response{Body: encode(row, make([]byte, 0, len(row.Name)+typicalFieldSize))}
}

func (p *Participant) readStoredRow(name []byte, encode rowEncoder, done func(schema.Response)) {
	p.reads.Start(0, func(reader state.Reader) schema.Response {
		row := schema.Row{Name: name}
		value, exists := reader.Get(state.Rows, name)
		if exists {
			decodeRow(&row, value)
		}
		return encodeRow(&row, exists, encode)
	}, done)
}

// respondWithCharge waits for the reservations of the charge's customer, whom only its reservation or its row names.
func (p *Participant) respondWithCharge(caller rpc.Caller, id schema.OrderID) {
	read := func(reader state.Reader) schema.Response {
		if charge, isFound := p.payments.NewChargeView(reader).FindCharge(id); isFound {
			return schema.Response{Body: charge.Append(nil)}
		}
		return schema.Response{Code: schema.NotFound}
	}
	readLater := func() { p.reads.Serve(caller, 0, read) }
	pending := p.prepares.peekSource(p.layout.FindGroup(layout.Order, id.Slot)).pending.find(id.Attempt)
	if pending != nil && pending.reservation != nil && len(pending.reservation.Changes) > 0 {
		caller.Suspend()
		p.waitForRow(caller, pending.reservation.Changes[0].Row.Name, readLater)
		return
	}
	refundCount := p.refundCount
	p.reads.Start(0, read, func(response schema.Response) {
		charge, err := schema.DecodeCharge(response.Body)
		// A refund may be reserved, or may have been decided during the read.
		if err == nil && !charge.IsRefunded && (p.refundCount != refundCount || p.findRow(charge.Customer) != nil) {
			caller.Suspend()
			p.waitForRow(caller, charge.Customer, readLater)
		} else {
			p.responder.Respond(caller, response)
		}
	})
}

// waitForRow runs callback after the row's current reservations, or refuses caller if the leadership ends first.
func (p *Participant) waitForRow(caller rpc.Caller, name []byte, callback func()) {
	if row := p.findRow(name); row != nil {
		p.waitFor(&row.WaitList, &row.Row, row.Exists, p.refuseIfCancelled(caller, callback))
	} else {
		callback()
	}
}

// waitForRows is waitForRow for a bulk read of several rows. It can suspend caller, so callback must not have a copy of it.
func (p *Participant) waitForRows(caller *rpc.Caller, names [][]byte, callback func()) {
	var rows []*escrow.Row
	for _, name := range names {
		if row := p.findRow(name); row != nil {
			rows = append(rows, row)
		}
	}
	if len(rows) == 0 {
		callback()
		return
	}
	if !p.admitBulkWait(caller) {
		return
	}
	remainingCount, isCancelled := len(rows), false
	finishRow := func(row *schema.Row, _ bool) {
		remainingCount, isCancelled = remainingCount-1, isCancelled || row == nil
		if remainingCount == 0 && isCancelled {
			p.responder.RespondCode(*caller, schema.NotLeader)
		} else if remainingCount == 0 {
			callback()
		}
	}
	for _, row := range rows {
		p.waitFor(&row.WaitList, &row.Row, row.Exists, finishRow)
	}
}

// waitForAllRows is waitForRows for the whole group.
func (p *Participant) waitForAllRows(caller *rpc.Caller, callback func()) {
	if p.prepares.all.CountReservations() == 0 {
		callback()
	} else if p.admitBulkWait(caller) {
		p.waitFor(&p.prepares.all, &schema.Row{}, false, p.refuseIfCancelled(*caller, callback))
	}
}

func (p *Participant) refuseIfCancelled(caller rpc.Caller, callback func()) func(*schema.Row, bool) {
	return func(row *schema.Row, _ bool) {
		if row != nil {
			callback()
		} else {
			p.responder.RespondCode(caller, schema.NotLeader)
		}
	}
}

// listRows returns stored accounts as they are, because one coordinator decides each account's changes in order.
func (p *Participant) listRows(caller rpc.Caller, request *schema.Request) {
	read := func(reader state.Reader) schema.Response { return listStoredRows(reader, request) }
	if !p.traits.IsShared {
		p.reads.Serve(caller, request.Limit, read)
		return
	}
	request.Limit = min(request.Limit, maxSKUPageSize)
	p.reads.Start(request.Limit, read, func(response schema.Response) {
		if page, err := schema.DecodePage(response.Body); err == nil {
			p.rereadSKUs(caller, &page)
		} else {
			p.responder.Respond(caller, response)
		}
	})
}

// rereadSKUs replaces each item of page by the result of readRow, and then responds with it.
func (p *Participant) rereadSKUs(caller rpc.Caller, page *schema.Page) {
	isReserved := func(item []byte) bool {
		row, _ := schema.DecodeRow(item)
		return p.findRow(row.Name) != nil
	}
	if p.getInDoubtAge() >= commit.MinStallTimeout && slices.ContainsFunc(page.Items, isReserved) && !p.admitBulkWait(&caller) {
		return
	}
	remainingCount, code, unwitnessedIndex := len(page.Items)+1, schema.OK, uint64(0)
	finishRow := func() {
		remainingCount--
		if remainingCount == 0 && code == schema.OK {
			p.gate.Respond(p.now, unwitnessedIndex, caller, schema.Response{Body: page.Encode()}, schema.NotLeader)
		} else if remainingCount == 0 {
			p.responder.RespondCode(caller, code)
		}
	}
	for i, item := range page.Items {
		row, _ := schema.DecodeRow(item) // listRows has just encoded it.
		p.readRow(row.Name, func(response schema.Response) {
			page.Items[i], code = response.Body, max(code, response.Code)
			unwitnessedIndex = max(unwitnessedIndex, p.findUnwitnessedIndex(row.Name))
			finishRow()
		})
	}
	finishRow()
}

func listStoredRows(reader state.Reader, request *schema.Request) schema.Response {
	var page schema.PageBuilder
	var item []byte
	addRow := func(name, value []byte) {
		row := schema.Row{Name: name}
		decodeRow(&row, value)
		item = row.Append(item[:0])
		page.Add(item)
	}
	if len(request.Names) > 0 {
		for _, name := range request.Names {
			if value, exists := reader.Get(state.Rows, name); exists {
				addRow(name, value)
			}
		}
		return schema.Response{Body: page.Finish(nil, false)}
	}
	pairs, next := state.ScanPage(reader, state.Rows, request.Cursor, request.Limit, nil)
	for _, pair := range pairs {
		addRow(pair.Key, pair.Value)
	}
	return schema.Response{Body: page.Finish(next, next != nil)}
}
