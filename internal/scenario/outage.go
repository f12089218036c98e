package scenario

import (
	"fmt"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/devcluster"
	"heathmoor.example/checkoutdb/internal/layout"
	"heathmoor.example/checkoutdb/internal/operator"
)

const (
	faultDuration = 1500 * time.Millisecond
	// rejoinDuration is the observation after the last leader has moved back.
	rejoinDuration = 700 * time.Millisecond
	// maxRejoinWait, in milliseconds, is below the election timeout, so a longer wait counts as a second outage.
	maxRejoinWait = 150
	// minAnsweredPercent applies to the checkouts that are scheduled during a fault and answered before its end.
	minAnsweredPercent = 60
)

var groupKinds = []layout.Kind{layout.Order, layout.Inventory, layout.Payment}

// fault can be injected into some nodes and repaired.
type fault struct {
	name           string
	inject, repair func(r *runner, names []string) error
	// isFailover selects the requirements of a failover. Otherwise checkouts only have to continue.
	isFailover bool
	// isLinkFault means that the nodes stay healthy.
	isLinkFault bool
}

func healFaults(r *runner, _ []string) error { return r.Heal(r.ctx) }

var (
	killFault = fault{
		name: "kill", isFailover: true,
		inject: func(r *runner, names []string) error { return r.Kill(names...) },
		repair: func(r *runner, names []string) error { return r.Restart(devcluster.RestartOptions{}, names...) },
	}
	pauseFault = fault{
		name: "pause", isFailover: true,
		inject: func(r *runner, names []string) error { return r.Pause(names...) },
		repair: func(r *runner, names []string) error { return r.Resume(names...) },
	}
	isolationFault = fault{
		name: "isolate", isFailover: true, repair: healFaults,
		inject: func(r *runner, names []string) error { return r.Isolate(r.ctx, names...) },
	}
)

// listLeaderCases applies each fault to the leader of the first group of each kind.
func listLeaderCases(kinds []layout.Kind, faults ...fault) (cases []testCase) {
	for _, f := range faults {
		for _, kind := range kinds {
			cases = append(cases, testCase{f.name + "-" + kind.String(), func(r *runner) error {
				leader, err := r.findLeader(r.getFirstGroup(kind))
				if err != nil {
					return err
				}
				return r.measureFault(f, []string{leader})
			}})
		}
	}
	return cases
}

func listFailoverCases() []testCase {
	cases := listLeaderCases(groupKinds, killFault, pauseFault, isolationFault)
	for _, f := range []fault{killFault, isolationFault} {
		for _, zone := range []string{"a", "b", "c"} {
			cases = append(cases, testCase{f.name + "-zone-" + zone, func(r *runner) error { return r.measureFault(f, r.listZoneNodes(zone)) }})
		}
	}
	return cases
}

func listLinkCases() (cases []testCase) {
	for _, link := range []struct{ name, zone, otherZone string }{
		{"cut-a-b", "a", "b"}, {"cut-a-c", "a", "c"}, {"cut-b-c", "b", "c"}, {"one-way-a-b", "a", "b"}, {"one-way-b-a", "b", "a"},
	} {
		f := fault{name: link.name, isLinkFault: true, repair: healFaults, inject: func(r *runner, names []string) error {
			if strings.HasPrefix(link.name, "one-way") {
				return r.PartitionOneWay(r.ctx, names, r.listZoneNodes(link.otherZone))
			}
			return r.Partition(r.ctx, names, r.listZoneNodes(link.otherZone))
		}}
		cases = append(cases, testCase{f.name, func(r *runner) error { return r.measureFault(f, r.listZoneNodes(link.zone)) }})
	}
	return append(cases, listLeaderCases([]layout.Kind{layout.Order, layout.Payment},
		fault{name: "drop-outbound", repair: healFaults, inject: func(r *runner, names []string) error {
			return r.PartitionOneWay(r.ctx, names, r.ListOtherNodes(names...))
		}},
		fault{name: "drop-inbound", repair: healFaults, inject: func(r *runner, names []string) error {
			return r.PartitionOneWay(r.ctx, r.ListOtherNodes(names...), names)
		}})...)
}

func listDiskCases() []testCase {
	return listLeaderCases([]layout.Kind{layout.Order, layout.Payment},
		fault{name: "stall", repair: healFaults, inject: func(r *runner, names []string) error { return r.StallDisk(r.ctx, names...) }},
		fault{name: "fill", inject: func(r *runner, names []string) error { return r.FillDisk(r.ctx, names...) }, repair: repairFullDisk})
}

// repairFullDisk first requires the node's status to name the cause.
func repairFullDisk(r *runner, names []string) error {
	if err := r.waitUntil("the status reports the full disk", func() error {
		for _, node := range r.CollectStatus(r.ctx).Nodes {
			if node.Name == names[0] && strings.Contains(node.StorageError, "no space left") {
				r.narrate("%s reports: %s", node.Name, node.StorageError)
				return nil
			}
		}
		return fmt.Errorf("node %s reports no ENOSPC", names[0])
	}); err != nil {
		return err
	}
	return r.Heal(r.ctx)
}

// describeNodes adds the groups that each node leads to its name.
func describeNodes(report *operator.Report, names []string) string {
	var descriptions []string
	for _, name := range names {
		var groupNames []string
		for _, group := range report.Groups {
			if group.Leader == name {
				groupNames = append(groupNames, group.Name)
			}
		}
		if len(groupNames) > 0 {
			name += " (leads " + strings.Join(groupNames, ", ") + ")"
		}
		descriptions = append(descriptions, name)
	}
	return strings.Join(descriptions, ", ")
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
	stopReading := r.startProbing(func(index int) bool { return !probes.readRow(reader, index) })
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
	initialTerms := r.sumTerms()
	o, err := r.observeFault(f, names, faultDuration)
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
