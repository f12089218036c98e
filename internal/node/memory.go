package node

import (
	"os"
	"runtime/debug"
)

const (
	// garbagePercent trades memory for fewer collections while the heap is small; memoryLimit takes over when it is large.
	garbagePercent = 300
	memoryLimit    = 1400 << 20
)

// configureGarbageCollector sets the defaults for GOGC and GOMEMLIMIT.
func configureGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimit)
	}
}
