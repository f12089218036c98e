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
	"heathmoor.example/checkoutdb/internal/model/version"
)

// replicaSet is the Host's state for the five nodes that some of its groups share. It implements liveness.ReplicaSet.
type replicaSet struct {
	*liveness.Detector
	planning
	host *Host
	// groups omits the metadata group.
	groups []*raftGroup
	// firstGroup is the set's first one in the layout, and has members. All five nodes agree on it, whichever groups they run.
	firstGroup     layout.GroupID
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
		first := h.Layout.FindFirstOfSet(g.Group)
		self := first.FindMember(h.Outbox.Self.Node)
		s := &replicaSet{host: h, firstGroup: first.ID, members: first.Members, self: self, planning: newPlanning(h.Sensors, self)}
		s.Detector = liveness.NewDetector(h.monitor, s, first, self)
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
		if g.replica.IsStandby() {
			continue
		}
		health.IsLeading = health.IsLeading || g.isLeader()
		health.IsOutOfService = health.IsOutOfService || g.state != recovery.Verified || g.getApplyStall() > 0
		health.IsRepairFailing = health.IsRepairFailing || g.isRepairFailing()
		health.IsLagging = health.IsLagging || g.applyProgress.isLagging
	}
	return health
}

func (s *replicaSet) GetApplyStall() (stall time.Duration) {
	for _, g := range s.groups {
		if !g.replica.IsStandby() {
			stall = max(stall, g.getApplyStall())
		}
	}
	return stall
}

func (s *replicaSet) SendProbe(member int, probe liveness.Probe) {
	payload := s.planner.AppendReport(probe.Append(newPayload(message.Probe, s.firstGroup, 0)))
	if probe.ExternalDelay > 0 && s.host.Outbox.VersionGate.Allows(version.Second) {
		payload = codec.AppendUint(payload, uint64(probe.ExternalDelay))
	}
	s.host.Outbox.Send(message.Address{Node: s.members[member], Port: message.ReplicationPort}, payload)
}

func (h *Host) receiveProbe(now time.Time, from layout.NodeID, firstGroup layout.GroupID, reader *codec.Reader) {
	for _, s := range h.sets {
		if member := s.findMember(from); s.firstGroup == firstGroup && member >= 0 && member != s.self {
			probe, report := liveness.ReadProbe(reader), placement.ReadReport(reader)
			if reader.HasMore() {
				probe.ExternalDelay = time.Duration(reader.ReadUint())
			}
			if reader.Err() == nil {
				s.planner.ReceiveReport(member, report)
				s.ReceiveProbe(now, member, probe)
			}
		}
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
