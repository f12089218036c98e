package scenario

import "time"

const (
	faultDuration = 1500 * time.Millisecond
	// rejoinDuration is the observation after the last leader has moved back.
	rejoinDuration = 700 * time.Millisecond
	// maxRejoinWait, in milliseconds, is below the election timeout, so a longer wait counts as a second outage.
	maxRejoinWait = 150
	// minAnsweredPercent applies to the checkouts that are scheduled during a fault and answered before its end.
	minAnsweredPercent = 60
)

// fault can be injected into some nodes and repaired.
type fault struct {
	name           string
	inject, repair func(r *runner, names []string) error
	// isFailover selects the requirements of a failover. Otherwise checkouts only have to continue.
	isFailover bool
	// isLinkFault means that the nodes stay healthy.
	isLinkFault bool
}

// observation is the record of one fault and its repair.
type observation struct {
	checkouts, reads                *sampleLog
	injectedAt, repairedAt, endedAt time.Duration
	// isHealthy selects the checkouts that were sent to healthy nodes. Reads go only to those.
	isHealthy sampleFilter
}

// observeFault keeps f in effect under load for at least duration, and until new checkouts have committed despite it.
func (r *runner) observeFault(f fault, names []string, duration time.Duration) (*observation, error) {
	probes, err := r.createProbes(probeSetSize, false)
	if err != nil {
		return nil, err
	}
	faultyNodes := names
	if f.isLinkFault {
		faultyNodes = nil
	}
	healthyNodes := r.ListOtherNodes(faultyNodes...)
	// The workload's own reads do not record their node.
	reader := r.newSingleAttemptClient(10*time.Second, healthyNodes...)
	stopReading := r.startProbing(func(index int) bool {
		return !probes.readRow(reader, rowKinds[index%len(rowKinds)], index/len(rowKinds)%probeSetSize)
	})
	traffic := r.startLoad(r.newLoadOptions())
	o := &observation{checkouts: &traffic.sampleLog, isHealthy: r.matchOtherNodes(faultyNodes...)}
	r.narrate("%s: %s", f.name, describeNodes(r.CollectStatus(r.ctx), names))
	o.injectedAt = r.getElapsed()
	return o, runSteps(
		func() error { return f.inject(r, names) },
		func() error { return probes.commit(r.newClient(healthyNodes...)) },
		func() error {
			r.sleep(o.injectedAt + duration - r.getElapsed())
			r.narrate("checkouts commit despite the fault; repairing it")
			o.repairedAt = r.getElapsed()
			return f.repair(r, names)
		},
		r.waitUntilSettled,
		func() error {
			r.narrate("every replica votes again")
			r.sleep(rejoinDuration)
			o.endedAt, o.reads = r.getElapsed(), stopReading()
			return traffic.stop()
		},
		probes.checkEverywhere)
}

func (r *runner) measureFault(f fault, names []string) error {
	return r.measureFaultFor(f, names, faultDuration)
}

// measureFaultFor is observeFault with the figures that f must meet.
func (r *runner) measureFaultFor(f fault, names []string, duration time.Duration) error {
	initialTerms := r.sumTerms()
	o, err := r.observeFault(f, names, duration)
	if err != nil {
		return err
	}
	isDuringFault := matchInterval(o.injectedAt, o.repairedAt)
	isAfterRepair := func(s sample) bool { return s.scheduledAt >= o.repairedAt && s.scheduledAt < o.endedAt }
	checkouts, reads := o.checkouts.summarize(isDuringFault, o.isHealthy), o.reads.summarize(isDuringFault)
	laterCheckouts, laterReads := o.checkouts.summarize(isAfterRepair, o.isHealthy), o.reads.summarize(isAfterRepair)
	wait, rejoinWait := max(checkouts.longest, reads.longest), max(laterCheckouts.longest, laterReads.longest)
	if f.isFailover {
		r.requireFigure("longest wait", wait, "ms", "<", maxWait)
		r.requireFigure("on rejoining", rejoinWait, "ms", "<=", maxRejoinWait)
		r.requireFigure("failed requests", checkouts.failedCount+reads.failedCount+laterCheckouts.failedCount+laterReads.failedCount, "", "<=", 0)
	} else {
		r.addFigure("longest wait", wait, "ms")
		r.addFigure("on rejoining", rejoinWait, "ms")
		answered := o.checkouts.summarize(isDuringFault, func(s sample) bool { return s.scheduledAt+s.latency < o.repairedAt })
		r.requireFigure("answered during the fault", 100*answered.count/max(1, o.checkouts.summarize(isDuringFault).count), "%", ">=", minAnsweredPercent)
	}
	r.addFigure("longest wait, faulty nodes included", o.checkouts.summarize(isDuringFault).longest, "ms")
	r.addFigure("elections, rejoining included", float64(r.sumTerms()-initialTerms), "")
	return nil
}
