package scenario

import (
	"fmt"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// This file has the failover, links and disk scenarios. Each case is a fault for measureFault.

var groupKinds = []layout.Kind{layout.Order, layout.Inventory, layout.Payment}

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
	for _, link := range []struct{ kind, zone, otherZone string }{
		{"cut", "a", "b"}, {"cut", "a", "c"}, {"cut", "b", "c"}, {"one-way", "a", "b"}, {"one-way", "b", "a"},
	} {
		f := fault{name: link.kind + "-" + link.zone + "-" + link.otherZone, isLinkFault: true, repair: healFaults, inject: func(r *runner, names []string) error {
			if link.kind == "one-way" {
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
