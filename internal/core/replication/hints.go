package replication

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// HintKeeper is a StateMachine whose checkpoints also have state in which replicas can differ, and without which it is still correct.
type HintKeeper interface {
	EncodeHints() []byte
	// RestoreHints follows the Restore of the checkpoint at index. hints is empty before version.Second.
	RestoreHints(index uint64, hints []byte) error
}

// hintsPrefix precedes the length-prefixed hints, if there are any, and then the checkpointMetadata.
var hintsPrefix = []byte{0x80, 0, 4}

func (r *Replica) prependHints(metadata []byte) []byte {
	if keeper, isKeeper := r.machine.(HintKeeper); isKeeper && r.Outbox.VersionGate.Allows(version.Second) {
		if hints := keeper.EncodeHints(); len(hints) > 0 {
			return append(codec.AppendBytes(slices.Clone(hintsPrefix), hints), metadata...)
		}
	}
	return metadata
}

func cutHints(encoded []byte) (hints, metadata []byte) {
	rest, hasHints := bytes.CutPrefix(encoded, hintsPrefix)
	if !hasHints {
		return nil, encoded
	}
	reader := codec.NewReader(rest)
	hints = reader.ReadBytes()
	return hints, reader.PeekRest()
}
