package participant

import (
	"maps"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A frozen participant votes Contended, so its coordinators retry until they have its successors, and it drains by itself.

// reshardMachine implements reshard.Machine.
type reshardMachine struct{ *Participant }

// GetResharder is for an offline export and the simulator's checks.
func (p *Participant) GetResharder() *reshard.Resharder { return p.resharder }

// CountImportedItems implements replication.Importer.
func (p *Participant) CountImportedItems() uint64 { return p.resharder.CountImportedItems() }

func (p *Participant) setLayout(next *layout.Layout) {
	p.layout = next
	p.payments.SetLayout(next)
}

// isPeer reports whether this group may use a stream from coordinator. A prepare after the retirement would get no decision.
func (p *Participant) isPeer(coordinator layout.GroupID) bool {
	return p.resharder.GetPhase().HasPeers() && !p.resharder.IsRetiring() &&
		int(coordinator) < len(p.layout.Groups) && p.layout.Groups[coordinator].State == layout.ActiveGroup
}

// getRefusal returns a leader's answer to every request, or schema.OK if it serves.
func (p *Participant) getRefusal() schema.Code {
	if !p.resharder.GetPhase().HasPeers() {
		return schema.NotLeader
	}
	return p.leader.reconciliation.GetRefusal()
}

// deferBatch keeps the last batch from a coordinator that may have logged the next layout a moment before this group.
func (p *Participant) deferBatch(m message.Message) {
	l := p.leader
	l.deferredBatches = append(slices.DeleteFunc(l.deferredBatches, func(other message.Message) bool { return other.From.Port == m.From.Port }), m)
}

func (p *Participant) receiveDeferredBatches() {
	batches := p.leader.deferredBatches
	p.leader.deferredBatches = nil
	for _, m := range batches {
		_, reader := m.Open()
		p.receiveBatch(m, &reader)
	}
}

// setStore directs all writes to store.
func (p *Participant) setStore(store state.Store) {
	p.store = store
	p.index.SetPut(store.Put)
	p.payments.SetPut(store.Put)
}

func (p *Participant) stopChangeLog() {
	if changes, isRecording := p.store.(*reshard.ChangeLog); isRecording {
		p.setStore(changes.Store)
	}
}

func (reshardMachine) ObserveFreeze(time.Time) {}

func (p reshardMachine) AdoptLayout(time.Time) {
	previous := p.layout
	p.setLayout(p.resharder.GetLayout())
	isActivated := p.group.Step > previous.StepCount
	p.stopChangeLog() // A source's step has ended, with or without a cutover.
	switch {
	case !p.resharder.GetPhase().HasPeers():
		// Their votes were Contended, and their coordinators will send no decision.
		for _, coordinator := range slices.Sorted(maps.Keys(p.prepares.sources)) {
			for _, pending := range p.prepares.sources[coordinator].listPending() {
				p.abortPrepare(p.prepares.sources[coordinator], pending.id)
			}
		}
		return
	case isActivated || !slices.Equal(previous.ListPeers(p.group.ID), p.layout.ListPeers(p.group.ID)):
		// The boundaries of a running backup are attempts of other coordinators.
		p.lastInvalidEpoch, p.saved = p.maintainer.Barrier.Epoch, savedRows{}
	}
	if l := p.leader; l != nil {
		if isActivated {
			l.reconciliation = reconcile.NewReconciliation(p.layout, p.group, &p.state.Confirmation)
		}
		l.reconciliation.SetLayout(p.layout)
		p.receiveDeferredBatches()
	}
}

func (p reshardMachine) ImportItems(table state.Table, items []byte, isRepeated bool) {
	if isRepeated && table.GetKind() == state.RecordKind {
		items = p.omitStoredItems(table, items)
	}
	p.importItems(table, codec.NewReader(items))
}

// omitStoredItems takes items of a table whose keys may be written only once.
func (p *Participant) omitStoredItems(table state.Table, items []byte) (absent []byte) {
	for reader := codec.NewReader(items); reader.HasMore(); {
		item := reader.ReadBytes()
		location, _ := table.GetSpec().Locate(item) // The source has located it.
		if _, isStored := p.store.Get(table, p.encodeImportedKey(location)); !isStored {
			absent = codec.AppendBytes(absent, item)
		}
	}
	return absent
}

func (p reshardMachine) IsConfirmed() bool { return p.getRefusal() == schema.OK }

func (p reshardMachine) CanHandOver() bool {
	return (p.isStockVerified || p.group.Kind != layout.Inventory) && !p.state.NeedsSalvage && p.maintainer.CanHandOver()
}

func (reshardMachine) PrepareChange(time.Time) (isPrepared bool) { return true }

func (p reshardMachine) CountTransactions() uint64 { return p.prepares.serial }

// Drain ignores the prepares without a reservation. This leader has refused them, and no leader of a frozen group accepts one.
func (p reshardMachine) Drain(time.Time) (isDrained bool) {
	for _, s := range p.prepares.sources {
		for pending := range s.pending.listAll() {
			if pending.reservation != nil {
				return false
			}
		}
	}
	return true
}

func (p reshardMachine) NewExport(cursor []byte, page reshard.PageBuilder) commit.ReadFunc {
	changes, isRecording := p.store.(*reshard.ChangeLog)
	if !isRecording {
		changes = reshard.NewChangeLog(p.store, p.group.Kind, p.random.Uint64(), appendStoredRow)
		p.setStore(changes)
	}
	return changes.NewExport(cursor, page)
}

func appendStoredRow(buffer, name, value []byte) []byte {
	row := DecodeStoredRow(name, value)
	return row.Append(buffer)
}

func (p reshardMachine) GetInheritance() reshard.Inheritance {
	encoded := p.maintainer.Append(nil)
	for _, coordinator := range slices.Sorted(maps.Keys(p.prepares.sources)) {
		s := p.prepares.sources[coordinator]
		encoded = p.state.History.GetPeerPosition(coordinator).Append(codec.AppendUint(encoded, uint64(coordinator)))
		encoded = s.lastRecordedTransfer.Append(s.lastUnrecordedTransfer.Append(encoded))
	}
	return reshard.Inheritance{State: encoded}
}

func (p reshardMachine) Inherit(encoded []byte) {
	reader := codec.NewReader(encoded)
	maintenance := schema.ReadMaintenanceState(&reader)
	p.maintainer.Inherit(maintenance)
	// Otherwise the next stream would start to save rows for a backup that has ended.
	p.maintainer.Barrier.Epoch, p.isStockVerified = max(p.maintainer.Barrier.Epoch, maintenance.Barrier.Epoch), p.group.Kind == layout.Inventory
	for reader.HasMore() {
		coordinator := layout.GroupID(reader.ReadUint())
		p.state.History.RaisePeerPosition(coordinator, replication.ReadHistoryPoint(&reader))
		s := p.prepares.getSource(coordinator)
		for _, last := range []*schema.AttemptID{&s.lastUnrecordedTransfer, &s.lastRecordedTransfer} {
			if id := schema.ReadAttemptID(&reader); id.Compare(*last) > 0 {
				*last = id
			}
		}
	}
}
