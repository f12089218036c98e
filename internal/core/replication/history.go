package replication

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// A group that returns to older disks repeats its terms, so Raft would take the entries of a disk from the abandoned
// history for its own. Each leader's first command therefore replaces a replicated random ID, and names the previous one.
// The leader repeats it after each fence. A replica that has neither ID has diverged, and stops before it can serve.

// historyCommand is the first byte of that command, which continues with both IDs. No StateMachine may use the value.
const historyCommand = 254

const historyIDSize = 8

// historyPrefix precedes the ID at the start of a checkpoint's metadata. The metadata of earlier formats, whose ID is 0,
// never starts with this overlong encoding of a number.
var historyPrefix = []byte{0x80, 0, 1}

func (r *Replica) startHistory() {
	command := binary.LittleEndian.AppendUint64([]byte{historyCommand}, r.historyID)
	r.historyCommand = binary.LittleEndian.AppendUint64(command, r.Random.Uint64())
	r.proposeHistory()
}

// proposeHistory starts no round, for which the requests after a failover would have to wait.
func (r *Replica) proposeHistory() {
	if r.proposer != nil {
		r.proposer.Propose(r.historyCommand)
		r.proposer.postProposal()
	}
}

// applyHistory executes a historyCommand, and reports whether this replica has the leader's history.
func (r *Replica) applyHistory(command []byte) bool {
	if len(command) != 1+2*historyIDSize {
		panic(fmt.Sprintf("group %s: committed history command has %d bytes, expected %d", r.Group.Name, len(command), 1+2*historyIDSize))
	}
	previousID, nextID := binary.LittleEndian.Uint64(command[1:]), binary.LittleEndian.Uint64(command[1+historyIDSize:])
	if r.historyID == previousID {
		r.historyID = nextID
	}
	return r.historyID == nextID
}

func prependHistoryID(id uint64, metadata []byte) []byte {
	return slices.Concat(historyPrefix, binary.LittleEndian.AppendUint64(nil, id), metadata)
}

// cutHistoryID returns the ID of a checkpoint, and the StateMachine's metadata.
func cutHistoryID(metadata []byte) (id uint64, rest []byte) {
	rest, hasID := bytes.CutPrefix(metadata, historyPrefix)
	if !hasID {
		return 0, metadata
	}
	return binary.LittleEndian.Uint64(rest), rest[historyIDSize:]
}

// IsDiverged reports whether the replica's state is known to be from another history. Any goroutine may call it.
func (r *Replica) IsDiverged() bool { return r.isDiverged.Load() }

// fenceProposed is the event that makes a leader's Replica repeat its historyCommand.
type fenceProposed struct{}
