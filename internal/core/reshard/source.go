package reshard

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// source is a leader's state for the pages and for the driver's requests.
type source struct {
	// isExporting has the targets whose page is being read. Their repeated queries would only slow that down.
	isExporting map[layout.GroupID]bool
	// transactionCounts has Machine.CountTransactions as of each target's last page.
	transactionCounts map[layout.GroupID]uint64
	// proposedTargets has those whose startTarget this leader has proposed.
	proposedTargets []layout.GroupID
	// freezingID and abortingID are those of the last such proposals.
	freezingID, abortingID uint64
	// sendAt is when the driver is next asked for its decision, or told of the retirement. isRetiredNoticeDue overrides it.
	sendAt             time.Time
	isRetiredNoticeDue bool
	// frozenAt is used only by failpoint.ThawOnTimer.
	frozenAt time.Time
}

func (l *leader) canExport() bool {
	return l.phase.HasPeers() && l.Machine.IsConfirmed() && l.Machine.CanHandOver()
}

func (l *leader) receivePageQuery(now time.Time, from message.Address, target *layout.Group, reader *codec.Reader) {
	query := readPageQuery(reader)
	if reader.Err() == nil && l.isDriver() {
		l.driver.observeTarget(now, target.ID, &query)
	}
	if reader.Err() != nil || !l.canExport() || !l.prepareExport(target.ID) {
		return
	}
	reply := codec.AppendUint(l.newPayload(pageReply), query.nonce)
	switch {
	case query.cutoverID != 0 && query.cutoverID == l.cutoverID:
		l.Outbox.Send(from, reply)
	case !l.source.isExporting[target.ID]:
		if l.source.isExporting == nil {
			l.source.isExporting = map[layout.GroupID]bool{}
		}
		l.source.isExporting[target.ID] = true
		l.exportPage(target, query.position, func(next *page) {
			if delete(l.source.isExporting, target.ID); next != nil {
				l.Outbox.Send(from, next.append(reply))
			}
		})
	}
}

// exportPage passes nil to done after a failure. It confirms the leadership, because the page of a deposed leader could
// replace a final one.
func (l *leader) exportPage(target *layout.Group, previous position, done func(*page)) {
	l.proposer.ConfirmRead(func(now time.Time, isConfirmed bool) {
		if !isConfirmed || !l.canExport() || previous.cutoverID != 0 && previous.cutoverID == l.cutoverID {
			done(nil)
			return
		}
		var final page
		if l.phase != Serving && l.Gate.GetRequiredIndex() == 0 && (l.Machine.Drain(now) || failpoint.Active == failpoint.CutOverBeforeDrain) {
			final.cutoverID, final.inheritance = l.cutoverID, l.Machine.GetInheritance()
			final.inheritance.lineage = l.lineage.merge(Lineage{l.describeSelf()})
		}
		builder := PageBuilder{slots: schema.SlotRange{First: target.FirstSlot, End: target.EndSlot}, itemLimit: l.pageItemLimit, visitLimit: l.computeVisitLimit(target)}
		read := func(state.Reader) schema.Response { return builder.Finish(nil, true) }
		if target.SharesSlots(l.Group) {
			read = l.Machine.NewExport(previous.cursor, builder)
		}
		l.Reads.Start(0, read, func(response schema.Response) {
			if response.Code != schema.OK {
				done(nil)
				return
			}
			reader := codec.NewReader(response.Body)
			next := page{position: position{pageCount: previous.pageCount + 1, cursor: reader.ReadBytes()}, content: readContent(&reader)}
			if next.isComplete || failpoint.Active == failpoint.SkipFinalRound {
				next.cutoverID, next.inheritance = final.cutoverID, final.inheritance
			}
			done(&next)
		})
	})
}

func (l *leader) receiveFromDriver(now time.Time, kind messageKind, reader *codec.Reader) {
	s := &l.source
	if kind == retireRequest {
		next, err := l.layout.DecodeGroups(reader.PeekRest())
		if s.isRetiredNoticeDue = true; err == nil && l.phase != Retired {
			l.proposeLayout(next)
		}
		return
	}
	switch id := reader.ReadUint(); {
	case kind == freezeRequest && id != 0 && id != s.freezingID && l.phase == Serving && l.canExport() && l.Machine.PrepareChange(now):
		s.freezingID = id
		l.proposeCutoverAction(freeze, id)
	case kind == abortNotice && id == l.cutoverID:
		l.proposeAbort()
	}
}

func (l *leader) proposeAbort() {
	if l.phase == Frozen && l.source.abortingID != l.cutoverID {
		l.source.abortingID, l.source.freezingID = l.cutoverID, l.cutoverID
		l.proposeCutoverAction(abortCutover, l.cutoverID)
	}
}

// flushFollowingSource serves a source other than the first. Its result is as for Flush.
func (l *leader) flushFollowingSource(now time.Time) (wakeAt time.Time) {
	s, driver := &l.source, l.step.Sources[0]
	if l.phase == Retired && s.isRetiredNoticeDue {
		s.isRetiredNoticeDue = false
		l.send(now, driver, codec.AppendUint(l.newPayload(retiredNotice), l.cutoverID))
	}
	if l.phase != Frozen {
		s.abortingID, s.frozenAt = 0, now
		return wakeAt
	}
	if failpoint.Active == failpoint.ThawOnTimer && now.Sub(s.frozenAt) > 2*resendInterval {
		l.proposeAbort()
	}
	if !now.Before(s.sendAt) {
		s.sendAt = now.Add(resendInterval)
		l.send(now, driver, codec.AppendUint(l.newPayload(decisionQuery), l.cutoverID))
	}
	return s.sendAt
}
