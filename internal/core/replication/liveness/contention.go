package liveness

import "time"

const (
	// The cores that a node shares with others are contended while they are over minContendedShare busy, and other processes
	// use over minForeignShare of them.
	minContendedShare, minForeignShare = 0.75, 0.45
	// contentionWindow spans several of the kernel's steps of 10 ms, and ends before silence causes a suspicion.
	contentionWindow = 2 * TickInterval
	// maxContendedEvidence bounds the weight of a tick on contended cores. A suspicion then takes 0.75 s, in which a
	// starved member reports its load.
	maxContendedEvidence = 10 * time.Millisecond
)

// contentionMeter tells whether a late node on this machine may be waiting for a core, or be in a long iteration.
// A sudden overload can silence a leader before it has reported any load. One that has stopped leaves its cores idle.
type contentionMeter struct {
	sampledAt         time.Time
	idleTime, cpuTime time.Duration
	isContended       bool
}

// isContended reads the machine's counters, so it is called only while evidence against a member grows.
func (m *Monitor) isContended() bool {
	c, sensors := &m.contention, &m.sensors
	if sensors.ReadRunQueueTime == nil || sensors.ReadIdleTime == nil {
		return false
	}
	if elapsed := m.tickedAt.Sub(c.sampledAt); elapsed >= contentionWindow {
		idleTime, cpuTime := sensors.ReadIdleTime(), sensors.ReadCPUTime()
		busyShare := 1 - float64(idleTime-c.idleTime)/float64(elapsed)
		ownShare := float64(cpuTime-c.cpuTime) / float64(elapsed) / float64(sensors.CoreCount)
		c.isContended = elapsed < maxAllowance && busyShare > minContendedShare && busyShare-ownShare > minForeignShare
		c.sampledAt, c.idleTime, c.cpuTime = m.tickedAt, idleTime, cpuTime
	}
	return c.isContended
}
