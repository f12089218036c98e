package commit

import (
	"cmp"
	"fmt"
	"time"
	"unicode/utf8"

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

const maxClusterIDSize, maxCancelCauseSize = 64, 1024

// RestoreIncomplete is the problem of a group that serves nothing until a restore has finished.
const RestoreIncomplete control.ProblemKind = "restore_incomplete"

const (
	clusterRetired control.ProblemKind = "cluster_retired"
)

// Maintainer is the part of stopping writes, backups and restores that is the same in all groups.
type Maintainer struct {
	// MaintenanceState is replicated.
	schema.MaintenanceState
	// Resharder must be set before the first request.
	Resharder Resharder
	group     *layout.Group
	reads     *ReadServer
	imports   importWindow
	pause     pause
}

// Resharder is the part of a reshard.Resharder that maintenance requests use.
type Resharder interface {
	CancelResize(lastStepNumber uint64, cause string)
	HasAncestorPoint(ancestor layout.GroupID, point replication.HistoryPoint) bool
}

// NewMaintainer returns the Maintainer of the store that reads serves.
func NewMaintainer(group *layout.Group, reads *ReadServer) *Maintainer {
	return &Maintainer{group: group, reads: reads}
}

// Decode returns the argument of a request, and whether this group can execute it without breaking an invariant.
func (m *Maintainer) Decode(request *schema.Request) (action schema.Maintenance, isValid bool) {
	action, err := schema.DecodeMaintenance(request.Argument)
	if err != nil || (action.Action == schema.ExportItems) != (request.Operation == schema.Export) {
		return action, false
	}
	table, tableErr := state.FindTable(m.group.Kind, action.Section)
	switch action.Action {
	case schema.StartBackup:
		action.Number = min(action.Number, m.Barrier.Epoch+maxEpochIncrease)
		return action, m.group.Kind == layout.Order
	case schema.ExportItems:
		return action, tableErr == nil
	case schema.ImportItems:
		return action, tableErr == nil && areValidItems(m.group, table, action.Items, m.RestoredTerm)
	case schema.ImportItemsWithEvents:
		return action, false
	case schema.Retire:
		return action, len(action.Items) > 0 && len(action.Items) <= maxClusterIDSize
	case schema.ReserveRestore, schema.SetPredecessor:
		return action, len(action.Items) <= maxClusterIDSize
	case schema.FinishRestore:
		return action, len(action.Items) == 0
	case schema.CancelResize:
		return action, len(action.Items) > 0 && len(action.Items) <= maxCancelCauseSize && utf8.Valid(action.Items)
	}
	return action, true
}

// GetTable returns the table of an export or import that Decode has accepted.
func (m *Maintainer) GetTable(action *schema.Maintenance) state.Table {
	table, err := state.FindTable(m.group.Kind, action.Section)
	if err != nil {
		panic(fmt.Sprintf("group %s: accepted maintenance action %d: %v", m.group.Name, action.Action, err))
	}
	return table
}

// Propose executes an action.
func (m *Maintainer) Propose(now time.Time, proposer *replication.Proposer, action *schema.Maintenance) {
	switch action.Action {
	case schema.GetState:
		return
	case schema.CancelResize:
		m.Resharder.CancelResize(action.Number, string(action.Items))
		return
	case schema.StartPause:
		m.startPause(now, proposer, action)
		return
	case schema.EndPause:
		m.endPause(now, proposer, action)
		return
	case schema.ImportItems:
		m.proposeBatch(proposer, action)
		return
	}
	proposer.Propose(action.Append([]byte{command.Maintenance}))
}

// RespondWithState answers with the schema.GroupState after all proposed commands.
func (m *Maintainer) RespondWithState(
	proposer *replication.Proposer, history replication.History, caller rpc.Caller, action *schema.Maintenance, setCounts func(*schema.GroupState),
) {
	var earlier replication.HistoryPoint
	earlierGroup := m.group.ID
	if reader := codec.NewReader(action.Items); action.Action == schema.GetState {
		if earlier = replication.ReadHistoryPoint(&reader); reader.HasMore() {
			earlierGroup = layout.GroupID(reader.ReadUint())
		}
	}
	proposer.ConfirmRead(func(_ time.Time, isConfirmed bool) {
		if !isConfirmed {
			m.reads.responder.RespondCode(caller, schema.NotLeader)
			return
		}
		point, _ := history.GetAppliedPoint() // A confirmed read follows the leadership's first command.
		result := schema.GroupState{MaintenanceState: m.MaintenanceState, HistoryPoint: point.Append(nil), AppliedIndex: point.Index, HasPoint: history.ProvesPoint(earlier)}
		if earlierGroup != m.group.ID {
			result.HasPoint = m.Resharder.HasAncestorPoint(earlierGroup, earlier)
		}
		if m.pause.term == proposer.GetTerm() { // Otherwise another leader may have served during the pause.
			result.CompletedPauseID = m.pause.completedID
		}
		setCounts(&result)
		m.reads.Serve(caller, 0, func(reader state.Reader) schema.Response {
			result.IsEmpty = isEmpty(reader, m.group.Kind)
			return schema.Response{Body: result.Append(nil)}
		})
	})
}

// Apply executes the rest of a command.Maintenance. It returns the action, whose effects on rows are left to the caller,
// or the zero value if its precondition failed.
func (m *Maintainer) Apply(encoded []byte) schema.Maintenance {
	action, err := schema.DecodeMaintenance(encoded)
	if err != nil {
		panic(fmt.Sprintf("group %s: committed maintenance command: %v", m.group.Name, err))
	}
	canSetMode := m.Mode != schema.Retired && action.Number == m.ModeVersion
	switch {
	case action.Action == schema.StopWrites && !m.Mode.IsInRestore() && canSetMode:
		m.setMode(schema.ReadOnly)
	case action.Action == schema.ResumeWrites && !m.Mode.IsInRestore() && canSetMode:
		m.setMode(schema.Serving)
	case action.Action == schema.Retire && m.Mode == schema.ReadOnly && canSetMode:
		m.Mode, m.SuccessorID = schema.Retired, string(action.Items)
	case action.Action == schema.StartBackup && action.Number > m.Barrier.Epoch:
		m.Barrier = schema.Barrier{Epoch: action.Number, Boundary: action.To}
	case action.Action == schema.FinishBackup && action.Number == m.Barrier.Epoch:
	case action.Action == schema.ReserveRestore && m.Mode != schema.Restoring && canSetMode:
		m.setMode(schema.Reserved)
		m.PredecessorID = cmp.Or(string(action.Items), m.PredecessorID)
	case action.Action == schema.CancelRestore && m.Mode == schema.Reserved && canSetMode:
		m.setMode(schema.ReadOnly)
		m.PredecessorID = ""
	case action.Action == schema.SetPredecessor && m.Mode.IsInRestore() && canSetMode:
		m.setMode(m.Mode)
		m.PredecessorID = string(action.Items)
	case action.Action == schema.StartRestore && m.Mode.CanStartRestore() && cmp.Or(action.ModeVersion, m.ModeVersion) == m.ModeVersion && isEmpty(m.reads.store, m.group.Kind):
		m.setMode(schema.Restoring)
		m.BackupID, m.RestoredTerm, m.ImportCount = action.BackupID, action.Number, 0
	case (action.Action == schema.ImportItems || action.Action == schema.ImportItemsWithEvents) && m.isNextRestoreStep(&action):
		m.ImportCount++
	case action.Action == schema.FinishRestore && m.isNextRestoreStep(&action) && m.PredecessorID == "":
		m.setMode(schema.Serving)
		m.imports = importWindow{}
	default:
		return schema.Maintenance{}
	}
	return action
}

// CanHandOver reports whether the group may be a source of a resize. Each command that leaves schema.Serving needs fixed groups.
func (m *Maintainer) CanHandOver() bool { return m.Mode == schema.Serving }

// Inherit takes the state of a source of a resize, except for its Barrier.
func (m *Maintainer) Inherit(source schema.MaintenanceState) {
	m.ModeVersion, m.RestoredTerm = max(m.ModeVersion, source.ModeVersion), max(m.RestoredTerm, source.RestoredTerm)
	m.BackupID = cmp.Or(source.BackupID, m.BackupID)
}

func (m *Maintainer) isNextRestoreStep(action *schema.Maintenance) bool {
	return m.Mode == schema.Restoring && action.BackupID == m.BackupID && action.Number == m.ImportCount
}

func (m *Maintainer) setMode(mode schema.Mode) { m.Mode, m.ModeVersion = mode, m.ModeVersion+1 }

// AppendProblems appends the problem of a group that does not serve all requests.
func (m *Maintainer) AppendProblems(problems []control.Problem) []control.Problem {
	switch m.Mode {
	case schema.ReadOnly:
		return append(problems, control.Problem{Kind: control.WritesStoppedProblem, Group: m.group.Name, Detail: "an operator has stopped writes; run resume-writes to accept them again"})
	case schema.Reserved, schema.Restoring:
		detail := "a restore has not finished; if it was interrupted, run it again with the same backup"
		if m.PredecessorID != "" {
			detail += ", and with --retire for the cluster_id " + m.PredecessorID
		}
		return append(problems, control.Problem{Kind: RestoreIncomplete, Group: m.group.Name, Detail: detail})
	case schema.Retired:
		return append(problems, control.Problem{Kind: clusterRetired, Group: m.group.Name, Detail: "the cluster_id " + m.SuccessorID + " has replaced this cluster; send its clients there, and stop its nodes"})
	}
	return problems
}
