package replication

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

// idleLogTicks without a write make a log idle.
const idleLogTicks = 4

// attachLog loads the entries of a stored log that starts at or before the checkpoint, and joins the group.
func (g *raftGroup) attachLog(stored raftlog.GroupLog) {
	checkpoint, entries := g.log.checkpoint, stored.Entries
	g.log.reset(checkpoint)
	switch {
	case stored.BaseIndex < checkpoint.Index && len(entries) > 0:
		g.log.base, entries = raftlog.Position{Term: entries[0].Term, Index: entries[0].Index}, entries[1:]
	case stored.BaseIndex < checkpoint.Index:
		g.writeRecord(raftlog.Record{IsReset: true, ResetIndex: checkpoint.Index})
	}
	for _, entry := range entries {
		g.log.appendEntry(newEntry(entry.Term, entry.Index, entry.Data))
	}
	g.alignLogWithCheckpoint()
	if g.log.state.IsVerified {
		g.scheduleRaftStart()
	} else {
		g.startRecovery()
	}
}

// rewriteLog stores the entries after the checkpoint again, which releases all earlier records.
func (g *raftGroup) rewriteLog() {
	if g.state == recovery.Detached {
		return
	}
	l, start := &g.log, g.log.base
	if l.contains(l.checkpoint) {
		start = l.checkpoint
	}
	g.writeRecord(raftlog.Record{IsReset: true, ResetIndex: start.Index, Entries: appendEntries(nil, l.entries[start.Index-l.base.Index:])})
}

// alignLogWithCheckpoint runs while there is no RawNode. The checkpoint is ahead of the log if a snapshot was installed
// that raft did not record, and ahead of the stored commit index because a change of that index alone is not written.
func (g *raftGroup) alignLogWithCheckpoint() {
	if g.state == recovery.Detached {
		return
	}
	l := &g.log
	if l.checkpoint.Term > l.state.Term {
		l.state.Term, l.state.Vote = l.checkpoint.Term, 0
	}
	switch hasOtherEntry := g.hasOtherEntryAtCheckpoint(); {
	case hasOtherEntry && l.checkpoint.Index <= l.state.Commit && l.state.Commit <= l.getLast().Index:
		g.replica.isDiverged.Store(true) // The log and the store have committed different histories, so neither replaces the other.
	case hasOtherEntry || !l.contains(l.checkpoint):
		l.reset(l.checkpoint)
		l.state.Commit = l.checkpoint.Index
		g.writeRecord(raftlog.Record{IsReset: true, ResetIndex: l.checkpoint.Index})
	}
	l.state.Commit = max(l.checkpoint.Index, min(l.state.Commit, l.getLast().Index))
	g.deliveredIndex = max(g.deliveredIndex, l.checkpoint.Index)
}

func (g *raftGroup) writeRecord(record raftlog.Record) {
	committed := g.getCommittedPoint()
	g.log.state.Commit, g.log.state.HistoryID, g.log.state.CommitTerm = committed.Index, committed.ID, committed.Term
	record.Group, record.State = g.ID, g.log.state
	g.host.records = append(g.host.records, record)
	g.storedCommit = committed.Index
	if record.IsReset {
		g.saveSequence = g.host.sentSequence + 1
	}
}

// tickStoredCommit follows the last write of an idle log by one with the commit index. Corruption of the last frame looks
// like a torn write after a reboot, so that frame must not be the one with acknowledged entries.
func (g *raftGroup) tickStoredCommit() {
	if h := g.host; g.node != nil && g.log.state.Commit > g.storedCommit && h.tickCount-h.writeTick >= idleLogTicks && h.syncedSequence == h.sentSequence {
		g.writeRecord(raftlog.Record{})
	}
}

// writeReplicaState leaves a detached log's commit index, which is beyond the entries in memory, unchanged.
func (g *raftGroup) writeReplicaState() {
	if g.state != recovery.Detached {
		g.writeRecord(raftlog.Record{})
	} else {
		g.host.records = append(g.host.records, raftlog.Record{Group: g.ID, State: g.log.state})
	}
}

func appendEntries(converted []raftlog.Entry, entries []*pb.Entry) []raftlog.Entry {
	for _, entry := range entries {
		converted = append(converted, raftlog.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.Data})
	}
	return converted
}

func (g *raftGroup) appendToLog(m *pb.Message) {
	stored := &g.log.state
	var record raftlog.Record
	mustWrite := len(m.Entries) > 0
	if m.Term != nil {
		mustWrite = mustWrite || m.GetTerm() != stored.Term || m.GetVote() != stored.Vote
		// The stored commit index must show which history the disk has.
		mustWrite = mustWrite || g.log.chain.countUpTo(m.GetCommit()) > g.log.chain.countUpTo(stored.Commit)
		stored.Term, stored.Vote, stored.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	if metadata := m.GetSnapshot().GetMetadata(); metadata.GetIndex() > 0 {
		g.log.reset(raftlog.Position{Term: metadata.GetTerm(), Index: metadata.GetIndex()})
		g.deliveredIndex = metadata.GetIndex()
		record.IsReset, record.ResetIndex, mustWrite = true, metadata.GetIndex(), true
	}
	for _, entry := range m.Entries {
		if entry.GetTerm() == g.unidentifiedTerm && len(entry.Data) == 0 {
			g.startHistory(entry)
		}
		g.log.appendEntry(entry)
		g.host.appendedBytes += len(entry.Data) + entryOverheadBytes
	}
	record.Entries, g.unidentifiedTerm = appendEntries(nil, m.Entries), 0
	if len(m.Entries) > 0 {
		g.recordUnsyncedAppend(m.Entries[0].GetIndex())
		g.recordStep(trace.EntryAppended, 0, g.log.getLast().Index)
	}
	if mustWrite {
		g.writeRecord(record)
	}
	if failpoint.Active == failpoint.AcknowledgeBeforeSync {
		for _, response := range m.Responses {
			g.routeRaftMessage(response)
		}
		return
	}
	if len(m.Responses) > 0 {
		g.host.runAfterSync(g, m.Responses)
	}
}
