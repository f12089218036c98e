package loadsim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

var isFullMatrix = flag.Bool("full-matrix", false, "run each slow-machine fault on leaders and followers of both databases, for longer")

var slowMachines = map[string]Conditions{
	"delay": {Delay: 80 * time.Millisecond}, "loss3": {LossPercent: 3}, "loss10": {LossPercent: 10},
	"bandwidth": {MbitPerSecond: 20}, "iops": {IOPS: 100}, "cpu": {StoppedPercent: 80},
}

func startWithStandardLoad(rate float64) *Cluster {
	c := Start(Options{Seed: *seed})
	c.Run(3 * time.Second) // The groups reach their preferred leaders.
	c.SetLoad(Load{Rate: rate, IsUnrouted: true, MaxAttemptCount: 6})
	c.Run(300 * time.Millisecond)
	return c
}

func TestSlowMachineDoesNotSlowOthers(t *testing.T) {
	type target struct {
		kind         layout.Kind
		rank         int
		hasOtherDown bool
	}
	targets, steadySeconds := []target{{layout.Order, 0, false}, {layout.Payment, 0, true}}, 1
	if *isFullMatrix {
		steadySeconds = 8
		targets = append(targets, target{layout.Order, 0, true}, target{layout.Payment, 0, false}, target{layout.Order, 1, false}, target{layout.Payment, 1, true})
	}
	for name, conditions := range slowMachines {
		for _, target := range targets {
			t.Run(fmt.Sprintf("%s %v rank %d other down %t", name, target.kind, target.rank, target.hasOtherDown), func(t *testing.T) {
				t.Parallel()
				c := startWithStandardLoad(15_000)
				members := c.Layout.ListGroups(target.kind)[0].ListRankedMembers()
				faulty, maxWait, settleTime := []layout.NodeID{members[target.rank]}, AttemptTimeout, 2*time.Second
				if target.hasOtherDown {
					faulty, maxWait, settleTime = append(faulty, members[2]), time.Second, 3*time.Second
					c.Kill(members[2])
				}
				c.SetConditions(conditions, faulty[0])
				phases := append([]Phase{c.Run(settleTime)}, runSeconds(c, float64(steadySeconds))...)
				c.Run(100 * time.Millisecond)
				changeCounts := map[layout.GroupID]int{}
				for i, phase := range phases {
					summary := phase.Summarize(faulty...)
					if summary.Max >= maxWait || (i > 0 && summary.P99 > 50*time.Millisecond) {
						t.Errorf("phase %d: %v", i, summary)
					}
					for _, change := range summary.LeaderChanges {
						changeCounts[change.Group]++
						if change.Node == faulty[0] || target.rank > 0 || changeCounts[change.Group] > 1 {
							t.Errorf("phase %d: unexpected %+v", i, change)
						}
					}
					if i == 0 && target.rank == 0 && (len(summary.LeaderChanges) == 0 || summary.LeaderChanges[0].At-phase.Start > time.Second) {
						t.Error("the slow leader kept its groups for more than 1 s")
					}
					if i == 0 && len(summary.LeaderChanges) > 0 {
						t.Logf("replaced after %v: %v", (summary.LeaderChanges[0].At - phase.Start).Round(time.Millisecond), summary)
					}
				}
			})
		}
	}
}

func TestUniformSlownessMovesNoLeader(t *testing.T) {
	for name, conditions := range map[string]Conditions{"delay": slowMachines["delay"], "iops": slowMachines["iops"], "overload": {Slowdown: 8}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startWithStandardLoad(15_000)
			c.SetConditions(conditions, slices.Concat(c.SelectNodes(config.RoleOrder), c.SelectNodes(config.RolePayment))...)
			maxTransferCount := 0
			if conditions.Slowdown > 0 { // Busy leaders spread their groups.
				maxTransferCount = len(c.Layout.Groups)
			}
			if summary := c.Run(4 * time.Second).Summarize(); summary.FailoverCount > 0 || len(summary.LeaderChanges) > maxTransferCount {
				t.Errorf("%v: %+v", summary, summary.LeaderChanges[0])
			}
		})
	}
}

func TestLostZoneReturnsWithoutLongWait(t *testing.T) {
	for _, isPartition := range []bool{false, true} {
		t.Run(fmt.Sprint("partition ", isPartition), func(t *testing.T) {
			t.Parallel()
			rate, outage := 15_000.0, 3*time.Second
			if *isFullMatrix {
				rate, outage = 30_000, 15*time.Second
			}
			c := startWithStandardLoad(rate)
			zone := c.SelectNodes(c.Nodes[c.GetLeader(0)].Zone)
			fail, repair := c.PowerOff, c.Restart
			if isPartition {
				fail, repair = c.Partition, func(...layout.NodeID) { c.Heal() }
			}
			fail(zone...)
			lost := c.Run(outage)
			repair(zone...)
			returned := c.Run(outage)
			c.Run(150 * time.Millisecond)
			lostSummary, returnedSummary := lost.Summarize(zone...), returned.Summarize(zone...)
			t.Logf("lost: %v\nreturned: %v", lostSummary, returnedSummary)
			if lostSummary.Max >= AttemptTimeout || returnedSummary.Max >= 150*time.Millisecond {
				t.Error("expected waits below 500 ms at the loss, and below 150 ms at the return")
			}
		})
	}
}
