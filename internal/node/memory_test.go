package node

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestHeapLimitLeavesRoomAboveLiveHeap(t *testing.T) {
	const residentBytes = 2 * maxResidentLimit // The stores leave nothing.
	runtime.GC()
	if limit := computeHeapLimit(residentBytes, maxResidentLimit); limit != minHeapLimit {
		t.Errorf("the limit for a small heap is %d MiB, expected %d", limit>>20, minHeapLimit>>20)
	}
	backlog := make([]byte, minHeapLimit) // Untouched pages cost no memory.
	runtime.GC()
	if limit, expected := computeHeapLimit(residentBytes, maxResidentLimit), int64(len(backlog))*5/4; limit < expected {
		t.Errorf("the limit for %d live MiB is %d MiB, expected at least %d", len(backlog)>>20, limit>>20, expected>>20)
	}
	runtime.KeepAlive(backlog)
}

func TestHeapLimitIsSetOnlyWithoutGOMEMLIMIT(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, value := range []string{"off", ""} {
		t.Setenv("GOMEMLIMIT", value)
		if err := limitMemory(ctx, new(prefaultState), func() int64 { return 0 }); err != nil {
			t.Fatal(err)
		}
		if limit := debug.SetMemoryLimit(-1); (limit <= maxResidentLimit) != (value == "") {
			t.Errorf("the limit is %d bytes with GOMEMLIMIT=%q", limit, value)
		}
	}
}

func TestContainerLimitOnlyLowersResidentLimitAndStoreBudgets(t *testing.T) {
	for name, test := range map[string]struct {
		provider        memlimit.Provider
		expected        int64
		expectedPercent int
	}{
		"no limit": {func() (uint64, error) { return 0, memlimit.ErrNoLimit }, maxResidentLimit, 100},
		"largest":  {memlimit.Limit(math.MaxUint64), maxResidentLimit, 100},
		"2 GiB":    {memlimit.Limit(2 << 30), maxResidentLimit, 100},
		"1000 MiB": {memlimit.Limit(1000 << 20), 930 << 20, 48},
		"1000 B":   {memlimit.Limit(1000), 930, 1},
	} {
		if actual := getResidentLimit(test.provider); actual != test.expected {
			t.Errorf("%s: the resident limit is %d bytes, expected %d", name, actual, test.expected)
		}
		if actual := getMemoryPercent(test.provider); actual != test.expectedPercent {
			t.Errorf("%s: the stores get %d%% of their budgets, expected %d%%", name, actual, test.expectedPercent)
		}
	}
}

func TestHeapLimitFitsSmallContainer(t *testing.T) {
	const residentLimit = minHeapLimit / 2
	runtime.GC()
	if limit := computeHeapLimit(0, residentLimit); limit != residentLimit {
		t.Errorf("the limit without stores is %d MiB, expected %d", limit>>20, residentLimit>>20)
	}
}

func TestRowCachesLeaveRoomForHeapBelowKernelLimit(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for kernelLimit, mustShrink := range map[uint64]bool{minHeapLimit: true, 1 << 40: false, math.MaxUint64: false} {
		var growth int64
		err := limitRowCaches(ctx, memlimit.Limit(kernelLimit), func(freeBytes int64) { growth = freeBytes })
		if err != nil || growth == 0 || (growth < 0) != mustShrink {
			t.Errorf("a limit of %d bytes lets the caches grow by %d, with the error %v", kernelLimit, growth, err)
		}
	}
}

func TestHeapGrowsWithCostOfCollections(t *testing.T) {
	const liveBytes = 200 << 20
	pacer := gcPacer{heapLimit: 1500 << 20, checkoutRate: 300_000}
	var allocatedBytes int64
	for _, phase := range []struct {
		bytesPerSample, scannableBytes int64
		expectedPercent                int
	}{{10 << 20, 48 << 20, 100}, {300 << 20, 4 << 20, 100}, {100 << 20, 24 << 20, 150}, {1 << 30, 48 << 20, 300}, {10 << 20, 48 << 20, 100}} {
		percent := 0
		for range 60 {
			allocatedBytes += phase.bytesPerSample
			percent = pacer.computeGCPercent(liveBytes, phase.scannableBytes, allocatedBytes)
		}
		if percent != phase.expectedPercent {
			t.Errorf("%d bytes per sample gave GOGC %d, expected %d", phase.bytesPerSample, percent, phase.expectedPercent)
		}
	}
}

// startPacer returns a pacer that has seen a cycle.
func startPacer(t *testing.T, growthBytes int64) *gcPacer {
	percent := debug.SetGCPercent(-1)
	pacer := &gcPacer{growthBytes: growthBytes}
	t.Cleanup(func() {
		pacer.mutex.Lock()
		defer pacer.mutex.Unlock()
		debug.SetGCPercent(percent)
	})
	pacer.followCycles(t.Context())
	for hasSeenCycle := false; !hasSeenCycle; time.Sleep(time.Millisecond) {
		runtime.GC()
		pacer.mutex.Lock()
		hasSeenCycle = pacer.scannedBytes > 0
		pacer.mutex.Unlock()
	}
	return pacer
}

func TestGarbageDoesNotCountAsWorkOfCollections(t *testing.T) {
	pacer := startPacer(t, 0)
	pacer.takeSample(maxResidentLimit, 0, true)
	pacer.mutex.Lock()
	pacer.growthBytes = 0
	pacer.mutex.Unlock()
	const garbageBytes = 4 * maxScannedBytes
	// The runtime counts an object as scannable only when its processor next needs a span, so one large object would not count.
	const objectBytes = 4 << 10
	var object []*byte
	for range garbageBytes / objectBytes {
		object = make([]*byte, objectBytes/8)
	}
	runtime.KeepAlive(object)
	pacer.takeSample(maxResidentLimit, 0, true)
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	if pacer.growthBytes >= garbageBytes {
		t.Errorf("growthBytes is %d after %d bytes of garbage with pointers, expected less", pacer.growthBytes, garbageBytes)
	}
}

func TestRoomIsRenewedAfterEachCycle(t *testing.T) {
	live := make([]byte, maxGrowthBytes) // Untouched pages cost no memory.
	startPacer(t, maxGrowthBytes)
	if percent := debug.SetGCPercent(-1); percent != 100 {
		t.Errorf("GOGC is %d after a cycle that found %d live bytes, expected 100", percent, len(live))
	}
	runtime.KeepAlive(live)
}

func TestRowCachesStayBelowResidentLimitWithoutKernelLimit(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var growth int64
	err := limitRowCaches(ctx, memlimit.Limit(1<<40), func(freeBytes int64) { growth = freeBytes })
	if err != nil || growth > maxResidentLimit-minHeapLimit {
		t.Errorf("the caches may grow by %d bytes, with the error %v, expected at most %d", growth, err, maxResidentLimit-minHeapLimit)
	}
}

func TestFloodWithFewCheckoutsGetsLittleRoom(t *testing.T) {
	pacer := gcPacer{heapLimit: 1500 << 20, checkoutRate: 20_000}
	for sample := range int64(60) {
		pacer.computeGCPercent(200<<20, 48<<20, sample<<30)
	}
	if pacer.growthBytes != minGrowthLimit {
		t.Errorf("growthBytes is %d, expected %d", pacer.growthBytes, minGrowthLimit)
	}
}

func TestHeapGrowthStaysBelowHeapLimit(t *testing.T) {
	const liveBytes = 200 << 20
	pacer, percent := gcPacer{heapLimit: 800 << 20, checkoutRate: 300_000}, 0
	for sample := range int64(60) {
		percent = pacer.computeGCPercent(liveBytes, 48<<20, sample<<30)
	}
	if percent != 200 {
		t.Errorf("GOGC is %d, expected 200, which leaves a quarter of the limit", percent)
	}
}
