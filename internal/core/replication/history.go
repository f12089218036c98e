package replication

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// A group that returns to older disks repeats its terms, so Raft would take the entries of a disk from the abandoned
// history for its own. Each leader's first entry therefore replaces a replicated random ID, and names the previous one.
// Two logs with the same ID at an index are thus equal up to it. Leaders of earlier releases changed the ID in a later entry.
// Each fence repeats the current ID. A replica that has neither ID of a command has diverged, and stops before it can serve.

const (
	historyIDSize      = 8
	historyCommandSize = 1 + 2*historyIDSize
)

// historyEntryPrefix starts the entry of a command.History, which has no other command.
var historyEntryPrefix = []byte{historyCommandSize, command.History}

var byteOrder = binary.LittleEndian

func encodeHistoryEntry(previousID, nextID uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(slices.Clone(historyEntryPrefix), previousID), nextID)
}

func isHistoryEntry(data []byte) bool { return bytes.HasPrefix(data, historyEntryPrefix) }

// decodeHistoryEntry takes data for which isHistoryEntry holds.
func decodeHistoryEntry(data []byte) (previousID, nextID uint64) {
	ids := data[len(historyEntryPrefix):]
	return byteOrder.Uint64(ids), byteOrder.Uint64(ids[historyIDSize:])
}

func isFence(data []byte) bool {
	ids, hasPrefix := bytes.CutPrefix(data, historyEntryPrefix)
	return hasPrefix && bytes.Equal(ids[:historyIDSize], ids[historyIDSize:])
}

// startHistory fills the empty entry with which raft starts a leadership. Raft shares first with this Host, and has
// neither stored nor sent it yet.
func (g *raftGroup) startHistory(first *pb.Entry) {
	previousID, _ := g.findHistoryID(first.GetIndex() - 1) // The ID is known from the checkpoint on.
	first.Data = encodeHistoryEntry(previousID, g.host.Random.Uint64())
}

func (g *raftGroup) encodeFence() []byte {
	id, _ := g.findHistoryID(max(g.log.getLast().Index, g.replica.GetAppliedIndex())) // The ID is known from the checkpoint on.
	return encodeHistoryEntry(id, id)
}

// findHistoryID returns the ID as of an index up to the log's end. It does not wait for the Replica, whose repair may need a recovering member.
func (g *raftGroup) findHistoryID(index uint64) (id uint64, isKnown bool) {
	if id, isKnown = g.log.chain.findID(index); isKnown {
		return id, true
	}
	return g.replica.getChain().findID(index)
}

func (r *Replica) getChain() historyChain {
	if chain := r.chain.Load(); chain != nil {
		return *chain
	}
	return historyChain{{}}
}

func (r *Replica) getLastPoint() HistoryPoint {
	chain := r.getChain()
	return chain[len(chain)-1]
}

// extendChain forgets no point that a peer may name. Each peer has matched in the reconciled term, so its position is from
// about then or later, and a position before the chain counts as contained.
func (r *Replica) extendChain(point HistoryPoint) {
	chain := r.getChain()
	removedCount := len(chain) + 1 - maxChainLength
	if reconciler, isReconciler := r.machine.(Reconciler); isReconciler && removedCount > 0 {
		term := reconciler.GetReconciliationState().ReconciledTerm
		removedCount = min(removedCount, sort.Search(len(chain), func(i int) bool { return chain[i].Term >= term })-maxChainLength/2)
	}
	chain = append(chain[max(removedCount, 0):], point)
	r.chain.Store(&chain)
}

// applyHistory executes the command.History of entry, and reports whether this replica has the leader's history.
func (r *Replica) applyHistory(entry raftlog.Entry, encoded []byte) bool {
	if len(encoded) != historyCommandSize {
		panic(fmt.Sprintf("group %s: committed history command has %d bytes, expected %d", r.Group.Name, len(encoded), historyCommandSize))
	}
	previousID, nextID := byteOrder.Uint64(encoded[1:]), byteOrder.Uint64(encoded[1+historyIDSize:])
	if r.getLastPoint().ID == previousID && previousID != nextID {
		r.extendChain(HistoryPoint{entry.Index, nextID, entry.Term})
	}
	return r.getLastPoint().ID == nextID
}

// IsDiverged reports whether the replica's state may be from another history than its group's. Any goroutine may call it.
func (r *Replica) IsDiverged() bool { return r.isDiverged.Load() || r.isContested.Load() }
