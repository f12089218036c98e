package replication

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// detachedLog is a stored log that starts after the store's checkpoint, because the store is damaged or old, or because
// the log's first part is. It may hold the last copy of acknowledged entries, so the replica leaves it unchanged and takes
// no part in Raft. It asks the other members in turn for a checkpoint that closes the gap. A checkpoint is committed
// state, so its source need not lead.
type detachedLog struct {
	stored raftlog.GroupLog
	// byteCount is the size of its entries.
	byteCount int
	// minCheckpointIndex is the index of the oldest checkpoint that closes the gap.
	minCheckpointIndex uint64
	// baseHistoryID is the history ID as of stored.BaseIndex, if that entry is committed.
	baseHistoryID uint64
	// chain has the known IDs of stored, without terms.
	chain historyChain
	// source is the member that is asked until sourceExpiryTick.
	source, sourceExpiryTick int
	hasSourceAccepted        bool
	isSaved                  bool
}

func (g *raftGroup) getDetachedTail() recovery.DetachedTail {
	d := &g.detached
	if len(d.stored.Entries) == 0 {
		return recovery.DetachedTail{}
	}
	last := d.stored.Entries[len(d.stored.Entries)-1]
	return recovery.DetachedTail{
		Last: raftlog.Position{Term: last.Term, Index: last.Index}, MinCheckpointIndex: d.minCheckpointIndex,
		IsIntact: g.log.state.Damage == raftlog.Undamaged && d.getTermAfterCommittedBase() != 0,
	}
}

func (g *raftGroup) detachLog(stored raftlog.GroupLog) {
	g.logger.Warn("the state store is older than the start of the log", "checkpoint_index", g.log.checkpoint.Index, "log_base_index", stored.BaseIndex)
	g.state = recovery.Detached
	g.detached = detachedLog{stored: stored, minCheckpointIndex: stored.BaseIndex, baseHistoryID: findBaseHistoryID(stored), source: g.self}
	g.detached.chain = buildDetachedChain(stored, g.detached.baseHistoryID)
	for _, entry := range stored.Entries {
		g.detached.byteCount += len(entry.Data) + entryOverheadBytes
	}
	if len(stored.Entries) > 0 && stored.BaseIndex > stored.State.Commit {
		// Only an overlap shows whether the entries follow the committed entry at BaseIndex.
		g.detached.minCheckpointIndex++
	}
}

func findBaseHistoryID(stored raftlog.GroupLog) uint64 {
	for _, entry := range stored.Entries {
		if entry.Index <= stored.State.Commit && isHistoryEntry(entry.Data) {
			previousID, _ := decodeHistoryEntry(entry.Data)
			return previousID
		}
	}
	return stored.State.HistoryID
}

func (g *raftGroup) tickDetachedLog() {
	d := &g.detached
	switch {
	case g.state != recovery.Detached || g.replica.isDiverged.Load():
	case g.log.checkpoint.Index >= d.minCheckpointIndex:
		g.logger.Info("a checkpoint has closed the gap before the log", "checkpoint_index", g.log.checkpoint.Index)
		stored := d.stored
		g.state, g.detached = recovery.Verified, detachedLog{}
		g.attachLog(stored)
	case g.host.tickCount%recoveryRequestTicks == 0:
		for d.source == g.self || g.host.tickCount >= d.sourceExpiryTick {
			d.source, d.hasSourceAccepted = (d.source+1)%layout.ReplicaCount, false
			d.sourceExpiryTick = g.host.tickCount + snapshotRetryTicks/2
		}
		// A gap raises the term without an election. Only a later leader's entry shows that this log has given up writes.
		last := g.getDetachedTail().Last
		payload := newPayload(message.CheckpointRequest, g.ID, 0, d.minCheckpointIndex, g.log.state.Term,
			d.getTermAfterCommittedBase(), d.baseHistoryID, cmp.Or(last.Term, g.log.state.Term), d.getCommittedBaseTerm())
		// The log's end needs no cluster version: 67b5aa4f finds the trailer from the payload's end, and ignores the bytes before it.
		if id, isKnown := d.chain.findID(last.Index); isKnown {
			payload = HistoryPoint{last.Index, id, last.Term}.Append(payload)
		}
		g.sendToMember(d.source, payload)
	}
}

// getTermAfterCommittedBase returns the first entry's term, or 0 unless its predecessor is known to be committed.
func (d *detachedLog) getTermAfterCommittedBase() uint64 {
	if len(d.stored.Entries) == 0 || d.stored.BaseIndex > d.stored.State.Commit {
		return 0
	}
	return d.stored.Entries[0].Term
}

// getCommittedBaseTerm returns the term of the first entry's predecessor, or 0 unless that is the last committed entry.
func (d *detachedLog) getCommittedBaseTerm() uint64 {
	if d.stored.BaseIndex != d.stored.State.Commit {
		return 0
	}
	return d.stored.State.CommitTerm
}

// commitDetachedBase takes the commit of base from member's detached log, which continues in nextTerm. No other disk
// may have stored that commit, and no leader is elected while the recovery waits for that log. nextTerm and base.Term are 0 if unknown.
func (g *raftGroup) commitDetachedBase(member int, base HistoryPoint, nextTerm uint64) {
	l, baseIndex := &g.log, base.Index
	if nextTerm == 0 && base.Term == 0 || g.state == recovery.Detached || g.leaderID != raft.None || baseIndex <= l.state.Commit {
		return
	}
	// An entry of the same leader at either index shows that the logs agree up to baseIndex.
	hasSamePrefix := l.contains(raftlog.Position{Term: nextTerm, Index: baseIndex}) || l.contains(raftlog.Position{Term: nextTerm, Index: baseIndex + 1}) ||
		base.Term != 0 && l.contains(raftlog.Position{Term: base.Term, Index: baseIndex})
	if !hasSamePrefix || !g.hasCommittedPointOf(member) && !g.hasAppliedLeadership(base.ID, nextTerm) {
		return
	}
	l.state.Commit = baseIndex
	if g.node != nil {
		g.restartRaft() // A RawNode reads the commit index only at its start.
	}
}

// hasCommittedPointOf reports whether the log reaches member's commit index, with the same history ID.
func (g *raftGroup) hasCommittedPointOf(member int) bool {
	committed := g.peers[member].disk.committed
	id, isKnown := g.findHistoryID(committed.Index)
	return committed.Index <= g.log.getLast().Index && isKnown && id == committed.ID
}

// hasAppliedLeadership reports whether the leader of term has logged historyID. Another history can repeat term, but not with that ID.
func (g *raftGroup) hasAppliedLeadership(historyID, term uint64) bool {
	return slices.ContainsFunc(g.replica.getChain(), func(point HistoryPoint) bool { return point.ID == historyID && point.Term == term })
}

func (g *raftGroup) answerCheckpointRequest(member int, reader *codec.Reader) {
	minIndex, term, nextTerm, baseHistoryID, logTerm := reader.ReadUint(), reader.ReadUint(), reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	base := HistoryPoint{Index: minIndex, ID: baseHistoryID, Term: reader.ReadUint()}
	p := &g.peers[member]
	if p.disk.last = (HistoryPoint{}); reader.HasMore() {
		p.disk.last = ReadHistoryPoint(reader)
	} else if g.set.hasKnownLoss() && !g.host.Outbox.VersionGate.Allows(version.Second) { // 67b5aa4f names no log's end, so its log may exceed this one.
		p.disk.last = HistoryPoint{Index: unnamedPoint.Index, Term: logTerm}
	}
	if reader.Err() != nil {
		return
	}
	g.commitDetachedBase(member, base, nextTerm)
	last := g.log.getLast()
	switch {
	case p.isSendingSnapshot || g.host.tickCount < p.snapshotRetryTick:
	case g.replica.IsDiverged() || recovery.HasTermGap(last.Term, logTerm):
	// As with a fence, old disks must not replace entries that may be acknowledged.
	case g.hasMissedTail(member) || g.set.hasKnownLoss() && g.lacksEntry(p.disk.last):
	case g.log.checkpoint.Index >= minIndex:
		p.isSendingSnapshot = true
		g.host.Outbox.Post(message.SnapshotPort, SendSnapshot{Group: g.ID, To: g.Members[member]})
	case g.deliveredIndex >= minIndex:
		g.postToReplica(CheckpointRequested{})
	case g.node == nil && g.state != recovery.Detached:
		g.deliverEntries(g.log.state.Commit) // A replica without a RawNode otherwise applies nothing.
	}
	// A leader on old disks may lack committed entries.
	isObsolete := g.isLeader() && g.leaderTerm >= term && last.Index < minIndex && !g.log.state.IsUnconfirmed() && !g.set.hasKnownLoss()
	g.sendToMember(member, newPayload(message.CheckpointReply, g.ID, 0, minIndex, encodeBool(p.isSendingSnapshot), encodeBool(isObsolete)))
}

func (g *raftGroup) receiveCheckpointReply(member int, reader *codec.Reader) {
	minIndex, isSending, isObsolete := reader.ReadUint(), reader.ReadBool(), reader.ReadBool()
	d := &g.detached
	if reader.Err() != nil || g.state != recovery.Detached || minIndex != d.minCheckpointIndex {
		return
	}
	switch {
	case member != d.source:
	case isObsolete && minIndex <= g.log.state.Commit: // A leader lacks a committed entry.
		g.replica.isDiverged.Store(true)
	case isObsolete: // A leader lacks the first entry, so its history has committed none of the entries.
		g.saveLogFiles()
		g.discardDetachedLog()
	case isSending:
		d.hasSourceAccepted, d.sourceExpiryTick = true, g.host.tickCount+snapshotRetryTicks/2
	case !d.hasSourceAccepted: // Otherwise the Replica may be installing the checkpoint.
		d.sourceExpiryTick = 0
	}
}

func (g *raftGroup) discardDetachedLog() {
	g.state, g.detached = recovery.Verified, detachedLog{}
	g.log.reset(g.log.checkpoint)
	g.log.state.IsVerified, g.log.state.Damage = false, raftlog.Corrupt
	g.writeRecord(raftlog.Record{IsReset: true, ResetIndex: g.log.checkpoint.Index})
	g.startRecovery()
}

func (g *raftGroup) getDetachedWait() recovery.Wait {
	if _, conflicts := g.listConflicts(); conflicts.IsQuorum() || g.replica.isDiverged.Load() {
		return recovery.Wait{Reason: recovery.DivergedHistory}
	}
	d := &g.detached
	wait := recovery.Wait{Reason: recovery.Checkpoint, Position: raftlog.Position{Index: d.minCheckpointIndex}}
	if d.hasSourceAccepted {
		wait.Reason = recovery.CheckpointTransfer
	}
	return wait
}
