package participant

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// A debit that a SKU's reservations leave undecided waits in that SKU's queue, without reserving anything. No later
// prepare reserves the SKU meanwhile, so the oldest debit waits for a fixed set of reservations, and then gets Yes or No.
// A purchase with commit.Prepare.HasPriority counts as older than all others.
// When a credit is the oldest, all queued credits are reserved together; expiries.go has the exception.
// coordinator/scheduler/queueing.go shows why reservations end.

const (
	maxDrainTime = 10 * time.Second
	// drainGenerationCount covers the pending credits, the debits that take their units, and variation.
	drainGenerationCount = 3
	// A debit expires after expiryFactor stall timeouts. Those of a failed coordinator would otherwise take all later stock.
	expiryFactor = 3
	// firstOrdinaryRank is above every serial.
	firstOrdinaryRank = 1 << 63
)

// prepareQueue has the prepares that wait for one SKU, by rank.
type prepareQueue struct {
	sku       []byte
	prepares  []*queuedPrepare
	isStalled bool
	// heldSince and heldQuantity are the time and the stock at the start of the row's current generation of reservations.
	heldSince    time.Time
	heldQuantity int64
	// drainTime estimates how long the debits need to exhaust the stock while no credit passes, or is 0.
	drainTime time.Duration
	// undrainedSince is the time from which debits have waited without a break, or the zero time.
	undrainedSince time.Time
	// isShared means that a prepare has waited here while it held or awaited another inventory group. The queues then delay
	// each other, so this one's expiries wait neither for other SKUs nor beyond their deadline.
	isShared bool
	expiries waitingExpiries
	debits   debitRange
}

// debitRange covers at least the debits of a queue. Its zero value covers none.
type debitRange struct {
	minAmount, maxAmount int64
	firstQueuedAt        time.Time
}

func (r *debitRange) add(queued *queuedPrepare) {
	if queued.IsDebit() {
		r.minAmount, r.maxAmount = min(cmp.Or(r.minAmount, queued.Amount), queued.Amount), max(r.maxAmount, queued.Amount)
		r.firstQueuedAt = message.GetEarlier(r.firstQueuedAt, queued.queuedAt)
	}
}

// mustAllWait is true for most of a queue's life, and visits no prepare but the first. row may be nil.
func (q *prepareQueue) mustAllWait(now time.Time, row *escrow.Row) bool {
	if row == nil || q.isStalled || q.undrainedSince.IsZero() || len(q.prepares) == 0 || q.prepares[0].hasLeft() || !q.prepares[0].IsDebit() {
		return false
	}
	lowest, highest := row.GetBounds()
	return lowest < q.debits.minAmount && q.debits.maxAmount <= highest && now.Sub(q.debits.firstQueuedAt) < expiryFactor*q.getStallTimeout()
}

// getStallTimeout returns the age at which a reservation is presumed to be in doubt. Prepares that fit then pass the
// queue, so that a failed coordinator blocks only the units that it has reserved.
func (q *prepareQueue) getStallTimeout() time.Duration {
	return max(commit.MinStallTimeout, q.drainTime)
}

// observeReservations distinguishes slow reservations from those in doubt. A generation that left the stock unchanged
// gives no estimate: it may have ended by a timeout, and more of its kind would never exhaust the stock.
func (q *prepareQueue) observeReservations(now time.Time, serial uint64, row *escrow.Row) {
	row.TrackAge(now, serial, &row.Row, row.Exists)
	if row.GetHeldSince().Equal(q.heldSince) {
		return
	}
	q.drainTime = 0
	if !q.heldSince.IsZero() && row.Quantity != q.heldQuantity {
		q.drainTime = min(drainGenerationCount*now.Sub(q.heldSince), maxDrainTime)
	}
	q.heldSince, q.heldQuantity = row.GetHeldSince(), row.Quantity
}

type queuedPrepare struct {
	// pending is nil once the prepare has left the queue.
	pending     *pendingPrepare
	queue       *prepareQueue
	rank        uint64
	coordinator layout.GroupID
	// queuedAt is when it entered its first queue, and votedAt when it got its final vote.
	queuedAt, votedAt time.Time
	// timeout is that of commit.Prepare.QueueTimeout, or 0.
	timeout time.Duration
	// isOverdue is set by markOverdueDebits and markSlowDebits. It is never cleared, so no prepares can move between two queues forever.
	isOverdue bool
	// hasMoved means that it has come from another queue.
	hasMoved bool
	escrow.Effect
}

func (q *queuedPrepare) hasLeft() bool { return q.pending == nil }

// mayTake reports whether q is a debit that has a claim to some of freeQuantity.
func (q *queuedPrepare) mayTake(freeQuantity int64) bool {
	return !q.hasLeft() && q.IsDebit() && !q.isOverdue && q.Amount <= freeQuantity
}

func (d *decodedPrepare) isExpiry() bool {
	return d.QueueTimeout > 0 && d.Changes[0].Kind != commit.Purchase
}

func (q *queuedPrepare) hasPriority() bool { return q.rank < firstOrdinaryRank }

func getRank(pending *pendingPrepare, prepare *decodedPrepare) uint64 {
	if prepare.HasPriority && prepare.Changes[0].Kind == commit.Purchase {
		return pending.serial
	}
	return firstOrdinaryRank + pending.serial
}

// isBlockedBy reports whether a debit that precedes rank is waiting in q. In a stalled queue, only one counts
// whose units have just become free.
func (p *Participant) isBlockedBy(q *prepareQueue, rank uint64) bool {
	freeQuantity := int64(math.MaxInt64)
	if q.isStalled {
		freeQuantity = p.getFreeQuantity(q, p.findRow(q.sku))
	}
	for i := 0; i < len(q.prepares) && q.prepares[i].rank < rank; i++ {
		if q.prepares[i].mayTake(freeQuantity) {
			return true
		}
	}
	return false
}

// findBlockedChange returns the change for which a prepare with vote must wait, or nil.
func (p *Participant) findBlockedChange(pending *pendingPrepare, prepare *decodedPrepare, vote *commit.Vote, previous *queuedPrepare) *commit.Change {
	isShort := p.traits.IsShared && vote.Verdict == commit.Contended && vote.IsShortage
	if !isShort && (vote.Verdict != commit.Yes || len(p.leader.queues) == 0) {
		return nil
	}
	for i := range prepare.Changes {
		change := &prepare.Changes[i]
		if isShort {
			if bytes.Equal(change.Name, vote.Detail) {
				return change
			}
			continue
		}
		switch q := p.leader.queuesBySKU[string(change.Name)]; {
		case q == nil || previous != nil && q == previous.queue || change.Kind == commit.WriteOff:
		case prepare.isExpiry():
			if p.isExpiryBlockedBy(q, pending, prepare, previous) {
				return change
			}
		case p.isBlockedBy(q, getRank(pending, prepare)):
			return change
		}
	}
	return nil
}

// enqueuePrepare keeps the seniority of a prepare that comes from another SKU's queue, where it was previous.
func (p *Participant) enqueuePrepare(coordinator layout.GroupID, pending *pendingPrepare, prepare *decodedPrepare, change *commit.Change, previous *queuedPrepare) *prepareQueue {
	q := p.leader.queuesBySKU[string(change.Name)]
	if q == nil {
		q = &prepareQueue{sku: change.Name}
		if row := p.findRow(q.sku); row != nil && !row.GetHeldSince().IsZero() { // An earlier queue has observed its reservations.
			q.isStalled = p.now.Sub(row.GetHeldSince()) >= commit.MinStallTimeout
		}
		p.leader.queues, p.leader.queuesBySKU[string(q.sku)] = append(p.leader.queues, q), q
	}
	pending.queued = &queuedPrepare{
		pending: pending, queue: q, rank: getRank(pending, prepare), coordinator: coordinator, queuedAt: p.now,
		timeout: time.Duration(prepare.QueueTimeout) * time.Millisecond, Effect: getEffect(change),
	}
	if previous != nil {
		pending.queued.queuedAt, pending.queued.isOverdue, pending.queued.hasMoved = previous.queuedAt, previous.isOverdue, true
	}
	q.isShared = q.isShared || prepare.HasPriority || prepare.QueueTimeout > 0 && !prepare.isExpiry()
	if prepare.isExpiry() {
		q.expiries.add(pending.queued)
		return q
	}
	q.debits.add(pending.queued)
	q.prepares = slices.Insert(q.prepares, q.findRank(pending.queued.rank), pending.queued)
	return q
}

// findRank returns the index of the first prepare that does not precede rank.
func (q *prepareQueue) findRank(rank uint64) int {
	index, _ := slices.BinarySearchFunc(q.prepares, rank, func(queued *queuedPrepare, rank uint64) int { return cmp.Compare(queued.rank, rank) })
	return index
}

// advanceQueues sends the votes of all queued prepares that need not wait any longer. Its result is as for Flush.
func (p *Participant) advanceQueues(now time.Time) (wakeAt time.Time) {
	l := p.leader
	if len(l.queues) == 0 {
		return wakeAt
	}
	for hasChanged := true; hasChanged; { // A prepare can move to a queue that was already visited, or to a new one.
		hasChanged = false
		for _, q := range l.queues {
			hasChanged = p.advanceQueue(now, q) || hasChanged
		}
		hasChanged = hasChanged || p.advanceExpiries(now)
	}
	l.queues = slices.DeleteFunc(l.queues, func(q *prepareQueue) bool {
		isEmpty := len(q.prepares) == 0 && len(q.expiries.prepares) == 0
		if isEmpty {
			delete(l.queuesBySKU, string(q.sku))
		} else if len(q.prepares) > 0 && !q.isStalled {
			wakeAt = message.GetEarlier(wakeAt, q.heldSince.Add(q.getStallTimeout()))
		}
		wakeAt = message.GetEarlier(wakeAt, q.getExpiryDeadline(now))
		return isEmpty
	})
	for coordinator := range layout.GroupID(len(p.layout.Groups)) {
		if view := l.streams[coordinator]; view != nil && len(view.dequeuedVotes) > 0 {
			s := p.prepares.peekSource(coordinator)
			p.sendReply(view.coordinator, s.term, 0, commit.Dequeued, p.encodeVotes(coordinator, s, view.dequeuedVotes))
			view.dequeuedVotes = nil
		}
	}
	return wakeAt
}

func (p *Participant) advanceQueue(now time.Time, q *prepareQueue) (hasChanged bool) {
	row := p.findRow(q.sku)
	if row != nil {
		q.observeReservations(now, p.prepares.serial, row)
	}
	wasStalled := q.isStalled
	q.isStalled = row != nil && now.Sub(q.heldSince) >= q.getStallTimeout()
	if q.mustAllWait(now, row) {
		return false
	}
	p.markOverdueDebits(now, q, row)
	q.debits = debitRange{}
	isBehindDebit := false
	for _, isOverdue := range [...]bool{false, true} {
		for _, queued := range q.prepares {
			switch {
			case queued.hasLeft() || !queued.IsDebit() || queued.isOverdue != isOverdue:
			case now.Sub(queued.queuedAt) >= max(expiryFactor*q.getStallTimeout(), queued.timeout):
				p.dequeuePrepare(queued, true)
				hasChanged = true
			case row != nil && mustDebitWait(row, queued.Amount, isBehindDebit):
				isBehindDebit = !q.isStalled
				q.debits.add(queued)
			default:
				p.dequeuePrepare(queued, false)
				row, hasChanged = p.findRow(q.sku), true
			}
		}
	}
	if q.prepares = slices.DeleteFunc(q.prepares, (*queuedPrepare).hasLeft); q.isStalled && !wasStalled {
		p.reportStall(q)
	}
	if !isBehindDebit {
		q.undrainedSince = time.Time{}
	} else if q.undrainedSince.IsZero() {
		q.undrainedSince = now
	}
	if len(q.prepares) > 0 && q.mayReserveCredits(now, isBehindDebit) {
		for _, queued := range q.prepares {
			if !queued.IsDebit() {
				p.dequeuePrepare(queued, false)
				hasChanged = true
			}
		}
	}
	return hasChanged
}

// reportStall lets the coordinators release what the waiting debits have reserved elsewhere.
func (p *Participant) reportStall(q *prepareQueue) {
	for _, queued := range q.prepares {
		if id := queued.pending.id; queued.IsDebit() && id.Term == p.prepares.peekSource(queued.coordinator).term && p.outbox.VersionGate.Allows(version.Second) {
			vote, view := commit.Vote{Sequence: id.Sequence, Verdict: commit.Queued, Detail: q.sku, IsStalled: true}, p.leader.streams[queued.coordinator]
			view.dequeuedVotes = vote.Append(view.dequeuedVotes)
		}
	}
}

// markOverdueDebits keeps free units from the debits whose coordinators may already have aborted them, if later ones with the
// same priority can take all those units. In a queue that is as long as the coordinators' timeout, each unit would otherwise
// pass from one aborted attempt to the next, for as long as prepares arrive. They stay behind all others, since most then get a No without a retry.
func (p *Participant) markOverdueDebits(now time.Time, q *prepareQueue, row *escrow.Row) {
	freeQuantity := p.getFreeQuantity(q, row)
	if freeQuantity > 0 {
		p.markSlowDebits(q, freeQuantity)
	}
	// A slow generation lengthens no coordinator's timeout. In a shared queue, seniority is what completes a cart.
	overdueAge := commit.MinStallTimeout
	if q.isShared {
		overdueAge = q.getStallTimeout()
	}
	var laterQuantity int64
	for i := len(q.prepares) - 1; i >= 0 && freeQuantity > 0; i-- {
		queued := q.prepares[i]
		if i+1 < len(q.prepares) && queued.hasPriority() != q.prepares[i+1].hasPriority() {
			laterQuantity = 0
		}
		switch {
		case !queued.mayTake(freeQuantity):
		case laterQuantity >= freeQuantity && now.Sub(queued.queuedAt) >= cmp.Or(queued.timeout/2, overdueAge):
			queued.isOverdue = true
		default:
			laterQuantity = min(laterQuantity+queued.Amount, freeQuantity)
		}
	}
}

// getFreeQuantity returns the stock that no reservation can take. row is nil if the SKU has no reservation.
func (p *Participant) getFreeQuantity(q *prepareQueue, row *escrow.Row) int64 {
	if row == nil {
		row = p.openRow(q.sku, state.NewRowHint(q.sku))
		defer p.book.CloseRow(row)
	}
	lowest, _ := row.GetBounds()
	return lowest
}

// mayReserveCredits lets later debits go first for drainTime, because they can get a No only while no credit is pending.
func (q *prepareQueue) mayReserveCredits(now time.Time, hasWaitingDebit bool) bool {
	oldest := q.prepares[0]
	return q.isStalled || !oldest.IsDebit() && (!hasWaitingDebit || now.Sub(oldest.queuedAt) >= q.drainTime)
}

// mustDebitWait is false if the vote is No, which needs no reservation and so delays no earlier debit.
func mustDebitWait(row *escrow.Row, amount int64, isBehindDebit bool) bool {
	lowest, highest := row.GetBounds()
	return amount <= highest && (isBehindDebit || amount > lowest)
}

// dequeuePrepare votes again, or moves the prepare to the queue of another SKU. An expired prepare is Contended.
func (p *Participant) dequeuePrepare(queued *queuedPrepare, isExpired bool) {
	pending := queued.pending
	queued.pending = nil
	if pending.id.Term != p.prepares.peekSource(queued.coordinator).term {
		return // The coordinator's new term aborts it.
	}
	vote := commit.Vote{Sequence: pending.id.Sequence, Verdict: commit.Contended}
	if !isExpired {
		p.prepares.serial++ // The reads that already wait do not wait for this reservation.
		p.tryReserve(&vote, queued.coordinator, pending, p.mustDecode(pending), queued)
	}
	if vote.Verdict == commit.Queued {
		return
	}
	if pending.reservation != nil {
		pending.reservation.IsLate, vote.Verdict = true, commit.LateYes
	}
	queued.votedAt = p.now
	view := p.leader.streams[queued.coordinator]
	view.dequeuedVotes = vote.Append(view.dequeuedVotes)
}
