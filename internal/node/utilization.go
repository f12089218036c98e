package node

import (
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// The kernel's networking takes about as much CPU time again, so queues grow from busyPercent on.
	// idlePercent is less than what remains of that without client connections (journal/experiments/performance/busy-leaders.md).
	busyPercent, idlePercent = 25, 10
	minUtilizationWindow     = 250 * time.Millisecond
)

// utilizationMeter tells whether the process uses much of its cores.
type utilizationMeter struct {
	mutex     sync.Mutex
	sampledAt time.Time
	cpuTime   time.Duration
	isBusy    bool
}

// observe takes the process's CPU time per core.
func (m *utilizationMeter) observe(now time.Time, cpuTime time.Duration) (isBusy bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := now.Sub(m.sampledAt); elapsed >= minUtilizationWindow {
		percent := 100 * (cpuTime - m.cpuTime) / elapsed
		m.isBusy = percent >= busyPercent || m.isBusy && percent >= idlePercent
		m.sampledAt, m.cpuTime = now, cpuTime
	}
	return m.isBusy
}

// IsBusy implements api.Backend. Nodes that share a machine gain nothing from each other's help.
func (n *node) IsBusy() bool {
	now := time.Now()
	return n.config.CountColocated(n.self) == 1 && n.utilization.observe(now, readCPUTime()/time.Duration(n.coreCount)) && n.engine.HasIdleFollowers(now)
}

// GetAvoidedMembers implements api.Backend.
func (n *node) GetAvoidedMembers(group layout.GroupID) layout.MemberSet {
	for _, replica := range n.engine.Replicas {
		if replica.Group.ID == group {
			return replica.GetAvoidedMembers()
		}
	}
	return 0
}
