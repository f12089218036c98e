package metadata

import (
	"fmt"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

const setZones = "aabbc"

var startTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// fixture is a healthy cluster in which every machine reports.
type fixture struct {
	topology *layout.Topology
	reports  Reports
}

// newFixture gives set i the nodes from 5i, and then adds the same number of spares. Only the last set has the role payment.
func newFixture(setCount int) *fixture {
	var groups []layout.Group
	var machines []layout.Machine
	for id := range 2 * setCount * layout.ReplicaCount {
		set, member := id/layout.ReplicaCount, id%layout.ReplicaCount
		kind := layout.Order
		if set%setCount == setCount-1 {
			kind = layout.Payment
		}
		machines = append(machines, layout.Machine{Name: fmt.Sprint("n", id), Role: kind.String(), Zone: setZones[member : member+1], PeerAddress: fmt.Sprintf("host-%d:1", id)})
		if set < setCount {
			if member == 0 {
				group := layout.Group{ID: layout.GroupID(set), Kind: kind, EndSlot: layout.SlotCount}
				if kind == layout.Order {
					group.FirstSlot, group.EndSlot = layout.Slot(set*layout.SlotCount/(setCount-1)), layout.Slot((set+1)*layout.SlotCount/(setCount-1))
				}
				groups = append(groups, group)
			}
			groups[set].Members[member] = layout.NodeID(id)
		}
	}
	f := &fixture{layout.NewTopology(layout.New(groups, 1), machines), Reports{}}
	f.topology.Epoch = 1
	for node := range layout.NodeID(len(machines)) {
		f.reports[node] = Report{Node: node, Versions: version.Range{Min: 1, Max: 1}, Health: Health{IsVerified: true, HasLeaders: true}}
	}
	return f
}

func (f *fixture) editReports(edit func(*Report), nodes ...layout.NodeID) {
	for _, node := range nodes {
		if report, exists := f.reports[node]; exists {
			edit(&report)
			f.reports[node] = report
		}
	}
}

func listSetMembers(member layout.NodeID) []layout.NodeID {
	first := member - member%layout.ReplicaCount
	return []layout.NodeID{first, first + 1, first + 2, first + 3, first + 4}
}

// killMembers makes them silent for a day.
func (f *fixture) killMembers(members ...layout.NodeID) {
	for _, member := range members {
		delete(f.reports, member)
		f.editReports(func(r *Report) { r.SilentTicks[member%layout.ReplicaCount] = 86400 }, listSetMembers(member)...)
	}
}

func (f *fixture) stopMachines(nodes ...layout.NodeID) {
	for _, node := range nodes {
		delete(f.reports, node)
	}
}

// startBoundMachine lets the latest machine of member report, and its set hear it.
func (f *fixture) startBoundMachine(member layout.NodeID, isVerified bool) {
	number := f.topology.ListGenerations()[member].GetBindingNumber()
	f.reports[member] = Report{Node: member, BindingNumber: number, Versions: version.Range{Min: 1, Max: 1}, Health: Health{IsVerified: isVerified, HasLeaders: true}}
	f.editReports(func(r *Report) { r.SilentTicks[member%layout.ReplicaCount] = 0 }, listSetMembers(member)...)
}

func (f *fixture) newObservation() observation {
	return observation{reports: f.reports, stableTicks: 86400, now: startTime}
}

func (f *fixture) findMachine(member layout.NodeID) layout.MachineID {
	return f.topology.ListGenerations()[member].GetMachine(member)
}
