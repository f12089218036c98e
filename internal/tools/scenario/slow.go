package scenario

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// This file has the scenarios in which a machine is slow instead of dead.

const (
	slowDuration = 6 * time.Second
	// Latency must be normal this long after a machine has become slow, without and with a second fault in its group.
	maxSlowRecovery, maxDegradedRecovery = 2 * time.Second, 3 * time.Second
	maxDegradedWait                      = 1000
	// goClientShare of the load comes from the Go client with its defaults, and the rest over HTTP/1.1 to random nodes.
	goClientShare = 0.1
	// maxSlowNodePercent of the Go client's checkouts may go to the slow node. Its duplicates go to random nodes.
	maxSlowNodePercent = 1
)

func newSlowFault(name string, slowness control.Slowness) fault {
	return fault{name: name, repair: healFaults, inject: func(r *runner, names []string) error { return r.SlowDown(r.ctx, slowness, names...) }}
}

func listSlowFaults() []fault {
	return []fault{
		newSlowFault("delay", control.Slowness{DelayMilliseconds: 80}),
		newSlowFault("loss-3", control.Slowness{LossPercent: 3}),
		newSlowFault("loss-10", control.Slowness{LossPercent: 10}),
		newSlowFault("bandwidth", control.Slowness{MegabitsPerSecond: 20}),
		newSlowFault("iops", control.Slowness{DiskIOPS: 100}),
		{
			name:   "cpu",
			inject: func(r *runner, names []string) error { return r.ThrottleCPU(20, names...) },
			repair: func(r *runner, names []string) error { return r.ThrottleCPU(100, names...) },
		},
	}
}

// slowCase makes one member of the first group of a kind slow.
type slowCase struct {
	fault      fault
	kind       layout.Kind
	isFollower bool
	// secondFault, if set, strikes the member that would be the next leader, at the same time.
	secondFault *fault
}

func listSlowCases() (cases []testCase) {
	for _, f := range listSlowFaults() {
		cases = append(cases,
			testCase{f.name + "-order", slowCase{fault: f, kind: layout.Order}.run},
			testCase{f.name + "-payment", slowCase{fault: f, kind: layout.Payment}.run},
			testCase{f.name + "-follower", slowCase{fault: f, kind: layout.Order, isFollower: true}.run})
	}
	return append(cases, testCase{"uniform", runUniformSlowness})
}

func listDegradedCases() (cases []testCase) {
	emptyDiskFault := fault{
		name: "restart with an empty disk",
		inject: func(r *runner, names []string) error {
			return r.Restart(devcluster.RestartOptions{Disk: devcluster.EmptyDisk, Reboot: true}, names...)
		},
		repair: func(*runner, []string) error { return nil },
	}
	for _, f := range listSlowFaults() {
		cases = append(cases,
			testCase{f.name + "-down", slowCase{fault: f, kind: layout.Order, secondFault: &killFault}.run},
			testCase{f.name + "-recovering", slowCase{fault: f, kind: layout.Payment, secondFault: &emptyDiskFault}.run})
	}
	return cases
}

// slowObservation is the record of a fault that lasted for slowDuration.
type slowObservation struct {
	stockLoad, goLoad      *load
	injectedAt, repairedAt time.Duration
	// electionCount is the highest number of new terms in one group during the fault.
	electionCount uint64
}

func (r *runner) observeSlowness(inject, repair func() error) (*slowObservation, error) {
	stockOptions, goOptions := r.newLoadOptions(), r.newGoClientOptions()
	goOptions.Rate, goOptions.TuneRuntime = goClientShare*stockOptions.Rate, false
	stockOptions.Rate -= goOptions.Rate
	o := &slowObservation{stockLoad: r.startLoad(stockOptions), goLoad: r.startLoad(goOptions)}
	before, err := r.waitForLeaders()
	if err != nil {
		return nil, err
	}
	o.injectedAt = r.getElapsed()
	if err := inject(); err != nil {
		return nil, err
	}
	r.sleep(o.injectedAt + slowDuration - r.getElapsed())
	for i, group := range r.CollectStatus(r.ctx).Groups {
		o.electionCount = max(o.electionCount, group.Term-min(group.Term, before.Groups[i].Term))
	}
	r.narrate("repairing the fault")
	o.repairedAt = r.getElapsed()
	return o, runSteps(repair, o.stockLoad.stop, o.goLoad.stop, r.waitUntilSettled)
}

func (c slowCase) run(r *runner) error {
	group := r.getFirstGroup(c.kind)
	slowNode, err := r.findLeader(group)
	if err != nil {
		return err
	}
	followers := excludeNodes(r.listMembers(group), slowNode)
	if c.isFollower {
		slowNode = followers[0]
	}
	var injections, repairs []func() error
	addFault := func(f fault, names ...string) {
		description := describeNodes(r.CollectStatus(r.ctx), names)
		injections = append(injections, func() error {
			r.narrate("%s: %s", f.name, description)
			return f.inject(r, names)
		})
		repairs = append(repairs, func() error { return f.repair(r, names) })
	}
	addFault(c.fault, slowNode)
	if c.secondFault != nil {
		addFault(*c.secondFault, followers[0])
	}
	o, err := r.observeSlowness(func() error { return runSteps(injections...) }, func() error { return runSteps(repairs...) })
	if err == nil {
		c.addFigures(r, o, slowNode)
	}
	return err
}

func (c slowCase) addFigures(r *runner, o *slowObservation, slowNode string) {
	waitLimit, recovery := float64(maxWait), maxSlowRecovery
	if c.secondFault != nil {
		waitLimit, recovery = maxDegradedWait, maxDegradedRecovery
	}
	isHealthy, recoveredAt := r.matchOtherNodes(slowNode), o.injectedAt+recovery
	r.narrate("p99 of each second of the fault: %.0f ms at healthy nodes, %.0f ms for the Go client",
		o.stockLoad.listP99s(o.injectedAt, o.repairedAt, isHealthy), o.goLoad.listP99s(o.injectedAt, o.repairedAt))
	r.requireFigure("longest wait", o.stockLoad.summarize(matchInterval(o.injectedAt, o.repairedAt), isHealthy).longest, "ms", "<", waitLimit)
	r.requireFigure("worst p99 after "+recovery.String(), slices.Max(o.stockLoad.listP99s(recoveredAt, o.repairedAt, isHealthy)), "ms", "<=", maxP99)
	r.requireFigure("the same for the Go client", slices.Max(o.goLoad.listP99s(recoveredAt, o.repairedAt)), "ms", "<=", maxP99)
	isLate := matchScheduled(recoveredAt, o.repairedAt)
	totalCount, healthyCount := o.goLoad.summarize(isLate).count, o.goLoad.summarize(isLate, isHealthy).count
	r.requireFigure("its checkouts at the slow node", 100*(totalCount-healthyCount)/max(1, totalCount), "%", "<=", maxSlowNodePercent)
	switch {
	case c.secondFault != nil: // A member that has recovered may take the group.
		r.addFigure("most elections in a group", float64(o.electionCount), "")
	case c.isFollower:
		r.requireFigure("most elections in a group", float64(o.electionCount), "", "<=", 0)
	default:
		r.requireFigure("most elections in a group", float64(o.electionCount), "", "<=", 1)
	}
}

// runUniformSlowness makes every machine equally slow, so that no transfer of leadership can help.
func runUniformSlowness(r *runner) error {
	o, err := r.observeSlowness(
		func() error {
			return r.SlowDown(r.ctx, control.Slowness{DelayMilliseconds: 10, DiskIOPS: 200}, r.ListNodes()...)
		},
		func() error { return r.Heal(r.ctx) })
	if err != nil {
		return err
	}
	r.requireFigure("most elections in a group", float64(o.electionCount), "", "<=", 0)
	r.addFigure("p99", o.stockLoad.summarize(matchInterval(o.injectedAt, o.repairedAt)).p99, "ms")
	return nil
}
