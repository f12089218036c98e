package wal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

// BenchmarkAppend reports latency percentiles on new segments, and on segments that are released at once and recycled.
func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{1000, 64_000} {
		for _, isRecycled := range []bool{false, true} {
			b.Run(fmt.Sprintf("size=%d/recycled=%t", size, isRecycled), func(b *testing.B) {
				log, _, err := Open(Options{
					Files: NewOSFileSystem(b.TempDir()), Marks: watermark.NewMemoryStore(), Groups: testGroups, SegmentSize: 2 << 20,
				})
				requireNoError(b, err)
				entries := []raftlog.Entry{{Data: make([]byte, size)}}
				var latencies []time.Duration
				for b.Loop() {
					entries[0].Index++
					start := time.Now()
					requireNoError(b, log.Append([]raftlog.Record{{Group: testGroups[0], Entries: entries}}))
					if isRecycled {
						log.Release(testGroups[0], entries[0].Index)
					}
					latencies = append(latencies, time.Since(start))
				}
				slices.Sort(latencies)
				b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-us")
				b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-us")
				requireNoError(b, log.Close())
			})
		}
	}
}
