package store

import (
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/model/state"
)

func TestRecordsWithNamedKeysShareRangesAndBlocks(t *testing.T) {
	store := openBenchmarkStore(t, t.TempDir())
	const sequenceCount, rowCount = 2, 2000
	for number := range rowCount {
		key := appendAttemptKey([]byte{0, byte(number % sequenceCount)}, number)
		store.Put(state.Transfers, fmt.Appendf(key, "customer-%d", number), nil)
	}
	startCheckpoint(store, state.Checkpoint{Index: 1})
	waitForSave(store)
	if count := len(store.reader.version.ranges[state.Transfers]); count != sequenceCount {
		t.Errorf("the file has %d key ranges, expected %d", count, sequenceCount)
	}
}

// BenchmarkGrowth is an order node that leads its four groups. It prints the costs of each tenth of the checkouts.
// put-ns cannot depend on the stored rows, so it shows the speed of the machine. The records have their usual size but no
// random bytes, so that -benchtime 300000000x needs only 7 GB of disk.
func BenchmarkGrowth(b *testing.B) {
	const groupCount, batchSize, chunkSize, customerCount = 4, 512, 32, 1_000_000
	directory, err := OpenDirectory(Options{Directory: b.TempDir(), Identity: testIdentity, GroupCount: groupCount + 1})
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, directory.Close()) })
	var stores [groupCount]*Store
	for group := range stores {
		stores[group], err = directory.OpenStore(fmt.Sprint(group), func() {})
		requireNoError(b, err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	w, number := newCheckoutWorkload(nil), 0
	for tenth := range min(b.N/(10*batchSize), 1) * 10 {
		first, startTime, startUsage := number, getCPUTime(b), getUsage(b)
		var lookupTime, putTime, longestPoll time.Duration
		for ; number < b.N/10*(tenth+1); number += batchSize {
			store, start := stores[number/batchSize%groupCount], getThreadTime(b)
			w.store = store
			for chunk := number; chunk < number+batchSize; chunk += chunkSize {
				for i := range uint64(chunkSize) {
					store.PrefetchHash(state.KeyIndex, mixHash(1<<40+uint64(chunk)+i))
				}
				for i := range uint64(chunkSize) {
					if hash := 1<<40 + uint64(chunk) + i; store.MayContainHash(state.KeyIndex, mixHash(hash)) && w.countKeys(state.KeyIndex, hash) > 0 {
						b.Fatalf("key %d exists before its checkout", hash)
					}
				}
			}
			middle := getThreadTime(b)
			for i := range batchSize {
				attempt := number/(batchSize*groupCount)*batchSize + i
				w.key = appendAttemptKey(w.key[:0], attempt)
				store.Put(state.Outcomes, w.key, w.value[:100])
				store.Put(state.KeyIndex, w.getIndexKey(1<<40+uint64(number+i), attempt), nil)
				store.Put(state.CustomerIndex, w.getIndexKey(selectCustomer(customerCount/groupCount), attempt), nil)
			}
			end := getThreadTime(b)
			store.Poll()
			if store.NeedsCheckpoint() && !store.IsSaving() {
				store.SaveCheckpoint(state.Checkpoint{Index: uint64(number)})
			}
			lookupTime, putTime, longestPoll = lookupTime+middle-start, putTime+end-middle, max(longestPoll, getThreadTime(b)-end)
			pollUntil(store, func() bool { return !store.NeedsCheckpoint() || !store.IsSaving() })
		}
		count, usage := int64(number-first), getUsage(b)
		var heap runtime.MemStats
		runtime.ReadMemStats(&heap)
		fmt.Printf("%4d million: %4d cpu-ns, %4d lookup-ns, %3d put-ns, %3d B written, %2d runs, %4d files, longest poll %v, heap %d MiB, filters %d MiB, peak %d MiB\n",
			number/1e6, int64(getCPUTime(b)-startTime)/count, int64(lookupTime)/count, int64(putTime)/count,
			(usage.Oublock-startUsage.Oublock)*512/count, stores[0].CountRuns(),
			len(stores[0].reader.version.listFiles()), longestPoll, heap.HeapAlloc>>20, directory.filterSize.Load()>>20, usage.Maxrss>>10)
	}
}

func getThreadTime(b *testing.B) time.Duration {
	var elapsed unix.Timespec
	requireNoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &elapsed))
	return time.Duration(elapsed.Nano())
}

func getUsage(b *testing.B) (usage syscall.Rusage) {
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage
}
