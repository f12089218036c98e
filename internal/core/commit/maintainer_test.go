package commit

import (
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

const testBackupID, testRestoredTerm = 7, 3

// newRestoringMaintainer returns that of a group whose only slot is that of "ann".
func newRestoringMaintainer(kind layout.Kind) *Maintainer {
	slot := layout.HashSlot([]byte("ann"))
	m := NewMaintainer(&layout.Group{Kind: kind, FirstSlot: slot, EndSlot: slot + 1}, NewReadServer(state.NewMemoryStore(), new(rpc.Responder)))
	m.Apply((&schema.Maintenance{Action: schema.StopWrites}).Append(nil))
	m.Apply((&schema.Maintenance{Action: schema.StartRestore, BackupID: testBackupID, Number: testRestoredTerm}).Append(nil))
	return m
}

func TestRestoreAppliesEachBatchOnceAndInOrder(t *testing.T) {
	m := newRestoringMaintainer(layout.Order)
	for i, step := range []struct {
		action           schema.Action
		backupID, number uint64
		isApplied        bool
	}{
		{schema.ImportItems, testBackupID, 0, true},
		{schema.ImportItems, testBackupID, 0, false},
		{schema.ImportItems, testBackupID, 2, false},
		{schema.ImportItems, testBackupID + 1, 1, false},
		{schema.StartRestore, testBackupID, testRestoredTerm, false},
		{schema.ResumeWrites, 0, m.ModeVersion, false},
		{schema.ImportItems, testBackupID, 1, true},
		{schema.FinishRestore, testBackupID, 1, false},
		{schema.FinishRestore, testBackupID, 2, true},
		{schema.ImportItems, testBackupID, 2, false},
	} {
		action := schema.Maintenance{Action: step.action, BackupID: step.backupID, Number: step.number}
		if isApplied := m.Apply(action.Append(nil)).Action != 0; isApplied != step.isApplied {
			t.Fatalf("step %d, %+v, was applied: %t", i, step, isApplied)
		}
	}
}

type batchRecorder struct {
	term    uint64
	numbers []uint64
}

func (r *batchRecorder) GetTerm() uint64 { return r.term }
func (*batchRecorder) EndEntry()         {}

func (r *batchRecorder) Propose(command []byte) {
	action, _ := schema.DecodeMaintenance(command[1:])
	r.numbers = append(r.numbers, action.Number)
}

func TestLeaderProposesFirstCopyOfEachBatchInOrder(t *testing.T) {
	m, recorder := newRestoringMaintainer(layout.Order), new(batchRecorder)
	requireProposals := func(received, expected []uint64) {
		t.Helper()
		recorder.numbers = nil
		for _, number := range received {
			m.proposeBatch(recorder, &schema.Maintenance{Action: schema.ImportItems, BackupID: testBackupID, Number: number})
		}
		if !slices.Equal(recorder.numbers, expected) {
			t.Errorf("the batches %v gave the proposals %v, expected %v", received, recorder.numbers, expected)
		}
	}
	requireProposals([]uint64{2, 1, 1, 4, schema.ImportWindowSize}, nil)
	requireProposals([]uint64{0, 0, 2}, []uint64{0, 1, 2})
	if len(m.imports.early) != 1 {
		t.Errorf("the leader holds %d batches, expected only batch 4", len(m.imports.early))
	}
	m.Apply((&schema.Maintenance{Action: schema.ImportItems, BackupID: testBackupID}).Append(nil))
	recorder.term++ // Its later proposals are lost.
	requireProposals([]uint64{0, 1, 2, 3}, []uint64{1, 2, 3})
}

func TestImportRefusesItemsThatWouldStopAReplica(t *testing.T) {
	encodeRecord := func(term uint64, code schema.Code, operation schema.Operation, owner string) []byte {
		request := schema.Request{Operation: operation, Owner: []byte(owner)}
		return (&schema.Record{Attempt: schema.AttemptID{Term: term}, Code: code, Request: request.Append(nil)}).Append(nil)
	}
	encodeRow := func(quantity int64) []byte { return (&schema.Row{Name: []byte("ann"), Quantity: quantity}).Append(nil) }
	record := encodeRecord(testRestoredTerm, schema.OK, schema.Checkout, "ann")
	for name, test := range map[string]struct {
		kind    layout.Kind
		section schema.Section
		item    []byte
		isValid bool
	}{
		"record":           {layout.Order, schema.RecordSection, record, true},
		"row":              {layout.Payment, schema.RowSection, encodeRow(1), true},
		"truncated":        {layout.Order, schema.RecordSection, record[:len(record)-1], false},
		"other section":    {layout.Payment, schema.RecordSection, record, false},
		"other slot":       {layout.Order, schema.RecordSection, encodeRecord(1, schema.OK, schema.Checkout, "bob"), false},
		"later term":       {layout.Order, schema.RecordSection, encodeRecord(testRestoredTerm+1, schema.OK, schema.Checkout, "ann"), false},
		"no outcome":       {layout.Order, schema.RecordSection, encodeRecord(1, schema.NotFound, schema.Checkout, "ann"), false},
		"no write":         {layout.Order, schema.RecordSection, encodeRecord(1, schema.OK, schema.GetRow, "ann"), false},
		"negative balance": {layout.Payment, schema.RowSection, encodeRow(-1), false},
	} {
		action := schema.Maintenance{Action: schema.ImportItems, Section: test.section, Items: codec.AppendBytes(nil, test.item)}
		request := schema.Request{Operation: schema.Maintain, Argument: action.Append(nil)}
		if _, isValid := newRestoringMaintainer(test.kind).Decode(&request); isValid != test.isValid {
			t.Errorf("%s: isValid is %t", name, isValid)
		}
	}
}
