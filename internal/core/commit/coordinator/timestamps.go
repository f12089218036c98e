package coordinator

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/command"
)

// proposeTime must precede the proposal of a record with timestamp.
func (l *leader) proposeTime(timestamp int64) {
	if logged, isNeeded := l.timestamps.AdvanceLog(timestamp); isNeeded {
		l.buffer = codec.AppendInt(append(l.buffer[:0], command.GroupTime), logged)
		l.proposer.Propose(l.buffer)
	}
}
