package sim

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// checkMajorityProgress heals all faults but a lasting one on two nodes of each set, and requires an answer to every
// request. It does nothing if a set has fewer than three verified nodes, because such a set may wait by design.
func (s *simulation) checkMajorityProgress(w *workload) {
	s.healFaults()
	var failed []*node
	for _, group := range s.layout.Groups {
		members := s.listMembers(group.ID)
		if slices.ContainsFunc(members, func(n *node) bool { return slices.Contains(failed, n) }) {
			continue
		}
		verified := slices.DeleteFunc(slices.Clone(members), (*node).isRecovering)
		if len(verified) < quorumSize {
			return
		}
		survivors := verified[len(verified)-quorumSize:]
		failed = append(failed, slices.DeleteFunc(members, func(n *node) bool { return slices.Contains(survivors, n) })...)
	}
	s.counters["runs with a lasting minority failure"]++
	s.history.gateways = s.listOtherNodes(failed)
	w.startRound()
	s.runFor(s.drawDuration(s.getCommitTime()))
	for _, n := range failed {
		n.failIndefinitely()
	}
	w.startRound()
	s.runFor(2 * s.getCommitTime())
	s.runUntil("answers from the majority", s.history.isAnswered)
}

func (n *node) isRecovering() bool {
	return slices.ContainsFunc(n.hosted, func(group *layout.Group) bool { return n.getStatus(group.ID).State == "recovering" })
}

func (n *node) failIndefinitely() {
	switch self := []*node{n}; n.random.IntN(8) {
	case 0:
		n.stopProcess(n.drawChance(50))
	case 1:
		n.blockActors(forever)
	case 2:
		n.splitNetwork(self, n.nodes, forever)
	case 3:
		n.cutLinks(self, n.nodes, forever)
	case 4:
		n.cutLinks(n.nodes, self, forever)
	case 5:
		n.blockActors(forever, message.LogPort)
	case 6:
		n.fillDisk(forever)
	default: // A state store that blocks stops the replica, while the node's heartbeats continue.
		for _, group := range n.hosted {
			n.blockActors(forever, message.GetGroupPort(group.ID))
		}
	}
}
