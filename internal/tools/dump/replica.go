package dump

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/commit/participant"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/store"
)

// replica is one group's state after its whole log.
type replica struct {
	Group
	store     *overlay
	resharder *reshard.Resharder
	// maxTerm is at least the term of every attempt that the replica knows of.
	maxTerm uint64
}

// replayReplica runs the group's own state machine, as a follower.
func replayReplica(l *layout.Layout, group *layout.Group, checkpoint *store.OfflineStore, log raftlog.GroupLog) (*replica, error) {
	r := &replica{Group: Group{ID: group.ID}}
	if checkpoint.Damage != nil {
		r.addDamage("the store is unreadable: %v", checkpoint.Damage)
	}
	if checkpoint.GetCheckpoint().Index > 0 && log.BaseIndex == 0 && len(log.Entries) == 0 {
		r.addDamage("there is no log, so the writes after entry %d are missing", checkpoint.GetCheckpoint().Index)
	}
	r.store = newOverlay(checkpoint, r.addTableDamage)
	random := rand.New(rand.NewPCG(0, 0)) // A follower draws nothing that it stores.
	var machine replication.StateMachine
	if group.Kind == layout.Order {
		machine = coordinator.New(l, group, r.store, message.Outbox{}, random)
	} else {
		machine = participant.New(l, group, r.store, message.Outbox{}, random)
	}
	lastWrite := checkpoint.FindLastWrite()
	history, skipped, err := replication.ReplayLog(group, r.store, machine, log, func(index uint64) {
		if r.store.hasWrite {
			lastWrite, r.store.hasWrite = index, false
		}
		if index > log.State.Commit {
			for _, encoded := range r.store.newRecords {
				record, _ := schema.DecodeRecord(encoded) // The state machine has decoded it.
				r.UncommittedRecords = append(r.UncommittedRecords, LoggedRecord{record.Attempt, index})
			}
		}
		r.store.newRecords = r.store.newRecords[:0]
	})
	if err != nil {
		return nil, err
	}
	if skipped != nil {
		r.addDamage("%v", skipped)
	}
	r.History, r.LastWrite = history, history.FindPoint(lastWrite)
	var maintenance schema.MaintenanceState
	switch machine := machine.(type) {
	case *coordinator.Coordinator:
		r.resharder = machine.GetResharder()
		summary := machine.Inspect()
		maintenance, r.Losses, r.CommitCounts = summary.MaintenanceState, summary.Losses, summary.CommitCounts
		r.maxTerm = summary.TermOffset + max(log.State.Term, history.Last.Term)
	case *participant.Participant:
		r.resharder = machine.GetResharder()
		maintenance, r.Streams = machine.Inspect()
		for _, stream := range r.Streams {
			r.maxTerm = max(r.maxTerm, stream.Term)
		}
	}
	r.BackupID, r.RestoredTerm, r.IsRestoring = maintenance.BackupID, maintenance.RestoredTerm, maintenance.Mode == schema.Restoring
	r.maxTerm, r.Lineage, r.CutoverID = max(r.maxTerm, r.RestoredTerm), r.resharder.GetLineage(), r.resharder.GetCutoverID()
	return r, nil
}

// exportTable passes add each intact item of table. state.Outcomes must precede state.Events.
// Unlike a backup, a dump has the records of account creations, because their decisions may not have been delivered.
func (r *replica) exportTable(ctx context.Context, table state.Table, add func(item []byte) error) (err error) {
	if table == state.Events {
		return r.exportFeed(ctx, add)
	}
	var item []byte
	r.store.Scan(table, nil, func(key, value []byte) bool {
		if table == state.Rows {
			row := participant.DecodeStoredRow(key, value)
			item = row.Append(item[:0])
			value = item
		}
		err = add(value)
		return err == nil && ctx.Err() == nil
	})
	return cmp.Or(err, r.store.err, context.Cause(ctx))
}

// exportFeed exports nothing from a damaged store, because each event needs its record. Salvage then orders the events by attempt.
func (r *replica) exportFeed(ctx context.Context, add func(item []byte) error) error {
	for _, table := range []state.Table{state.Events, state.Refunds} {
		r.store.Scan(table, nil, func(_, _ []byte) bool { return true })
	}
	if len(r.DamagedSections) > 0 {
		return r.store.err
	}
	view, request := orders.View{Reader: r.store}, schema.Request{Limit: schema.MaxPageSize}
	for ctx.Err() == nil {
		page, err := schema.DecodePage(view.ExportEvents(&request, schema.AttemptID{}, schema.AttemptID{Term: math.MaxUint64}).Body)
		for _, item := range page.Items {
			err = cmp.Or(err, add(item))
		}
		if err != nil || !page.HasMore {
			return cmp.Or(err, r.store.err)
		}
		request.Cursor = slices.Clone(page.Cursor)
	}
	return context.Cause(ctx)
}
