package sim

import (
	"bytes"
	"maps"
	"slices"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Backup is a client that takes one backup. It starts the barrier in one order group at a time, so that transactions
// run between them.
type Backup struct {
	*Simulation
	// callTime precedes the barrier.
	callTime   int64
	epoch      uint64
	Boundaries map[layout.GroupID]schema.AttemptID
	Items      map[BackupPart][][]byte
	IsComplete bool
}

type BackupPart struct {
	Kind    layout.Kind
	Section schema.Section
}

// backupStep calls next when it has finished.
type backupStep func(next func())

func runSteps(steps []backupStep) {
	steps[0](func() { runSteps(steps[1:]) })
}

func (b *Backup) Start() {
	b.callTime, b.Boundaries, b.Items = b.History.AdvanceTime(), map[layout.GroupID]schema.AttemptID{}, map[BackupPart][][]byte{}
	b.epoch++
	var steps []backupStep
	for _, group := range b.Layout.ListGroups(layout.Order) {
		steps = append(steps, func(next func()) { b.startBarrier(group.ID, next) })
	}
	for _, group := range b.Layout.ListActiveGroups() {
		for _, table := range state.ListExportedTables(group.Kind) {
			section := table.GetSpec().Section
			for _, coordinator := range table.ListCoordinators(b.Layout, group) {
				steps = append(steps, func(next func()) { b.exportItems(group, section, coordinator, nil, next) })
			}
		}
	}
	runSteps(append(steps, func(func()) { b.IsComplete = true }))
}

func (b *Backup) startBarrier(group layout.GroupID, next func()) {
	action := schema.Maintenance{Action: schema.StartBackup, Number: b.epoch}
	b.callGroup(group, schema.Request{Operation: schema.Maintain, Argument: action.Append(nil)}, func(response schema.Response) {
		if b.restartIfInvalidated(response) {
			return
		}
		b.Boundaries[group] = MustDecode(schema.DecodeGroupState(response.Body)).Barrier.Boundary
		b.Schedule(b.DrawDuration(20*b.GetCommitTime()), next)
	})
}

func (b *Backup) exportItems(group *layout.Group, section schema.Section, coordinator layout.GroupID, cursor []byte, next func()) {
	action := schema.Maintenance{Action: schema.ExportItems, Section: section, Number: b.epoch, Coordinator: coordinator, To: b.Boundaries[coordinator]}
	request := schema.Request{Operation: schema.Export, Cursor: cursor, Limit: DrawElement(b.Random, 2, schema.MaxPageSize), Argument: action.Append(nil)}
	b.callGroup(group.ID, request, func(response schema.Response) {
		if b.restartIfInvalidated(response) {
			return
		}
		page, part := MustDecode(schema.DecodePage(response.Body)), BackupPart{group.Kind, section}
		b.Items[part] = append(b.Items[part], page.Items...)
		if page.HasMore {
			b.exportItems(group, section, coordinator, page.Cursor, next)
		} else {
			next()
		}
	})
}

func (b *Backup) restartIfInvalidated(response schema.Response) (isRestarted bool) {
	if response.Code == schema.CursorInvalidated {
		b.Counters["restarted backups"]++
		b.Start()
	}
	return response.Code == schema.CursorInvalidated
}

// callGroup sends a request that is not part of the history, until it has a definite response.
func (s *Simulation) callGroup(group layout.GroupID, request schema.Request, onResponse func(schema.Response)) {
	isFinished := false
	submission := &gateway.Submission{Calls: []gateway.Call{{Group: group, Request: request.Append(nil)}}, Timeout: s.GatewayTimeout}
	submission.OnDone = func() {
		if response := submission.Calls[0].Response; !isFinished && response.Code != schema.Unavailable && response.Code != schema.Overloaded {
			isFinished = true
			s.Schedule(0, func() { onResponse(response) })
		}
	}
	if !s.History.isSuspended {
		DrawElement(s.Random, s.History.Gateways...).PostEvent(message.GatewayPort, []*gateway.Submission{submission})
	}
	s.Schedule(ClientTimeout, func() {
		if isFinished {
			return
		}
		if isFinished = true; request.Operation == schema.Maintain && s.Layout.Groups[group].State >= layout.RetiredGroup {
			onResponse(schema.Response{Code: schema.CursorInvalidated})
		} else {
			s.callGroup(group, request, onResponse)
		}
	})
}

// check verifies that the backup has every outcome that was acknowledged before it, and that its parts agree.
func (b *Backup) check() {
	b.RunUntil("a complete backup", func() bool { return b.IsComplete })
	records := b.Items[BackupPart{layout.Order, schema.RecordSection}]
	for _, c := range b.History.calls {
		isInBackup := slices.ContainsFunc(records, func(record []byte) bool { return bytes.Equal(record, c.Response.Body) })
		if !c.Operation.IsKeyed() || c.Response.Code != schema.OK || isInBackup {
			continue
		}
		if c.returnTime < b.callTime {
			Failf("inconsistent backup: it lacks %v, which was acknowledged before it", c.ClientRequest)
		}
		b.Counters["outcomes after a backup"]++
	}
	b.checkCharges(records)
}

func (b *Backup) checkCharges(records [][]byte) {
	orders, refunds := map[schema.OrderID]*schema.Request{}, map[schema.OrderID][]*schema.Request{}
	expected := map[schema.Section][][]byte{}
	for _, encoded := range records {
		record, request := MustDecode(schema.DecodeRecord(encoded)), new(schema.Request)
		MustDecode(request, request.Decode(record.Request))
		if entry, hasEvent := schema.NewFeedEntry(&record); hasEvent {
			expected[schema.EventSection] = append(expected[schema.EventSection], entry.Append(nil))
		}
		switch {
		case record.Code != schema.OK:
		case request.Operation == schema.Checkout:
			charge := schema.Charge{
				Attempt: record.Attempt, Customer: request.Owner, Amount: request.Cart.GetTotal(), CreatedAt: record.CreatedAt, Authorization: request.Cart.Payment.Authorization,
			}
			expected[schema.ChargeSection], orders[record.GetOrderID()] = append(expected[schema.ChargeSection], charge.Append(nil)), request
		case request.Operation == schema.Refund:
			refund := schema.RefundRow{Attempt: record.Attempt, Order: request.Order, CreatedAt: record.CreatedAt, Progress: request.GetRefundProgress()}
			expected[schema.RefundSection] = append(expected[schema.RefundSection], refund.Append(nil))
			refunds[request.Order] = append(refunds[request.Order], request)
		}
	}
	for _, part := range []BackupPart{{layout.Payment, schema.ChargeSection}, {layout.Payment, schema.RefundSection}, {layout.Order, schema.EventSection}} {
		actual, section := slices.Clone(b.Items[part]), part.Section
		slices.SortFunc(actual, bytes.Compare)
		slices.SortFunc(expected[section], bytes.Compare)
		if !slices.EqualFunc(actual, expected[section], bytes.Equal) {
			Failf("inconsistent backup: section %d is %x, expected %x", section, actual, expected[section])
		}
	}
	b.checkRows(layout.Payment, orders, refunds)
	maps.Copy(orders, listActiveHolds(records)) // They have units as orders do.
	b.checkRows(layout.Inventory, orders, refunds)
}

func (b *Backup) checkRows(kind layout.Kind, orders map[schema.OrderID]*schema.Request, refunds map[schema.OrderID][]*schema.Request) {
	for _, item := range b.Items[BackupPart{kind, schema.RowSection}] {
		row := MustDecode(schema.DecodeRow(item))
		total := row.Quantity + row.WrittenOff
		for id, order := range orders {
			total += sumDebits(kind, row.Name, order) - sumCredits(kind, row.Name, order, refunds[id])
		}
		if row.Quantity < 0 || row.Quantity > schema.MaxAmount || total&schema.MaxAmount != row.Supplied {
			Failf("inconsistent backup: %s has %d and accounts for %d, but %d was supplied", row.Name, row.Quantity, total, row.Supplied)
		}
	}
}

// sumDebits returns what a checkout takes from an account or a SKU.
func sumDebits(kind layout.Kind, name []byte, checkout *schema.Request) (sum int64) {
	if kind == layout.Payment && bytes.Equal(checkout.Owner, name) && !checkout.Cart.Payment.IsCard() {
		return checkout.Cart.GetTotal()
	}
	for _, line := range checkout.Cart.Lines {
		if kind == layout.Inventory && bytes.Equal(line.SKU, name) {
			sum += line.Quantity
		}
	}
	return sum
}
