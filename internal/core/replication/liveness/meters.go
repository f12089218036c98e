package liveness

import "time"

const (
	// loadGain converts an iteration of the replication loop to latency. A probe waits for four, to be read, handled, echoed
	// and written, and under a growing backlog each can take twice as long as the last.
	loadGain = 8
	// minBusyShare of a core separates a process that is late because of its work from one that lacks CPU.
	minBusyShare = 0.5
	// loadWindow is the period of a container's CPU quota, and exceeds the bursts of a normal load.
	loadWindow = 100 * time.Millisecond
	// A single pause of any length counts for one loadWindow in stopWindow.
	stopWindow = 5 * loadWindow
	// cpuSampleInterval limits the system calls of a loadMeter. Shorter delays do not matter.
	cpuSampleInterval = 2 * time.Millisecond
	// sequentialWriteCount is the number of log writes that a checkout or a round of votes waits for.
	sequentialWriteCount = 2
)

// loadMeter estimates the latency that a node's own work causes. That work would follow a leader to any successor.
// A process that is stopped, or gets less than half a core, is late without such work.
type loadMeter struct {
	allowance time.Duration
	// runnableShare is the part of the last loadWindow in which the process ran or waited for a core.
	runnableShare float64
	// cpuTime is the total at sampledAt, tickCPUTime at the last tick, and runQueueTime at runQueueReadAt.
	cpuTime, tickCPUTime, runQueueTime    time.Duration
	iteratedAt, sampledAt, runQueueReadAt time.Time
	// longestGap is the longest time between two iterations of this tick, and longestWork the most CPU time in one.
	longestGap, longestWork time.Duration
	// stoppedShare is the part of the last stopWindow in which a tick was overdue although the process was not runnable.
	stoppedShare float64
}

func (m *loadMeter) observeIteration(now time.Time, readCPUTime func() time.Duration) {
	if m.iteratedAt.IsZero() {
		m.iteratedAt = now
	}
	gap := now.Sub(m.iteratedAt)
	m.iteratedAt = now
	if now.Sub(m.sampledAt) < cpuSampleInterval {
		return
	}
	cpuTime := readCPUTime()
	m.longestGap = max(m.longestGap, gap)
	m.longestWork = max(m.longestWork, min(gap, cpuTime-m.cpuTime))
	m.cpuTime, m.sampledAt = cpuTime, now
}

// endTick takes the duration of the tick, and the time for which the process waited for a core in it.
func (m *loadMeter) endTick(elapsed, runQueueWait time.Duration) {
	runnableTime := m.cpuTime - m.tickCPUTime + runQueueWait
	if !m.sampledAt.IsZero() { // Without a sensor, all work would count as a stop.
		stoppedShare := float64(max(elapsed-TickInterval-runnableTime, 0)) / float64(elapsed)
		m.stoppedShare += (stoppedShare - m.stoppedShare) * float64(min(elapsed, loadWindow)) / float64(stopWindow)
	}
	tickShare := min(float64(runnableTime)/float64(elapsed), 1)
	m.runnableShare += (tickShare - m.runnableShare) * min(float64(elapsed)/float64(loadWindow), 1)
	iteration := min(m.longestGap, m.longestWork+runQueueWait)
	// The weight is full from three quarters of a core, because interrupts and steal time take the rest of a small machine.
	weight := min(4*(m.runnableShare-minBusyShare), 1)
	sample := time.Duration(loadGain * weight * float64(iteration))
	// The linear decay removes the short iterations of a normal load at once, and remembers long ones.
	m.allowance = min(max(max(m.allowance, sample)-elapsed/2, 0), maxAllowance)
	m.tickCPUTime, m.longestGap, m.longestWork = m.cpuTime, 0, 0
}

// measureRunQueueWait returns the wait since the last reading. A reading takes a system call per thread, so a process
// that is not busy makes only one per loadWindow.
func (m *loadMeter) measureRunQueueWait(readRunQueueTime func() time.Duration) time.Duration {
	if readRunQueueTime == nil || (m.runnableShare < minBusyShare && m.iteratedAt.Sub(m.runQueueReadAt) < loadWindow) {
		return 0
	}
	previousTime := m.runQueueTime
	m.runQueueTime, m.runQueueReadAt = readRunQueueTime(), m.iteratedAt
	return m.runQueueTime - previousTime
}

// syncMeter measures the duration of log writes, one at a time.
type syncMeter struct {
	// sequence is that of the write that started at startedAt, or 0.
	sequence  uint64
	startedAt time.Time
	// longest is the maximum of this tick, counting an unfinished write. delay is the result of the previous tick.
	longest, delay time.Duration
	// lastDurations are those of the last two finished writes.
	lastDurations [2]time.Duration
}

// observeIteration runs at the end of each iteration.
func (m *syncMeter) observeIteration(now time.Time, sentSequence, syncedSequence uint64) {
	if m.sequence != 0 {
		duration := now.Sub(m.startedAt)
		m.longest = max(m.longest, duration)
		if m.sequence <= syncedSequence {
			m.sequence, m.lastDurations = 0, [2]time.Duration{duration, m.lastDurations[0]}
		}
	}
	if m.sequence == 0 && syncedSequence < sentSequence {
		m.sequence, m.startedAt = sentSequence, now
	}
}

// endTick keeps the delay of two slow writes in a row until the next write, but not that of a single stall.
func (m *syncMeter) endTick() {
	m.delay = sequentialWriteCount * max(m.longest, min(m.lastDurations[0], m.lastDurations[1]))
	m.longest = 0
}
