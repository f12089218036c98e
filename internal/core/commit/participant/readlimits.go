package participant

import (
	"bytes"
	"slices"
	"time"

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

func (p *Participant) isWaitListFull(list *waitList) bool {
	return list.callbackCount >= maxRowReadCount || list.callbackCount >= minRowReadCount && p.escrow.waitingReadCount >= maxWaitingReadCount
}

func (p *Participant) waitFor(list *waitList, row *schema.Row, exists bool, callback func(*schema.Row, bool)) {
	p.escrow.waitingReadCount++
	list.wait(p.escrow.serial, row, exists, waitCallback{expiresAt: p.now.Add(maxReadWait), run: func(row *schema.Row, exists bool) {
		p.escrow.waitingReadCount--
		callback(row, exists)
	}})
}

// expireReads has the result of Flush.
func (p *Participant) expireReads(now time.Time) (wakeAt time.Time) {
	if p.escrow.waitingReadCount == 0 {
		return wakeAt
	}
	if !now.Before(p.readSweepAt) {
		p.readSweepAt = now.Add(readSweepInterval)
		for _, list := range p.listWaitLists() {
			list.expireWaiters(now)
		}
	}
	return p.readSweepAt
}

// listWaitLists returns every list that has waiters, in a deterministic order.
func (p *Participant) listWaitLists() (lists []*waitList) {
	var rows []*reservedRow
	for row := range p.escrow.rows.All() {
		if len(row.waiters) > 0 {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(a, b *reservedRow) int { return bytes.Compare(a.Name, b.Name) })
	for _, row := range rows {
		lists = append(lists, &row.waitList)
	}
	return append(lists, &p.escrow.all)
}
