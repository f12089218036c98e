package reshard

import (
	"cmp"
	"fmt"
	"time"
)

const (
	// A target may be silent for dead_node_timeout plus replacementDuration, so a spare can first replace a dead member.
	replacementDuration = 30 * time.Second
	// maxAttemptCount bounds the failed cutovers of one step and leader, each of which has delayed writes.
	maxAttemptCount    = 16
	stallCheckInterval = time.Second
)

// CancelResize implements commit.Resharder. Only the driver of a step up to lastStepNumber acts on it, and a new leader forgets it.
func (r *Resharder) CancelResize(lastStepNumber uint64, cause string) {
	if l := r.leader; l != nil && l.isDriver() && uint64(l.step.Number) <= lastStepNumber {
		l.driver.cancelCause = cmp.Or(l.driver.cancelCause, cause)
	}
}

// detectStall sets the driver's cancelCause if its step cannot proceed. A target queries only while it commits and applies
// pages, so its silence covers dead members, lost disks and full ones alike.
func (l *leader) detectStall(now time.Time) {
	d := &l.driver
	if d.startedAt.IsZero() {
		d.startedAt = now
	}
	if d.cancelCause == "" && d.cutoverID == 0 && d.attemptCount >= maxAttemptCount {
		d.cancelCause = fmt.Sprintf("%d cutovers of group %s have timed out", d.attemptCount, l.Group.Name)
	}
	timeout := l.deadNodeTimeout + replacementDuration
	for _, target := range l.step.Targets {
		silence := min(now.Sub(d.startedAt), now.Sub(d.targets[target.ID].heardAt))
		if d.cancelCause == "" && l.deadNodeTimeout > 0 && silence >= timeout {
			d.cancelCause = fmt.Sprintf("the new group %s has not copied for %v; its members may be down, or their disks full", target.Name, timeout)
		}
	}
}
