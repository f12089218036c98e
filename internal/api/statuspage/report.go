package statuspage

import (
	"time"

	"heathmoor.example/checkoutdb/internal/api/metrics"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// reportedSKUCount exceeds hotSKUCount, because the nodes' rankings differ.
const reportedSKUCount = 2 * hotSKUCount

// Report is the body of GET /v1/stats: one node's status and its checkout counters since it started.
type Report struct {
	Status             control.Status    `json:"status"`
	UptimeMilliseconds int64             `json:"uptime_ms"`
	Readiness          control.Readiness `json:"readiness"`
	Arrivals           uint64            `json:"arrivals"`
	// WrongTokens and ShedBatches count checkout requests that were refused before their bodies were read.
	WrongTokens uint64            `json:"wrong_tokens"`
	ShedBatches uint64            `json:"shed_batches"`
	Outcomes    map[string]uint64 `json:"outcomes"`
	// Abandoned counts the checkouts in Outcomes["unavailable"] whose clients stopped waiting.
	Abandoned      uint64               `json:"abandoned"`
	Replays        uint64               `json:"replays"`
	LatencyBuckets metrics.BucketCounts `json:"latency_buckets"`
	HotSKUs        []metrics.HotSKU     `json:"hot_skus"`
}

// NewReport reads a node's registry.
func NewReport(readiness control.Readiness, status control.Status, registry *metrics.Registry, uptime time.Duration) *Report {
	report := &Report{
		Readiness: readiness, Abandoned: registry.AbandonedCheckouts.Load(), Arrivals: registry.CheckoutArrivals.Load(),
		Status: status, UptimeMilliseconds: uptime.Milliseconds(), Outcomes: map[string]uint64{},
		Replays: registry.Checkouts.Replays.Load(), LatencyBuckets: registry.Checkouts.Latency.LoadBuckets(),
		HotSKUs: registry.HotSKUs.ListTop(reportedSKUCount, time.Now()),
	}
	for outcome := range render.OutcomeCount {
		if count := registry.Checkouts.Outcomes[outcome].Load(); count > 0 {
			report.Outcomes[outcome.String()] = count
		}
	}
	for _, operation := range registry.Operations {
		if operation.Name == "checkout" || operation.Name == "checkout_batch" {
			report.WrongTokens += operation.Outcomes[render.Unauthorized].Load() + operation.Outcomes[render.Forbidden].Load()
		}
		if operation.Name == "checkout_batch" {
			report.ShedBatches = operation.Outcomes[schema.Overloaded].Load()
		}
	}
	return report
}
