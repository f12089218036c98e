package commit

import (
	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Tally summarizes the commits that one coordinator shares with one participant. Both replicate it, so their tallies
// differ only by the commits that the participant still has as reservations, unless one of them was rolled back.
type Tally struct{ Count, Checksum uint64 }

// Add counts a commit. Attempts of format 1 are omitted, because each replica applied a different part of them without a tally.
func (t *Tally) Add(id schema.AttemptID) {
	if id.IsFromFormat1() {
		return
	}
	var key [schema.AttemptKeySize]byte
	t.Count++
	t.Checksum += xxh3.Hash(id.AppendKey(key[:0]))
}

// Append appends the encoding of t.
func (t Tally) Append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, t.Count), t.Checksum)
}

// ReadTally reads a value written by Tally.Append.
func ReadTally(reader *codec.Reader) Tally {
	return Tally{Count: reader.ReadUint(), Checksum: reader.ReadUint()}
}

// UnknownSequence is that of an Opening.LastAttempt from a checkpoint that has only the stream's term.
const UnknownSequence = 1<<64 - 1
