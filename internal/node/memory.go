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

	"heathmoor.example/checkoutdb/internal/storage/offheap"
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
	minGrowthPercent      = 33
	memoryCheckInterval   = time.Second
	rowCacheCheckInterval = 250 * time.Millisecond
	// residentMarginDivisor keeps 95 MiB of maxResidentLimit from the heap.
	residentMarginDivisor = 20
	// heapLimitChangeDivisor saves calls that stop the world.
	heapLimitChangeDivisor = 64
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
// It keeps minHeapGoal resident once prefault has started.
func limitMemory(ctx context.Context, prefault *prefaultState, getCheckoutRate func() int64) error {
	if os.Getenv("GOMEMLIMIT") != "" {
		return nil
	}
	residentLimit := getResidentLimit(memlimit.FromCgroup)
	var pacer gcPacer
	isPacing := os.Getenv("GOGC") == ""
	if isPacing {
		pacer.followCycles(ctx)
	}
	var heapLimit int64
	var collapser offheap.HeapCollapser
	err := watchResidentMemory(ctx, memoryCheckInterval, func(residentBytes int64) {
		// Between two samples the stores grow too.
		limit := computeHeapLimit(residentBytes+residentLimit/residentMarginDivisor, residentLimit)
		if heapLimit == 0 || max(limit-heapLimit, heapLimit-limit) > heapLimit/heapLimitChangeDivisor {
			heapLimit = limit
			debug.SetMemoryLimit(heapLimit)
		}
		if !isPacing {
			return
		}
		isPrefaulting := prefault.isStarted.Load() && heapLimit >= 2*minHeapGoal
		recentBytes := pacer.takeSample(heapLimit, getCheckoutRate(), isPrefaulting)
		if isPrefaulting {
			pacer.ignoreAllocation(prefaultHeap(func() bool { return !prefault.isPaused.Load() && ctx.Err() == nil }, recentBytes))
		}
		if recentBytes >= minCollapsingBytes {
			collapser.Collapse(int(sumHeapClasses("objects", "unused", "free", "stacks", "released")))
		}
	})
	if err != nil {
		debug.SetMemoryLimit(math.MaxInt64)
	}
	return err
}

// limitRowCaches passes resize the bytes by which the row caches may grow, or must shrink, to keep the process below
// maxResidentLimit and the limit at which the kernel kills it, until ctx ends.
func limitRowCaches(ctx context.Context, getKernelLimit memlimit.Provider, resize func(freeBytes int64)) error {
	kernelLimit, err := getKernelLimit()
	if err != nil {
		return err
	}
	return watchResidentMemory(ctx, rowCacheCheckInterval, func(residentBytes int64) {
		storeBytes, requiredHeapBytes := measureMemory(residentBytes)
		// The log and the API's buffers are as large in a small container, and fill between two checks.
		kernelRoom := int64(min(kernelLimit, math.MaxInt64)/100*containerPercent) - max(requiredHeapBytes, minHeapLimit)
		// A backlog may exceed maxResidentLimit, because smaller caches would prolong it.
		resize(min(kernelRoom, maxResidentLimit-minHeapLimit) - storeBytes)
	})
}

// watchResidentMemory calls visit at once, and then after each interval until ctx ends.
func watchResidentMemory(ctx context.Context, interval time.Duration, visit func(residentBytes int64)) error {
	// The file stays open, so that a shortage of descriptors does not end the updates.
	statm, err := os.Open("/proc/self/statm")
	if err != nil {
		return err
	}
	defer statm.Close()
	for ticks := time.Tick(interval); ; {
		var virtualPages, residentPages int64
		if _, err := fmt.Fscan(bufio.NewReader(io.NewSectionReader(statm, 0, math.MaxInt64)), &virtualPages, &residentPages); err != nil {
			return err
		}
		visit(residentPages * int64(os.Getpagesize()))
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
	}
}

// computeHeapLimit returns the runtime's memory limit for a process with residentBytes.
func computeHeapLimit(residentBytes, residentLimit int64) int64 {
	storeBytes, requiredHeapBytes := measureMemory(residentBytes)
	return max(residentLimit-storeBytes, minHeapLimit*residentLimit/maxResidentLimit, requiredHeapBytes)
}

// measureMemory returns the part of residentBytes that is outside the Go runtime, and the least that the runtime needs.
func measureMemory(residentBytes int64) (storeBytes, requiredHeapBytes int64) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	runtimeBytes, heapBytes, liveBytes := getBytes(0)-getBytes(1), getBytes(2)+getBytes(3), getBytes(4)
	// The runtime counts stacks, metadata and fragmentation against the limit too.
	return max(residentBytes-runtimeBytes, 0), runtimeBytes - heapBytes + liveBytes*(100+minGrowthPercent)/100
}
