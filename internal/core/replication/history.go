package replication

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// A group that returns to older disks repeats its terms, so Raft would take the entries of a disk from the abandoned
// history for its own. Each leader's first command therefore replaces a replicated random ID, and names the previous one.
// Each fence repeats the current ID. A replica that has neither ID of a command has diverged, and stops before it can serve.

// historyCommand is the first byte of that command, which continues with both IDs. No StateMachine may use the value.
const historyCommand = 254

const (
	historyIDSize      = 8
	historyCommandSize = 1 + 2*historyIDSize
)

// historyEntryPrefix starts the entry of a historyCommand, which has no other command.
var historyEntryPrefix = []byte{historyCommandSize, historyCommand}

// historyPrefix precedes the ID at the start of a checkpoint's metadata. The metadata of earlier formats, whose ID is 0,
// never starts with this overlong encoding of a number.
var historyPrefix = []byte{0x80, 0, 1}

func encodeHistoryEntry(previousID, nextID uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(slices.Clone(historyEntryPrefix), previousID), nextID)
}

func isHistoryEntry(data []byte) bool { return bytes.HasPrefix(data, historyEntryPrefix) }

// startHistory bypasses the Proposer, so it starts no round, for which the requests after a failover would have to wait.
func (r *Replica) startHistory() {
	data := encodeHistoryEntry(r.historyID.Load(), r.Random.Uint64())
	r.Outbox.Post(message.ReplicationPort, proposal{r.Group.ID, r.electedTerm, data})
}

func (g *raftGroup) encodeFence() []byte {
	id := g.getLastHistoryID()
	return encodeHistoryEntry(id, id)
}

// historySpan says that the committed indexes from first to last have one ID. It is empty if first exceeds last.
type historySpan struct{ id, first, last uint64 }

func (s historySpan) contradicts(other historySpan) bool {
	return s.id != other.id && max(s.first, other.first) <= min(s.last, other.last)
}

func (g *raftGroup) getHistorySpan() historySpan {
	lastIndex := g.log.getLast().index
	span := historySpan{g.getLastHistoryID(), max(g.log.maxHistoryIndex, g.log.base.index), min(g.log.hardState.Commit, lastIndex)}
	if appliedIndex := g.replica.GetAppliedIndex(); appliedIndex > lastIndex { // The ID is that of a snapshot.
		span.first = appliedIndex
	}
	return span
}

// getLastHistoryID returns the ID as of the log's end. It does not wait for the Replica, whose repair may need a recovering member.
func (g *raftGroup) getLastHistoryID() uint64 {
	appliedIndex := g.replica.GetAppliedIndex()
	for _, entry := range slices.Backward(g.log.entries) {
		if entry.GetIndex() <= appliedIndex {
			break
		}
		if isHistoryEntry(entry.Data) {
			return binary.LittleEndian.Uint64(entry.Data[len(historyEntryPrefix)+historyIDSize:])
		}
	}
	return g.replica.historyID.Load() // It is at least as recent as appliedIndex.
}

// applyHistory executes a historyCommand, and reports whether this replica has the leader's history.
func (r *Replica) applyHistory(command []byte) bool {
	if len(command) != historyCommandSize {
		panic(fmt.Sprintf("group %s: committed history command has %d bytes, expected %d", r.Group.Name, len(command), historyCommandSize))
	}
	previousID, nextID := binary.LittleEndian.Uint64(command[1:]), binary.LittleEndian.Uint64(command[1+historyIDSize:])
	r.historyID.CompareAndSwap(previousID, nextID)
	return r.historyID.Load() == nextID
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
