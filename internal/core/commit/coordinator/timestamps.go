package coordinator

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/grouptime"
	"heathmoor.example/checkoutdb/internal/model/command"
)

// newTimestampSource starts a leadership's timestamps. Records without a logged time are from an earlier release.
func (c *Coordinator) newTimestampSource() grouptime.Source {
	var lastRecordTime int64
	if c.groupTime.Logged == 0 {
		lastRecordTime = c.table.NewView(c.store).FindLastTimestamp()
	}
	return grouptime.NewSource(c.clock, &c.groupTime, lastRecordTime)
}

// proposeTime must precede the proposal of a record with timestamp.
func (l *leader) proposeTime(timestamp int64) {
	if logged, isNeeded := l.timestamps.AdvanceLog(timestamp); isNeeded {
		l.buffer = codec.AppendInt(append(l.buffer[:0], command.GroupTime), logged)
		l.proposer.Propose(l.buffer)
	}
}
