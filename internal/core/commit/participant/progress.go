package participant

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// catalogProgress tracks whether the first order group knows a position beyond the last catalog write. Followers
// track it too, so that a new leader continues the reports.
type catalogProgress struct {
	// hasNewWrite is set until the end of the entry being applied, whose index then becomes writeIndex.
	hasNewWrite                   bool
	writeIndex, acknowledgedIndex uint64
}

func (c *catalogProgress) finishEntry(index uint64) {
	if c.hasNewWrite {
		*c = catalogProgress{writeIndex: index} // After an accepted loss, acknowledgedIndex can be from the lost history.
	}
}

func (p *Participant) applyProbe(coordinator layout.GroupID, point replication.HistoryPoint) {
	if coordinator == p.layout.ListGroups(layout.Order)[0].ID {
		p.catalogProgress.acknowledgedIndex = point.Index
	}
}

// advanceProgress repeats the report until it is acknowledged. The position of an unconfirmed group could make its
// latest disks look rolled back.
func (p *Participant) advanceProgress(now time.Time) (wakeAt time.Time) {
	l, c := p.leader, &p.catalogProgress
	l.progress.IsPending = c.acknowledgedIndex < c.writeIndex && l.reconciliation.GetRefusal() == schema.OK
	return l.progress.Advance(now, p.terms.History, p.reportProgress)
}

// reportProgress sends point to all members of the first order group, whose leader may be unknown here.
func (p *Participant) reportProgress(point replication.HistoryPoint) {
	coordinator := p.layout.ListGroups(layout.Order)[0]
	term, body := p.escrow.peekSource(coordinator.ID).term, point.Append(nil)
	for _, member := range coordinator.Members {
		p.sendReply(message.Address{Node: member, Port: message.GetGroupPort(coordinator.ID)}, term, 0, commit.Progress, body)
	}
}
