package commit

import "heathmoor.example/checkoutdb/internal/base/codec"

// Comparison is what a coordinator finds when it opens a stream. The zero value is a match.
type Comparison struct {
	Coordinator, Participant Tally
	// MissingIndex, unless it is 0, is the log index of a leadership that has used the stream, and that the coordinator's
	// history lacks. That leader may have committed any unresolved prepare.
	MissingIndex uint64
}

// IsMatch reports whether neither side was rolled back.
func (c Comparison) IsMatch() bool { return !c.hasCoordinatorLoss() && !c.hasParticipantLoss() }

func (c Comparison) hasCoordinatorLoss() bool {
	return c.MissingIndex != 0 || c.Coordinator != c.Participant && c.Coordinator.Count <= c.Participant.Count
}

func (c Comparison) hasParticipantLoss() bool {
	return c.Coordinator != c.Participant && c.Participant.Count <= c.Coordinator.Count
}

// IsAccepted reports whether the consents at the two sides cover every loss that c shows.
func (c Comparison) IsAccepted(coordinator, participant Consent) bool {
	return c == coordinator.Reported || c == participant.Reported ||
		(coordinator.CoversOwnLoss || !c.hasCoordinatorLoss()) && (participant.CoversOwnLoss || !c.hasParticipantLoss())
}

// Append appends the encoding of c.
func (c Comparison) Append(buffer []byte) []byte {
	return codec.AppendUint(c.Participant.Append(c.Coordinator.Append(buffer)), c.MissingIndex)
}

// ReadComparison reads a value written by Comparison.Append.
func ReadComparison(reader *codec.Reader) Comparison {
	return Comparison{ReadTally(reader), ReadTally(reader), reader.ReadUint()}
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
