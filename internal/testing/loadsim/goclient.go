package loadsim

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/retrybudget"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// This file models the Go client and the node's utilizationMeter, and has their constants.
const (
	unloadedLatency, maxWriteInterval = 10 * time.Millisecond, 15 * time.Millisecond
	writesPerLatency, fullWriteCount  = 5, 128
	latencySmoothing                  = 16
	busyPercent, idlePercent          = 25, 10
	utilizationWindow                 = 250 * time.Millisecond
	stallThreshold, electionTimeout   = 100 * time.Millisecond, 240 * time.Millisecond
	maxFailoverCount                  = 2
	retryTimeout                      = 30 * time.Second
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
	if !g.cluster.machines[leader].prefersForwarding {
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

// moveStalledAttempts ends the attempts that another node is likely to answer sooner.
func (g *generator) moveStalledAttempts() {
	for _, a := range g.attempts {
		age := g.now - a.sentAt
		if age < stallThreshold {
			return
		}
		if a.isFinished {
			continue
		}
		if g.routedAt < g.now {
			g.refreshRouting()
		}
		if m := g.cluster.machines[a.node]; (m.isOff || m.isCutFromClients) && (!a.wasLeader || age >= electionTimeout) {
			g.avoidedUntil[a.node] = g.now + routingLifetime
		}
		if a.operation.attemptCount <= maxFailoverCount && g.shouldLeaveNode(a) {
			a.isFinished = true
			g.writeFrame(a.node, frame{attempt: a, isCancellation: true})
			g.sendAttempt(a.operation)
		}
	}
}

func (g *generator) shouldLeaveNode(a *attempt) bool {
	return g.isAvoided(a.node) || a.wasLeader && a.node != g.leaders[a.Calls[0].Group].Node
}

func (g *generator) addToBudget(o *operation, isShed bool) {
	g.budgets[o.calls[0].Group].Add(g.now, o, retrybudget.Failure{AttemptCount: o.attemptCount, IsShed: isShed, Jitter: g.random.Float64()})
}

func (g *generator) retryCalls() {
	activeCount := 0
	for group := range g.budgets {
		if g.budgets[group].HasCalls() {
			activeCount++
		}
	}
	for group := range g.budgets {
		retried, ended := g.budgets[group].TakeCalls(g.now, activeCount, false)
		for _, o := range retried {
			g.sendAttempt(o)
		}
		for _, o := range ended {
			g.finishOperation(o, failed)
		}
	}
}

// GetDeadline implements retrybudget.Call.
func (o *operation) GetDeadline() time.Duration { return o.scheduledAt + retryTimeout }

// IsCancelled implements retrybudget.Call.
func (o *operation) IsCancelled() bool { return false }

// sampleUtilization runs once per utilizationWindow.
func (m *machine) sampleUtilization() {
	percent := 100 * (m.getProcessCPUTime() - m.sampledCPUTime) / utilizationWindow / time.Duration(m.cluster.CoreCount)
	m.isBusy = percent >= busyPercent || m.isBusy && percent >= idlePercent
	m.prefersForwarding = m.isBusy && (m.process == nil || m.process.engine.HasIdleFollowers(m.convertTime(m.now)))
	m.sampledCPUTime = m.getProcessCPUTime()
}

func (m *machine) getProcessCPUTime() time.Duration { return m.usage.CPU - m.usage.TunnelCPU }
