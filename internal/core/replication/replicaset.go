package replication

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// memberMask has one bit for each member of a replicaSet.
type memberMask uint8

func (m memberMask) contains(member int) bool { return m&(1<<member) != 0 }

// replicaSet is the Host's state for the five nodes that some of its groups share.
type replicaSet struct {
	host   *Host
	groups []*raftGroup
	// members are those of the first group, which is the same on all five nodes.
	members [layout.ReplicaCount]layout.NodeID
	self    int
	links   [layout.ReplicaCount]link
	// announced has the suspects and the condition of the last probes.
	announced probe
	detector
	clock protocolClock
	own   ownCondition
}

func (h *Host) joinReplicaSet(g *raftGroup) *replicaSet {
	index := slices.IndexFunc(h.sets, func(s *replicaSet) bool {
		return !slices.ContainsFunc(s.members[:], func(node layout.NodeID) bool { return g.FindMember(node) < 0 })
	})
	if index < 0 {
		index = len(h.sets)
		h.sets = append(h.sets, &replicaSet{host: h, members: g.Members, self: g.self, clock: protocolClock{interval: TickInterval}})
	}
	s := h.sets[index]
	s.groups = append(s.groups, g)
	return s
}

func (s *replicaSet) findMember(node layout.NodeID) int { return slices.Index(s.members[:], node) }

func (s *replicaSet) tick(elapsed time.Duration) {
	s.tickLossEstimates()
	s.updateLatencyBound()
	s.clock.advance(elapsed, s.estimateRoundDuration())
	s.updateSuspects()
	s.updateCondition()
	s.updateDegradedMembers()
}

func (s *replicaSet) handlePeerDown(node layout.NodeID) {
	if member := s.findMember(node); member >= 0 {
		s.links[member].isUp = false
		for _, g := range s.groups {
			g.handleFailedMember(node)
		}
	}
}

// hasQuorumContact reports whether this node has lately heard from enough members for a quorum.
func (s *replicaSet) hasQuorumContact() bool {
	count := 0
	for member := range s.links {
		if member == s.self || s.host.tickCount-s.links[member].heardTick <= isolationTicks {
			count++
		}
	}
	return count >= quorumSize
}
