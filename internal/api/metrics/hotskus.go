package metrics

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	samplingInterval = 16
	counterLimit     = 256
	hotSKUWindow     = 3 * time.Second
	// samplingDuration is how long sampling continues after the last reader.
	samplingDuration = 30 * time.Second
)

// HotSKU is a SKU with the estimated rate of cart lines that name it.
type HotSKU struct {
	SKU            string  `json:"sku"`
	LinesPerSecond float64 `json:"lines_per_second"`
}

// HotSKUs finds the most requested SKUs with the Misra-Gries algorithm over a random sample of carts.
// It samples only while someone reads it.
type HotSKUs struct {
	isSampling atomic.Bool

	mutex       sync.Mutex
	counts      map[string]int
	windowStart time.Time
	lastRead    time.Time
	lastWindow  []HotSKU
}

// Observe samples a cart.
func (h *HotSKUs) Observe(lines []schema.Line) {
	if h.isSampling.Load() && rand.Uint32()%samplingInterval == 0 {
		h.addSample(lines, time.Now())
	}
}

func (h *HotSKUs) addSample(lines []schema.Line, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.Sub(h.lastRead) > samplingDuration {
		h.isSampling.Store(false)
		return
	}
	for _, line := range lines {
		h.counts[string(line.SKU)]++
		if len(h.counts) <= counterLimit {
			continue
		}
		for sku := range h.counts {
			h.counts[sku]--
			if h.counts[sku] == 0 {
				delete(h.counts, sku)
			}
		}
	}
}

// ListTop returns at most limit SKUs, hottest first, from the last complete window.
func (h *HotSKUs) ListTop(limit int, now time.Time) []HotSKU {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch elapsed := now.Sub(h.windowStart); {
	case now.Sub(h.lastRead) > samplingDuration:
		h.counts, h.windowStart, h.lastWindow = map[string]int{}, now, nil
	case elapsed >= hotSKUWindow:
		rates := map[string]float64{}
		for sku, count := range h.counts {
			rates[sku] = float64(count*samplingInterval) / elapsed.Seconds()
		}
		h.counts, h.windowStart, h.lastWindow = map[string]int{}, now, RankSKUs(rates)
	}
	h.lastRead = now
	h.isSampling.Store(true)
	return h.lastWindow[:min(limit, len(h.lastWindow))]
}

// RankSKUs sorts SKUs by descending rate.
func RankSKUs(rates map[string]float64) []HotSKU {
	ranking := make([]HotSKU, 0, len(rates))
	for sku, rate := range rates {
		ranking = append(ranking, HotSKU{sku, rate})
	}
	slices.SortFunc(ranking, func(a, b HotSKU) int {
		return cmp.Or(cmp.Compare(b.LinesPerSecond, a.LinesPerSecond), cmp.Compare(a.SKU, b.SKU))
	})
	return ranking
}
