package replication

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/rtt"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// A commit needs two of the four followers, and a small append costs far more in wake-ups and syncs than in bytes.
// A busy leader therefore merges the appends of several rounds for the followers that acknowledge last
// (journal/decisions/replication/deferred-appends.md).
const (
	// deferralInterval is below TickInterval, so the merged appends still replace heartbeats and share their writes with probes.
	deferralInterval = 20 * time.Millisecond
	// maxDeferredBytes is for all followers and groups of a replica set. A set that commits more in a tick defers nothing.
	maxDeferredBytes = 192 << 10
	// Deferral starts after minStreakCount appends, each within maxStreakGap of the last. Longer rounds mean little load, where it
	// saves nothing, or saturation, where a follower that lags would slow a failover.
	minStreakCount, maxStreakGap = 8, 2 * message.RoundInterval
	// minCommitTimeout bounds the wait for a commit, after which the deferred followers are needed.
	minCommitTimeout = time.Millisecond
)

// deferral is the state for the groups that this node leads in one replica set.
type deferral struct {
	// members are the set's members that had not acknowledged the last timed entry at its commit.
	members    layout.MemberSet
	releasedAt time.Time
	// appendingGroup has sent new entries during the current Flush, or is nil.
	appendingGroup *raftGroup
	// streakCount consecutive Flushes had one, the last at appendedAt.
	streakCount int
	appendedAt  time.Time
	// acknowledgers have acknowledged timed.
	timed         timedEntry
	acknowledgers layout.MemberSet
	commitLatency rtt.Estimator
}

// timedEntry is an entry whose latency is being measured, unless group is nil.
type timedEntry struct {
	group       *raftGroup
	term, index uint64
	sentAt      time.Time
}

// canDefer excludes a successor, because a transfer waits until it has the whole log.
func (g *raftGroup) canDefer(member int) bool {
	d, id := &g.set.deferral, getRaftID(member)
	return d.streakCount >= minStreakCount && d.members.Contains(g.getSetMember(member)) && id != g.transfer.successorID && id != g.transfer.transfereeID
}

func (d *deferral) observeAcknowledgement(g *raftGroup, member int, index uint64) {
	if d.timed.group == g && index >= d.timed.index {
		d.acknowledgers |= 1 << g.getSetMember(member)
	}
}

// releaseDeferredAppends reports whether it has sent them. They leave together with new entries, so that all followers
// get those at once and the fastest are no longer deferred.
func (s *replicaSet) releaseDeferredAppends(now time.Time, deferredBytes int) bool {
	d := &s.deferral
	if deferredBytes <= maxDeferredBytes && (d.appendingGroup == nil || now.Sub(d.releasedAt) < deferralInterval) {
		return false
	}
	d.releasedAt = now
	for _, g := range s.host.groups {
		for member := range g.peers {
			if g.set == s && !g.peers[member].stream.isCatchingUp {
				g.sendDueEntries(member)
			}
		}
	}
	return true
}

// update selects the deferred members. It returns when the timed entry becomes late, or the zero time.
func (d *deferral) update(now time.Time, groups []*raftGroup) time.Time {
	tickBytes := 0
	for _, g := range groups {
		tickBytes += g.tickCommittedBytes
	}
	if now.Sub(d.appendedAt) > maxStreakGap || tickBytes > maxDeferredBytes {
		d.streakCount = 0
	}
	if d.appendingGroup != nil {
		d.streakCount, d.appendedAt = d.streakCount+1, now
	}
	switch g := d.timed.group; {
	case g == nil:
	case !g.isLeader() || g.leaderTerm != d.timed.term:
		d.members, d.timed = 0, timedEntry{}
	case g.deliveredIndex >= d.timed.index:
		d.commitLatency.Observe(now.Sub(d.timed.sentAt))
		d.members, d.timed = ^d.acknowledgers, timedEntry{}
	}
	if g := d.appendingGroup; g != nil && d.timed.group == nil {
		d.timed, d.acknowledgers = timedEntry{group: g, term: g.leaderTerm, index: g.log.getLast().Index, sentAt: now}, 0
	}
	if d.timed.group == nil {
		return time.Time{}
	}
	if lateAt := d.timed.sentAt.Add(d.commitLatency.GetTimeout(minCommitTimeout, deferralInterval)); now.Before(lateAt) {
		return lateAt
	}
	d.members = 0
	return time.Time{}
}
