package sim

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// checkMajorityProgress heals all faults but a lasting one on two nodes of each set, and requires an answer to every
// request. It does nothing if a set has fewer than three verified nodes, because such a set may wait by design.
func (s *Simulation) checkMajorityProgress(w *workload) {
	s.HealFaults()
	var failed []*Node
	for _, group := range s.listRunningGroups() {
		members := s.ListMembers(group.ID)
		if slices.ContainsFunc(members, func(n *Node) bool { return slices.Contains(failed, n) }) {
			continue
		}
		verified := slices.DeleteFunc(slices.Clone(members), (*Node).IsRecovering)
		if len(verified) < QuorumSize {
			return
		}
		survivors := verified[len(verified)-QuorumSize:]
		failed = append(failed, slices.DeleteFunc(members, func(n *Node) bool { return slices.Contains(survivors, n) })...)
	}
	s.Counters["runs with a lasting minority failure"]++
	s.History.Gateways = s.ListOtherNodes(failed)
	w.startRound()
	s.RunFor(s.DrawDuration(s.GetCommitTime()))
	for _, n := range failed {
		n.failIndefinitely()
	}
	w.startRound()
	s.RunFor(2 * s.GetCommitTime())
	s.RunUntil("answers from the majority", s.History.IsAnswered)
}

func (n *Node) IsRecovering() bool {
	return slices.ContainsFunc(n.listOwnGroups(), func(group *layout.Group) bool {
		return n.GetStatus(group.ID).State == "recovering" || n.hasResizes && n.Disk.IsDamaged[group.ID]
	})
}

func (n *Node) failIndefinitely() {
	switch self := []*Node{n}; n.Random.IntN(8) {
	case 0:
		n.StopProcess(n.DrawChance(50))
	case 1:
		n.BlockActors(Forever)
	case 2:
		n.SplitNetwork(self, n.Nodes, Forever)
	case 3:
		n.CutLinks(self, n.Nodes, Forever)
	case 4:
		n.CutLinks(n.Nodes, self, Forever)
	case 5:
		n.BlockActors(Forever, message.LogPort)
	case 6:
		n.FillDisk(Forever)
	default: // A state store that blocks stops the replica, while the node's heartbeats continue.
		for _, group := range n.Hosted {
			n.BlockActors(Forever, message.GetGroupPort(group.ID))
		}
	}
}
