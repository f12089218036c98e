package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// RunWithLoad is Run on busy machines, whose replica sets spread their leaders and move them during the faults.
func RunWithLoad(seed uint64) Result {
	random := rand.New(rand.NewPCG(seed, 0))
	config := DrawConfig(random)
	config.hasLoad, config.roundCount = true, config.roundCount+10
	config.GroupCounts[layout.Order] += config.orderSetCount
	return NewSimulation(random, config, GetTraceWriter()).runRandomFaults()
}

// machineLoad has the readings of a machine that is busy while it leads, and whose speed and steal time keep changing.
// It delays nothing.
type machineLoad struct {
	node                *Node
	readAt, changeAt    time.Duration
	idleTime, stealTime time.Duration
	// slowdown multiplies the machine's work, and stealRatio is its steal time per unit of that.
	slowdown, stealRatio float64
}

func newMachineLoad(n *Node) *machineLoad { return &machineLoad{node: n, readAt: n.Now} }

func (l *machineLoad) getSensors() liveness.Sensors {
	return liveness.Sensors{
		CoreCount: 1, ReadCPUTime: func() time.Duration { return l.node.Now / 4 },
		ReadIdleTime: l.readIdleTime, GetStealTime: func() time.Duration { return l.stealTime },
	}
}

func (l *machineLoad) readIdleTime() time.Duration {
	n := l.node
	if n.Now >= l.changeAt {
		l.changeAt = n.Now + n.DrawDuration(4*time.Second)
		l.slowdown, l.stealRatio = DrawElement(n.Random, 0.5, 1, 1, 2), DrawElement(n.Random, 0, 0, 0, 1.5)
	}
	elapsed := float64(n.Now - l.readAt)
	busyTime := min((0.25+0.4*float64(l.countLedGroups()))*l.slowdown*(1+l.stealRatio), 1) * elapsed
	l.idleTime += time.Duration(elapsed - busyTime)
	l.stealTime += time.Duration(busyTime * l.stealRatio / (1 + l.stealRatio))
	l.readAt = n.Now
	return l.idleTime
}

// countLedGroups also counts the readings at which the set's groups are spread.
func (l *machineLoad) countLedGroups() (count int) {
	n := l.node
	var leaders []string
	for _, replica := range n.Process.replicas {
		if replica == nil {
			continue
		}
		status := replica.GetStatus(n.readClock())
		if status.State == "leader" {
			count++
		}
		if status.Leader != "" && !slices.Contains(leaders, status.Leader) {
			leaders = append(leaders, status.Leader)
		}
	}
	if count > 0 && len(leaders) > 2 {
		n.Counters["readings with three leaders in a set"]++
	}
	return count
}
