package replication

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/core/replication/placement"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// replicaSet is the Host's state for the five nodes that some of its groups share. It implements liveness.ReplicaSet.
type replicaSet struct {
	*liveness.Detector
	planning
	host *Host
	// groups omits the metadata group.
	groups []*raftGroup
	// members are those of the first group, which is the same on all five nodes.
	members        [layout.ReplicaCount]layout.NodeID
	self           int
	deferral       deferral
	catchUpWindows [layout.ReplicaCount]catchUpWindow
}

func (h *Host) joinReplicaSet(g *raftGroup) *replicaSet {
	index := slices.IndexFunc(h.sets, func(s *replicaSet) bool {
		return !slices.ContainsFunc(s.members[:], func(node layout.NodeID) bool { return g.FindMember(node) < 0 })
	})
	if index < 0 {
		s := &replicaSet{host: h, members: g.Members, self: g.self, planning: newPlanning(h.Sensors, g.self)}
		s.Detector = liveness.NewDetector(h.monitor, s, g.Group, g.self)
		index, h.sets = len(h.sets), append(h.sets, s)
	}
	s := h.sets[index]
	if !g.isMetadata() {
		s.groups = append(s.groups, g)
	}
	return s
}

func (s *replicaSet) findMember(node layout.NodeID) int { return slices.Index(s.members[:], node) }

// getSetMember converts an index in the group's Members to one in its set's members.
func (g *raftGroup) getSetMember(member int) int { return g.set.findMember(g.Members[member]) }

func (s *replicaSet) GetHealth() liveness.Health {
	health := liveness.Health{IsOutOfService: s.host.isDraining}
	for _, g := range s.groups {
		health.IsLeading = health.IsLeading || g.isLeader()
		health.IsOutOfService = health.IsOutOfService || g.state != recovery.Verified || g.getApplyStall() > 0
		health.IsRepairFailing = health.IsRepairFailing || g.isRepairFailing()
		health.IsLagging = health.IsLagging || g.applyProgress.isLagging
	}
	return health
}

func (s *replicaSet) GetApplyStall() (stall time.Duration) {
	for _, g := range s.groups {
		stall = max(stall, g.getApplyStall())
	}
	return stall
}

func (s *replicaSet) SendProbe(member int, probe liveness.Probe) {
	payload := s.planner.AppendReport(probe.Append(newPayload(message.Probe, s.groups[0].ID, 0)))
	s.host.Outbox.Send(message.Address{Node: s.members[member], Port: message.ReplicationPort}, payload)
}

func (s *replicaSet) receiveProbe(now time.Time, from layout.NodeID, reader *codec.Reader) {
	if probe, report := liveness.ReadProbe(reader), placement.ReadReport(reader); reader.Err() == nil {
		s.planner.ReceiveReport(s.findMember(from), report)
		s.ReceiveProbe(now, s.findMember(from), probe)
	}
}

func (s *replicaSet) HandleProcessEnd(member int) {
	for _, g := range s.host.groups {
		if g.set == s {
			g.handleFailedMember(s.members[member])
		}
	}
}

func (s *replicaSet) HandleDegradation(member int) {
	s.host.Logger.Warn("a quorum finds a node slow or silent", "peer", s.host.FormatNodes(s.members[member:member+1]))
	s.HandleProcessEnd(member)
}
