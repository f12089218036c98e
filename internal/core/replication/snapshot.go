package replication

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

const (
	// catchUpRetentionFactor multiplies the retained log while a responsive follower still needs its oldest part.
	catchUpRetentionFactor = 4
	// maxTotalLogBytes is the size of all a node's logs beyond which each group keeps only an equal share of it.
	maxTotalLogBytes = 192 << 20
	// snapshotRetryTicks separates transfers, and gives the receiver time to install one and reply.
	snapshotRetryTicks = 40
	// The release of the stored log is repeated every releaseIntervalTicks, from firstReleaseTick on.
	firstReleaseTick, releaseIntervalTicks = 40, 400
)

func (g *raftGroup) setCheckpoint(checkpoint raftlog.Position) {
	g.log.checkpoint = checkpoint
	if g.state == recovery.Detached && g.replica.getChain().givesUpTail(g.getDetachedTail().Last) {
		g.saveLogFiles()
	}
	// Entries that do not follow the checkpoint must stay recognizable until their reset is durable. truncateLog repeats the release.
	if g.host.syncedSequence >= g.saveSequence && g.state != recovery.Detached && !g.hasOtherEntryAtCheckpoint() {
		g.host.Outbox.Post(message.LogPort, logRelease{g.ID, checkpoint.Index})
	}
}

func (g *raftGroup) truncateLog() {
	// An idle group has no next checkpoint to release the entries that a start found, or that were written after the last one.
	if g.host.tickCount%releaseIntervalTicks == firstReleaseTick {
		g.setCheckpoint(g.log.checkpoint)
	}
	maxIndex, retainedBytes := min(g.log.checkpoint.Index, g.node.BasicStatus().Applied), g.host.RetainedLogBytes
	if g.log.countBytes(0, g.log.getLast().Index) <= retainedBytes {
		return
	}
	if g.isLeader() {
		g.log.truncate(maxIndex, g.getCatchUpRetention())
		g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if p := &g.peers[id-1]; p.isSendingSnapshot || g.host.tickCount < p.snapshotRetryTick || progress.State == tracker.StateReplicate && progress.RecentActive {
				maxIndex = min(maxIndex, max(progress.Match, progress.PendingSnapshot))
			}
		})
	}
	g.log.truncate(maxIndex, retainedBytes)
}

// getCatchUpRetention returns the size of the log that a leader keeps for a follower that is catching up.
func (g *raftGroup) getCatchUpRetention() int {
	totalBytes, maxBytes := 0, catchUpRetentionFactor*g.host.RetainedLogBytes
	for _, group := range g.host.groups {
		totalBytes += group.log.countBytes(0, group.log.getLast().Index)
	}
	if totalBytes > maxTotalLogBytes {
		return min(maxBytes, max(maxTotalLogBytes/len(g.set.groups), g.host.RetainedLogBytes))
	}
	return maxBytes
}

func (g *raftGroup) startSnapshot(member int, term uint64) {
	switch p := &g.peers[member]; {
	case p.isSendingSnapshot:
	case g.host.tickCount < p.snapshotRetryTick:
		g.node.ReportSnapshot(getRaftID(member), raft.SnapshotFailure)
	default:
		p.isSendingSnapshot, p.snapshotTerm = true, term
		g.host.Outbox.Post(message.SnapshotPort, SendSnapshot{g.ID, g.Members[member], term})
	}
}

// tickSnapshots keeps the receivers of a deposed leader's snapshots informed of its committed point, which AttributeToLeader
// needs. Followers exchange no other messages.
func (g *raftGroup) tickSnapshots() {
	for member := range g.peers {
		if term := g.peers[member].snapshotTerm; term != 0 && g.getCommittedPoint().Term > term {
			g.sendNotice(member)
		}
	}
}

func (g *raftGroup) finishSnapshot(event SnapshotSent) {
	member := g.FindMember(event.To)
	g.peers[member].isSendingSnapshot, g.peers[member].snapshotRetryTick = false, g.host.tickCount+snapshotRetryTicks
	g.peers[member].snapshotTerm = 0
	if g.node == nil {
		return
	}
	status := raft.SnapshotFailure
	if event.IsDelivered {
		status = raft.SnapshotFinish
	}
	g.node.ReportSnapshot(getRaftID(member), status)
}

// adoptSnapshot tells raft about a snapshot that the Replica has made durable. A snapshot is committed state, so
// installing it is safe even if raft then ignores the message; the Replica skips the entries that it covers.
// A repeated snapshot counts too, because raft ignores the first copy if its sender was deposed. So does one that is older
// than the checkpoint: after such an ignored copy, it is all that a leader that cannot commit has to offer.
func (g *raftGroup) adoptSnapshot(event snapshotProcessed) {
	isDurable := event.position == event.snapshot
	if isDurable {
		g.setCheckpoint(event.position)
	}
	switch {
	case g.node == nil:
		if isDurable {
			g.alignLogWithCheckpoint()
		}
	// Raft acknowledges a snapshot below its commit index without comparing the terms.
	case g.detectDivergence(&pb.Message{Term: &event.leaderTerm, LogTerm: &event.snapshot.Term, Index: &event.snapshot.Index}):
	// Raft would keep the entries of another leader of the snapshot's term.
	case isDurable && g.log.contains(event.snapshot) && g.hasOtherEntryAtCheckpoint():
		g.stopRaft()
		g.alignLogWithCheckpoint()
		g.scheduleRaftStart()
	case isDurable || event.position.Index > event.snapshot.Index:
		g.step(&pb.Message{
			Type: pb.MsgSnap.Enum(), From: new(getRaftID(g.FindMember(event.from))), To: new(getRaftID(g.self)),
			Term: &event.leaderTerm, Snapshot: newSnapshot(event.snapshot),
		})
	}
}
