package replication

import (
	"slices"
	"sort"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// An operator's decision to give up a disk is stored, and has one of two forms:
//
//   - For a member that is silent, the others supersede its disk epoch. They refuse that disk's messages, and await no
//     report of it. The member can return only through a recovery, whose higher epoch ends this.
//   - A member that runs on a damaged disk sets IsGivenUp until it is verified. What is left of its log still counts.
//
// Neither accepts the loss of a write that another group knows: the group is unconfirmed after such a recovery, as after any other.

// GiveUpDisks is the request of recover-quorum. It leaves a member alone that runs with an undamaged log, and a repeat changes nothing.
type GiveUpDisks struct{ Nodes []layout.NodeID }

func (g *raftGroup) giveUpDisks(nodes []layout.NodeID) {
	unresponsive := g.findUnresponsiveMembers()
	for member, node := range g.Members {
		switch epoch := g.log.state.DiskEpochs[member]; {
		case !slices.Contains(nodes, node):
		case member == g.self:
			g.giveUpOwnDisk()
		case unresponsive.Contains(member) && !epoch.IsGivenUp():
			g.logger.Warn("an operator has given up a member's disk", "member", g.formatMembers(1<<member))
			g.raiseDiskEpoch(member, epoch.GiveUp())
		}
	}
}

func (g *raftGroup) giveUpOwnDisk() {
	if g.state == recovery.Detached {
		g.logger.Warn("an operator has given up this replica's log, which no checkpoint has attached")
		g.saveLogFiles()
		g.discardDetachedLog()
	}
	if stored := &g.log.state; g.isDamaged() && !stored.IsGivenUp {
		g.logger.Warn("an operator has given up the writes that this replica has lost")
		stored.IsGivenUp = true
		g.everLostMembers |= 1 << g.self
		g.writeReplicaState()
	}
}

const savedFilesMessage = "saving the log's files as *.given-up-*; delete those copies when their writes are no longer needed"

// saveLogFiles precedes the removal of a detached log, which may have the last copy of acknowledged entries.
func (g *raftGroup) saveLogFiles() {
	if d := &g.detached; len(d.stored.Entries) > 0 && !d.isSaved {
		d.isSaved, g.saveSequence = true, g.host.sentSequence+1
		g.logger.Warn(savedFilesMessage)
		g.host.records = append(g.host.records, raftlog.Record{Group: g.ID, State: g.log.state, SavesFiles: true})
	}
}

// isDamaged reports whether the replica is known to lack writes that it has acknowledged.
func (g *raftGroup) isDamaged() bool {
	return g.state == recovery.Detached || g.log.state.Damage != raftlog.Undamaged
}

// findGivenUpEpochs returns the members that have not started a recovery since their disks were given up.
func (g *raftGroup) findGivenUpEpochs() (members layout.MemberSet) {
	for member, epoch := range g.log.state.DiskEpochs {
		if epoch.IsGivenUp() {
			members |= 1 << member
		}
	}
	return members
}

// findReturningMembers returns the members that are given up, or were and have got no target since.
func (g *raftGroup) findReturningMembers() layout.MemberSet {
	members := g.findGivenUpEpochs()
	for member, epoch := range g.log.state.SupersededEpochs {
		if epoch != 0 {
			members |= 1 << member
		}
	}
	return members
}

// isGivenUpTail reports whether a log that ends at last is longer than the one from which the group continued without it.
// Its entries may have been acknowledged although no disk has stored their commit, so Raft must not replace them.
func (g *raftGroup) isGivenUpTail(last HistoryPoint) bool {
	return recovery.HasTermGap(last.Term, g.log.getLast().Term) && g.lacksEntry(last) && recovery.HasTermGap(last.Term, g.findNextTerm(last.Term))
}

// givesUpTail is isGivenUpTail for a checkpoint with this chain, which has a point for the first entry of each term.
func (c historyChain) givesUpTail(last raftlog.Position) bool {
	next := slices.IndexFunc(c, func(point HistoryPoint) bool { return point.Term > last.Term })
	return next > 0 && c[next-1].Term != 0 && c[next].Index <= last.Index && recovery.HasTermGap(last.Term, c[next].Term)
}

// findNextTerm returns the first term after term in the group's history, which must have one.
func (g *raftGroup) findNextTerm(term uint64) uint64 {
	for _, point := range g.replica.getChain() {
		if point.Term > term {
			return point.Term
		}
	}
	entries := g.log.entries
	if i := sort.Search(len(entries), func(i int) bool { return entries[i].GetTerm() > term }); i < len(entries) {
		return entries[i].GetTerm()
	}
	return g.log.getLast().Term
}

// replacesGivenUpTail is isGivenUpTail for a disk that has joined the group before its first entry after the gap.
func (g *raftGroup) replacesGivenUpTail(m *pb.Message) bool {
	// Raft rejects such an append, and a later one starts where the logs part, which may be before the gap.
	if m.GetIndex() >= g.log.base.Index && !g.log.contains(raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
		return false
	}
	for _, entry := range m.Entries {
		if entry.GetIndex() > g.log.getLast().Index {
			break
		}
		if ownTerm, err := g.log.Term(entry.GetIndex()); err == nil && ownTerm != entry.GetTerm() {
			return recovery.HasTermGap(ownTerm, entry.GetTerm())
		}
	}
	return false
}
