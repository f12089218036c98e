package placement

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
)

const (
	sampleInterval = 100 * time.Millisecond
	// utilizationTime is the time constant of the mean. The kernel reports idle time in steps of 10 ms.
	utilizationTime = 200 * time.Millisecond
	// A process below activeShare of its cores is not the limit of its set, even with the kernel's work for its packets.
	// While no member exceeds it, none pays for reading the machine's counters.
	activeShare    = 0.15
	activeDuration = 5 * time.Second
	// minWorkShare keeps a few ticks of steal time on an idle machine from making it slow.
	minWorkShare = 0.05
)

// meter measures the busy share of a node's cores. That includes the kernel, other processes and steal time, or else
// is the process's share of its CPU quota.
type meter struct {
	sensors           liveness.Sensors
	now, sampledAt    time.Duration
	cpuTime, idleTime time.Duration
	// sampleCount counts the consecutive readings of idleTime.
	sampleCount int
	activeUntil time.Duration
	isActive    bool
	share       float64
	stealTime   time.Duration
	// stealShare and workShare are means over measuredTime, which is at most settlingTime.
	stealShare, workShare float64
	measuredTime          time.Duration
}

func (m *meter) tick(tickDuration time.Duration, isSetActive bool) {
	m.now += tickDuration
	now, elapsed := m.now, m.now-m.sampledAt
	if m.sensors.CoreCount == 0 || elapsed < sampleInterval {
		return
	}
	cpuTime := m.sensors.ReadCPUTime()
	share := float64(cpuTime-m.cpuTime) / float64(elapsed) / float64(m.sensors.CoreCount)
	if share >= activeShare && m.sampledAt > 0 {
		m.activeUntil = now + activeDuration
	}
	m.sampledAt, m.cpuTime, m.isActive = now, cpuTime, now < m.activeUntil
	if !m.isActive && !isSetActive {
		m.sampleCount, m.measuredTime = 0, 0
		return
	}
	if m.sensors.ReadIdleTime != nil {
		idleTime := m.sensors.ReadIdleTime()
		share, m.idleTime = max(share, 1-float64(idleTime-m.idleTime)/float64(elapsed)), idleTime
	}
	if m.sensors.GetStealTime != nil {
		m.addStealSample(min(share, 1), elapsed)
	}
	if m.sampleCount++; m.sampleCount <= 2 {
		m.share = min(share, 1)
	} else {
		m.share = smooth(m.share, min(share, 1), elapsed, utilizationTime)
	}
}

func (m *meter) addStealSample(busyShare float64, elapsed time.Duration) {
	stealTime := m.sensors.GetStealTime()
	if stealShare := min(float64(stealTime-m.stealTime)/float64(elapsed), busyShare); m.sampleCount > 0 {
		m.measuredTime = min(m.measuredTime+elapsed, settlingTime)
		m.stealShare = smooth(m.stealShare, stealShare, elapsed, m.measuredTime)
		m.workShare = smooth(m.workShare, busyShare-stealShare, elapsed, m.measuredTime)
	}
	m.stealTime = stealTime
}

// getStealPercent returns by how much steal time lengthens the machine's work, or 0 while that is not measured.
func (m *meter) getStealPercent() int {
	if m.measuredTime < minComparisonTime {
		return 0
	}
	return min(max(int(100*m.stealShare/max(m.workShare, minWorkShare)), 1), maxSlowness)
}

// getPercent returns 0 until two readings span an interval.
func (m *meter) getPercent() int {
	if m.sampleCount < 2 {
		return 0
	}
	return max(int(100*m.share), 1)
}

// smooth returns the exponential mean after a sample that covers elapsed.
func smooth(mean, sample float64, elapsed, timeConstant time.Duration) float64 {
	return mean + (sample-mean)*min(float64(elapsed)/float64(timeConstant), 1)
}
