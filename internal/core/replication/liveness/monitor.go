// Package liveness decides which members of a replica set are slow or silent, and which member should lead. It also sets
// the pace of the set's timeouts. It knows nothing of Raft, and no guarantee depends on its results.
package liveness

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// TickInterval is the unit of all timeouts.
// A late tick counts once, so a node that was paused does not suspect its peers.
const TickInterval = 25 * time.Millisecond

// Sensors read the operating system's measurements. Each of them can be nil.
type Sensors struct {
	// CountSegments returns the numbers of segments that the current connection to peer has sent and lost.
	CountSegments func(peer layout.NodeID) (sentCount, lostCount uint64)
	// IsUnreachable reports whether a peer's machine fails to acknowledge packets.
	IsUnreachable func(peer layout.NodeID) bool
	// MeasureQueueDelay returns for how long a message to peer would wait in the queues of the kernel and the network.
	MeasureQueueDelay func(peer layout.NodeID) time.Duration
	// IsRelayed reports whether messages to a peer pass through another node.
	IsRelayed func(peer layout.NodeID) bool
	// ReadCPUTime returns the CPU time that the process has used.
	ReadCPUTime func() time.Duration
	// ReadRunQueueTime returns the total time that the process has waited for a core. It is nil unless the
	// node shares its cores with other nodes: a wait for unrelated processes is a reason to replace a leader.
	ReadRunQueueTime func() time.Duration
	// CoreCount is the number of cores that the process may use. Unless it is 0, ReadCPUTime is set.
	CoreCount int
	// ReadIdleTime returns the total time for which those cores had no work from any process, divided by their number.
	ReadIdleTime func() time.Duration
	// GetStealTime returns, as of the last ReadIdleTime, the same mean of the time for which they waited for the hypervisor.
	GetStealTime func() time.Duration
}

// Monitor has the measurements of one process, which the Detectors of all its replica sets share.
type Monitor struct {
	sensors     Sensors
	incarnation uint64
	tickCount   int
	tickedAt    time.Time
	// startedAt is the zero of readClock.
	startedAt  time.Time
	load       loadMeter
	sync       syncMeter
	contention ContentionMeter
}

// NewMonitor takes a value that no other process of the node has had.
func NewMonitor(sensors Sensors, incarnation uint64) *Monitor {
	return &Monitor{sensors: sensors, incarnation: incarnation}
}

// StartIteration measures the time since the previous iteration of the node's replication loop.
func (m *Monitor) StartIteration(now time.Time) {
	if m.sensors.ReadCPUTime != nil {
		m.load.observeIteration(now, m.sensors.ReadCPUTime)
	}
}

// Tick precedes that of each Detector. elapsed is the time since the previous one.
func (m *Monitor) Tick(now time.Time, elapsed time.Duration) {
	m.load.endTick(elapsed, m.load.measureRunQueueWait(m.sensors.ReadRunQueueTime))
	m.tickCount++
	m.tickedAt = now
}

// EndIteration takes the sequence numbers of the last log writes that have started and finished.
func (m *Monitor) EndIteration(now time.Time, sentSequence, syncedSequence uint64, hasTicked bool) {
	m.sync.observeIteration(now, sentSequence, syncedSequence)
	if hasTicked {
		m.sync.endTick()
	}
}

// readClock returns the microseconds since its first call.
func (m *Monitor) readClock(now time.Time) uint64 {
	if m.startedAt.IsZero() {
		m.startedAt = now
	}
	return uint64(now.Sub(m.startedAt).Microseconds())
}
