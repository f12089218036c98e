package replication

import (
	"sort"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// appendStream has the part of a leader's log that raft has sent to one follower. Raft's appends only extend that range.
// The Host cuts its own appends from it, which lets it merge them (deferral.go) and pace them (catchup.go), and lets
// heartbeats overtake them. That is safe because a leader may send any part of its log at any time.
type appendStream struct {
	// term is 0 while the stream has no range.
	term uint64
	// The entries after acknowledgedIndex are in flight up to sentIndex, and wait up to dueIndex.
	acknowledgedIndex, sentIndex, dueIndex uint64
	// isCatchingUp lasts from an append for which needsCatchUp holds until the follower has been sent the whole log.
	isCatchingUp bool
	// needsProbe asks for an append without entries, whose rejection reveals a loss.
	needsProbe bool
	// unacknowledgedTicks counts a catch-up's ticks with entries in flight since its last acknowledgement.
	unacknowledgedTicks int
	// creditBytes is as of creditedIndex, the group's deliveredIndex at the last Flush; see getPacedBytes.
	creditBytes   int
	creditedIndex uint64
	// fragments follow sentIndex.
	fragments outgoingFragments
}

// moveTo sets sentIndex.
func (s *appendStream) moveTo(index uint64) {
	if index != s.sentIndex {
		s.sentIndex, s.fragments = index, outgoingFragments{}
	}
}

// queueAppend takes an append of the current leadership.
func (g *raftGroup) queueAppend(member int, m *pb.Message) {
	p, lastIndex := &g.peers[member], m.GetIndex()+uint64(len(m.Entries))
	s := &p.stream
	if s.term != m.GetTerm() || m.GetIndex() < s.acknowledgedIndex || m.GetIndex() > s.dueIndex {
		index := m.GetIndex()
		*s = appendStream{term: m.GetTerm(), acknowledgedIndex: index, sentIndex: index, dueIndex: index}
	}
	switch {
	case lastIndex > s.dueIndex:
		if !s.isCatchingUp && g.needsCatchUp(member) {
			s.isCatchingUp, s.creditBytes, s.creditedIndex = true, catchUpBytesPerTick, g.deliveredIndex
		}
		if s.dueIndex = lastIndex; !s.isCatchingUp {
			g.set.deferral.appendingGroup = g
		}
	case len(m.Entries) > 0 && g.log.countBytes(m.GetIndex(), lastIndex) <= minWindowBytes:
		s.moveTo(m.GetIndex()) // Until a follower's first answer, raft repeats its append for each heartbeat.
		// If earlier entries were lost, they fill the catch-up's window until a rejection, so that append would never leave.
		s.needsProbe = s.needsProbe || s.isCatchingUp && s.acknowledgedIndex < s.sentIndex
	// Raft announces each new commit index with an empty append, which doubles its traffic. Followers learn
	// the index from the next append or heartbeat anyway, so only the probes for lost messages are sent.
	case len(m.Entries) > 0 || p.canProbe:
		s.needsProbe, p.canProbe = true, false
	}
}

// observeAppendResponse precedes raft's step, which answers a rejection with the start of a new range.
func (g *raftGroup) observeAppendResponse(member int, m *pb.Message) {
	switch s := &g.peers[member].stream; {
	case m.GetTerm() != s.term:
	case m.GetReject():
		*s = appendStream{}
	default:
		s.acknowledgedIndex, s.unacknowledgedTicks = max(s.acknowledgedIndex, m.GetIndex()), 0
		s.moveTo(max(s.sentIndex, m.GetIndex()))
		s.dueIndex = max(s.dueIndex, m.GetIndex())
		g.set.deferral.observeAcknowledgement(g, member, m.GetIndex())
	}
}

// flushAppends follows the Readys of a Flush, so the logs are those of the leaderships. It returns when it must run again, or the zero time.
func (s *replicaSet) flushAppends(now time.Time) time.Time {
	wakeAt := s.deferral.update(now, s.groups)
	hasCatchUp, deferredBytes := false, 0
	for _, g := range s.host.groups {
		for member := range g.peers {
			stream := &g.peers[member].stream
			if g.set != s || stream.term == 0 {
				continue
			}
			if !g.isLeader() || stream.term != g.leaderTerm || stream.sentIndex < g.log.base.Index {
				*stream = appendStream{} // To raft, these appends are lost.
				continue
			}
			switch {
			case stream.isCatchingUp:
				hasCatchUp = true
			case g.canDefer(member):
				deferredBytes += g.log.countBytes(stream.sentIndex, stream.dueIndex)
			default:
				g.sendDueEntries(member)
			}
			if stream.needsProbe {
				g.sendAppend(member, 0)
				if stream.fragments.countInflightBytes() > 0 {
					g.sendFragment(member, 0)
				}
			}
		}
	}
	if hasCatchUp {
		s.continueCatchUps(now)
	}
	if deferredBytes == 0 || s.releaseDeferredAppends(now, deferredBytes) {
		wakeAt = time.Time{}
	}
	s.deferral.appendingGroup = nil
	return wakeAt
}

func (g *raftGroup) sendDueEntries(member int) {
	for s := &g.peers[member].stream; s.sentIndex < s.dueIndex; {
		g.sendAppend(member, maxAppendBytes)
	}
}

// sendAppend sends the next due entries up to maxBytes, but at least one unless maxBytes is 0. It returns their size.
func (g *raftGroup) sendAppend(member, maxBytes int) int {
	s := &g.peers[member].stream
	index, count := s.sentIndex, 0
	if maxBytes > 0 {
		count = max(sort.Search(int(s.dueIndex-index), func(i int) bool { return g.log.countBytes(index, index+uint64(i)+1) > maxBytes }), 1)
	}
	g.sendPayload(member, g.encodeAppend(s, count))
	s.sentIndex, s.needsProbe = index+uint64(count), false
	if count == 0 {
		g.lastAppend = appendKey{} // A later probe needs a current trailer.
	} else {
		g.peers[member].appendTick = g.host.tickCount
	}
	return g.log.countBytes(index, s.sentIndex)
}

// encodeAppend takes count entries after s.sentIndex. Followers that get the same append share its payload.
func (g *raftGroup) encodeAppend(s *appendStream, count int) []byte {
	if key := (appendKey{s.term, s.sentIndex, g.log.state.Commit, count}); key != g.lastAppend {
		logTerm, _ := g.log.Term(key.index) // flushAppends has checked that the log has it.
		g.lastAppend, g.lastAppendPayload = key, g.encodeWithHistory(&pb.Message{
			Type: pb.MsgApp.Enum(), Term: &key.term, LogTerm: &logTerm, Index: &key.index, Commit: &key.commit,
			Entries: g.log.entries[key.index-g.log.base.Index:][:count],
		})
	}
	return g.lastAppendPayload
}

// appendKey identifies the contents of an append.
type appendKey struct {
	term, index, commit uint64
	entryCount          int
}
