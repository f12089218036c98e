package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/core/replication/placement"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// planning connects a replica set to its placement.Planner.
type planning struct {
	planner *placement.Planner
	view    placement.View
	// countedIndexes has each group's deliveredIndex at the last tick.
	countedIndexes map[layout.GroupID]uint64
}

func newPlanning(sensors liveness.Sensors, self int) planning {
	return planning{planner: placement.NewPlanner(sensors, self), countedIndexes: map[layout.GroupID]uint64{}}
}

// Tick takes the time since the previous one.
func (s *replicaSet) Tick(elapsed time.Duration) {
	s.Detector.Tick(elapsed)
	committedBytes, wasSpread := 0, s.planner.IsSpread()
	for _, g := range s.groups {
		committedBytes += g.log.countBytes(min(s.countedIndexes[g.ID], g.deliveredIndex), g.deliveredIndex)
		s.countedIndexes[g.ID] = g.deliveredIndex
	}
	s.planner.Tick(elapsed, s.updateView(), committedBytes)
	switch isSpread := s.planner.IsSpread(); {
	case isSpread && !wasSpread:
		s.host.Logger.Info("spreading the replica set's leaders, because this machine is busy")
	case wasSpread && !isSpread:
		s.host.Logger.Info("returning the replica set's groups to one leader, because the load has fallen")
	}
}

func (s *replicaSet) updateView() *placement.View {
	s.view.Groups = s.view.Groups[:0]
	for member := range s.members {
		s.view.Members[member] = placement.Member{Condition: s.GetCondition(member), Rank: s.groups[0].getAnnouncedRank(s.groups[0].FindMember(s.members[member]))}
	}
	for _, g := range s.groups {
		s.view.Groups = append(s.view.Groups, placement.Group{Group: &s.host.Layout.Groups[g.ID], Leader: g.getPlannedLeader()})
	}
	return &s.view
}

// getPlannedLeader returns the set's member that leads the group, or is about to after a transfer by this node.
func (g *raftGroup) getPlannedLeader() int {
	if g.node == nil {
		return placement.NoMember
	}
	if status := g.node.BasicStatus(); status.LeadTransferee != raft.None {
		return g.getSetMember(int(status.LeadTransferee) - 1)
	} else if status.Lead != raft.None {
		return g.getSetMember(int(status.Lead) - 1)
	}
	return placement.NoMember
}

func (g *raftGroup) getPreference(member int) placement.Preference {
	return g.set.planner.GetPreference(slices.Index(g.set.groups, g), g.getSetMember(member))
}

// findAvoidedMembers returns the followers through which clients should not send their requests.
func (g *raftGroup) findAvoidedMembers() (members layout.MemberSet) {
	for member := range g.Members {
		if getRaftID(member) != g.leaderID && !g.set.planner.CanForward(g.getSetMember(member)) {
			members |= 1 << member
		}
	}
	return members
}

// GetAvoidedMembers returns the last result of findAvoidedMembers. Any goroutine may call it.
func (r *Replica) GetAvoidedMembers() layout.MemberSet {
	return layout.MemberSet(r.avoidedMembers.Load())
}
