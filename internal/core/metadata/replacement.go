package metadata

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// A replacement turns an absent disk into a lost one, of which a group tolerates two. These limits keep a wrong diagnosis,
// such as a network fault that looks like many dead machines, from costing more than a spare.
const (
	maxRunningReplacementCount = 3
	// Within replacementWindow, at most the larger of minWindowBudget and windowBudgetPercent of the machines are replaced.
	replacementWindow   = time.Hour
	minWindowBudget     = 2
	windowBudgetPercent = 5
)

// observation is the input of the controller.
type observation struct {
	reports Reports
	// stamp is that of the topology. A report with another one may describe an earlier machine.
	stamp layout.Stamp
	// stableTicks is for how long this leader and its predecessors have seen no zone down.
	stableTicks uint64
	now         time.Time
	retentions  retentions
}

// finishReplacements removes the operations whose member votes again, or whose replica set has no group left.
func finishReplacements(t *layout.Topology, reports Reports) {
	sets := t.ListReplicaSets()
	t.Operations = slices.DeleteFunc(t.Operations, func(o layout.Operation) bool {
		return !slices.ContainsFunc(sets, func(members [layout.ReplicaCount]layout.NodeID) bool { return slices.Contains(members[:], o.Member) })
	})
	for _, m := range newCluster(t, reports).machines {
		if m.report != nil && m.report.IsVerified {
			t.Operations = slices.DeleteFunc(t.Operations, func(o layout.Operation) bool { return o == newReplacement(m) })
		}
	}
}

func newReplacement(member *machine) layout.Operation {
	return layout.Operation{Kind: layout.ReplaceOperation, Member: member.Node}
}

// startReplacement binds a spare to at most one dead member. Otherwise it returns why each dead member stays, if there is any.
func startReplacement(t *layout.Topology, o observation) (obstacles error) {
	c, timeoutTicks := newCluster(t, o.reports), convertToTicks(t.Settings.DeadNodeTimeout)
	for _, set := range c.sets {
		for index, dead := range set {
			silentCount := set.countReports(func(r *Report) bool { return r.Stamp == o.stamp && r.SilentTicks[index] >= timeoutTicks })
			if dead.report != nil || silentCount < quorumSize {
				continue
			}
			spare, err := c.selectSpare(set, dead, o.stamp)
			if err == nil {
				err = errors.Join(c.checkSetHealth(set, dead), c.checkLimits(dead, o))
			}
			if err != nil {
				obstacles = errors.Join(obstacles, fmt.Errorf("%s is not replaced: %w", dead.Name, err))
			} else if o.stableTicks >= timeoutTicks {
				spare.Binding = layout.Binding{Member: dead.Node, Number: dead.Binding.Number + 1, Time: o.now.UTC().Truncate(time.Second)}
				if !slices.Contains(t.Operations, newReplacement(dead)) { // Otherwise the previous spare has died too.
					t.Operations = append(t.Operations, newReplacement(dead))
				}
				return nil
			}
		}
	}
	return obstacles
}

// selectSpare allows the dead member's own host, on which a spare makes the placement no worse. A freed node is a spare
// once it has restarted without its groups.
func (c *cluster) selectSpare(set replicaSet, dead *machine, stamp layout.Stamp) (*machine, error) {
	for _, m := range c.machines {
		if m.State != layout.UnassignedMachine || m.Binding.Number > 0 || m.Role != dead.Role || m.Zone != dead.Zone ||
			m.report == nil || m.report.Stamp != stamp || m.report.NeedsRestart || m.report.HasProblem || !m.report.Versions.Contains(c.ClusterVersion) {
			continue
		}
		host := m.GetHost()
		if host == dead.GetHost() || !slices.ContainsFunc(set[:], func(member *machine) bool { return member.GetHost() == host }) {
			return m, nil
		}
	}
	return nil, fmt.Errorf("no running spare has the role %s, the zone %s, cluster version %d, a writable disk, a host outside the replica set and no earlier binding to a member", dead.Role, dead.Zone, c.ClusterVersion)
}

func (c *cluster) checkSetHealth(set replicaSet, dead *machine) error {
	for _, m := range set {
		if m.report != nil && m.report.HasProblem {
			return fmt.Errorf("%s has a replica that is rolled back, unconfirmed or damaged", m.Name)
		}
		if m != dead && slices.Contains(c.Operations, newReplacement(m)) {
			return fmt.Errorf("%s is still joining the same replica set", m.Name)
		}
	}
	if count := set.countReports((*Report).canVote); count < quorumSize {
		return fmt.Errorf("%d members of its replica set are verified and have leaders, expected %d", count, quorumSize)
	}
	return nil
}

func (c *cluster) checkLimits(dead *machine, o observation) error {
	recentCount, budget := 0, max(minWindowBudget, len(c.machines)*windowBudgetPercent/100)
	for _, m := range c.Machines {
		// A time far ahead is from a wrong clock, and must not use the budget until then.
		if m.Binding.Number > 0 && o.now.Sub(m.Binding.Time).Abs() < replacementWindow {
			recentCount++
		}
	}
	switch zone := c.findDownZone(); {
	case zone != "":
		return fmt.Errorf("zone %s is down", zone)
	case len(c.Operations) >= maxRunningReplacementCount && !slices.Contains(c.Operations, newReplacement(dead)):
		return fmt.Errorf("%d replacements are running", len(c.Operations))
	case recentCount >= budget:
		return fmt.Errorf("%d machines were replaced within %v, which is the limit", recentCount, replacementWindow)
	case dead.Binding.Number == math.MaxUint16:
		return fmt.Errorf("the member has had %d bindings, which is the limit", dead.Binding.Number)
	}
	return nil
}
