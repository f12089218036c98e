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
	minGrowthPercent      = 33
	memoryCheckInterval   = time.Second
	rowCacheCheckInterval = 250 * time.Millisecond
	// A small heap grows to minHeapGoal between collections, by at most maxGCPercent. A step in load would otherwise keep
	// the collector running, and a heap with a full retained log is larger anyway.
	minHeapGoal, maxGCPercent = 192 << 20, 400
	// A cycle delays requests for as long as it scans. A heap that fills quickly grows until it scans maxScannedBytes per sample.
	maxScannedBytes, maxGrowthBytes = 16 << 20, 600 << 20
	// maxGrowthStepBytes spreads the first touches of pages, which can take 15 µs each in a virtual machine.
	maxGrowthStepBytes = 48 << 20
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
func limitMemory(ctx context.Context, prefault *prefaultState) error {
	if os.Getenv("GOMEMLIMIT") != "" {
		return nil
	}
	residentLimit := getResidentLimit(memlimit.FromCgroup)
	var pacer gcPacer
	err := watchResidentMemory(ctx, memoryCheckInterval, func(residentBytes int64) {
		pacer.heapLimit = computeHeapLimit(residentBytes, residentLimit)
		debug.SetMemoryLimit(pacer.heapLimit)
		if os.Getenv("GOGC") != "" {
			return
		}
		pacer.isPrefaulting = prefault.isStarted.Load() && pacer.heapLimit >= 2*minHeapGoal
		liveBytes, scannableBytes, allocatedBytes := readHeapBytes()
		recentBytes := allocatedBytes - pacer.allocatedBytes
		debug.SetGCPercent(pacer.computeGCPercent(liveBytes, scannableBytes, allocatedBytes))
		if pacer.isPrefaulting {
			pacer.allocatedBytes += prefaultHeap(func() bool { return !prefault.isPaused.Load() && ctx.Err() == nil }, recentBytes)
		}
	})
	if err != nil {
		debug.SetMemoryLimit(math.MaxInt64)
	}
	return err
}

// limitRowCaches passes resize the bytes by which the row caches may grow, or must shrink, to keep the process below
// the limit at which the kernel kills it, until ctx ends.
func limitRowCaches(ctx context.Context, getKernelLimit memlimit.Provider, resize func(freeBytes int64)) error {
	kernelLimit, err := getKernelLimit()
	if err != nil {
		return err
	}
	return watchResidentMemory(ctx, rowCacheCheckInterval, func(residentBytes int64) {
		storeBytes, requiredHeapBytes := measureMemory(residentBytes)
		// The log and the API's buffers are as large in a small container, and fill between two checks.
		resize(int64(min(kernelLimit, math.MaxInt64)/100*containerPercent) - storeBytes - max(requiredHeapBytes, minHeapLimit))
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

// gcPacer takes one sample per memoryCheckInterval.
type gcPacer struct {
	heapLimit, allocatedBytes int64
	// growthBytes is the room that the recent peak of allocations needs.
	growthBytes int64
	// isPrefaulting lifts maxGCPercent from the growth to minHeapGoal.
	isPrefaulting bool
}

func readHeapBytes() (liveBytes, scannableBytes, allocatedBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()), int64(samples[2].Value.Uint64())
}

// computeGCPercent lowers the room slowly, because the runtime releases unused pages.
func (p *gcPacer) computeGCPercent(liveBytes, scannableBytes, allocatedBytes int64) int {
	neededBytes := (allocatedBytes - p.allocatedBytes) * scannableBytes / maxScannedBytes
	// A heap at its limit would let the stores' growth between two samples exceed the resident limit.
	limitBytes := min(max(p.growthBytes, liveBytes)+maxGrowthStepBytes, maxGrowthBytes, p.heapLimit*3/4-liveBytes)
	p.allocatedBytes, p.growthBytes = allocatedBytes, min(max(neededBytes, p.growthBytes*15/16), limitBytes)
	liveBytes = max(liveBytes, 1<<20)
	percent := min(max(100*max(minHeapGoal-liveBytes, p.growthBytes)/liveBytes, 100), maxGCPercent)
	if p.isPrefaulting {
		percent = max(percent, 100*(minHeapGoal-liveBytes)/liveBytes)
	}
	return int(percent)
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
