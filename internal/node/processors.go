package node

import (
	"runtime"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
)

const (
	// oversubscription lets a busy node use more than its even share of a machine's cores, as one that leads all its groups must.
	oversubscription = 5
	// minSpareProcessorCount is for the goroutines outside the Loops.
	minSpareProcessorCount = 2
)

// createLoops sets the node's core count and router, and GOMAXPROCS. If each of several nodes on one machine assumed
// that it had all cores, their idle threads would cost a sixth of the CPU.
func (n *node) createLoops() (err error) {
	machineCoreCount, colocatedCount := runtime.GOMAXPROCS(0), n.config.CountColocated(n.self)
	n.coreCount = min(machineCoreCount, (oversubscription*machineCoreCount+colocatedCount-1)/colocatedCount)
	n.router, err = newRouter(n.self.ID, n.layout.ListReplicas(n.self.ID), n.coreCount)
	if err != nil {
		return err
	}
	n.router.scheduler.HasContendedCores = n.newContentionSensor()
	// A Loop's thread keeps its processor while it waits, and the garbage collector takes a quarter of all processors.
	threadCount := min(n.router.scheduler.CountLoops(), n.coreCount)
	runtime.GOMAXPROCS((threadCount + max(n.coreCount/3, minSpareProcessorCount)) * 4 / 3)
	return nil
}

// newContentionSensor returns the value of eventloop.Scheduler.HasContendedCores.
func (n *node) newContentionSensor() func(now time.Time) bool {
	sensors := liveness.Sensors{ReadCPUTime: readCPUTime, ReadRunQueueTime: n.selectRunQueueClock(), CoreCount: availableCoreCount}
	if sensors.ReadRunQueueTime == nil {
		return nil
	}
	sensors.ReadIdleTime, _ = openIdleClock()
	var meter liveness.ContentionMeter
	return func(now time.Time) bool { return meter.IsContended(now, &sensors) }
}
