package metadata

import (
	"errors"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

const quorumSize = layout.ReplicaCount/2 + 1

// ErrNoReport means that a Change needs the report of a node. A repeat may succeed.
var ErrNoReport = errors.New("the metadata group has no recent report")

// cluster joins a topology and the reports, for the decisions of a leader.
type cluster struct {
	*layout.Topology
	// machines omits the retired ones.
	machines []*machine
	sets     []replicaSet
}

type machine struct {
	*layout.Machine
	layout.Assignment
	// report is nil if the machine is silent.
	report *Report
	// isServing means that it hosts an active group. isFreed means that a resize has retired or deleted all its groups.
	isServing, isFreed bool
}

// replicaSet is in the order of Report.SilentTicks.
type replicaSet [layout.ReplicaCount]*machine

func newCluster(t *layout.Topology, reports Reports) *cluster {
	c, machinesByNode := &cluster{Topology: t}, map[layout.NodeID]*machine{}
	for id, assignment := range t.ListAssignments() {
		if assignment.State == layout.RetiredMachine {
			continue
		}
		m := &machine{Machine: &t.Machines[id], Assignment: assignment}
		if report, exists := reports[m.Node]; exists && report.BindingNumber == m.Binding.Number {
			m.report = &report
		}
		c.machines, machinesByNode[m.Node] = append(c.machines, m), m
	}
	isNeeded := map[layout.NodeID]bool{}
	for _, g := range t.Groups {
		for _, member := range g.Members {
			if m := machinesByNode[member]; m != nil {
				isNeeded[member] = isNeeded[member] || g.State <= layout.ActiveGroup
				m.isServing, m.isFreed = m.isServing || g.State == layout.ActiveGroup, !isNeeded[member]
			}
		}
	}
	for _, members := range t.ListReplicaSets() {
		var set replicaSet
		for i, member := range members {
			set[i] = machinesByNode[member]
		}
		c.sets = append(c.sets, set)
	}
	return c
}

// countReports returns the number of members whose reports satisfy condition.
func (s replicaSet) countReports(condition func(*Report) bool) (count int) {
	for _, m := range s {
		if m.report != nil && condition(m.report) {
			count++
		}
	}
	return count
}

// isKnownToQuorums reports whether a quorum of every serving replica set has the topology with stamp, and nothing beyond it.
// A set that has only importing or retired groups may be gone for good, and must not block the changes that release it.
func (c *cluster) isKnownToQuorums(stamp layout.Stamp) bool {
	for _, set := range c.sets {
		if set.countReports(func(r *Report) bool { return r.Stamp == stamp }) < quorumSize && set[0].isServing {
			return false
		}
	}
	return true
}

// findDownZone returns a zone in which over 30% of the machines, and at least two, are silent. It returns "" if there is none.
func (c *cluster) findDownZone() string {
	totalCounts, silentCounts := map[string]int{}, map[string]int{}
	for _, m := range c.machines {
		if m.isFreed && m.report == nil { // An operator may have switched it off.
			continue
		}
		if totalCounts[m.Zone]++; m.report == nil {
			silentCounts[m.Zone]++
		}
	}
	for _, m := range c.machines {
		if silentCount := silentCounts[m.Zone]; silentCount >= 2 && 10*silentCount > 3*totalCounts[m.Zone] {
			return m.Zone
		}
	}
	return ""
}
