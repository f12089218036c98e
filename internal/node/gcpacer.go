package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	// A small heap grows to minHeapGoal between collections, by at most maxGCPercent. A step in load would otherwise keep
	// the collector running, and a heap with a full retained log is larger anyway.
	minHeapGoal, maxGCPercent = 192 << 20, 400
	// A cycle delays requests for as long as it scans. A heap that fills quickly grows until it scans maxScannedBytes per sample.
	maxScannedBytes, maxGrowthBytes = 8 << 20, 600 << 20
	// That memory is for the latency of checkouts, so a flood of bulk requests gets only minGrowthLimit.
	minGrowthLimit, growthPerCheckoutRate = 256 << 20, 3 << 10
	// maxGrowthStepBytes spreads the first touches of pages, which can take 15 µs each in a virtual machine.
	maxGrowthStepBytes = 48 << 20
	// minGCPercentChange, relative to the current value, saves calls that stop the world.
	minGCPercentChange = 10
)

// gcPacer sets the room above the live heap (journal/decisions/storage/heap-room.md).
type gcPacer struct {
	mutex                     sync.Mutex
	heapLimit, allocatedBytes int64
	// scannedBytes is the work of the last cycle. Later, the runtime's figure also counts the garbage, which grows with the room.
	scannedBytes int64
	// growthBytes is the room that the recent peak of allocations needs.
	growthBytes int64
	// checkoutRate is per second.
	checkoutRate int64
	// isPrefaulting lifts maxGCPercent from the growth to minHeapGoal.
	isPrefaulting bool
	percent       int
}

func readHeapBytes() (liveBytes, scannableBytes, allocatedBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()), int64(samples[2].Value.Uint64())
}

// followCycles renews GOGC after each cycle until ctx ends. The previous value would multiply a brief peak of the live heap.
func (p *gcPacer) followCycles(ctx context.Context) {
	runtime.AddCleanup(new(*byte), func(struct{}) {
		if ctx.Err() != nil {
			return
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		var liveBytes int64
		liveBytes, p.scannedBytes, _ = readHeapBytes()
		p.setGCPercent(p.convertGrowth(liveBytes))
		p.followCycles(ctx)
	}, struct{}{})
}

// takeSample is due once per memoryCheckInterval. It returns the bytes that were allocated meanwhile.
func (p *gcPacer) takeSample(heapLimit, checkoutRate int64, isPrefaulting bool) (recentBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	liveBytes, _, allocatedBytes := readHeapBytes()
	p.heapLimit, p.checkoutRate, p.isPrefaulting = heapLimit, checkoutRate, isPrefaulting
	recentBytes = allocatedBytes - p.allocatedBytes
	p.setGCPercent(p.computeGCPercent(liveBytes, p.scannedBytes, allocatedBytes))
	return recentBytes
}

// ignoreAllocation keeps size bytes out of the next sample.
func (p *gcPacer) ignoreAllocation(size int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.allocatedBytes += size
}

func (p *gcPacer) setGCPercent(percent int) {
	if 100*max(percent-p.percent, p.percent-percent) > minGCPercentChange*p.percent {
		p.percent = percent
		debug.SetGCPercent(percent)
	}
}

// computeGCPercent lowers the room slowly, because the runtime releases unused pages.
func (p *gcPacer) computeGCPercent(liveBytes, scannedBytes, allocatedBytes int64) int {
	neededBytes := (allocatedBytes - p.allocatedBytes) * scannedBytes / maxScannedBytes
	// A heap at its limit would let the stores' growth between two samples exceed the resident limit.
	limitBytes := min(max(p.growthBytes, liveBytes)+maxGrowthStepBytes, maxGrowthBytes, p.heapLimit*3/4-liveBytes)
	limitBytes = min(limitBytes, max(minGrowthLimit, p.checkoutRate*growthPerCheckoutRate))
	p.allocatedBytes, p.growthBytes = allocatedBytes, min(max(neededBytes, p.growthBytes*15/16), limitBytes)
	return p.convertGrowth(liveBytes)
}

// convertGrowth returns the GOGC that leaves growthBytes above liveBytes.
func (p *gcPacer) convertGrowth(liveBytes int64) int {
	liveBytes = max(liveBytes, 1<<20)
	percent := min(max(100*max(minHeapGoal-liveBytes, p.growthBytes)/liveBytes, 100), maxGCPercent)
	if p.isPrefaulting {
		percent = max(percent, 100*(minHeapGoal-liveBytes)/liveBytes)
	}
	return int(percent)
}
