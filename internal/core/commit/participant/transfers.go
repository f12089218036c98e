package participant

import (
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// recordTransfer stores the record of a committed transfer with its row. Only salvage reads it: a row's Supplied is a sum,
// which does not show whether it includes a write that an order group has lost, or has kept.
func (p *Participant) recordTransfer(coordinator layout.GroupID, s *source, id schema.AttemptID, fields *escrow.RecordFields, rowName []byte, e escrow.Effect) {
	if len(fields.Request) == 0 {
		if changesSupplied(e.Kind) && id.Compare(s.lastUnrecordedTransfer) > 0 {
			s.lastUnrecordedTransfer = id
		}
		return
	}
	if id.Compare(s.lastRecordedTransfer) > 0 {
		s.lastRecordedTransfer = id
	}
	transfer := schema.Transfer{RowName: rowName, Record: schema.Record{Attempt: id, CreatedAt: fields.CreatedAt, Request: fields.Request}}
	p.buffer = index.AppendItemKey(p.buffer[:0], coordinator, state.Location{Origin: schema.OrderID{Attempt: id}, KeySuffix: rowName}, false)
	keySize := len(p.buffer)
	p.buffer = transfer.Append(p.buffer)
	p.store.Put(state.Transfers, p.buffer[:keySize], p.buffer[keySize:])
}

func changesSupplied(kind commit.ChangeKind) bool {
	return kind == commit.Supply || kind == commit.Withdraw
}
