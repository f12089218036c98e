package node

import "time"

const (
	contentionWindow = 100 * time.Millisecond
	// maxQuietEntryRate is the index entries per second of about a thousand checkouts.
	maxQuietEntryRate = 2000
	// minHandshakeIdlePercent is the idle time above which the API never paces TLS handshakes.
	minHandshakeIdlePercent = 10
)

// contentionMeter tells whether optional work would take CPU time from checkouts.
type contentionMeter struct {
	// The clocks are per core. readIdleTime may be nil.
	readIdleTime, readCPUTime func() time.Duration
	countEntries              func() int64
	minIdlePercent            int
	// minQuietIdlePercent, unless it is 0, is the idle time without which few entries prove nothing: work that saturates
	// the cores stalls the checkouts, which then add no entries.
	minQuietIdlePercent int

	sampledAt         time.Time
	idleTime, cpuTime time.Duration
	entryCount        int64
	isClear           bool
}

func (n *node) newContentionMeter(minIdlePercent int) *contentionMeter {
	readIdleTime, _ := openIdleClock()
	return &contentionMeter{
		minIdlePercent: minIdlePercent, readIdleTime: readIdleTime,
		readCPUTime:  func() time.Duration { return readCPUTime() / time.Duration(availableCoreCount) },
		countEntries: func() int64 { return n.sumStores(func(s *hostedStore) int64 { return s.CountUnsavedEntries() }) },
	}
}

func (n *node) sumStores(getValue func(*hostedStore) int64) (sum int64) {
	for _, s := range n.stores {
		sum += getValue(s)
	}
	return sum
}

// isContended is true until two samples show otherwise.
func (m *contentionMeter) isContended(now time.Time) bool {
	elapsed := now.Sub(m.sampledAt)
	if elapsed < contentionWindow {
		return !m.isClear
	}
	previous := *m
	m.sampledAt, m.cpuTime, m.entryCount = now, m.readCPUTime(), m.countEntries()
	minIdleTime := elapsed * time.Duration(m.minIdlePercent) / 100
	hasSpareCores := m.cpuTime-previous.cpuTime < elapsed-minIdleTime
	addedCount := m.entryCount - previous.entryCount // A checkpoint makes it negative.
	isQuiet := addedCount >= 0 && float64(addedCount) < maxQuietEntryRate*elapsed.Seconds()
	if m.readIdleTime != nil {
		m.idleTime = m.readIdleTime()
		idleTime := m.idleTime - previous.idleTime
		hasSpareCores = hasSpareCores && idleTime > minIdleTime
		isQuiet = isQuiet && (m.minQuietIdlePercent == 0 || idleTime > elapsed*time.Duration(m.minQuietIdlePercent)/100)
	}
	m.isClear = !previous.sampledAt.IsZero() && (hasSpareCores || isQuiet)
	return !m.isClear
}
