package sim

import (
	"flag"
	"fmt"
	"runtime"
	"sync"
	"testing"
)

var digestCount = flag.Uint64("digest-count", 0, "the number of seeds, from 1, of TestPrintTraceDigests, which is skipped without it")

// TestPrintTraceDigests prints the Result.TraceHash of each seed. A commit that only restructures code changes none.
func TestPrintTraceDigests(t *testing.T) {
	if *digestCount == 0 {
		t.Skip("set -digest-count to print digests")
	}
	digests, workerCount := make([]uint64, *digestCount), runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for i := worker; i < len(digests); i += workerCount {
				digests[i] = Run(uint64(i+1), nil).TraceHash
			}
		})
	}
	workers.Wait()
	for i, digest := range digests {
		fmt.Printf("seed %d digest %016x\n", i+1, digest)
	}
}
