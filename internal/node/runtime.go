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
)

// configureRuntime sets the defaults for GOMEMLIMIT and GOMAXPROCS. If each of several nodes on one machine assumed
// that it had all cores, their idle scheduler threads would cost a sixth of the CPU.
func configureRuntime(colocatedCount int) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimit)
	}
	if coreCount := runtime.GOMAXPROCS(0); os.Getenv("GOMAXPROCS") == "" && colocatedCount > oversubscription {
		runtime.GOMAXPROCS(min(coreCount, max(2, (oversubscription*coreCount+colocatedCount-1)/colocatedCount)))
	}
}
