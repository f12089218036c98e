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

// ContentionMeter tells whether the nodes of this machine wait for cores. Its zero value is ready for use.
type ContentionMeter struct {
	sampledAt         time.Time
	idleTime, cpuTime time.Duration
	isContended       bool
}

// IsContended reads the machine's counters, at most once per contentionWindow.
func (c *ContentionMeter) IsContended(now time.Time, sensors *Sensors) bool {
	if sensors.ReadRunQueueTime == nil || sensors.ReadIdleTime == nil {
		return false
	}
	if elapsed := now.Sub(c.sampledAt); elapsed >= contentionWindow {
		idleTime, cpuTime := sensors.ReadIdleTime(), sensors.ReadCPUTime()
		busyShare := 1 - float64(idleTime-c.idleTime)/float64(elapsed)
		ownShare := float64(cpuTime-c.cpuTime) / float64(elapsed) / float64(sensors.CoreCount)
		c.isContended = elapsed < maxAllowance && busyShare > minContendedShare && busyShare-ownShare > minForeignShare
		c.sampledAt, c.idleTime, c.cpuTime = now, idleTime, cpuTime
	}
	return c.isContended
}

// isContended tells whether a late node on this machine may be waiting for a core, or be in a long iteration.
// A sudden overload can silence a leader before it has reported any load. One that has stopped leaves its cores idle.
// It is called only while evidence against a member grows.
func (m *Monitor) isContended() bool { return m.contention.IsContended(m.tickedAt, &m.sensors) }
