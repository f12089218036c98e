package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// reportProgress tells the payment groups, whose disks are never this group's, of its applied position.
func (l *leader) reportProgress(now time.Time) (wakeAt time.Time) {
	for _, s := range l.streams {
		if s.progress.IsPending && s.isReachable(now) {
			wakeAt = message.GetEarlier(wakeAt, s.progress.Advance(now, l.terms.History, func(point replication.HistoryPoint) {
				s.progress.IsPending = false
				s.addItem(now, commit.StreamStart{Leadership: point}.Append([]byte{byte(commit.HistoryItem)}))
			}))
		}
	}
	return wakeAt
}

// receiveProgress logs an inventory group's position. The payment groups then learn of that entry, in case the inventory
// group shares this group's disks.
func (s *outgoingStream) receiveProgress(now time.Time, point replication.HistoryPoint) {
	if !s.isOpen || point.Index <= max(s.reportedIndex, s.peerLeadership.Index) {
		return
	}
	s.logPeerLeadership(point)
	// If that proposal is lost, the next opening's ProbeItem revokes this acknowledgement.
	s.items = point.Append(append(s.items, byte(commit.ProbeItem)))
	s.reportedIndex, s.acknowledgementNumber = point.Index, s.firstNumber+uint64(len(s.unanswered))
	s.sendBatch(now)
}

func (c *Coordinator) scheduleProgressReport() {
	for _, s := range c.listStreams() {
		s.progress.IsPending = s.isPayment
	}
}

func (c *Coordinator) applyPeerPoint(participant layout.GroupID, point replication.HistoryPoint) {
	c.terms.History.SetPeerLeadership(participant, point)
	if c.leader != nil && point != c.leader.streamsByGroup[participant].peerLeadership { // It is from receiveProgress.
		c.scheduleProgressReport()
	}
}
