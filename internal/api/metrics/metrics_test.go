package metrics

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestHotSKUSurvivesManyRareSKUs(t *testing.T) {
	var hotSKUs HotSKUs
	start := time.Unix(1e9, 0)
	hotSKUs.ListTop(1, start)
	for i := range 3000 {
		hotSKUs.addSample([]schema.Line{{SKU: fmt.Append(nil, "rare-", i)}, {SKU: []byte("hot")}}, start)
	}
	if len(hotSKUs.counts) > counterLimit {
		t.Errorf("expected at most %d counters, got %d", counterLimit, len(hotSKUs.counts))
	}
	expectedRate := 3000 * samplingInterval / hotSKUWindow.Seconds()
	top := hotSKUs.ListTop(1, start.Add(hotSKUWindow))
	if len(top) != 1 || top[0].SKU != "hot" || top[0].LinesPerSecond < 0.99*expectedRate || top[0].LinesPerSecond > expectedRate {
		t.Errorf("expected hot at %v lines/s, got %v", expectedRate, top)
	}
	hotSKUs.addSample(nil, start.Add(2*samplingDuration))
	if hotSKUs.isSampling.Load() {
		t.Error("sampling continued without a reader")
	}
}

func TestHistogramBoundsAreInclusive(t *testing.T) {
	var registry Registry
	buffer := registry.NewBuffer()
	for latency, count := range map[time.Duration]uint32{500 * time.Millisecond: 2, 501 * time.Millisecond: 1, time.Minute: 1} {
		buffer.ObserveCheckouts(0, false, latency, count)
		buffer.Publish()
	}
	if actual, expected := registry.Checkouts.Latency.LoadBuckets(), (BucketCounts{9: 2, 10: 1, 13: 1}); actual != expected {
		t.Errorf("expected %v, got %v", expected, actual)
	}
}
