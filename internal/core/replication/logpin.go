package replication

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// The shared log releases its segments in order, so a group whose checkpoint does not advance would keep all later
// segments too. Such a group writes its entries again at the log's end.

const (
	// A rewrite follows new entries of at least rewriteFactor times its size, which bounds its share of the writes.
	rewriteFactor = 4
	// maxRewriteBytes keeps a rewrite, which is atomic, far below the limit of a frame.
	maxRewriteBytes = 256 << 20
)

// logPin tracks a group's stored entries after its checkpoint.
type logPin struct {
	// The log has had entries after checkpointIndex since startTick.
	checkpointIndex uint64
	startTick       int
	// appendedBytes is that of the Host at startTick, or at the last rewrite.
	appendedBytes int
}

func (g *raftGroup) tickLogPin() {
	h, l, pin := g.host, &g.log, &g.logPin
	// A replica that stays out of its group may not have released the entries before its checkpoint either.
	isOut := g.state == recovery.Detached || g.replica.isDiverged.Load()
	if l.getLast().Index <= l.checkpoint.Index && !isOut || l.checkpoint.Index != pin.checkpointIndex {
		*pin = logPin{l.checkpoint.Index, h.tickCount, h.appendedBytes}
		return
	}
	pinnedBytes := g.detached.byteCount + l.countBytes(l.checkpoint.Index, max(l.getLast().Index, l.checkpoint.Index))
	switch {
	case time.Duration(h.tickCount-pin.startTick)*TickInterval < g.replica.CheckpointInterval*3/2:
	case h.appendedBytes-pin.appendedBytes < max(rewriteFactor*pinnedBytes, g.replica.CheckpointLogBytes/2):
	case pinnedBytes > maxRewriteBytes || h.syncedSequence < h.rewriteSequence:
	// The log's first entry is not in memory, and may be all that shows another history than the store's.
	case g.state != recovery.Detached && g.hasOtherEntryAtCheckpoint():
	default:
		if g.state == recovery.Detached {
			g.rewriteDetachedLog()
		} else {
			g.rewriteLog()
		}
		pin.appendedBytes, h.rewriteSequence = h.appendedBytes, h.sentSequence+1
	}
}

// rewriteDetachedLog stores the log again exactly as it was found. The files of an unverified one can also have the last copy
// of the entries before a gap, so they are saved first.
func (g *raftGroup) rewriteDetachedLog() {
	d := &g.detached
	savesFiles := !g.log.state.IsVerified && !d.isSaved
	if savesFiles {
		d.isSaved = true
		g.logger.Warn(savedFilesMessage)
	}
	g.saveSequence = g.host.sentSequence + 1
	g.host.records = append(g.host.records, raftlog.Record{
		Group: g.ID, IsReset: true, ResetIndex: d.stored.BaseIndex, Entries: d.stored.Entries, State: g.log.state, SavesFiles: savesFiles,
	})
}
