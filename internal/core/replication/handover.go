package replication

import (
	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// A quorum hides a slow follower but not a slow leader. Among the many machines of a scaled-out cluster, some always lose
// CPU time to their hypervisor or lead too many groups. A leader there hands over to a member that has more (journal/scaling.md).
const (
	// minHandoverGain is how much less Pressure a follower needs to get the leadership. An inventory group's handover
	// delays the checkouts of every order group, so it needs more.
	minHandoverGain, minInventoryHandoverGain = 18, 28
	// maxReturnLoss is how much more Pressure the preferred leader may have to get an idle machine's group back.
	maxReturnLoss       = 3
	pressureReportTicks = 40
	// meanHandoverTicks is the mean of a random delay, without which several groups would select the same idle machine.
	meanHandoverTicks = 160
)

// Pressure is the event that tells the Host how contended its machine's CPUs are, in percent of their time.
// It excludes this process, so that it does not follow the leadership.
type Pressure struct{ Percent int }

// pressureReport is a follower's last offer to lead.
type pressureReport struct{ percent, expiryTick int }

func (g *raftGroup) tickHandover() {
	switch h := g.host; {
	case g.node == nil:
	case g.role == raft.StateLeader:
		if g.election.rebalance.leaderTicks > stableLeaderTicks && h.pressurePercent >= minHandoverGain && h.Random.IntN(meanHandoverTicks) == 0 {
			g.handOverToLeastContended()
		}
	case g.leaderID != raft.None && h.tickCount%pressureReportTicks == 0 && g.isFitToLead():
		g.sendToMember(int(g.leaderID)-1, newPayload(message.PressureReport, g.ID, 0, uint64(h.pressurePercent)))
	}
}

func (g *raftGroup) receivePressureReport(member int, reader *codec.Reader) {
	if percent := reader.ReadUint(); reader.Err() == nil {
		g.peers[member].pressure = pressureReport{int(percent), g.host.tickCount + pressureReportTicks + leaderTimeoutTicks}
	}
}

// getHandoverGain returns by how much a member's Pressure is lower than this node's, or 0 if it has no current offer.
func (g *raftGroup) getHandoverGain(member int) int {
	p := &g.peers[member]
	if g.host.tickCount >= p.pressure.expiryTick || g.host.tickCount-p.heardTick > leaderTimeoutTicks {
		return 0
	}
	return g.host.pressurePercent - p.pressure.percent
}

func (g *raftGroup) getMinHandoverGain() int {
	if g.Kind == layout.Inventory {
		return minInventoryHandoverGain
	}
	return minHandoverGain
}

// mayReturnTo answers the preferred leader's request. Under load it must gain as much as any other member, because
// returns for small differences cause handovers in turn.
func (g *raftGroup) mayReturnTo(member int) bool {
	if g.host.IsScaledOut && g.host.pressurePercent >= minHandoverGain {
		return g.getHandoverGain(member) >= g.getMinHandoverGain()
	}
	return g.getHandoverGain(member) >= -maxReturnLoss
}

func (g *raftGroup) handOverToLeastContended() {
	best := 0
	for member := range g.peers {
		if g.getHandoverGain(member) > g.getHandoverGain(best) {
			best = member
		}
	}
	if gain := g.getHandoverGain(best); gain >= g.getMinHandoverGain() {
		g.logger.Info("transferring leadership", "to_member", best, "pressure_percent", g.host.pressurePercent, "gain_percent", gain)
		g.election.rebalance.leaderTicks = 0 // A transfer that fails stops the group for quorumCheckTicks, so it is not repeated soon.
		g.scheduleTransfer(best)
	}
}
