package node

import (
	"context"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/storage/background"
	"heathmoor.example/checkoutdb/internal/storage/offheap"
)

// The first access to a page can take 13 µs in a virtual machine, and a peak's first seconds fill 400 MiB. So a node
// makes that memory resident beforehand (journal/decisions/storage/prefaulting.md).
const (
	// minPrefaultDataBytes of rows distinguish a cluster that may get a peak from a trial, which stays small.
	minPrefaultDataBytes  = 512 << 10
	prefaultCheckInterval = 250 * time.Millisecond
	// With fewer idle cores, checkouts touch only the pages that they need.
	minPrefaultIdlePercent = 50
	// Without checkouts it needs only this many, since the prefaults of nodes that share cores can saturate them.
	minQuietPrefaultIdlePercent = 10
	maxPrefaultStepBytes        = 96 << 20
	// minAllocatedBytes per sample fill minHeapGoal within 2 minutes. After that time the runtime would collect anyway,
	// and release the pages that the cycle had not used.
	minAllocatedBytes = 2 << 20
	// From minCollapsingBytes per sample, huge pages save more than it costs to move the heap's growth there.
	minCollapsingBytes = 16 << 20
)

// prefaultState is what prefaultMemory tells the pacer of the heap.
type prefaultState struct{ isStarted, isPaused atomic.Bool }

// hasMemoryForEachNode is false on a machine with so many nodes that they cannot all have a peak.
func hasMemoryForEachNode(nodeCount int) bool {
	var info unix.Sysinfo_t
	return unix.Sysinfo(&info) == nil && info.Totalram*uint64(info.Unit) >= uint64(nodeCount)*maxResidentLimit
}

func (n *node) newPrefaultMeter() *contentionMeter {
	meter := n.newContentionMeter(minPrefaultIdlePercent)
	meter.minQuietIdlePercent = minQuietPrefaultIdlePercent
	return meter
}

func (n *node) prefaultMemory(ctx context.Context) {
	if !hasMemoryForEachNode(n.config.CountColocated(n.self)) {
		return
	}
	for n.sumStores(func(s *hostedStore) int64 { return int64(s.byteCount.Load()) + s.GetUnsavedSize() }) < minPrefaultDataBytes {
		if background.Sleep(ctx, prefaultCheckInterval) != nil {
			return
		}
	}
	meter := n.newPrefaultMeter()
	waitForCores := func() bool {
		for meter.isContended(time.Now()) {
			if n.prefault.isPaused.Store(true); background.Sleep(ctx, prefaultCheckInterval) != nil {
				return false
			}
		}
		n.prefault.isPaused.Store(false)
		n.prefault.isStarted.Store(true)
		return ctx.Err() == nil
	}
	offheap.CollapseProgram(waitForCores)
	offheap.PrefaultChunks(waitForCores)
	for _, s := range n.stores {
		if s.group.Kind == layout.Order || s.group.Kind == layout.Payment { // The others write little.
			s.PrefaultBuffers(waitForCores)
		}
	}
}

// sumHeapClasses returns the bytes of some of the runtime's classes of heap memory.
func sumHeapClasses(classes ...string) (totalBytes int64) {
	var samples []metrics.Sample
	for _, class := range classes {
		samples = append(samples, metrics.Sample{Name: "/memory/classes/heap/" + class + ":bytes"})
	}
	metrics.Read(samples)
	for _, sample := range samples {
		totalBytes += int64(sample.Value.Uint64())
	}
	return totalBytes
}

// prefaultHeap keeps minHeapGoal resident, after recentBytes of allocations in this sample. It returns what it has allocated.
func prefaultHeap(mayContinue offheap.Gate, recentBytes int64) (garbageBytes int64) {
	// A collection starts before the goal.
	if residentBytes := sumHeapClasses("objects", "unused", "free"); residentBytes < minHeapGoal*3/4 && mayContinue() {
		garbageBytes = min(minHeapGoal*7/8-residentBytes, maxPrefaultStepBytes)
		offheap.PrefaultHeap(mayContinue, int(garbageBytes))
	} else {
		garbageBytes = max(minAllocatedBytes-recentBytes, 0)
		offheap.CycleHeap(int(garbageBytes))
	}
	return garbageBytes
}
