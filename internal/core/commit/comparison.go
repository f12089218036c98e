package commit

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
)

// Provenance is what a participant knows, apart from its Tally, that can show a rollback of either side of a stream.
type Provenance struct {
	// Leadership is from the last HistoryItem of the coordinator's group.
	Leadership replication.HistoryPoint
	// IsCurrent is false if the participant may have returned to a copy with the coordinator. HasShortLogs means that its disks are old.
	IsCurrent, HasShortLogs bool
	// BackupID is that of the restore that it has started, or 0.
	BackupID    uint64
	IsRestoring bool
	// LacksPosition means that its log lacks a position that the coordinator knows.
	LacksPosition bool
}

// Append appends the encoding of p.
func (p Provenance) Append(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBool(p.Leadership.Append(buffer), p.IsCurrent), p.HasShortLogs)
	return codec.AppendBool(codec.AppendBool(codec.AppendUint(buffer, p.BackupID), p.IsRestoring), p.LacksPosition)
}

// ReadProvenance reads a value written by Provenance.Append.
func ReadProvenance(reader *codec.Reader) Provenance {
	return Provenance{replication.ReadHistoryPoint(reader), reader.ReadBool(), reader.ReadBool(), reader.ReadUint(), reader.ReadBool(), reader.ReadBool()}
}

// Loss is evidence of a rollback that the tallies do not show.
type Loss uint8

const (
	// ShortLogs means that all five logs end before their marks, and that the other side did not return to a copy with them.
	ShortLogs Loss = iota + 1
	// MissingRestore means that a side lacks the restore of a backup that the other one has finished.
	MissingRestore
	// MissingLeadership means that a side lacks the last known entry of a leadership that has used the stream. That of a
	// coordinator may have committed any unresolved prepare.
	MissingLeadership
)

// Comparison is what a coordinator finds when it opens a stream. The zero value is a match.
type Comparison struct {
	Coordinator, Participant         Tally
	CoordinatorLoss, ParticipantLoss Loss
}

// IsMatch reports whether neither side was rolled back.
func (c Comparison) IsMatch() bool { return !c.hasCoordinatorLoss() && !c.hasParticipantLoss() }

func (c Comparison) hasCoordinatorLoss() bool {
	return c.CoordinatorLoss != 0 || c.Coordinator != c.Participant && c.Coordinator.Count <= c.Participant.Count
}

func (c Comparison) hasParticipantLoss() bool {
	return c.ParticipantLoss != 0 || c.Coordinator != c.Participant && c.Participant.Count <= c.Coordinator.Count
}

// IsSubsetOf reports whether other shows every loss that c shows.
func (c Comparison) IsSubsetOf(other Comparison) bool {
	return (c.Coordinator == c.Participant || c.Coordinator == other.Coordinator && c.Participant == other.Participant) &&
		(c.CoordinatorLoss == 0 || c.CoordinatorLoss == other.CoordinatorLoss) && (c.ParticipantLoss == 0 || c.ParticipantLoss == other.ParticipantLoss)
}

// IsAccepted reports whether the consents at the two sides cover every loss that c shows.
func (c Comparison) IsAccepted(coordinator, participant Consent) bool {
	return c == coordinator.Reported || c == participant.Reported ||
		(coordinator.CoversOwnLoss || !c.hasCoordinatorLoss()) && (participant.CoversOwnLoss || !c.hasParticipantLoss())
}

// Append appends the encoding of c.
func (c Comparison) Append(buffer []byte) []byte {
	buffer = c.Participant.Append(c.Coordinator.Append(buffer))
	return append(buffer, byte(c.CoordinatorLoss), byte(c.ParticipantLoss))
}

// ReadComparison reads a value written by Comparison.Append.
func ReadComparison(reader *codec.Reader) Comparison {
	return Comparison{ReadTally(reader), ReadTally(reader), Loss(reader.ReadUint8()), Loss(reader.ReadUint8())}
}

// Consent is what an operator has accepted by trust-disk at one side of a stream.
type Consent struct {
	CoversOwnLoss bool
	// Reported is the mismatch that this side reported at that time.
	Reported Comparison
}

// Append appends the encoding of c.
func (c Consent) Append(buffer []byte) []byte {
	return c.Reported.Append(codec.AppendBool(buffer, c.CoversOwnLoss))
}

// ReadConsent reads a value written by Consent.Append.
func ReadConsent(reader *codec.Reader) Consent {
	return Consent{reader.ReadBool(), ReadComparison(reader)}
}
