package node

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// residentLimit covers the Go heap and the stores' memory outside it, which grows to about 1,400 MiB.
	residentLimit = 1900 << 20
	// minHeapLimit has room for the retained log.
	minHeapLimit        = 400 << 20
	memoryCheckInterval = time.Second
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

// limitMemory gives the Go heap what the stores leave of residentLimit, until ctx ends, unless GOMEMLIMIT is set.
func limitMemory(ctx context.Context) error {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	for ticks := time.Tick(memoryCheckInterval); os.Getenv("GOMEMLIMIT") == "" && ctx.Err() == nil; {
		statm, err := os.ReadFile("/proc/self/statm")
		var virtualPages, residentPages int64
		if err == nil {
			_, err = fmt.Sscan(string(statm), &virtualPages, &residentPages)
		}
		if err != nil {
			return err
		}
		metrics.Read(samples)
		otherBytes := residentPages*int64(os.Getpagesize()) - int64(samples[0].Value.Uint64()-samples[1].Value.Uint64())
		debug.SetMemoryLimit(max(residentLimit-max(otherBytes, 0), minHeapLimit))
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
	return nil
}
