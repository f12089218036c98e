package node

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// memoryLimit covers the Go heap. The stores keep about 650 MiB more outside it.
	memoryLimit = 1100 << 20
	// oversubscription lets a busy node use more than its even share of a machine's cores.
	oversubscription = 3
	// spareProcessorCount is in addition to one processor per group, even with fewer cores. The kernel lets a thread
	// that wakes preempt a busy one, while Go would queue a heartbeat behind every busy goroutine (journal/overload.md).
	spareProcessorCount = 4
)

// configureRuntime sets the defaults for GOMEMLIMIT and GOMAXPROCS, and returns the number of cores that the node may use.
// If each of several nodes on one machine assumed that it had all cores, their idle threads would cost a sixth of the CPU.
func configureRuntime(colocatedCount, groupCount int) (coreCount int) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimit)
	}
	if coreCount = runtime.GOMAXPROCS(0); os.Getenv("GOMAXPROCS") == "" {
		coreCount = min(coreCount, (oversubscription*coreCount+colocatedCount-1)/colocatedCount)
		runtime.GOMAXPROCS(max(coreCount, groupCount+spareProcessorCount))
	}
	return coreCount
}
