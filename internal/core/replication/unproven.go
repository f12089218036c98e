package replication

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// Leaders of earlier releases changed the history ID only after their first commit. A position is unproven if its term has no
// ID up to there: two histories can then have it after different entries (journal/bugs/recovery/repeated-term-first-entry.md).

// maxRepeatedRejectionCount exceeds the probes that a leader sends before a rejection reaches it. One that sends more is a build
// before 67b5aa4f that keeps an acknowledgement from before this process, for which the entries were compared.
const maxRepeatedRejectionCount = 256

// unprovenAppends has positions whose term is that of a leader, and whose index is the one that its append follows.
type unprovenAppends struct {
	// acknowledged is the latest that this process has accepted.
	acknowledged, rejected raftlog.Position
	rejectionCount         int
}

// findUnprovenStart returns the position before the term of p, if the log has p and p is unproven.
func (l *memoryLog) findUnprovenStart(p raftlog.Position) (start raftlog.Position, isUnproven bool) {
	if !l.contains(p) {
		return p, false
	}
	for start = p; start.Term == p.Term; start.Term, _ = l.Term(start.Index) { // That index is within the log.
		if start.Index == l.base.Index {
			return p, false
		}
		if data := l.entries[start.Index-l.base.Index-1].Data; len(data) > 0 && !isFence(data) {
			return p, false
		}
		start.Index--
	}
	return start, true
}

// rejectUnprovenAppend makes a later leader resend such a term, so that detectDivergence and Raft compare its entries.
func (g *raftGroup) rejectUnprovenAppend(m *pb.Message) bool {
	u, position := &g.unproven, raftlog.Position{Term: m.GetTerm(), Index: m.GetIndex()}
	if m.GetLogTerm() == m.GetTerm() || !u.acknowledged.IsBefore(position) { // The resent entries can take several appends.
		return false
	}
	start, isUnproven := g.log.findUnprovenStart(raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()})
	if !isUnproven {
		return false
	}
	if u.rejected != position {
		u.rejected, u.rejectionCount = position, 0
	}
	if u.rejectionCount++; u.rejectionCount > maxRepeatedRejectionCount {
		return false
	}
	g.routeRaftMessage(&pb.Message{
		Type: pb.MsgAppResp.Enum(), To: m.From, Term: m.Term, Index: m.Index, Reject: new(true), RejectHint: &start.Index, LogTerm: &start.Term,
	})
	return true
}

func (u *unprovenAppends) observeOwnResponse(m *pb.Message) {
	if position := (raftlog.Position{Term: m.GetTerm(), Index: m.GetIndex()}); !m.GetReject() && u.acknowledged.IsBefore(position) {
		u.acknowledged = position
	}
}
