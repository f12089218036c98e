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
	if hotSKUs.addSample(nil, start.Add(2*samplingDuration)); hotSKUs.isSampling.Load() {
		t.Error("sampling continued without a reader")
	}
}

func TestHistogramBoundsAreInclusive(t *testing.T) {
	var histogram Histogram
	histogram.Observe(500*time.Millisecond, 2)
	histogram.Observe(501*time.Millisecond, 1)
	histogram.Observe(time.Minute, 1)
	if actual, expected := histogram.LoadBuckets(), (BucketCounts{9: 2, 10: 1, 13: 1}); actual != expected {
		t.Errorf("expected %v, got %v", expected, actual)
	}
}
