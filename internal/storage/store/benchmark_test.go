package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// Run these with a fixed count, such as -benchtime 30000000x. One operation is one checkout on one replica, and
// cpu-ns/op includes the background work.

const benchmarkAccountCount = 3_000_000

func getCPUTime(b *testing.B) time.Duration {
	usage := getUsage(b)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func mixHash(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// checkoutWorkload generates the keys and values of checkouts.
type checkoutWorkload struct {
	store      state.Store
	key, value []byte
}

func newCheckoutWorkload(store state.Store) *checkoutWorkload {
	return &checkoutWorkload{store: store, value: make([]byte, 120)}
}

// appendAttemptKey permutes each 256 attempts, as concurrent transactions do.
func appendAttemptKey(key []byte, number int) []byte {
	return binary.BigEndian.AppendUint64(append(key, 0, 0), 1<<48|uint64(number&^255|number*77&255))
}

func (w *checkoutWorkload) getIndexKey(hash uint64, number int) []byte {
	w.key = appendAttemptKey(binary.BigEndian.AppendUint64(w.key[:0], mixHash(hash)), number)
	return w.key
}

// selectCustomer gives one reseller 5% of the checkouts.
func selectCustomer(customerCount uint64) uint64 {
	if rand.IntN(20) == 0 {
		return 0
	}
	return rand.Uint64N(customerCount)
}

func (w *checkoutWorkload) randomizeValue(size int) []byte {
	for i := 0; i < size/2; i += 8 {
		binary.LittleEndian.PutUint64(w.value[i:], rand.Uint64())
	}
	return w.value[:size]
}

func (w *checkoutWorkload) applyOrder(number int) {
	w.key = appendAttemptKey(w.key[:0], number)
	w.store.Put(state.Outcomes, w.key, w.randomizeValue(120))
	w.store.Put(state.KeyIndex, w.getIndexKey(1<<40+uint64(number), number), nil)
	w.store.Put(state.CustomerIndex, w.getIndexKey(selectCustomer(benchmarkAccountCount), number), nil)
}

func (w *checkoutWorkload) countKeys(table state.Table, hash uint64) (count int) {
	w.store.PrefetchHash(table, mixHash(hash))
	if table.IsFiltered() && !w.store.MayContainHash(table, mixHash(hash)) {
		return 0
	}
	w.store.ScanHash(table, w.getIndexKey(hash, 0)[:state.HashSize], func([]byte) bool { count++; return count < 100 })
	return count
}

func (w *checkoutWorkload) getAccountKey(customer uint64) []byte {
	w.key = binary.BigEndian.AppendUint64(append(w.key[:0], "customer-account-"...), mixHash(customer))
	return w.key
}

func (w *checkoutWorkload) applyPayment(number int, accountCount uint64) (isFound bool) {
	customer := selectCustomer(accountCount)
	_, isFound = w.store.Get(state.Rows, w.getAccountKey(customer))
	w.store.Put(state.Rows, w.key, w.randomizeValue(12))
	w.key = appendAttemptKey(append(w.key[:0], 0, byte(customer&1)), number)
	w.store.Put(state.Charges, w.key, w.randomizeValue(40))
	w.store.Put(state.CustomerIndex, w.getIndexKey(customer, number), nil)
	return isFound
}

func openBenchmarkStore(b testing.TB, path string) *Store {
	directory, err := OpenDirectory(Options{Directory: path, Identity: testIdentity, GroupCount: 2})
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, directory.Close()) })
	store, err := directory.OpenStore("group", func() {})
	requireNoError(b, err)
	return store
}

// measureOperation reports the CPU time per call of operation, with checkpoints and their compactions.
func measureOperation(b *testing.B, store *Store, unit string, count int, operation func(number int)) {
	start := getCPUTime(b)
	for number := range count {
		operation(number)
		if number%256 != 0 {
			continue
		}
		store.Poll()
		if store.NeedsCheckpoint() {
			startCheckpoint(store, state.Checkpoint{Index: uint64(number)})
		}
	}
	waitForMerges(store)
	b.ReportMetric(float64(getCPUTime(b)-start)/float64(count), unit)
}

func reportSizes(b *testing.B, store *Store) {
	usage := getUsage(b)
	b.ReportMetric(float64(usage.Maxrss>>10), "peak-MiB")
	b.ReportMetric(float64(sumFileSizes(store.reader.version.listFiles()))/float64(b.N), "disk-B/op")
	b.ReportMetric(float64(usage.Oublock*512)/float64(b.N), "written-B/op")
	b.ReportMetric(float64(store.CountRuns()), "runs")
}

func BenchmarkOrderReplica(b *testing.B) {
	path := b.TempDir()
	store := openBenchmarkStore(b, path)
	w := newCheckoutWorkload(store)
	measureOperation(b, store, "cpu-ns/op", b.N, w.applyOrder)
	b.StopTimer()
	expectCount := func(table state.Table, hash uint64, expected int) {
		if count := w.countKeys(table, hash); count != expected {
			b.Fatalf("hash %d has %d keys, expected %d", hash, count, expected)
		}
	}
	measureOperation(b, store, "miss-ns", 1_000_000, func(number int) { expectCount(state.KeyIndex, uint64(number), 0) })
	measureOperation(b, store, "hit-ns", 20_000, func(int) { expectCount(state.KeyIndex, 1<<40+rand.Uint64N(uint64(b.N)), 1) })
	measureOperation(b, store, "customer-page-ns", 20_000, func(int) { w.countKeys(state.CustomerIndex, selectCustomer(benchmarkAccountCount)) })
	measureOperation(b, store, "ascending-get-ns", 200_000, func(number int) {
		w.key = binary.BigEndian.AppendUint64(append(w.key[:0], 0, 0), 1<<48|uint64(number))
		if _, isFound := store.Get(state.Outcomes, w.key); !isFound && number < b.N&^255 {
			b.Fatalf("outcome %d is missing", number)
		}
	})
	reportSizes(b, store)
	requireNoError(b, store.directory.Close())
	start := time.Now()
	openBenchmarkStore(b, path)
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "open-ms")
}

func BenchmarkOrderLeader(b *testing.B) {
	store := openBenchmarkStore(b, b.TempDir())
	w := newCheckoutWorkload(store)
	measureOperation(b, store, "cpu-ns/op", b.N, func(number int) {
		if w.countKeys(state.KeyIndex, 1<<40+uint64(number)) != 0 {
			b.Fatalf("key %d exists before its checkout", number)
		}
		w.applyOrder(number)
	})
	reportSizes(b, store)
}

func BenchmarkPaymentReplica(b *testing.B) {
	// The store has half of the node's budget, so the node has twice as many accounts.
	for _, c := range []struct {
		name                    string
		accountCount, cacheSize int
	}{{"small", 1_500_000, 512 << 20}, {"large", 15_000_000, 512 << 20}, {"uncached", 15_000_000, 32 << 20}} {
		b.Run(c.name, func(b *testing.B) {
			store, accountCount := openBenchmarkStore(b, b.TempDir()), c.accountCount
			store.directory.budget.rowCacheSize = c.cacheSize
			store.resetContents()
			w := newCheckoutWorkload(store)
			if b.N == 1 {
				return
			}
			measureOperation(b, store, "create-ns", accountCount, func(customer int) {
				store.Put(state.Rows, w.getAccountKey(uint64(customer)), w.randomizeValue(12))
			})
			b.ResetTimer()
			measureOperation(b, store, "cpu-ns/op", b.N, func(number int) {
				if !w.applyPayment(number, uint64(accountCount)) {
					b.Fatalf("the account of checkout %d is missing", number)
				}
			})
			reportSizes(b, store)
		})
	}
}

// BenchmarkFirstLookup is the delay of a follower that becomes leader with a full buffer.
func BenchmarkFirstLookup(b *testing.B) {
	store := openBenchmarkStore(b, b.TempDir())
	w := newCheckoutWorkload(store)
	for b.Loop() {
		b.StopTimer()
		store.resetContents()
		for number := 0; !store.NeedsCheckpoint(); number++ {
			w.applyOrder(number)
		}
		b.StartTimer()
		if w.countKeys(state.KeyIndex, 1<<40) != 1 {
			b.Fatal("the first checkout's key is missing")
		}
	}
}

// BenchmarkAbsentKey fills only the key index, so that 300 million keys take 4 GB of disk.
func BenchmarkAbsentKey(b *testing.B) {
	store := openBenchmarkStore(b, b.TempDir())
	w := newCheckoutWorkload(store)
	measureOperation(b, store, "cpu-ns/op", b.N, func(number int) { store.Put(state.KeyIndex, w.getIndexKey(1<<40+uint64(number), number), nil) })
	for pass, unit := range []string{"cold-miss-ns", "miss-ns"} {
		measureOperation(b, store, unit, 1_000_000, func(number int) {
			if w.countKeys(state.KeyIndex, uint64(pass<<32+number)) != 0 {
				b.Fatalf("absent key %d was found", number)
			}
		})
	}
	reportSizes(b, store)
}

// BenchmarkLoadUncachedRows loads batches of accounts, of which the cache holds few, from the page cache.
func BenchmarkLoadUncachedRows(b *testing.B) {
	const accountCount, batchSize = 10_000_000, 200
	store := openBenchmarkStore(b, b.TempDir())
	store.directory.budget.rowCacheSize = 16 << 20
	store.resetContents()
	keys, value := make([][]byte, batchSize), make([]byte, 16)
	measureOperation(b, store, "create-ns", accountCount, func(number int) {
		keys[0] = fmt.Appendf(keys[0][:0], "customer-%d", number*7_654_321%accountCount)
		store.Put(state.Rows, keys[0], value)
	})
	for b.Loop() {
		for i := range keys {
			keys[i] = strconv.AppendInt(append(keys[i][:0], "customer-"...), rand.Int64N(accountCount), 10)
		}
		store.LoadRows(keys)
		pollUntil(store, func() bool { return !store.IsLoading() })
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchSize), "ns/row")
	b.ReportMetric(float64(store.CountRuns()), "runs")
}
