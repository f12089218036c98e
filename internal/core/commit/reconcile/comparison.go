package reconcile

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Evidence is what one side of a stream knows that can show a rollback of either side.
type Evidence struct {
	Digest CommitDigest
	// PeerPosition is the other side's last log position that this side has stored.
	PeerPosition replication.HistoryPoint
	// LacksPosition means that this side's log lacks a position that the other side knows.
	LacksPosition bool
	// BackupID is that of the restore that it has started, or 0. No digest counts restored writes.
	BackupID    uint64
	IsRestoring bool
	// ServiceTime is that of the coordinator's group, as this side has stored it.
	ServiceTime ServiceTime
}

// The flags of an encoded Evidence.
const (
	restoringFlag = 1 << iota
	serviceTimeFlag
)

// NewEvidence returns the Evidence of a group whose position knownPosition the other side knows.
func NewEvidence(history History, maintenance *schema.MaintenanceState, digest CommitDigest, peerPosition, knownPosition replication.HistoryPoint, serviceTime ServiceTime) Evidence {
	return Evidence{digest, peerPosition, !history.ContainsPoint(knownPosition), maintenance.BackupID, maintenance.Mode == schema.Restoring, serviceTime}
}

// History is the part of a replication.History that a comparison uses.
type History interface {
	ContainsPoint(replication.HistoryPoint) bool
}

func (e Evidence) hasFinishedRestore() bool { return e.BackupID != 0 && !e.IsRestoring }

// Append appends the encoding of e.
func (e Evidence) Append(buffer []byte) []byte {
	buffer = codec.AppendBool(e.PeerPosition.Append(e.Digest.Append(buffer)), e.LacksPosition)
	if buffer = codec.AppendBool(codec.AppendUint(buffer, e.BackupID), e.IsRestoring); e.ServiceTime.Last != 0 {
		buffer[len(buffer)-1] |= serviceTimeFlag
		buffer = e.ServiceTime.Append(buffer)
	}
	return buffer
}

// ReadEvidence reads a value written by Evidence.Append.
func ReadEvidence(reader *codec.Reader) Evidence {
	e := Evidence{Digest: ReadCommitDigest(reader), PeerPosition: replication.ReadHistoryPoint(reader), LacksPosition: reader.ReadBool(), BackupID: reader.ReadUint()}
	flags := reader.ReadUint8()
	if e.IsRestoring = flags&restoringFlag != 0; flags&serviceTimeFlag != 0 {
		e.ServiceTime = ReadServiceTime(reader)
	}
	return e
}

// Loss is a rollback that the digests need not show.
type Loss uint8

const (
	// MissingPosition means that a side lacks a log entry that the other one knows.
	MissingPosition Loss = iota + 1
	// MissingRestore means that a side lacks the restore of a backup that the other one has finished.
	MissingRestore
	// EarlierHistory means that each side lacks writes of the other, and that this one's history has served first.
	EarlierHistory
)

// Comparison is what a coordinator finds when it opens a stream. The zero value is a match.
type Comparison struct {
	Coordinator, Participant         CommitDigest
	CoordinatorLoss, ParticipantLoss Loss
}

// Compare requires that the participant's digest includes its unresolved commits.
func Compare(coordinator, participant Evidence) Comparison {
	c := Comparison{Coordinator: coordinator.Digest, Participant: participant.Digest}
	switch {
	case coordinator.LacksPosition:
		c.CoordinatorLoss = MissingPosition
	case participant.hasFinishedRestore() && coordinator.BackupID == 0:
		c.CoordinatorLoss = MissingRestore
	}
	switch {
	case participant.LacksPosition:
		c.ParticipantLoss = MissingPosition
	case coordinator.hasFinishedRestore() && participant.BackupID != coordinator.BackupID: // Every group starts a restore before any finishes it.
		c.ParticipantLoss = MissingRestore
	}
	switch {
	case !c.hasCoordinatorLoss() || !c.hasParticipantLoss():
	case coordinator.ServiceTime.IsBefore(participant.ServiceTime):
		c.CoordinatorLoss = EarlierHistory
	case participant.ServiceTime.IsBefore(coordinator.ServiceTime):
		c.ParticipantLoss = EarlierHistory
	}
	return c
}

// IsMatch reports whether neither side was rolled back.
func (c Comparison) IsMatch() bool { return !c.hasCoordinatorLoss() && !c.hasParticipantLoss() }

func (c Comparison) hasCoordinatorLoss() bool {
	return c.CoordinatorLoss != 0 || c.Coordinator != c.Participant && c.Coordinator.Count <= c.Participant.Count
}

func (c Comparison) hasParticipantLoss() bool {
	return c.ParticipantLoss != 0 || c.Coordinator != c.Participant && c.Participant.Count <= c.Coordinator.Count
}

// Append appends the encoding of c.
func (c Comparison) Append(buffer []byte) []byte {
	buffer = c.Participant.Append(c.Coordinator.Append(buffer))
	return append(buffer, byte(c.CoordinatorLoss), byte(c.ParticipantLoss))
}

// ReadComparison reads a value written by Comparison.Append.
func ReadComparison(reader *codec.Reader) Comparison {
	return Comparison{ReadCommitDigest(reader), ReadCommitDigest(reader), Loss(reader.ReadUint8()), Loss(reader.ReadUint8())}
}
