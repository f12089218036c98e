package sim

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	FirstSeed       = flag.Uint64("first-seed", 1, "the first seed of TestSeedRange")
	seedCount       = flag.Uint64("seed-count", 0, "the number of seeds of TestSeedRange, which is skipped without it")
	maxFailureCount = flag.Int("max-failures", 5, "the number of failed seeds after which a range ends")
	failurePattern  = flag.String("failure-pattern", "", "count only the failures that match this regular expression toward -max-failures")
	isTracing       = flag.Bool("trace-steps", false, "print every step of one seed or scenario")
)

// RunSeedsWith takes the flag that sets count, for the replay command.
func RunSeedsWith(t *testing.T, run func(seed uint64) Result, first, count uint64, countFlag string) Counters {
	testName := map[bool]string{true: "TestSeedRange", false: t.Name()}[countFlag == "-seed-count"]
	var (
		startedCount atomic.Uint64
		workers      sync.WaitGroup
		mutex        sync.Mutex
		total        = Counters{}
		isCounted    = regexp.MustCompile(*failurePattern)
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count; offset = startedCount.Add(1) - 1 {
				result := run(first + offset)
				mutex.Lock()
				total["seeds"]++
				for name, value := range result.Counters {
					total[name] += value
				}
				if result.Err != nil {
					t.Errorf("seed %d failed %v\nreplay: go test ./internal/testing/sim/... -run %s -first-seed %[1]d %[4]s 1 -trace-steps",
						first+offset, result.Err, testName, countFlag)
					if isCounted.MatchString(result.Err.Error()) {
						total["failed seeds"]++
					}
				}
				if total["failed seeds"] >= *maxFailureCount {
					startedCount.Store(count)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	var summary bytes.Buffer
	for _, name := range slices.Sorted(maps.Keys(total)) {
		fmt.Fprintf(&summary, "\n%12d %s", total[name], name)
	}
	t.Log(summary.String())
	return total
}

func GetTraceWriter() io.Writer {
	if *isTracing {
		return os.Stdout
	}
	return nil
}

// Main runs the tests of a package of simulations. Call it from TestMain.
func Main(m *testing.M) {
	// A run's live heap is a few MiB, so the default setting would spend most of the time collecting.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(384 << 20)
	os.Exit(m.Run())
}
