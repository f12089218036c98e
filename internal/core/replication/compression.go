package replication

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// minCompressedBytes is where compression starts to save whole blocks of the log. Only high rates make such entries,
// and disk and network bandwidth limit those (journal/decisions/performance/rounds.md).
const minCompressedBytes = 4 << 10

// compressedPrefix precedes the S2 block of an entry in format 2. Format 1 is the commands themselves, and never starts
// with this overlong encoding of a length.
var compressedPrefix = []byte{0x80, 0, 2}

// entryEncoder compresses a leader's entries, and spares that leader their decompression.
type entryEncoder struct {
	buffer []byte
	// unapplied has the compressed entries, oldest first.
	unapplied []compressedEntry
}

type compressedEntry struct{ data, commands []byte }

// encodeEntry returns new memory.
func (e *entryEncoder) encodeEntry(commands []byte) []byte {
	if len(commands) < minCompressedBytes {
		return bytes.Clone(commands)
	}
	e.buffer = slices.Grow(e.buffer[:0], s2.MaxEncodedLen(len(commands)))
	data := slices.Concat(compressedPrefix, s2.Encode(e.buffer[:cap(e.buffer)], commands))
	e.unapplied = append(e.unapplied, compressedEntry{data, bytes.Clone(commands)})
	return data
}

// takeCommands returns nil unless data is that of the oldest compressed entry.
func (e *entryEncoder) takeCommands(data []byte) (commands []byte) {
	if len(e.unapplied) > 0 && bytes.Equal(e.unapplied[0].data, data) {
		commands, e.unapplied[0], e.unapplied = e.unapplied[0].commands, compressedEntry{}, e.unapplied[1:]
	}
	return commands
}

// decodeEntry returns entry with its commands as Data. A second call changes nothing.
func (r *Replica) decodeEntry(entry raftlog.Entry) raftlog.Entry {
	if !bytes.HasPrefix(entry.Data, compressedPrefix) {
		return entry
	}
	if r.proposer != nil {
		if commands := r.proposer.encoder.takeCommands(entry.Data); commands != nil {
			entry.Data = commands
			return entry
		}
	}
	commands, err := decompressCommands(entry.Data)
	if err != nil {
		panic(fmt.Sprintf("group %s: committed entry %d: %v", r.Group.Name, entry.Index, err))
	}
	entry.Data = commands
	return entry
}

// decompressCommands returns data itself unless it is compressed.
func decompressCommands(data []byte) ([]byte, error) {
	if block, isCompressed := bytes.CutPrefix(data, compressedPrefix); isCompressed {
		return s2.Decode(nil, block)
	}
	return data, nil
}
