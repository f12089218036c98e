package statuspage

import (
	"net/http"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/api/metrics"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// reportedSKUCount exceeds hotSKUCount, because the nodes' rankings differ.
const reportedSKUCount = 2 * hotSKUCount

// Report is the body of GET /v1/stats: one node's status and its counters of checkouts and holds since it started.
type Report struct {
	Status             control.Status    `json:"status"`
	UptimeMilliseconds int64             `json:"uptime_ms"`
	Readiness          control.Readiness `json:"readiness"`
	Arrivals           uint64            `json:"arrivals"`
	// WrongTokens and ShedBatches count checkout requests that were refused before their bodies were read.
	WrongTokens uint64            `json:"wrong_tokens"`
	ShedBatches uint64            `json:"shed_batches"`
	Outcomes    map[string]uint64 `json:"outcomes"`
	// Holds counts the created holds. Outcomes has the others, so that its "ok" counts orders.
	Holds uint64 `json:"holds"`
	// Epoch is that of the node's topology.
	Epoch uint64 `json:"epoch"`
	// HasLeaderCheckouts is false in a release that lacks control.GroupStatus.LeaderCheckouts.
	HasLeaderCheckouts bool `json:"has_leader_checkouts"`
	// Abandoned counts the checkouts in Outcomes["unavailable"] whose clients stopped waiting.
	Abandoned      uint64               `json:"abandoned"`
	Replays        uint64               `json:"replays"`
	LatencyBuckets metrics.BucketCounts `json:"latency_buckets"`
	HotSKUs        []metrics.HotSKU     `json:"hot_skus"`
}

// NewReport reads a node's registry.
func NewReport(readiness control.Readiness, status control.Status, epoch uint64, registry *metrics.Registry, uptime time.Duration) *Report {
	report := &Report{
		Readiness: readiness, Abandoned: registry.AbandonedCheckouts.Load(), Arrivals: registry.CheckoutArrivals.Load() + registry.HoldArrivals.Load(),
		Status: status, UptimeMilliseconds: uptime.Milliseconds(), Outcomes: map[string]uint64{},
		Epoch: epoch, HasLeaderCheckouts: true, Holds: registry.Holds.Outcomes[schema.OK].Load(),
		Replays: registry.Checkouts.Replays.Load() + registry.Holds.Replays.Load(), LatencyBuckets: registry.Checkouts.Latency.LoadBuckets(),
		HotSKUs: registry.HotSKUs.ListTop(reportedSKUCount, time.Now()),
	}
	for i, count := range registry.Holds.Latency.LoadBuckets() {
		report.LatencyBuckets[i] += count
	}
	for outcome := range render.OutcomeCount {
		count := registry.Checkouts.Outcomes[outcome].Load()
		if outcome != render.Outcome(schema.OK) {
			count += registry.Holds.Outcomes[outcome].Load()
		}
		if count > 0 {
			report.Outcomes[outcome.String()] = count
		}
	}
	for _, operation := range registry.Operations {
		if operation.Name == "checkout" || operation.Name == "checkout_batch" || operation.Name == "hold" {
			report.WrongTokens += operation.Outcomes[render.Unauthorized].Load() + operation.Outcomes[render.Forbidden].Load()
		}
		if operation.Name == "checkout_batch" {
			report.ShedBatches = operation.Outcomes[schema.Overloaded].Load()
		}
	}
	return report
}

// findReplica returns nil if the node has no replica of the group.
func (r *Report) findReplica(group string) *control.GroupStatus {
	index := slices.IndexFunc(r.Status.Groups, func(replica control.GroupStatus) bool { return replica.Group == group })
	if index < 0 {
		return nil
	}
	return &r.Status.Groups[index]
}

// outcomeClass says what a key of Report.Outcomes shows about the cluster.
type outcomeClass string

const (
	committed outcomeClass = "committed"
	declined  outcomeClass = "declined"
	// invalid is a client's error, and failed the cluster's.
	invalid outcomeClass = "invalid"
	failed  outcomeClass = "failed"
)

func classifyOutcome(name string) outcomeClass {
	for outcome := range render.OutcomeCount {
		switch statusCode := outcome.GetStatusCode(); {
		case outcome.String() != name:
		case statusCode == http.StatusOK:
			return committed
		case schema.Code(outcome).IsOutcome():
			return declined
		case statusCode >= http.StatusBadRequest && statusCode < http.StatusInternalServerError && statusCode != http.StatusTooManyRequests:
			return invalid
		}
	}
	return failed
}
