package participant

import (
	"maps"
	"slices"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// StreamSummary is what a participant's replicated state says about the transfers of one coordinator.
type StreamSummary struct {
	Coordinator layout.GroupID `json:"coordinator"`
	Term        uint64         `json:"term"`
	// LastUnrecordedTransfer is at least every attempt that has changed a row's Supplied without a schema.Transfer.
	// The term 0 with commit.UnknownSequence stands for any attempts of format 1.
	LastUnrecordedTransfer schema.AttemptID `json:"last_unrecorded_transfer"`
	// LastRecordedTransfer is the highest attempt with a schema.Transfer.
	LastRecordedTransfer schema.AttemptID `json:"last_recorded_transfer"`
	// CommitCount is the number of the coordinator's commits that the participant has applied.
	CommitCount uint64 `json:"commit_count,omitempty"`
	// Undecided has the attempts that are prepared here. A creation of accounts has its Request, and so does a transfer,
	// unless an earlier release prepared it.
	Undecided []schema.Record `json:"undecided,omitempty"`
	// UndecidedCharges has what a payment group would store for the checkouts among them.
	UndecidedCharges []schema.Charge `json:"undecided_charges,omitempty"`
	// KeylessTransfers has a Request without a Key for each transfer among them that an earlier release prepared.
	KeylessTransfers []schema.Record `json:"keyless_transfers,omitempty"`
	// Losses are those that an earlier release accepted.
	Losses []schema.AcceptedLoss `json:"losses,omitempty"`
}

// Inspect describes the replicated state that is not in the store, for an offline export.
func (p *Participant) Inspect() (maintenance schema.MaintenanceState, streams []StreamSummary) {
	for _, coordinator := range slices.Sorted(maps.Keys(p.prepares.sources)) {
		s := p.prepares.sources[coordinator]
		stream := StreamSummary{
			Coordinator: coordinator, Term: s.term, CommitCount: s.digest.Count, Losses: s.losses,
			LastUnrecordedTransfer: s.lastUnrecordedTransfer, LastRecordedTransfer: s.lastRecordedTransfer,
		}
		for _, pending := range s.listPending() {
			prepare := p.mustDecode(pending)
			record := schema.Record{Attempt: pending.id, CreatedAt: prepare.CreatedAt, Request: prepare.Request}
			if len(prepare.Changes) > 0 && p.group.Kind == layout.Payment {
				switch change := prepare.Changes[0]; change.Kind {
				case commit.Create:
					record.Request = encodeCreation(prepare.Changes)
				case commit.Purchase, commit.CardPurchase:
					stream.UndecidedCharges = append(stream.UndecidedCharges, schema.Charge{
						Attempt: pending.id, Customer: change.Name, Amount: change.Amount, CreatedAt: prepare.CreatedAt, Authorization: prepare.Authorization,
					})
				}
			}
			if len(prepare.Request) == 0 && len(prepare.Changes) > 0 && changesSupplied(prepare.Changes[0].Kind) {
				stream.KeylessTransfers = append(stream.KeylessTransfers, schema.Record{Attempt: pending.id, Request: p.encodeTransfer(prepare.Changes[0])})
			}
			stream.Undecided = append(stream.Undecided, record)
		}
		streams = append(streams, stream)
	}
	return p.maintainer.MaintenanceState, streams
}

func (p *Participant) encodeTransfer(change commit.Change) []byte {
	request := schema.Request{Operation: schema.Deposit, Owner: change.Name, Amount: change.Amount}
	switch isDebit := change.Kind == commit.Withdraw; {
	case p.group.Kind == layout.Inventory && isDebit:
		request.Operation, request.Amount = schema.Adjustment, -change.Amount
	case p.group.Kind == layout.Inventory:
		request.Operation = schema.Adjustment
	case isDebit:
		request.Operation = schema.Withdrawal
	}
	return request.Append(nil)
}

func encodeCreation(changes []commit.Change) []byte {
	request := schema.Request{Operation: schema.CreateAccounts}
	for _, change := range changes {
		request.Rows = append(request.Rows, schema.Row{Name: change.Name, Quantity: change.Amount})
	}
	return request.Append(nil)
}

// DecodeStoredRow decodes a key and a value of state.Rows.
func DecodeStoredRow(name, value []byte) schema.Row {
	row := schema.Row{Name: name}
	decodeRow(&row, value)
	return row
}
