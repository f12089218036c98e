package replication

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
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
	if l.getLast().Index <= l.checkpoint.Index || l.checkpoint.Index != pin.checkpointIndex {
		*pin = logPin{l.checkpoint.Index, h.tickCount, h.appendedBytes}
		return
	}
	pinnedBytes := l.countBytes(l.checkpoint.Index, l.getLast().Index)
	switch {
	case time.Duration(h.tickCount-pin.startTick)*TickInterval < g.replica.CheckpointInterval*3/2:
	case h.appendedBytes-pin.appendedBytes < max(rewriteFactor*pinnedBytes, g.replica.CheckpointLogBytes/2):
	case pinnedBytes > maxRewriteBytes || h.syncedSequence < h.rewriteSequence:
	// The earlier records of these may be the last copy of another history's entries.
	case g.state == recovery.Detached || g.replica.isDiverged.Load() || g.hasOtherEntryAtCheckpoint():
	default:
		g.rewriteLog()
		pin.appendedBytes, h.rewriteSequence = h.appendedBytes, h.sentSequence+1
	}
}
