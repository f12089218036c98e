package grouptime

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

// MaxInheritedLead is how far an inherited record may be ahead of the majority and still delay the group's time. It covers a
// wrong time zone. A record beyond it is presumed to be from one wrong clock, which must not stop the time for years.
const MaxInheritedLead = 24 * time.Hour

// State is the replicated part of a group's time, in Unix milliseconds.
type State struct {
	// Logged is at least every timestamp that the group has stored from a Source, or 0 if there is none.
	Logged int64
	// Inherited is the latest timestamp of the records from a backup, or 0.
	Inherited int64
}

// Append appends the encoding of s.
func (s State) Append(buffer []byte) []byte {
	return codec.AppendInt(codec.AppendInt(buffer, s.Logged), s.Inherited)
}

// ReadState reads a value written by State.Append.
func ReadState(reader *codec.Reader) State { return State{reader.ReadInt(), reader.ReadInt()} }

// Source issues the timestamps of one leadership. They never decrease.
type Source struct {
	clock *MajorityClock
	state *State
	// lastRecordTime is an inherited timestamp that state may lack.
	lastRecordTime int64
	// issued is the last timestamp, or 0. proposed is the last result of AdvanceLog.
	issued, proposed int64
}

// NewSource requires that state includes all entries of earlier leaderships. lastRecordTime is the timestamp of the
// group's last record, which matters only while State.Logged is 0.
func NewSource(clock *MajorityClock, state *State, lastRecordTime int64) Source {
	return Source{clock: clock, state: state, lastRecordTime: lastRecordTime}
}

// IssueTimestamp returns Unix milliseconds, and requires MajorityClock.IsKnown. The result stands still while the
// majority is behind an earlier one.
func (s *Source) IssueTimestamp(now time.Time) int64 {
	majorityTime := s.clock.GetTime(now)
	// Only the group's first timestamp follows the inherited ones. A later one would jump when a distant record comes within the lead.
	if s.issued == 0 && s.state.Logged == 0 {
		for _, inherited := range [...]int64{s.state.Inherited, s.lastRecordTime} {
			if inherited-majorityTime <= MaxInheritedLead.Milliseconds() {
				s.issued = max(s.issued, inherited)
			}
		}
	}
	s.issued = max(s.issued, s.state.Logged, majorityTime)
	return s.issued
}

// PeekTimestamp is at most what IssueTimestamp would return. It lets later timestamps be lower, if the majority is set back.
func (s *Source) PeekTimestamp(now time.Time) int64 {
	return max(s.issued, s.state.Logged, s.clock.GetTime(now))
}

// AdvanceLog returns the value of State.Logged that the log must have ahead of a record with timestamp, if it needs a new one.
// A timestamp that was not issued, such as that of an inherited record, advances it only to the last issued one.
func (s *Source) AdvanceLog(timestamp int64) (logged int64, isNeeded bool) {
	if min(timestamp, s.issued) <= max(s.proposed, s.state.Logged) {
		return 0, false
	}
	s.proposed = s.issued
	return s.proposed, true
}
