package replication

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// A member with a full disk can win no election, so a target that only its memory has would never be reached. It therefore
// reports the log that a restart of its process would leave, plus what it knows to be committed. It has acknowledged no
// other entry, and if it does so later, no leader of that term remains to count it: a round with a leader gives no target.

// unsyncedAppend says that the log write with sequence has the entries from firstIndex on.
type unsyncedAppend struct{ sequence, firstIndex uint64 }

func (g *raftGroup) recordUnsyncedAppend(firstIndex uint64) {
	h := g.host
	if len(g.unsynced) > 0 && g.unsynced[0].sequence <= h.syncedSequence {
		g.unsynced = slices.DeleteFunc(g.unsynced, func(a unsyncedAppend) bool { return a.sequence <= h.syncedSequence })
	}
	g.unsynced = append(g.unsynced, unsyncedAppend{h.sentSequence + 1, firstIndex})
}

// getReportedLast returns recovery.Report.Last.
func (g *raftGroup) getReportedLast() raftlog.Position {
	h, l := g.host, &g.log
	last := l.getLast()
	if g.state != recovery.Verified || g.isLeader() || h.countStalledTicks() < epochStallTicks {
		return last
	}
	index := last.Index
	for _, a := range g.unsynced {
		if a.sequence > h.syncedSequence {
			index = min(index, a.firstIndex-1)
		}
	}
	index = max(index, l.state.Commit, l.base.Index)
	// The term of the target ends every confirmation up to it, so it must cover those that this replica knows.
	if term, err := l.Term(index); err == nil && term >= max(l.state.ConfirmedTerm, g.confirmation.reconciledTerm) {
		return raftlog.Position{Term: term, Index: index}
	}
	return last
}
