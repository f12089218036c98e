package bench

import (
	"math"
	"math/bits"
	"time"
)

// subBucketBits gives 64 buckets per power of two, so a percentile is at most 1.6% too high.
const subBucketBits = 6

// Histogram is a log-linear histogram of durations in microseconds. It stores only the range of buckets in use,
// because a timeline has one per interval and node.
type Histogram struct {
	FirstBucket     int     `json:"first_bucket"`
	Counts          []int64 `json:"counts"`
	MaxMicroseconds int64   `json:"max_us"`
}

// Record adds one duration.
func (h *Histogram) Record(duration time.Duration) {
	value := max(0, duration.Microseconds())
	shift := max(0, bits.Len64(uint64(value))-subBucketBits-1)
	h.addCount(shift<<subBucketBits+int(value>>shift), 1)
	h.MaxMicroseconds = max(h.MaxMicroseconds, value)
}

func (h *Histogram) addCount(bucket int, count int64) {
	if len(h.Counts) == 0 {
		h.FirstBucket = bucket
	}
	if bucket < h.FirstBucket {
		h.Counts, h.FirstBucket = append(make([]int64, h.FirstBucket-bucket), h.Counts...), bucket
	}
	if missing := bucket - h.FirstBucket + 1 - len(h.Counts); missing > 0 {
		h.Counts = append(h.Counts, make([]int64, missing)...)
	}
	h.Counts[bucket-h.FirstBucket] += count
}

// Merge adds the durations of other.
func (h *Histogram) Merge(other *Histogram) {
	for i, count := range other.Counts {
		h.addCount(other.FirstBucket+i, count)
	}
	h.MaxMicroseconds = max(h.MaxMicroseconds, other.MaxMicroseconds)
}

// GetCount returns the number of durations.
func (h *Histogram) GetCount() (total int64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// GetPercentile returns an upper bound on a percentile, from 0 to 100, in milliseconds.
func (h *Histogram) GetPercentile(percentile float64) float64 {
	remaining := int64(math.Ceil(float64(h.GetCount()) * percentile / 100))
	for i, count := range h.Counts {
		remaining -= count
		if remaining <= 0 {
			bucket := h.FirstBucket + i
			shift := max(0, bucket>>subBucketBits-1)
			return float64(min(int64(bucket-shift<<subBucketBits+1)<<shift-1, h.MaxMicroseconds)) / 1000
		}
	}
	return 0
}

// Latency is a histogram with its summary.
type Latency struct {
	P50       float64   `json:"p50_ms"`
	P99       float64   `json:"p99_ms"`
	P999      float64   `json:"p999_ms"`
	Max       float64   `json:"max_ms"`
	Histogram Histogram `json:"histogram"`
}

func (l *Latency) merge(other *Latency) {
	h := &l.Histogram
	h.Merge(&other.Histogram)
	l.P50, l.P99, l.P999, l.Max = h.GetPercentile(50), h.GetPercentile(99), h.GetPercentile(99.9), float64(h.MaxMicroseconds)/1000
}
