package participant

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A backup is a Chandy-Lamport snapshot. Its markers are the coordinators' barriers, and in the other direction a
// commit.BarrierPassed ahead of the votes. It has the rows as of the first barrier to arrive, plus the later commits of
// attempts before their own coordinator's boundary.

// These limits bound the cost of a backup whose client has ended. A leader exceeds them while it hears from the client.
const (
	maxSavedRowCount = 1 << 20
	savedRowLifetime = 10 * time.Minute
)

// savedRows has the backup's values of the rows that have changed since, with "" for an absent row. It is not in
// checkpoints: a replica that has lost it refuses to export rows, and the client starts another backup.
type savedRows struct {
	values map[string]string
	// renewedAt is the time of the barrier, or of the client's last schema.GetState with its epoch.
	expiresAt, renewedAt time.Time
}

func (r *savedRows) expire(now time.Time, isLeader bool) {
	switch {
	case r.values == nil:
	case r.expiresAt.IsZero():
		r.expiresAt, r.renewedAt = now.Add(savedRowLifetime), now
	case isLeader && now.Sub(r.renewedAt) < commit.BackupLeaseDuration:
	case now.After(r.expiresAt) || len(r.values) > maxSavedRowCount:
		*r = savedRows{}
	}
}

func (p *Participant) applyBarrier(s *source, barrier schema.Barrier) {
	s.barrier = barrier
	if barrier.Epoch > p.maintainer.Barrier.Epoch {
		p.maintainer.Barrier.Epoch, p.saved = barrier.Epoch, savedRows{values: map[string]string{}}
	}
}

// saveRow precedes a change of row that is not in the backup.
func (p *Participant) saveRow(row *schema.Row, exists bool) {
	if _, isSaved := p.saved.values[string(row.Name)]; isSaved || p.saved.values == nil {
		return
	}
	var value []byte
	if exists {
		value = p.encodeValue(row)
	}
	p.saved.values[string(row.Name)] = string(value)
}

// saveBeforeCommit precedes the commit of an attempt's effect on a row.
func (p *Participant) saveBeforeCommit(s *source, id schema.AttemptID, row *escrow.StoredRow, e escrow.Effect) {
	if s.barrier.Epoch == p.maintainer.Barrier.Epoch && id.Compare(s.barrier.Boundary) >= 0 {
		p.saveRow(&row.Row, row.Exists)
	} else if value, isSaved := p.saved.values[string(row.Name)]; isSaved {
		saved := schema.Row{Name: row.Name}
		if value != "" {
			decodeRow(&saved, []byte(value))
		}
		e.ChangeRow(&saved)
		p.saved.values[string(row.Name)] = string(p.encodeValue(&saved))
	}
}

// listBoundaries returns each coordinator's boundary, or nil unless every attempt before them is resolved here.
func (p *Participant) listBoundaries(epoch uint64) map[layout.GroupID]schema.AttemptID {
	boundaries := map[layout.GroupID]schema.AttemptID{}
	for _, coordinator := range p.layout.ListPeers(p.group.ID) {
		s := p.prepares.peekSource(coordinator)
		if !s.isResolvedBefore(epoch, s.barrier.Boundary) {
			return nil
		}
		boundaries[coordinator] = s.barrier.Boundary
	}
	return boundaries
}

func (s *source) isResolvedBefore(epoch uint64, boundary schema.AttemptID) bool {
	for r := range s.pending.listAll() {
		if r.id.Compare(boundary) < 0 {
			return false
		}
	}
	return s.barrier.Epoch >= epoch
}

func (p *Participant) receiveMaintenance(caller rpc.Caller, request *schema.Request) {
	switch action, isValid := p.maintainer.Decode(request); {
	case !isValid:
		p.responder.RespondCode(caller, schema.InvalidRequest)
	case action.Action != schema.ExportItems && p.resharder.GetPhase() != reshard.Serving:
		p.responder.RespondCode(caller, schema.NotLeader) // No target could inherit its effect.
	case action.Action == schema.ExportItems && p.lastInvalidEpoch > 0 && action.Number <= p.lastInvalidEpoch:
		p.responder.RespondCode(caller, schema.CursorInvalidated)
	case action.Action != schema.ExportItems:
		if action.Action == schema.GetState && action.Number == p.maintainer.Barrier.Epoch {
			p.saved.renewedAt = p.now
		}
		p.maintainer.Propose(p.now, p.leader.proposer, &action)
		p.maintainer.RespondWithState(p.leader.proposer, p.state.History, caller, &action, func(result *schema.GroupState) {
			result.PendingCount = uint64(p.prepares.all.CountReservations())
			for _, s := range p.prepares.sources {
				result.CommitCount += s.digest.Count
			}
		})
	case p.maintainer.GetTable(&action).GetSpec().Scope == state.AttemptScope:
		p.exportAttempts(caller, request, &action)
	default:
		p.exportState(caller, request, &action)
	}
}

// exportAttempts and exportState answer NotLeader until they have all decisions: the gateway asks again, and this
// leader may be deposed.
func (p *Participant) exportAttempts(caller rpc.Caller, request *schema.Request, action *schema.Maintenance) {
	if !p.isPeer(action.Coordinator) { // Either side has yet to learn of a cutover.
		p.responder.RespondCode(caller, schema.CursorInvalidated)
		return
	}
	if !p.prepares.peekSource(action.Coordinator).isResolvedBefore(action.Number, action.To) {
		p.responder.RespondCode(caller, schema.NotLeader)
		return
	}
	table, l := p.maintainer.GetTable(action), p.layout
	p.reads.Serve(caller, request.Limit, func(reader state.Reader) schema.Response {
		return commit.ExportBranches(reader, table, l, action, request)
	})
}

func (p *Participant) exportState(caller rpc.Caller, request *schema.Request, action *schema.Maintenance) {
	table := p.maintainer.GetTable(action)
	switch boundaries := p.listBoundaries(action.Number); {
	case action.Number < p.maintainer.Barrier.Epoch:
		p.responder.RespondCode(caller, schema.CursorInvalidated)
	case boundaries == nil:
		p.responder.RespondCode(caller, schema.NotLeader)
	case table.GetSpec().Scope == state.ScanScope:
		l := p.layout
		isInBackup := func(origin schema.OrderID) bool {
			return origin.Attempt.Compare(boundaries[l.FindGroup(layout.Order, origin.Slot)]) < 0
		}
		p.reads.Serve(caller, request.Limit, func(reader state.Reader) schema.Response {
			return commit.ExportScan(reader, table, request, isInBackup)
		})
	default:
		request.Limit = min(request.Limit, maxExportedRowCount)
		p.reads.Start(request.Limit, func(reader state.Reader) schema.Response { return listStoredRows(reader, request) }, func(stored schema.Response) {
			p.responder.Respond(caller, p.substituteSavedRows(action.Number, stored))
		})
	}
}

// maxExportedRowCount keeps substituteSavedRows, which runs in the replica, under a millisecond.
const maxExportedRowCount = 5000

func (p *Participant) substituteSavedRows(epoch uint64, stored schema.Response) schema.Response {
	page, err := schema.DecodePage(stored.Body)
	if err != nil {
		return stored
	}
	if epoch != p.maintainer.Barrier.Epoch || p.saved.values == nil {
		return schema.Response{Code: schema.CursorInvalidated}
	}
	var builder schema.PageBuilder
	for _, item := range page.Items {
		row, _ := schema.DecodeRow(item) // listStoredRows has just encoded it.
		if value, isSaved := p.saved.values[string(row.Name)]; !isSaved {
			builder.Add(item)
		} else if value != "" {
			decodeRow(&row, []byte(value))
			p.buffer = row.Append(p.buffer[:0])
			builder.Add(p.buffer)
		}
	}
	return schema.Response{Body: builder.Finish(page.Cursor, page.HasMore)}
}

func (p *Participant) applyMaintenance(encoded []byte) {
	switch action := p.maintainer.Apply(encoded); action.Action {
	case schema.FinishBackup:
		p.saved = savedRows{}
	case schema.FinishRestore:
		p.isStockVerified = false
	case schema.ImportItems, schema.ImportItemsWithEvents:
		p.importItems(p.maintainer.GetTable(&action), codec.NewReader(action.Items))
	}
}

// importItems requires that the leader has decoded the items. A table in state.AttemptScope needs a case only for its indexes.
func (p *Participant) importItems(table state.Table, items codec.Reader) {
	for items.HasMore() {
		switch table {
		case state.Rows:
			p.importRows(&items)
		case state.Refunds:
			refund, _ := schema.DecodeRefundRow(items.ReadBytes())
			p.index.AddRefund(refund)
		case state.Charges:
			item := items.ReadBytes()
			charge, _ := schema.DecodeCharge(item)
			p.putImportedItem(table, state.Location{Origin: charge.GetOrderID()}, item)
			p.payments.IndexCharge(&charge)
		default:
			item := items.ReadBytes()
			location, _ := table.GetSpec().Locate(item)
			p.putImportedItem(table, location, item)
		}
	}
}

func (p *Participant) putImportedItem(table state.Table, location state.Location, item []byte) {
	p.store.Put(table, p.encodeImportedKey(location), item)
}

// encodeImportedKey returns the key of an item in state.AttemptScope, in p.buffer.
func (p *Participant) encodeImportedKey(location state.Location) []byte {
	p.buffer = index.AppendItemKey(p.buffer[:0], p.layout.FindCoordinator(location.Origin.Slot, location.Origin.Attempt.Term), location, true)
	return p.buffer
}

// importRows takes the next rows together, so that their cache misses overlap.
func (p *Participant) importRows(items *codec.Reader) {
	rows, hints := make([]schema.Row, 0, maxChunkItemCount), make([]state.RowHint, 0, maxChunkItemCount)
	for items.HasMore() {
		for rows, hints = rows[:0], hints[:0]; items.HasMore() && len(rows) < cap(rows); {
			row, _ := schema.DecodeRow(items.ReadBytes())
			rows, hints = append(rows, row), append(hints, state.NewRowHint(row.Name))
		}
		p.store.PrefetchRows(hints, nil)
		for i := range rows {
			p.storeRow(&rows[i], &hints[i])
		}
	}
}
