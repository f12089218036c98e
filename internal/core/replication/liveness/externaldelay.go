package liveness

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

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

// getAnnouncedExternalDelay returns Probe.ExternalDelay. It takes a system call, so it is 0 unless load excuses the link's latency.
func (d *Detector) getAnnouncedExternalDelay(now time.Time, member int) time.Duration {
	if !d.own.isLeading || d.loadAllowances[member] <= saturationAllowance {
		return 0
	}
	return d.measureExternalDelay(now, member)
}

func (d *Detector) measureExternalDelay(now time.Time, member int) time.Duration {
	l := &d.links[member]
	if measureQueueDelay := d.monitor.sensors.MeasureQueueDelay; measureQueueDelay != nil {
		l.queueDelay, l.queueMeasuredAt = max(measureQueueDelay(d.members[member]), l.queueDelay-now.Sub(l.queueMeasuredAt)/queueDecayDivisor), now
	}
	return l.queueDelay + time.Duration(d.monitor.load.stoppedShare*float64(fullStopDelay))
}

// measureExcessExternalDelay returns by how much a leader's external delay exceeds the margin and what this node would have
// as its successor: the median over its links to the other followers.
func (d *Detector) measureExcessExternalDelay(leader int) time.Duration {
	excess := d.links[leader].last.ExternalDelay - externalDelayMargin
	if excess <= 0 {
		return 0
	}
	ownDelays := make([]time.Duration, 0, layout.ReplicaCount)
	for member := range d.links {
		if member != d.self && member != leader && !d.isSilent(member) {
			ownDelays = append(ownDelays, d.measureExternalDelay(d.monitor.tickedAt, member))
		}
	}
	if len(ownDelays) == 0 {
		return 0
	}
	slices.Sort(ownDelays)
	return max(excess-ownDelays[len(ownDelays)/2], 0)
}
