package node

import (
	"os"
	"runtime"
)

const (
	// oversubscription lets a busy node use more than its even share of a machine's cores.
	oversubscription = 2
	// spareProcessorCount is in addition to one processor per group, even with fewer cores. The kernel lets a thread
	// that wakes preempt a busy one, while Go would queue a heartbeat behind every busy goroutine (journal/overload.md).
	spareProcessorCount = 4
)

// configureProcessors sets the default for GOMAXPROCS, and returns the number of cores that the node may use.
// If each of several nodes on one machine assumed that it had all cores, their idle threads would cost a sixth of the CPU.
func configureProcessors(colocatedCount, groupCount int) (coreCount int) {
	if coreCount = runtime.GOMAXPROCS(0); os.Getenv("GOMAXPROCS") == "" {
		coreCount = min(coreCount, (oversubscription*coreCount+colocatedCount-1)/colocatedCount)
		runtime.GOMAXPROCS(max(coreCount, groupCount+spareProcessorCount))
	}
	return coreCount
}
