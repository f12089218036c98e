package replication

import (
	"math"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// A recovering replica applies nothing, and that of a deleted group may have no peer left to verify it. Only its log can then
// show whether it may be deleted.

// listUnappliedEntries returns the committed entries after the checkpoint, and nil for any other replica than such a one.
func (g *raftGroup) listUnappliedEntries(commitIndex uint64) []*pb.Entry {
	if g.state == recovery.Verified || g.state == recovery.Detached || g.Kind == layout.Metadata ||
		g.host.Layout.Groups[g.ID].State != layout.DeletedGroup || commitIndex <= g.log.checkpoint.Index || !g.log.contains(g.log.checkpoint) {
		return nil
	}
	entries, _ := g.log.Entries(g.log.checkpoint.Index+1, commitIndex+1, math.MaxUint64) // An error leaves the replica without a proof.
	return entries
}

// ListUnappliedCommands returns the commands of commandType, without that byte, in the entries after appliedIndex up to commitIndex.
// isComplete is false if the replica lacks one of those entries, or may yet apply them. Any goroutine may call it.
func (r *Replica) ListUnappliedCommands(commandType byte, appliedIndex, commitIndex uint64) (commands [][]byte, isComplete bool) {
	if appliedIndex >= commitIndex {
		return nil, true
	}
	r.statusMutex.Lock()
	entries := r.logHistory.unappliedEntries
	r.statusMutex.Unlock()
	if len(entries) == 0 || entries[0].GetIndex() > appliedIndex+1 || entries[len(entries)-1].GetIndex() != commitIndex {
		return nil, false
	}
	for _, entry := range entries[appliedIndex+1-entries[0].GetIndex():] {
		data, err := decompressCommands(entry.Data)
		reader := codec.NewReader(data)
		for reader.HasMore() {
			if encoded := reader.ReadBytes(); len(encoded) > 0 && encoded[0] == commandType {
				commands = append(commands, encoded[1:])
			}
		}
		if err != nil || reader.Err() != nil {
			return nil, false
		}
	}
	return commands, true
}
