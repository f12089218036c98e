package coordinator

import (
	"math"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/scheduler"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/holds"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// An expiry is a release that the leader requests itself, once the group's time has reached the hold's. Nothing else
// depends on that time: until the record, the hold is active for every read and count.
//
// The leader keeps no list of holds. Its main scan follows the time through state.Holds, and requests each expiry once.
// A slower scan repeats those that have failed, and logs the time before which no hold is active, where the next leader starts.

const (
	// Windows and rates count expiries of typicalExpiryWork. A larger one counts as several.
	typicalExpiryWork admission.Work = 160
	// The window of running expiries bounds the delay that they add to the clients' writes. It grows by its minimum for each
	// tenth of maxExpiryDelay by which they are late, or the round trip would bound their rate.
	minExpiryWindow, maxExpiryWindow = 384, 4096
	// Those windows suit votes of up to normalVoteLatency. Behind a slower link the same rate needs proportionally more.
	normalVoteLatency, maxLinkFactor = 12 * time.Millisecond, 16
	// Expiries start evenly, at a rate per second that grows with the square of their delay and is lateExpiryRate at
	// maxExpiryDelay. A whole window at once would fill a thread that the node's groups still share, and delay its clients.
	minExpiryRate, lateExpiryRate = 2000, 200_000
	// maxExpiryCredit is the unused time that the pacing makes up for. It spans a long round.
	maxExpiryCredit = 12 * time.Millisecond
	// expiryInterval lets a steady stream of expiries share its reads, each of which seeks in every buffer and file again.
	expiryInterval      = 40 * time.Millisecond
	expiryRetryInterval = 250 * time.Millisecond
	// Damaged rows are read again after a tenth of the damage's age, and at least every maxDamageRetryInterval.
	maxDamageRetryInterval = time.Minute
	// maxExpiryDelay is what the API promises.
	maxExpiryDelay = time.Second
	noExpiry       = math.MaxInt64
)

// expirer is one leader's progress. Its times are the group's.
type expirer struct {
	// next is where the main scan continues. It has nothing to do before dueAt, or before earliestNew, the lowest expiry among
	// the holds that were applied since its last read started.
	next               holds.Position
	dueAt, earliestNew int64
	// activeFrom is that of skipEndedHolds, which the log may not have yet.
	activeFrom int64
	// retry is nil between repeated scans. needsRetry means that the main scan has passed a hold that the logged time does not cover.
	retry      *retryScan
	needsRetry bool
	// wasRetryLast makes the scans alternate while both have work.
	wasRetryLast bool
	damage       holdDamage

	isReading       bool
	readAt, retryAt time.Time
	// startAt is when the next expiry may start.
	startAt time.Time
	// queued has the releases of the last page that wait for the window. The next read starts when it is empty.
	// The first of them expired at queuedFrom.
	queued     [][]byte
	queuedFrom int64
	// endedSinceRead has the holds that the running read, or queued, may wrongly have as active.
	endedSinceRead map[schema.OrderID]bool
	// running has the work of each expiry until it ends, or waits for a row or a failed group.
	running admission.Budget
	// idleVoteLatency is the lowest latency of votes since the start of a burst. loadedAt is when many expiries last ran.
	idleVoteLatency time.Duration
	loadedAt        time.Time
	// request is scratch space.
	request schema.Request
}

type retryScan struct {
	next holds.Position
	// endTime is exclusive. activeFrom is a lower bound of the expiry of every hold that is active or will be.
	endTime, activeFrom int64
	// isPartial means that it has started after damaged rows, and isDamaged that it has skipped some.
	isPartial, isDamaged bool
}

// holdDamage is the zero value unless the last repeated scan of all active holds has skipped rows. The logged time stays
// before those rows, so that their holds expire after a repair.
type holdDamage struct {
	foundAt, retryAt time.Time
	// activeFrom is retryScan.activeFrom for the intact rows. The repeated scans before retryAt start there.
	activeFrom int64
}

// observeHoldCommit follows the apply of a hold or of its end.
func (l *leader) observeHoldCommit(now time.Time, a *twophase.Attempt) {
	e := &l.expirer
	if a.Plan.Spec.ActiveHolds > 0 {
		e.earliestNew = min(e.earliestNew, a.CreatedAt+a.Plan.HoldExpiry)
		return
	}
	if e.isReading || len(e.queued) > 0 {
		e.endedSinceRead[a.Plan.Order] = true
	}
	if a.Plan.Spec.Operation == schema.ReleaseHold {
		l.countExpiry(now, a)
	}
}

// countExpiry takes an applied schema.ReleaseHold.
func (l *leader) countExpiry(now time.Time, a *twophase.Attempt) {
	if hold, _ := schema.PeekHold(a.Plan.Request); a.CreatedAt >= hold.ExpiresAt {
		if l.expiredHoldCount++; l.timestamps.PeekTimestamp(now)-hold.ExpiresAt > maxExpiryDelay.Milliseconds() {
			l.lateExpiryCount++
		}
	}
}

// expireHolds has the result of Flush.
func (l *leader) expireHolds(now time.Time) (wakeAt time.Time) {
	e := &l.expirer
	if min(e.dueAt, e.earliestNew) == noExpiry && !e.needsRetry && e.retry == nil && len(e.queued) == 0 || e.isReading || !l.mayExpireHolds() {
		return time.Time{}
	}
	groupTime, dueAt := l.timestamps.PeekTimestamp(now), min(e.dueAt, e.earliestNew)
	if len(e.queued) > 0 {
		e.observeVoteLatency(now, l.attempts.GetSteadyVoteLatency())
	}
	window, spacing := getExpiryLimits(groupTime-min(dueAt, e.queuedFrom, groupTime), e.idleVoteLatency)
	if earliest := now.Add(-maxExpiryCredit); e.startAt.Before(earliest) {
		e.startAt = earliest
	}
	for ; len(e.queued) > 0 && e.running.HasRoom(now, window) && !e.startAt.After(now); e.queued = e.queued[1:] {
		e.startAt = e.startAt.Add(spacing * time.Duration(measureExpiryWork(e.queued[0])) / time.Duration(typicalExpiryWork))
		l.startExpiry(now, e.queued[0], e.endedSinceRead)
	}
	isRetryDue := e.retry != nil || e.needsRetry && !now.Before(e.retryAt)
	switch {
	case len(e.queued) > 0 && e.running.HasRoom(now, window):
		return e.startAt.Add(time.Millisecond)
	case len(e.queued) > 0:
		return message.GetEarlier(e.running.GetWakeTime(), now.Add(maxExpiryDelay/10)) // The window grows meanwhile.
	case now.Before(e.readAt):
		return e.readAt
	case dueAt <= groupTime && (!isRetryDue || e.wasRetryLast):
		e.wasRetryLast = false
		l.continueMainScan(groupTime + 1)
	case isRetryDue:
		e.wasRetryLast = true
		l.continueRetryScan(now)
	default:
		wakeAt = now.Add(time.Duration(min(dueAt-groupTime, time.Second.Milliseconds())) * time.Millisecond)
		if e.needsRetry {
			wakeAt = message.GetEarlier(wakeAt, e.retryAt)
		}
		return wakeAt
	}
	return now.Add(time.Millisecond) // The read may have finished already.
}

// observeVoteLatency keeps the expiries' own load from enlarging their window.
func (e *expirer) observeVoteLatency(now time.Time, latency time.Duration) {
	if e.running.GetStartedWork() >= minExpiryWindow*typicalExpiryWork/2 {
		e.loadedAt = now
	}
	if latency < e.idleVoteLatency || now.Sub(e.loadedAt) >= maxExpiryDelay {
		e.idleVoteLatency = latency
	}
}

// getExpiryLimits returns the most work of running expiries, and the time between two typical starts.
func getExpiryLimits(lateMilliseconds int64, idleVoteLatency time.Duration) (window admission.Work, spacing time.Duration) {
	lateness := float64(lateMilliseconds) / float64(maxExpiryDelay.Milliseconds())
	linkFactor := min(max(float64(idleVoteLatency)/float64(normalVoteLatency), 1), maxLinkFactor)
	window = typicalExpiryWork * admission.Work(linkFactor*min(minExpiryWindow*(1+10*lateness), maxExpiryWindow))
	return window, time.Duration(float64(time.Second) / (minExpiryRate + lateExpiryRate*lateness*lateness))
}

func measureExpiryWork(release []byte) admission.Work {
	return max(admission.MeasureCartWork(release), typicalExpiryWork)
}

// ExpectsBurst implements replication.BurstPredictor. The rate of expiries would otherwise rise slowly through the loads
// at which a node's loops still share one thread and its rounds, which triples the latency of checkouts.
func (c *Coordinator) ExpectsBurst() bool {
	if c.leader == nil || len(c.leader.expirer.queued) == 0 {
		return false
	}
	queued := c.leader.expirer.queued
	return admission.Work(len(queued))*measureExpiryWork(queued[0]) >= minExpiryWindow*typicalExpiryWork && c.leader.mayExpireHolds()
}

// mayExpireHolds changes with an input or with the heartbeat, so it needs no timer.
func (l *leader) mayExpireHolds() bool {
	return l.getRefusal() == schema.OK && l.getWriteRefusal() == schema.OK && l.areSalesVerified
}

// readExpiries queues the expiries of a page, after it has passed that page to advance.
func (l *leader) readExpiries(start holds.Position, endTime int64, advance func(*expiryPage)) {
	e := &l.expirer
	if e.isReading = true; e.endedSinceRead == nil {
		e.endedSinceRead = map[schema.OrderID]bool{}
	}
	clear(e.endedSinceRead)
	var page expiryPage
	l.StartRead(func(reader state.Reader) { page.read(l.table.NewView(reader), start, endTime) }, func(isComplete bool) {
		if e.isReading = false; !isComplete {
			e.readAt = l.now.Add(expiryRetryInterval)
			return
		}
		advance(&page)
		e.queued, e.queuedFrom = page.releases, page.firstActiveTime
	})
}

func (l *leader) continueMainScan(endTime int64) {
	e := &l.expirer
	if e.earliestNew <= e.next.ExpiresAt {
		e.next = holds.Position{ExpiresAt: e.earliestNew}
	}
	e.dueAt, e.earliestNew = e.next.ExpiresAt, noExpiry
	l.readExpiries(e.next, endTime, func(page *expiryPage) {
		e.next, e.dueAt, e.needsRetry = page.next, page.next.ExpiresAt, e.needsRetry || (page.hasRows || page.isDamaged) && failpoint.Active != failpoint.SkipExpiryRetry
		if e.dueAt >= endTime {
			e.next, e.readAt = holds.Position{ExpiresAt: endTime}, l.now.Add(expiryInterval)
		}
	})
}

func (l *leader) continueRetryScan(now time.Time) {
	e := &l.expirer
	if e.retry == nil {
		e.retry = &retryScan{next: holds.Position{ExpiresAt: max(l.holdsActiveFrom, e.activeFrom)}, endTime: e.next.ExpiresAt}
		if e.retry.isPartial = now.Before(e.damage.retryAt); e.retry.isPartial {
			e.retry.next.ExpiresAt = max(e.retry.next.ExpiresAt, e.damage.activeFrom)
		}
		// A hold that is not applied yet expires after its attempt's time.
		e.retry.activeFrom, e.needsRetry = min(e.next.ExpiresAt, l.timestamps.IssueTimestamp(now)), false
		if oldest := l.attempts.Find(l.attempts.GetFirstSequence()); oldest != nil {
			e.retry.activeFrom = min(e.retry.activeFrom, oldest.CreatedAt+time.Second.Milliseconds())
		}
	}
	scan := e.retry
	l.readExpiries(scan.next, scan.endTime, func(page *expiryPage) {
		scan.isDamaged = scan.isDamaged || page.isDamaged
		if scan.next, scan.activeFrom = page.next, min(scan.activeFrom, page.firstActiveTime); scan.next.ExpiresAt < scan.endTime {
			return
		}
		e.retry, e.retryAt, e.needsRetry = nil, l.now.Add(expiryRetryInterval), e.needsRetry || scan.activeFrom < scan.endTime
		if scan.isPartial || scan.isDamaged {
			e.damage.observeScan(l.now, scan)
			e.needsRetry = true
			return
		}
		if e.damage = (holdDamage{}); scan.activeFrom > l.holdsActiveFrom {
			l.proposeHoldsEnded(scan.activeFrom)
		}
	})
}

func (d *holdDamage) observeScan(now time.Time, scan *retryScan) {
	if d.activeFrom = scan.activeFrom; d.foundAt.IsZero() {
		d.foundAt = now
	}
	if !scan.isPartial {
		d.retryAt = now.Add(min(now.Sub(d.foundAt)/10, maxDamageRetryInterval))
	}
}

// proposeHoldsEnded requires that activeFrom is not after the last issued timestamp.
func (l *leader) proposeHoldsEnded(activeFrom int64) {
	l.proposeTime(activeFrom) // The holds of later leaders then expire after it too.
	l.proposer.Propose(codec.AppendInt([]byte{command.HoldsEnded}, activeFrom))
}

// skipEndedHolds follows a restore. A leader that has restarted during it has no counts, and scans all restored holds.
func (l *leader) skipEndedHolds(now time.Time, unpaired holds.UnpairedCounts) {
	activeFrom := unpaired.FindActiveFrom(l.timestamps.IssueTimestamp(now))
	l.expirer.restartScans(activeFrom)
	l.proposeHoldsEnded(activeFrom)
}

func (e *expirer) restartScans(activeFrom int64) {
	e.next, e.dueAt, e.activeFrom, e.retry = holds.Position{ExpiresAt: activeFrom}, activeFrom, activeFrom, nil
}

// startExpiry takes the encoded schema.ReleaseHold of a hold that is active unless it is in ended. It skips one whose
// transaction would only wait for a failed group.
func (l *leader) startExpiry(now time.Time, release []byte, ended map[schema.OrderID]bool) {
	spec, request := operation.FindSpec(schema.ReleaseHold), &l.expirer.request
	if _ = request.Decode(release); ended[request.Order] { // This leader has encoded it.
		return
	}
	for _, line := range request.Cart.Lines {
		if !l.attempts.GetStream(l.layout.FindGroup(layout.Inventory, layout.HashSlot(line.SKU))).IsReachable(now) {
			return
		}
	}
	// Issuing the time keeps a clock that is set back from recording the expiry as a release.
	if l.attempts.FindUnreachablePayment(now) != nil || l.timestamps.IssueTimestamp(now) < request.Cart.Hold.ExpiresAt {
		return
	}
	w := scheduler.Waiter{
		Caller: rpc.NewInternalCaller(l.expirer.running.IssueTicket(now, measureExpiryWork(release))), Request: release,
		Deadline: now.Add(scheduler.MaxCopyLifetime), ArrivalSequence: l.attempts.GetNextSequence(),
	}
	ownerHash := l.table.HashName(request.Owner)
	keyHash := l.table.HashKey(ownerHash, request.Key)
	if l.orderLocks.isLocked(request.Order) || l.findTransaction(keyHash, w.Request) != nil {
		l.startKeyed(now, &w, spec, request, nil) // It queues, or extends the deadline of the running release.
		return
	}
	// The key of an active hold has no outcome, and its state is known, which saves the two reads of startKeyed.
	t := l.addKeyedTransaction(now, &w, spec, request.Owner, ownerHash, keyHash)
	t.Plan.Order = request.Order
	l.orderLocks.acquire(t)
	l.planTransaction(now, t, request, activeHoldState)
}

// activeHoldState is all that the plan of a release reads of its subject.
var activeHoldState = schema.HoldState{}.Append(nil)

// deferLateCheckout takes a transaction that has its hold's lock, and that hold. If the hold is due, it starts the expiry
// and makes the gateways send the checkout again: a decline that preceded that record would contradict reads of the hold.
func (l *leader) deferLateCheckout(now time.Time, t *transaction, subject []byte) (isDeferred bool) {
	if !t.Plan.IsLateCheckout(l.timestamps.PeekTimestamp(now)) {
		return false
	}
	l.refuseTransaction(t, schema.Expired)
	hold, _ := schema.DecodeHoldView(subject) // The read has just encoded it.
	release := hold.NewRelease()
	l.startExpiry(now, release.Encode(), nil)
	return true
}
