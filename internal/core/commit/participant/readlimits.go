package participant

import (
	"bytes"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// These limits bound the reads that wait for a coordinator that has no quorum. Reads of other rows are never refused.
const (
	// maxReadWait exceeds a request's timeout. A gateway whose client still waits sends the read again.
	maxReadWait       = 6 * time.Second
	readSweepInterval = 500 * time.Millisecond
	// A row may have maxRowReadCount waiting reads, or minRowReadCount while the group has maxWaitingReadCount.
	minRowReadCount, maxRowReadCount = 1 << 8, 1 << 16
	maxWaitingReadCount              = 1 << 17
)

func (p *Participant) isWaitListFull(list *escrow.WaitList) bool {
	return list.CountCallbacks() >= maxRowReadCount || list.CountCallbacks() >= minRowReadCount && p.prepares.waitingReadCount >= maxWaitingReadCount
}

// getInDoubtAge returns a lower bound of the age of the oldest undecided prepare.
func (p *Participant) getInDoubtAge() time.Duration {
	if heldSince := p.prepares.all.GetHeldSince(); !heldSince.IsZero() {
		return p.now.Sub(heldSince)
	}
	return 0
}

// admitBulkWait takes a bulk read that is about to wait for reservations, and returns false after it has refused the read.
// While decisions are timely the read keeps its admission, which paces the work that follows the wait.
func (p *Participant) admitBulkWait(caller *rpc.Caller) bool {
	age := p.getInDoubtAge()
	if age < commit.MinStallTimeout || p.prepares.waitingReadCount < maxWaitingReadCount && caller.Suspend() || age < admission.MaxStallDuration {
		return true
	}
	p.responder.RespondCode(*caller, schema.Throttled)
	return false
}

func (p *Participant) waitFor(list *escrow.WaitList, row *schema.Row, exists bool, callback func(*schema.Row, bool)) {
	p.prepares.waitingReadCount++
	list.Wait(p.prepares.serial, row, exists, escrow.WaitCallback{ExpiresAt: p.now.Add(maxReadWait), Run: func(row *schema.Row, exists bool) {
		p.prepares.waitingReadCount--
		callback(row, exists)
	}})
}

// expireReads has the result of Flush.
func (p *Participant) expireReads(now time.Time) (wakeAt time.Time) {
	if p.prepares.waitingReadCount == 0 {
		return wakeAt
	}
	if !now.Before(p.readSweepAt) {
		p.readSweepAt = now.Add(readSweepInterval)
		for _, list := range p.listWaitLists() {
			list.ExpireWaiters(now)
		}
	}
	return p.readSweepAt
}

// listWaitLists returns every list that has waiters, in a deterministic order.
func (p *Participant) listWaitLists() (lists []*escrow.WaitList) {
	var rows []*escrow.Row
	for row := range p.book.ListRows() {
		if row.CountCallbacks() > 0 {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(a, b *escrow.Row) int { return bytes.Compare(a.Name, b.Name) })
	for _, row := range rows {
		lists = append(lists, &row.WaitList)
	}
	return append(lists, &p.prepares.all)
}
