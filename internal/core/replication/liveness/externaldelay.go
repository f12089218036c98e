package liveness

import "time"

// Saturation excuses any latency. So a leader also announces the part that no node's load causes: the time that its messages
// wait in the network, and the time for which its process is stopped (journal/bugs/replication/saturation-hid-slow-leader.md).

const (
	// externalDelayMargin covers a delayed acknowledgement and the burst of a catch-up.
	externalDelayMargin = 60 * time.Millisecond
	// Rounds wait for their answers, so even a full link's queue drains between them. Its estimate falls this much more slowly.
	queueDecayDivisor = 4
	// fullStopDelay converts loadMeter.stoppedShare to latency. A quarter of the time exceeds the margin, and one pause does not.
	fullStopDelay = 250 * time.Millisecond
)

// measureExternalDelay returns Probe.ExternalDelay. It takes a system call, so it is 0 unless load excuses the link's latency.
func (d *Detector) measureExternalDelay(now time.Time, member int) time.Duration {
	if !d.own.isLeading || d.loadAllowances[member] <= saturationAllowance {
		return 0
	}
	l := &d.links[member]
	if measureQueueDelay := d.monitor.sensors.MeasureQueueDelay; measureQueueDelay != nil {
		l.queueDelay, l.queueMeasuredAt = max(measureQueueDelay(d.members[member]), l.queueDelay-now.Sub(l.queueMeasuredAt)/queueDecayDivisor), now
	}
	return l.queueDelay + time.Duration(d.monitor.load.stoppedShare*float64(fullStopDelay))
}

// getExcessExternalDelay returns the evidence of one tick. The backoff allows for a cause that all machines have.
func (d *Detector) getExcessExternalDelay(member int) time.Duration {
	return min(d.links[member].last.ExternalDelay-externalDelayMargin-d.getBackoff(member), maxSlownessEvidence)
}
