package schema

import (
	"fmt"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Mode says which requests a group serves.
type Mode uint8

// The values are stored on disk.
const (
	Serving   Mode = iota
	ReadOnly       // reads and replays
	Restoring      // only maintenance
	Reserved       // the same; it precedes Restoring, and can be cancelled
	Retired        // only backups, for good: another cluster has the data
)

// IsInRestore reports whether the group serves only maintenance.
func (m Mode) IsInRestore() bool { return m == Reserved || m == Restoring }

// GetRefusal returns the answer to every request other than maintenance, or OK if the mode serves any.
func (m Mode) GetRefusal() Code {
	switch {
	case m.IsInRestore():
		return Unavailable
	case m == Retired:
		return ClusterRetired
	}
	return OK
}

// CanStartRestore reports whether the mode allows the action StartRestore.
func (m Mode) CanStartRestore() bool { return m == Reserved || m == ReadOnly }

// Action is the type of a Maintenance request. An action whose precondition fails changes nothing, so any may be repeated.
type Action uint8

// Each comment gives the Maintenance fields that are used. The values are stored in logs.
const (
	// earlierGetState started every command of earlier releases, which would misread a GroupState. It is refused.
	earlierGetState Action = iota + 1
	StopWrites             // Number: the expected ModeVersion
	ResumeWrites           // the same
	StartBackup            // order group; Number: the new epoch. The leader sets To, the boundary.
	FinishBackup           // participant; Number: the epoch
	StartRestore           // BackupID, ModeVersion; Number: the highest term in the backup
	// ImportItemsWithEvents is only in the logs of earlier releases. It is an ImportItems whose records also make their events.
	ImportItemsWithEvents
	FinishRestore // BackupID; Number: the expected ImportCount; Items: empty, or in earlier releases a list of AcceptedLoss
	// ExportItems is the action of the operation Export: Section; Number: the epoch. The items of an append-only table are
	// those of one Coordinator, from From to before To.
	ExportItems
	ReserveRestore // Number: the expected ModeVersion; Items: empty, or the PredecessorID
	CancelRestore  // Number: the same; it leads from Reserved to ReadOnly
	// StartPause and EndPause enclose a barrier, and are not logged. BackupID identifies the pause; Number: the epoch; Timeout.
	StartPause
	EndPause
	ImportItems // BackupID, Section, Items; Number: the ImportCount at which it applies
	GetState    // Items: empty, or an earlier GroupState.HistoryPoint. The ID of its group follows if this one has replaced that.
	Retire      // from ReadOnly; Number: the expected ModeVersion, which it keeps; Items: the SuccessorID
	// SetPredecessor applies during a restore. Number: the expected ModeVersion; Items: the PredecessorID, or empty once it has retired.
	SetPredecessor
	// CancelResize goes to the first source of the running step, and is not logged. Number: the resize's last step; Items: the cause.
	CancelResize
	actionEnd
)

// ImportWindowSize is how many batches a leader accepts from ImportCount on.
const ImportWindowSize = 8

// Section is the number of a table in exports and backups; see state.TableSpec.
type Section uint8

// The values are stored in logs and backups.
const (
	RecordSection   Section = iota + 1 // Record, of an order group
	ChargeSection                      // Charge, without its RefundStatus
	RefundSection                      // RefundRow, of a payment group
	RowSection                         // Row
	EventSection                       // FeedEntry, in the order of the feed
	TransferSection                    // Transfer
)

// Maintenance is the Argument of the operations Maintain and Export.
type Maintenance struct {
	Action           Action
	Section          Section
	BackupID, Number uint64
	Coordinator      layout.GroupID
	From, To         AttemptID
	// ModeVersion is the expected one, or 0 in the logs of earlier releases, which have no condition.
	ModeVersion uint64
	// Timeout ends a pause whose EndPause does not arrive.
	Timeout time.Duration
	// Items is a series of length-prefixed items.
	Items []byte
}

// Append appends the encoding of m.
func (m *Maintenance) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(m.Action), byte(m.Section))
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, m.BackupID), m.Number), uint64(m.Coordinator))
	buffer = m.To.Append(m.From.Append(buffer))
	switch m.Action {
	case StartRestore:
		return codec.AppendUint(buffer, m.ModeVersion)
	case StartPause:
		return codec.AppendUint(buffer, uint64(m.Timeout))
	}
	return append(buffer, m.Items...)
}

// NewResizeCancellation returns the encoded Request with the action CancelResize.
func NewResizeCancellation(lastStepNumber uint32, cause string) []byte {
	action := Maintenance{Action: CancelResize, Number: uint64(lastStepNumber), Items: []byte(cause)}
	return (&Request{Operation: Maintain, Argument: action.Append(nil)}).Append(nil)
}

// DecodeMaintenance decodes the output of Maintenance.Append.
func DecodeMaintenance(data []byte) (Maintenance, error) {
	reader := codec.NewReader(data)
	m := Maintenance{
		Action: Action(reader.ReadUint8()), Section: Section(reader.ReadUint8()), BackupID: reader.ReadUint(), Number: reader.ReadUint(),
		Coordinator: layout.GroupID(reader.ReadUint()), From: ReadAttemptID(&reader), To: ReadAttemptID(&reader),
	}
	if m.Action == StartRestore && reader.HasMore() {
		m.ModeVersion = reader.ReadUint()
	} else if m.Action == StartPause {
		m.Timeout = time.Duration(reader.ReadUint())
	}
	m.Items = reader.PeekRest()
	if m.Action <= earlierGetState || m.Action >= actionEnd {
		return m, fmt.Errorf("unknown maintenance action %d", m.Action)
	}
	return m, reader.Err()
}

// Barrier divides a coordinator's attempts: those before Boundary are in the backup with Epoch.
type Barrier struct {
	Epoch    uint64
	Boundary AttemptID
}

// Append appends the encoding of b.
func (b Barrier) Append(buffer []byte) []byte {
	return b.Boundary.Append(codec.AppendUint(buffer, b.Epoch))
}

// ReadBarrier reads a value written by Barrier.Append.
func ReadBarrier(reader *codec.Reader) Barrier {
	return Barrier{Epoch: reader.ReadUint(), Boundary: ReadAttemptID(reader)}
}

// MaintenanceState is what the actions change in a group.
type MaintenanceState struct {
	Mode Mode
	// ModeVersion counts the actions that have set Mode, even to its current value, so that each invalidates all delayed ones.
	ModeVersion uint64
	// BackupID is that of the backup that was or is being restored, or 0. RestoredTerm is its highest term.
	BackupID, RestoredTerm, ImportCount uint64
	// Barrier is the latest one. A participant's has no Boundary.
	Barrier Barrier
	// SuccessorID is the cluster_id of the cluster that has replaced a Retired one.
	SuccessorID string
	// PredecessorID, unless it is empty, is the cluster_id of a cluster that must retire before the restore can finish.
	PredecessorID string
}

// predecessorFlag is set in an encoded Mode if a PredecessorID follows.
const predecessorFlag = 1 << 6

// Append appends the encoding of s.
func (s *MaintenanceState) Append(buffer []byte) []byte {
	if s.PredecessorID == "" {
		buffer = codec.AppendUint(buffer, uint64(s.Mode))
	} else {
		buffer = codec.AppendBytes(codec.AppendUint(buffer, uint64(s.Mode|predecessorFlag)), []byte(s.PredecessorID))
	}
	for _, field := range []uint64{s.ModeVersion, s.BackupID, s.RestoredTerm, s.ImportCount} {
		buffer = codec.AppendUint(buffer, field)
	}
	if buffer = s.Barrier.Append(buffer); s.Mode == Retired {
		return codec.AppendBytes(buffer, []byte(s.SuccessorID))
	}
	return buffer
}

// ReadMaintenanceState reads a value written by MaintenanceState.Append.
func ReadMaintenanceState(reader *codec.Reader) MaintenanceState {
	s := MaintenanceState{Mode: Mode(reader.ReadUint())}
	if s.Mode&predecessorFlag != 0 {
		s.Mode, s.PredecessorID = s.Mode&^predecessorFlag, string(reader.ReadBytes())
	}
	s.ModeVersion, s.BackupID, s.RestoredTerm, s.ImportCount = reader.ReadUint(), reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	if s.Barrier = ReadBarrier(reader); s.Mode == Retired {
		s.SuccessorID = string(reader.ReadBytes())
	}
	return s
}

// GroupState is the response to Maintain.
type GroupState struct {
	MaintenanceState
	// PendingCount is the number of running transactions, or of reservations.
	PendingCount uint64
	// CommitCount counts an order group's commits that involve a payment group. That is about the number of its records.
	// For a participant it counts all applied commits, which include holds. 67b5aa4f reports 0 there.
	CommitCount uint64
	IsEmpty     bool
	// CompletedPauseID is that of the last pause that has lasted from before its barrier until its EndPause, or 0.
	CompletedPauseID uint64
	Losses           []AcceptedLoss
	// HistoryPoint identifies the last applied entry, whose index is AppliedIndex.
	HistoryPoint []byte
	AppliedIndex uint64
	// HasPoint means that the group's history is known to have the HistoryPoint in the Items of a GetState.
	HasPoint bool
}

// Append appends the encoding of s.
func (s *GroupState) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(s.MaintenanceState.Append(buffer), s.PendingCount), s.CommitCount)
	buffer = codec.AppendBool(buffer, s.IsEmpty)
	buffer = codec.AppendBool(codec.AppendUint(codec.AppendBytes(buffer, s.HistoryPoint), s.AppliedIndex), s.HasPoint)
	return AppendAcceptedLosses(codec.AppendUint(buffer, s.CompletedPauseID), s.Losses...)
}

// DecodeGroupState decodes the output of GroupState.Append.
func DecodeGroupState(data []byte) (GroupState, error) {
	reader := codec.NewReader(data)
	s := GroupState{MaintenanceState: ReadMaintenanceState(&reader), PendingCount: reader.ReadUint(), CommitCount: reader.ReadUint()}
	s.IsEmpty, s.HistoryPoint, s.AppliedIndex, s.HasPoint = reader.ReadBool(), reader.ReadBytes(), reader.ReadUint(), reader.ReadBool()
	s.CompletedPauseID, s.Losses = reader.ReadUint(), ReadAcceptedLosses(&reader)
	return s, reader.Err()
}
