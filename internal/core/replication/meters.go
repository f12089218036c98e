package replication

import "time"

const (
	// loadGain converts an iteration of the Host's loop to latency. A probe waits for four, to be read, handled, echoed
	// and written, and under a growing backlog each can take twice as long as the last.
	loadGain = 8
	// cpuSampleInterval limits the system calls of a loadMeter. Shorter delays do not matter.
	cpuSampleInterval = 2 * time.Millisecond
	// sequentialWriteCount is the number of log writes that a checkout or a round of votes waits for.
	sequentialWriteCount = 2
)

// loadMeter estimates the latency that a node's own work causes. That work would follow a leader to any successor.
// A process that is stopped, or gets less than half a core, is late without such work.
type loadMeter struct {
	allowance time.Duration
	// cpuTime is the total at sampledAt, tickCPUTime at the last tick, and runQueueTime at its last reading.
	cpuTime, tickCPUTime, runQueueTime time.Duration
	flushedAt, sampledAt               time.Time
	// longestGap is the longest time between two Flushes of this tick, and longestWork the most CPU time in one.
	longestGap, longestWork time.Duration
}

func (m *loadMeter) observeFlush(now time.Time, readCPUTime func() time.Duration) {
	if m.flushedAt.IsZero() {
		m.flushedAt = now
	}
	gap := now.Sub(m.flushedAt)
	m.flushedAt = now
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
	runnableShare := min(float64(m.cpuTime-m.tickCPUTime+runQueueWait)/float64(elapsed), 1)
	iteration := min(m.longestGap, m.longestWork+runQueueWait)
	sample := time.Duration(loadGain * (2*runnableShare - 1) * float64(iteration))
	// The linear decay removes the short iterations of a normal load at once, and remembers long ones.
	m.allowance = min(max(max(m.allowance, sample)-elapsed/2, 0), maxAllowance)
	m.tickCPUTime, m.longestGap, m.longestWork = m.cpuTime, 0, 0
}

// measureRunQueueWait returns 0 for a punctual tick, because a reading takes a system call per thread.
func (h *Host) measureRunQueueWait(tickDelay time.Duration) time.Duration {
	isLate := tickDelay >= cpuSampleInterval
	if h.ReadRunQueueTime == nil || (!isLate && h.tickCount%kernelSampleTicks != 0) {
		return 0
	}
	previous := h.loadMeter.runQueueTime
	h.loadMeter.runQueueTime = h.ReadRunQueueTime()
	if !isLate {
		return 0
	}
	return max(h.loadMeter.runQueueTime-previous, 0)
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

// observeFlush runs at the end of each Flush of the Host.
func (m *syncMeter) observeFlush(now time.Time, sentSequence, syncedSequence uint64) {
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
