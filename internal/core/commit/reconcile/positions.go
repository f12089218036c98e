package reconcile

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
)

// Positions precedes the votes of a participant's reply. It says how far the two logs of the stream have advanced.
type Positions struct {
	// CoordinatorIndex is the last one that the participant has stored.
	CoordinatorIndex uint64
	Participant      replication.HistoryPoint
	// RequiredIndex, unless it is 0, asks for a witness of that entry. Participant covers it.
	RequiredIndex uint64
	// NeedsSalvage is that of the participant's State.
	NeedsSalvage bool
}

// Append appends the encoding of p.
func (p Positions) Append(buffer []byte) []byte {
	buffer = p.Participant.Append(codec.AppendUint(buffer, p.CoordinatorIndex))
	return codec.AppendBool(codec.AppendUint(buffer, p.RequiredIndex), p.NeedsSalvage)
}

// ReadPositions reads a value written by Positions.Append.
func ReadPositions(reader *codec.Reader) Positions {
	return Positions{reader.ReadUint(), replication.ReadHistoryPoint(reader), reader.ReadUint(), reader.ReadBool()}
}
