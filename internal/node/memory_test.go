package node

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
)

func TestHeapLimitLeavesRoomAboveLiveHeap(t *testing.T) {
	const residentBytes = 2 * residentLimit // The stores leave nothing.
	runtime.GC()
	if limit := computeHeapLimit(residentBytes); limit != minHeapLimit {
		t.Errorf("the limit for a small heap is %d MiB, expected %d", limit>>20, minHeapLimit>>20)
	}
	backlog := make([]byte, minHeapLimit) // Untouched pages cost no memory.
	runtime.GC()
	if limit, expected := computeHeapLimit(residentBytes), int64(len(backlog))*5/4; limit < expected {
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
		if err := limitMemory(ctx); err != nil {
			t.Fatal(err)
		}
		if limit := debug.SetMemoryLimit(-1); (limit <= residentLimit) != (value == "") {
			t.Errorf("the limit is %d bytes with GOMEMLIMIT=%q", limit, value)
		}
	}
}
