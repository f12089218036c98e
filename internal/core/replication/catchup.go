package replication

import (
	"time"
)

// A follower that is behind would get the leader's log as fast as raft's window allows. Two limits keep that from delaying
// heartbeats and checkouts: a window that follows the link's latency, and a rate that follows the group's commits
// (journal/decisions/replication/catch-up.md).
const (
	// maxQueueDelay is what a catch-up may add to the round trip of its link.
	maxQueueDelay = TickInterval
	// A window starts at initialWindowBytes after windowIdleTime, and grows by at most maxWindowGrowth per round trip.
	minWindowBytes, initialWindowBytes, maxWindowBytes = 2 << 10, 8 << 10, 2 * maxInflightBytes
	maxWindowGrowth                                    = 4
	windowIdleTime                                     = time.Second
	// minRoundTripLifetime lets a window leave its minimum after the link's own delay has risen.
	minRoundTripLifetime = 5 * time.Second

	// minPacedLagBytes is how far behind the commit index a follower must be for the rate to apply.
	minPacedLagBytes = 512 << 10
	// Each tick allows catchUpBytesPerTick, and each commit five quarters of its size.
	catchUpBytesPerTick = 64 << 10
	// minStalledTicks without a commit end that limit. An overloaded leader has shorter pauses, which a burst would lengthen.
	minStalledTicks = 6

	// Appends in flight may be lost, and raft sends no probe while its own appends grow. So a stream probes after every
	// probeTicks without an acknowledgement. From unresponsiveTicks on it only probes, and leaves the window to the other groups.
	probeTicks, unresponsiveTicks = 4, 40
)

// catchUpWindow bounds the bytes in flight to one member of a replica set, for all groups in which it catches up.
type catchUpWindow struct {
	sizeBytes int
	usedAt    time.Time
	// minRoundTrip is the lowest round trip of the link's probes, and was seen at minRoundTripAt.
	minRoundTrip   time.Duration
	minRoundTripAt time.Time
	// timed ends an append that left the window at least half full. If that was a fragment, it follows timed and ends at timedBytes.
	timed      timedEntry
	timedBytes int
	// nextGroup is the index in the Host's groups at which the next appends start, so that the groups take turns.
	nextGroup int
}

// needsCatchUp reports whether a follower lacks committed entries. Those in flight count if its link is slow: raft's own
// window would fill that link for seconds, ahead of the heartbeats. The quorum's links are exempt, because admission bounds
// their queues, and their delay is what replaces a leader that lacks bandwidth.
func (g *raftGroup) needsCatchUp(member int) bool {
	s := &g.peers[member].stream
	return s.dueIndex < g.deliveredIndex || s.acknowledgedIndex < g.deliveredIndex && g.set.HasSlowLink(g.getSetMember(member))
}

// resize takes the time that an append needed for its acknowledgement, and the link's current round trip.
func (w *catchUpWindow) resize(now time.Time, latency, roundTrip time.Duration) {
	if w.minRoundTripAt.IsZero() || roundTrip <= w.minRoundTrip || w.sizeBytes == minWindowBytes && now.Sub(w.minRoundTripAt) > minRoundTripLifetime {
		w.minRoundTrip, w.minRoundTripAt = roundTrip, now
	}
	target := w.minRoundTrip + maxQueueDelay
	factor := min(float64(target)/float64(max(latency, 1)), maxWindowGrowth)
	if factor < 1 && roundTrip <= target { // The follower's disk is slow, which delays no heartbeat.
		factor = 1.25
	}
	w.sizeBytes = min(max(int(float64(w.sizeBytes)*max(factor, 0.5)), minWindowBytes), maxWindowBytes)
}

func (w *catchUpWindow) isAnswered(s *appendStream) bool {
	if w.timedBytes > 0 {
		return s.sentIndex > w.timed.index || s.fragments.receivedBytes >= w.timedBytes
	}
	return s.acknowledgedIndex >= w.timed.index
}

func (s *replicaSet) continueCatchUps(now time.Time) {
	for member, node := range s.members {
		w, inflightBytes, liveBytes, isCatchingUp := &s.catchUpWindows[member], 0, 0, false
		for _, g := range s.host.groups {
			if g.set == s {
				if stream := &g.peers[g.FindMember(node)].stream; stream.usesCatchUpWindow() {
					inflightBytes += g.log.countBytes(stream.acknowledgedIndex, stream.sentIndex) + stream.fragments.countInflightBytes()
					liveBytes, isCatchingUp = liveBytes+g.tickCommittedBytes, true
				} else if stream.term != 0 && !stream.isCatchingUp && s.HasSlowLink(member) {
					inflightBytes += g.log.countBytes(stream.acknowledgedIndex, stream.sentIndex) // The last append of its catch-up still occupies the link.
				}
			}
		}
		if !isCatchingUp {
			continue
		}
		if now.Sub(w.usedAt) > windowIdleTime {
			*w = catchUpWindow{sizeBytes: initialWindowBytes}
		}
		w.usedAt = now
		if g := w.timed.group; g != nil {
			if stream := &g.peers[g.FindMember(node)].stream; stream.term != w.timed.term || stream.sentIndex < w.timed.index || stream.unacknowledgedTicks >= unresponsiveTicks {
				w.timed = timedEntry{}
			} else if w.isAnswered(stream) {
				w.resize(now, now.Sub(w.timed.sentAt), s.GetRoundTrip(member))
				w.timed = timedEntry{}
			}
		}
		// Latency that the catch-up does not cause must not slow it below the rate at which the log grows.
		s.fillWindow(now, member, max(w.sizeBytes, 3*liveBytes), inflightBytes)
	}
}

// fillWindow sends appends of up to half of windowBytes, so that the link stays busy while one is acknowledged.
func (s *replicaSet) fillWindow(now time.Time, setMember, windowBytes, inflightBytes int) {
	w, groups := &s.catchUpWindows[setMember], s.host.groups
	for skippedCount := 0; skippedCount < len(groups) && inflightBytes <= windowBytes/2; w.nextGroup = (w.nextGroup + 1) % len(groups) {
		g := groups[w.nextGroup]
		if skippedCount++; g.set != s {
			continue
		}
		member := g.FindMember(s.members[setMember])
		stream := &g.peers[member].stream
		if !stream.usesCatchUpWindow() || stream.sentIndex == stream.dueIndex {
			continue
		}
		size := g.sendCatchUp(member, windowBytes)
		if size == 0 {
			continue
		}
		skippedCount, inflightBytes, stream.creditBytes = 0, inflightBytes+size, stream.creditBytes-size
		if w.timed.group == nil && inflightBytes > windowBytes/2 {
			w.timed, w.timedBytes = timedEntry{group: g, term: stream.term, index: stream.sentIndex, sentAt: now}, stream.fragments.sentBytes
		}
	}
}

// sendCatchUp sends the next append or fragment that the rate allows, and returns its size.
func (g *raftGroup) sendCatchUp(member, windowBytes int) (size int) {
	s := &g.peers[member].stream
	maxBytes := min(g.getPacedBytes(s), windowBytes/2)
	if maxBytes <= 0 {
		return 0
	}
	g.startFragments(s, windowBytes)
	switch f := &s.fragments; {
	case f.payload == nil:
		size = g.sendAppend(member, maxBytes)
		s.isCatchingUp = s.sentIndex < g.log.getLast().Index
	case f.sentBytes < len(f.payload):
		size = g.sendFragment(member, maxBytes)
	}
	return size
}

// getPacedBytes returns the size that the rate allows for the next append. There is no limit while nothing commits,
// because the quorum may then need the follower.
func (g *raftGroup) getPacedBytes(s *appendStream) int {
	s.creditBytes += g.log.countBytes(s.creditedIndex, g.deliveredIndex) * 5 / 4
	s.creditedIndex = g.deliveredIndex
	if g.host.tickCount-g.commitTick >= minStalledTicks || g.log.countBytes(s.sentIndex, g.deliveredIndex) < minPacedLagBytes {
		s.creditBytes = maxAppendBytes
	}
	s.creditBytes = min(s.creditBytes, maxAppendBytes)
	return s.creditBytes
}

func (g *raftGroup) tickCatchUp() {
	g.tickCommittedBytes = g.log.countBytes(min(g.lastTickDeliveredIndex, g.deliveredIndex), g.deliveredIndex)
	g.lastTickDeliveredIndex = g.deliveredIndex
	if g.tickCommittedBytes > 0 {
		g.commitTick = g.host.tickCount
	}
	for i := range g.peers {
		s := &g.peers[i].stream
		if !s.isCatchingUp {
			continue
		}
		if s.creditBytes += catchUpBytesPerTick; s.acknowledgedIndex < s.sentIndex || s.fragments.countInflightBytes() > 0 {
			s.unacknowledgedTicks++
			s.needsProbe = s.needsProbe || s.unacknowledgedTicks%probeTicks == 0
		}
	}
}

func (s *appendStream) usesCatchUpWindow() bool {
	return s.isCatchingUp && s.unacknowledgedTicks < unresponsiveTicks
}
