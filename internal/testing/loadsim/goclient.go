package loadsim

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// This file models the Go client and the node's utilizationMeter, and has their constants.
const (
	unloadedLatency, maxWriteInterval = 10 * time.Millisecond, 15 * time.Millisecond
	writesPerLatency, fullWriteCount  = 5, 48
	latencySmoothing                  = 16
	busyPercent, idlePercent          = 25, 10
	utilizationWindow                 = 250 * time.Millisecond
)

// clientConnection combines the requests of one generator to one node.
type clientConnection struct{ smoothedLatency, nextWriteAt time.Duration }

func (c *clientConnection) observeLatency(latency time.Duration) {
	c.smoothedLatency += (latency - c.smoothedLatency) / latencySmoothing
}

// startWrite reports whether requestCount waiting requests are written now.
func (c *clientConnection) startWrite(now time.Duration, requestCount int) bool {
	if now < c.nextWriteAt && requestCount < fullWriteCount {
		return false
	}
	c.nextWriteAt = now + min((c.smoothedLatency-unloadedLatency)/writesPerLatency, maxWriteInterval).Truncate(time.Millisecond)
	return true
}

// selectByLoad returns the leader or, while that is busy, this generator's follower in the group.
func (g *generator) selectByLoad(group *layout.Group, leader layout.NodeID) layout.NodeID {
	if !g.cluster.machines[leader].isBusy {
		return leader
	}
	const followerCount = layout.ReplicaCount - 1
	for i := range followerCount {
		distance := 1 + (g.index+int(group.ID)+i)%followerCount
		if follower := group.Members[(group.FindMember(leader)+distance)%layout.ReplicaCount]; !g.isAvoided(follower) {
			return follower
		}
	}
	return leader
}

// sampleUtilization runs once per utilizationWindow.
func (m *machine) sampleUtilization() {
	percent := 100 * (m.getProcessCPUTime() - m.sampledCPUTime) / utilizationWindow / time.Duration(m.cluster.CoreCount)
	m.isBusy = percent >= busyPercent || m.isBusy && percent >= idlePercent
	m.sampledCPUTime = m.getProcessCPUTime()
}

func (m *machine) getProcessCPUTime() time.Duration { return m.usage.CPU - m.usage.TunnelCPU }
