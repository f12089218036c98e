package grouptime

import "time"

// Source issues the timestamps of one leadership. They never decrease.
//
// It ignores the records of a backup or an earlier release. One wrong clock may have stamped those, and must not open a
// sale or expire a hold.
type Source struct {
	clock *MajorityClock
	// logged is replicated. It is at least every timestamp that the group has stored from a Source.
	logged *int64
	// issued is the last timestamp, or 0. proposed is the last result of AdvanceLog.
	issued, proposed int64
	startedAt        time.Time
}

// NewSource requires that logged includes all entries of earlier leaderships.
func NewSource(now time.Time, clock *MajorityClock, logged *int64) Source {
	clock.inferUnheardMembers(now, *logged)
	return Source{clock: clock, logged: logged, startedAt: now}
}

// IssueTimestamp returns Unix milliseconds, and requires MajorityClock.IsKnown. The result stands still while the
// majority is behind an earlier one.
func (s *Source) IssueTimestamp(now time.Time) int64 {
	s.issued = s.PeekTimestamp(now)
	return s.issued
}

// PeekTimestamp is what IssueTimestamp would return. It lets later timestamps be lower, if the majority is set back.
func (s *Source) PeekTimestamp(now time.Time) int64 {
	return max(s.issued, *s.logged, s.clock.GetTime(now))
}

// GetUpperBound returns a time that neither the group's nor any timestamp has exceeded.
func (s *Source) GetUpperBound(now time.Time) int64 {
	return max(s.PeekTimestamp(now), s.clock.GetUpperBound(now))
}

// IsAhead reports whether the timestamps would stand still for over MaxLead. It needs readings from this leadership,
// because the local monotonic clock stops while a machine is suspended.
func (s *Source) IsAhead(now time.Time) bool {
	return s.clock.isBehind(now, s.startedAt, max(s.issued, *s.logged)-MaxLead.Milliseconds())
}

// AdvanceLog returns the time that the log must have ahead of a record with timestamp, if it needs a new one.
// A timestamp that was not issued, such as that of an inherited record, advances it only to the last issued one.
func (s *Source) AdvanceLog(timestamp int64) (logged int64, isNeeded bool) {
	if min(timestamp, s.issued) <= max(s.proposed, *s.logged) {
		return 0, false
	}
	s.proposed = s.issued
	return s.proposed, true
}
