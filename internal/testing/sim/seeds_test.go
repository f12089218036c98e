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
	firstSeed       = flag.Uint64("first-seed", 1, "the first seed of TestSeedRange")
	seedCount       = flag.Uint64("seed-count", 0, "the number of seeds of TestSeedRange, which is skipped without it")
	maxFailureCount = flag.Int("max-failures", 5, "the number of failed seeds after which a range ends")
	failurePattern  = flag.String("failure-pattern", "", "count only the failures that match this regular expression toward -max-failures")
	isTracing       = flag.Bool("trace-steps", false, "print every step of one seed or scenario")
)

const fixedSeedCount = 1000

func TestMain(m *testing.M) {
	// A run's live heap is a few MiB, so the default setting would spend most of the time collecting.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(384 << 20)
	os.Exit(m.Run())
}

// runSeeds runs a range of seeds on all processors, and returns the sums of their counters.
func runSeeds(t *testing.T, first, count uint64) Counters {
	return runSeedsWith(t, func(seed uint64) Result { return Run(seed, getTraceWriter()) }, first, count, "-seed-count")
}

// runSeedsWith takes the flag that sets count, for the replay command.
func runSeedsWith(t *testing.T, run func(seed uint64) Result, first, count uint64, countFlag string) Counters {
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
					t.Errorf("seed %d failed %v\nreplay: go test ./internal/testing/sim -run %s -first-seed %[1]d %[4]s 1 -trace-steps",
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

func getTraceWriter() io.Writer {
	if *isTracing {
		return os.Stdout
	}
	return nil
}

func TestSeedRange(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("set -seed-count to run a range")
	}
	runSeeds(t, *firstSeed, *seedCount)
}

func TestFixedSeedsKeepGuarantees(t *testing.T) {
	counters := runSeeds(t, 1, fixedSeedCount)
	for _, name := range []string{
		"installed snapshots", "deferred reads", "refused reads", "recoveries by a fence", "recoveries by reports", "contended votes", "recovered commits", "recovered aborts",
		"runs with a lasting minority failure", "damaged disks", "power losses during a write", "orders across inventory groups", "orders in groups that span payment groups",
		"outcome ok", "outcome insufficient_funds", "outcome unknown_account", "outcome out_of_stock", "outcome unknown_sku",
		"outcome price_changed", "outcome not_on_sale", "outcome purchase_limit_exceeded", "outcome cancelled", "outcome already_refunded",
		"outcome limit_exceeded", "outcome authorization_used", "restarted backups", "outcomes after a backup",
		"relayed requests",
	} {
		if counters[name] == 0 {
			t.Errorf("the fixed seeds never reached %q", name)
		}
	}
}

func TestSeedReplaysIdenticalTrace(t *testing.T) {
	hashes := map[uint64]bool{}
	const count = 20
	for seed := range uint64(count) {
		var first, second bytes.Buffer
		hash := Run(seed, nil).TraceHash
		if Run(seed, &first).TraceHash != hash || Run(seed, &second).TraceHash != hash || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d gave different traces", seed)
		}
		hashes[hash] = true
	}
	if len(hashes) != count {
		t.Errorf("%d seeds gave %d distinct trace hashes", count, len(hashes))
	}
}

// A follower holds a deposed leader's snapshot, which is newer than any that the next leader can send.
func TestOlderSnapshotRestoresProgress(t *testing.T) { runSeeds(t, 8084945, 1) }
