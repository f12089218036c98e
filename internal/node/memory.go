package node

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// maxResidentLimit covers the Go heap and the stores' memory outside it, which grows to about 1,400 MiB.
	maxResidentLimit = 1900 << 20
	// containerPercent leaves room for the kernel's memory, and gives a container of 2 GiB the whole maxResidentLimit.
	containerPercent = 93
	// minHeapLimit has room for the retained log. It shrinks in proportion to a lower resident limit.
	minHeapLimit = 400 << 20
	// minGrowthPercent is the least room above the live heap. Backlogs can exceed any fixed limit, and the collector
	// would then run continuously and take the CPU time that drains them.
	minGrowthPercent    = 33
	memoryCheckInterval = time.Second
	// A small heap grows to minHeapGoal between collections, by at most maxGCPercent. A step in load would otherwise keep
	// the collector running, and a heap with a full retained log is larger anyway.
	minHeapGoal, maxGCPercent = 192 << 20, 400
)

// getResidentLimit returns the process's budget in bytes. getContainerLimit fails outside a cgroup with a memory limit.
func getResidentLimit(getContainerLimit memlimit.Provider) int64 {
	containerBytes, err := getContainerLimit()
	if err != nil {
		return maxResidentLimit
	}
	return int64(min(containerBytes/100*containerPercent, maxResidentLimit))
}

// getMemoryPercent returns the share of their default budgets that the stores get, from 1 to 100.
func getMemoryPercent(getContainerLimit memlimit.Provider) int {
	return int(max(100*getResidentLimit(getContainerLimit)/maxResidentLimit, 1))
}

// limitMemory gives the Go heap what the stores leave of the resident limit, until ctx ends, unless GOMEMLIMIT is set.
func limitMemory(ctx context.Context) error {
	if os.Getenv("GOMEMLIMIT") != "" {
		return nil
	}
	// The file stays open, so that a shortage of descriptors does not end the updates.
	statm, err := os.Open("/proc/self/statm")
	if err != nil {
		return err
	}
	defer statm.Close()
	residentLimit := getResidentLimit(memlimit.FromCgroup)
	for ticks := time.Tick(memoryCheckInterval); ; {
		var virtualPages, residentPages int64
		if _, err := fmt.Fscan(bufio.NewReader(io.NewSectionReader(statm, 0, math.MaxInt64)), &virtualPages, &residentPages); err != nil {
			debug.SetMemoryLimit(math.MaxInt64)
			return err
		}
		debug.SetMemoryLimit(computeHeapLimit(residentPages*int64(os.Getpagesize()), residentLimit))
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(computeGCPercent())
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
	}
}

func computeGCPercent() int {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return min(max(int(100*minHeapGoal/(samples[0].Value.Uint64()+1))-100, 100), maxGCPercent)
}

// computeHeapLimit returns the runtime's memory limit for a process with residentBytes.
func computeHeapLimit(residentBytes, residentLimit int64) int64 {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	runtimeBytes, heapBytes, liveBytes := getBytes(0)-getBytes(1), getBytes(2)+getBytes(3), getBytes(4)
	storeBytes := max(residentBytes-runtimeBytes, 0)
	// The runtime counts stacks, metadata and fragmentation against the limit too.
	requiredBytes := runtimeBytes - heapBytes + liveBytes*(100+minGrowthPercent)/100
	return max(residentLimit-storeBytes, minHeapLimit*residentLimit/maxResidentLimit, requiredBytes)
}
