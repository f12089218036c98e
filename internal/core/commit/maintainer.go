package commit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// maxEpochIncrease keeps requests from exhausting the epochs of backups.
const maxEpochIncrease = 1 << 20

const (
	writesStopped     control.ProblemKind = "writes_stopped"
	restoreIncomplete control.ProblemKind = "restore_incomplete"
)

// Maintainer is the part of stopping writes, backups and restores that is the same in all groups.
type Maintainer struct {
	// MaintenanceState is replicated.
	schema.MaintenanceState
	group *layout.Group
	reads *ReadServer
	// proposedBatch is the last batch of a restore that this replica has proposed.
	proposedBatch batchProposal
	pause         pause
}

type batchProposal struct{ term, backupID, number uint64 }

// NewMaintainer returns the Maintainer of the store that reads serves.
func NewMaintainer(group *layout.Group, reads *ReadServer) *Maintainer {
	m := &Maintainer{group: group, reads: reads}
	reads.responder.Mode = &m.Mode
	return m
}

// Decode returns the argument of a request, and whether this group can execute it without breaking an invariant.
func (m *Maintainer) Decode(request *schema.Request) (action schema.Maintenance, isValid bool) {
	action, err := schema.DecodeMaintenance(request.Argument)
	if err != nil || (action.Action == schema.ExportItems) != (request.Operation == schema.Export) {
		return action, false
	}
	hasSection := slices.Contains(schema.ListSections(m.group.Kind), action.Section)
	switch action.Action {
	case schema.StartBackup:
		action.Number = min(action.Number, m.Barrier.Epoch+maxEpochIncrease)
		return action, m.group.Kind == layout.Order
	case schema.ExportItems:
		return action, hasSection || action.Section == schema.EventSection && m.group.Kind == layout.Order
	case schema.ImportItems:
		return action, hasSection && m.hasValidItems(&action)
	case schema.FinishRestore:
		reader := codec.NewReader(action.Items)
		isAfterBackup := func(loss schema.AcceptedLoss) bool { return loss.To.Term > m.RestoredTerm }
		return action, !reader.HasMore() || !slices.ContainsFunc(schema.ReadAcceptedLosses(&reader), isAfterBackup) && reader.Err() == nil
	}
	return action, true
}

func (m *Maintainer) hasValidItems(action *schema.Maintenance) bool {
	var scratch schema.Request
	for reader := codec.NewReader(action.Items); reader.HasMore(); {
		item := reader.ReadBytes()
		id, err := action.Section.LocateItem(item)
		if err != nil || id.Slot < m.group.FirstSlot || id.Slot >= m.group.EndSlot || id.Attempt.Term > m.RestoredTerm {
			return false
		}
		if !isValidItem(action.Section, item, &scratch) {
			return false
		}
	}
	return true
}

// isValidItem requires that item can be decoded.
func isValidItem(section schema.Section, item []byte, scratch *schema.Request) bool {
	const maxRowNameSize = 255
	switch section {
	case schema.RecordSection:
		record, _ := schema.DecodeRecord(item)
		return record.Code.IsOutcome() && scratch.Decode(record.Request) == nil && scratch.Operation.IsKeyed()
	case schema.RowSection:
		row, _ := schema.DecodeRow(item)
		return len(row.Name) > 0 && len(row.Name) <= maxRowNameSize && row.Quantity >= 0 && row.Quantity <= schema.MaxAmount
	}
	return true
}

// Propose executes an action. It omits copies of a batch, which would congest the links that made the original slow.
func (m *Maintainer) Propose(now time.Time, proposer *replication.Proposer, action *schema.Maintenance) {
	switch action.Action {
	case schema.GetState:
		return
	case schema.StartPause:
		m.startPause(now, proposer, action)
		return
	case schema.EndPause:
		m.endPause(now, proposer, action)
		return
	case schema.ImportItems:
		batch := batchProposal{proposer.GetTerm(), action.BackupID, action.Number}
		if !m.isNextRestoreStep(action) || batch == m.proposedBatch {
			return
		}
		m.proposedBatch = batch
	}
	proposer.Propose(action.Append([]byte{command.Maintenance}))
}

// RespondWithState answers with the schema.GroupState after all proposed commands.
func (m *Maintainer) RespondWithState(
	proposer *replication.Proposer, history replication.History, caller rpc.Caller, action *schema.Maintenance, setCounts func(*schema.GroupState),
) {
	var earlier replication.HistoryPoint
	if reader := codec.NewReader(action.Items); action.Action == schema.GetState {
		earlier = replication.ReadHistoryPoint(&reader)
	}
	proposer.ConfirmRead(func(_ time.Time, isConfirmed bool) {
		if !isConfirmed {
			m.reads.responder.RespondCode(caller, schema.NotLeader)
			return
		}
		point, _ := history.GetAppliedPoint() // A confirmed read follows the leadership's first command.
		result := schema.GroupState{MaintenanceState: m.MaintenanceState, HistoryPoint: point.Append(nil), LacksPoint: !history.ContainsPoint(earlier)}
		if m.pause.term == proposer.GetTerm() { // Otherwise another leader may have served during the pause.
			result.CompletedPauseID = m.pause.completedID
		}
		setCounts(&result)
		m.reads.Serve(caller, 0, func(reader state.Reader) schema.Response {
			result.IsEmpty = isEmpty(reader)
			return schema.Response{Body: result.Append(nil)}
		})
	})
}

func isEmpty(reader state.Reader) bool {
	hasRow := false
	for _, table := range []state.Table{state.Outcomes, state.Charges, state.Rows} {
		reader.Scan(table, nil, func(_, _ []byte) bool {
			hasRow = true
			return false
		})
	}
	return !hasRow
}

// Apply executes the rest of a command.Maintenance. It returns the action, whose effects on rows are left to the caller,
// or the zero value if its precondition failed.
func (m *Maintainer) Apply(encoded []byte) schema.Maintenance {
	action, err := schema.DecodeMaintenance(encoded)
	if err != nil {
		panic(fmt.Sprintf("group %s: committed maintenance command: %v", m.group.Name, err))
	}
	switch {
	case action.Action == schema.StopWrites && !m.Mode.IsInRestore() && action.Number == m.ModeVersion:
		m.setMode(schema.ReadOnly)
	case action.Action == schema.ResumeWrites && !m.Mode.IsInRestore() && action.Number == m.ModeVersion:
		m.setMode(schema.Serving)
	case action.Action == schema.StartBackup && action.Number > m.Barrier.Epoch:
		m.Barrier = schema.Barrier{Epoch: action.Number, Boundary: action.To}
	case action.Action == schema.FinishBackup && action.Number == m.Barrier.Epoch:
	case action.Action == schema.ReserveRestore && m.Mode != schema.Restoring && action.Number == m.ModeVersion:
		m.setMode(schema.Reserved)
	case action.Action == schema.CancelRestore && m.Mode == schema.Reserved && action.Number == m.ModeVersion:
		m.setMode(schema.ReadOnly)
	case action.Action == schema.StartRestore && m.Mode.CanStartRestore() && cmp.Or(action.ModeVersion, m.ModeVersion) == m.ModeVersion && isEmpty(m.reads.store):
		m.setMode(schema.Restoring)
		m.BackupID, m.RestoredTerm, m.ImportCount = action.BackupID, action.Number, 0
	case action.Action == schema.ImportItems && m.isNextRestoreStep(&action):
		m.ImportCount++
	case action.Action == schema.FinishRestore && m.isNextRestoreStep(&action):
		m.setMode(schema.Serving)
	default:
		return schema.Maintenance{}
	}
	return action
}

func (m *Maintainer) isNextRestoreStep(action *schema.Maintenance) bool {
	return m.Mode == schema.Restoring && action.BackupID == m.BackupID && action.Number == m.ImportCount
}

func (m *Maintainer) setMode(mode schema.Mode) { m.Mode, m.ModeVersion = mode, m.ModeVersion+1 }

// AppendProblems appends the problem of a group that does not serve all requests.
func (m *Maintainer) AppendProblems(problems []control.Problem) []control.Problem {
	switch m.Mode {
	case schema.ReadOnly:
		return append(problems, control.Problem{Kind: writesStopped, Group: m.group.Name, Detail: "an operator has stopped writes; run resume-writes to accept them again"})
	case schema.Reserved, schema.Restoring:
		return append(problems, control.Problem{Kind: restoreIncomplete, Group: m.group.Name, Detail: "a restore has not finished; if it was interrupted, run it again with the same backup"})
	}
	return problems
}

// ExportRange returns a page of the values of table, for which isListed is true, with keys from start to before end.
func ExportRange(reader state.Reader, table state.Table, start, end []byte, request *schema.Request, isListed func([]byte) bool) schema.Response {
	if len(request.Cursor) > 0 {
		start = request.Cursor
	}
	page := schema.PageBuilder{Limit: request.Limit}
	var next []byte
	reader.Scan(table, start, func(key, value []byte) bool {
		switch {
		case end != nil && string(key) >= string(end):
			return false
		case page.IsFull():
			next = slices.Clone(key)
			return false
		case isListed == nil || isListed(value):
			page.Add(value)
		}
		return true
	})
	return schema.Response{Body: page.Finish(next, next != nil)}
}
