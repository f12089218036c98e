package reshard

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

const (
	// freezeTimeout bounds the time for which a failed cutover delays writes. It grows from the attempt maxShortAttemptCount
	// on, so that a cluster with slow commits finishes too.
	freezeTimeout        = 400 * time.Millisecond
	maxFreezeTimeout     = 5 * time.Second
	maxShortAttemptCount = 4
	// abortBackoff leaves the time to answer the requests that an aborted cutover has delayed.
	abortBackoff = time.Second
	// progressLifetime is the age up to which a target's query shows that it has caught up.
	progressLifetime = 250 * time.Millisecond
	publishInterval  = time.Second
)

// driver is the state of the first source's leader. It decides only the cutovers that it has started, and aborts all others.
type driver struct {
	targets map[layout.GroupID]targetProgress
	// cutoverID is 0 between attempts. isDecided means that its commit or its abort is proposed.
	cutoverID                 uint64
	isDecided                 bool
	attemptCount              int
	deadline, retryAt, sendAt time.Time
	// isRetired has the other sources that have confirmed their retirement.
	isRetired map[layout.GroupID]bool
	retireAt  time.Time
	// startedAt is the time of the first flush. cancelCause, unless it is empty, makes the next attempt cancel the resize.
	startedAt   time.Time
	cancelCause string
}

type targetProgress struct {
	heardAt, caughtUpAt time.Time
	ready               layout.Cutover
}

func (d *driver) observeTarget(now time.Time, target layout.GroupID, query *pageQuery) {
	if d.targets == nil {
		d.targets = map[layout.GroupID]targetProgress{}
	}
	progress := d.targets[target]
	if progress.heardAt = now; query.isCaughtUp {
		progress.caughtUpAt = now
	}
	if query.ready.ID == d.cutoverID {
		progress.ready = query.ready
	}
	d.targets[target] = progress
}

// flushDriver has the result of Flush.
func (l *leader) flushDriver(now time.Time) (wakeAt time.Time) {
	d := &l.driver
	if l.phase == Retired {
		return l.retireOtherSources(now)
	}
	switch l.detectStall(now); {
	case l.phase == Frozen && l.cutoverID != d.cutoverID:
		d.retryAt = now.Add(abortBackoff)
		l.proposeAbort()
	case l.phase == Serving && d.isDecided:
		d.cutoverID, d.isDecided, d.retryAt = 0, false, now.Add(abortBackoff)
	case d.cutoverID == 0:
		isDue := d.cancelCause != "" && l.Machine.IsConfirmed() || l.canExport() && l.areTargetsCaughtUp(now)
		if isDue && !now.Before(d.retryAt) && l.Machine.PrepareChange(now) {
			l.startCutover(now)
		}
	}
	if d.cutoverID == 0 || d.isDecided {
		return now.Add(stallCheckInterval)
	}
	return l.continueCutover(now)
}

func (l *leader) areTargetsCaughtUp(now time.Time) bool {
	for _, target := range l.step.Targets {
		if now.Sub(l.driver.targets[target.ID].caughtUpAt) > progressLifetime {
			return false
		}
	}
	return true
}

func (l *leader) startCutover(now time.Time) {
	d := &l.driver
	timeout := min(freezeTimeout*time.Duration(1+max(d.attemptCount+1-maxShortAttemptCount, 0)), maxFreezeTimeout)
	d.cutoverID, d.deadline, d.sendAt, d.attemptCount = max(l.Random.Uint64(), 1), now.Add(timeout), now, d.attemptCount+1
	l.proposeCutoverAction(freeze, d.cutoverID)
}

// continueCutover decides the running attempt if it can. Its result is as for Flush.
func (l *leader) continueCutover(now time.Time) (wakeAt time.Time) {
	d := &l.driver
	cutover, isReady := layout.Cutover{ID: d.cutoverID}, true
	for _, target := range l.step.Targets {
		ready := d.targets[target.ID].ready
		isReady, cutover.TermOffset = isReady && ready.ID == d.cutoverID, max(cutover.TermOffset, ready.TermOffset)
	}
	switch {
	case l.phase == Frozen && isReady:
		l.proposeCommit(l.nodeLayout.FinishStep(cutover))
		return wakeAt
	case d.cancelCause != "":
		if l.phase == Frozen {
			l.proposeCommit(l.nodeLayout.CancelSteps(d.cancelCause))
		}
		return wakeAt
	case l.phase == Frozen && !now.Before(d.deadline):
		d.isDecided = true
		l.proposeAbort()
		return wakeAt
	case !now.Before(d.sendAt):
		// The freeze is proposed, so a later confirmed read that lacks it proves its abort.
		d.sendAt = now.Add(resendInterval)
		for _, source := range l.step.Sources[1:] {
			l.send(now, source, codec.AppendUint(l.newPayload(freezeRequest), d.cutoverID))
		}
	}
	return d.sendAt
}

func (l *leader) proposeCommit(next *layout.Layout) {
	l.driver.isDecided = true
	l.proposer.Propose(next.AppendGroups(codec.AppendUint(newCommand(commitCutover), l.driver.cutoverID)))
}

func (l *leader) receiveFromSource(kind messageKind, source *layout.Group, cutoverID uint64) {
	switch {
	case kind == retiredNotice && cutoverID == l.cutoverID:
		if l.driver.isRetired == nil {
			l.driver.isRetired = map[layout.GroupID]bool{}
		}
		l.driver.isRetired[source.ID] = true
	case kind == decisionQuery && cutoverID != l.cutoverID:
		notice := codec.AppendUint(l.newPayload(abortNotice), cutoverID)
		l.proposer.ConfirmRead(func(now time.Time, isConfirmed bool) {
			if isConfirmed && cutoverID != l.cutoverID && l.phase.HasPeers() && l.Machine.IsConfirmed() {
				l.send(now, source, notice)
			}
		})
	}
}

// publishLayout passes the group's layout to all nodes. Its result is as for Flush.
func (l *leader) publishLayout(now time.Time) (wakeAt time.Time) {
	if !now.Before(l.publishAt) {
		l.publishAt = now.Add(publishInterval)
		l.Outbox.Post(message.TopologyPort, message.CutoverFinished{Layout: l.layout})
	}
	return l.publishAt
}

// retireOtherSources ends with publishLayout. Its result is as for Flush.
func (l *leader) retireOtherSources(now time.Time) (wakeAt time.Time) {
	d := &l.driver
	switch {
	case l.nodeLayout.StepCount >= l.step.Number:
		return wakeAt
	case len(d.isRetired) == len(l.step.Sources)-1:
		return l.publishLayout(now)
	case !now.Before(d.retireAt):
		d.retireAt = now.Add(resendInterval)
		for _, source := range l.step.Sources[1:] {
			if !d.isRetired[source.ID] {
				l.send(now, source, append(l.newPayload(retireRequest), l.encodedLayout...))
			}
		}
	}
	return d.retireAt
}
