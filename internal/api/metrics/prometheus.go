package metrics

import (
	"bytes"
	"fmt"
	"runtime/metrics"
	"strings"

	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

var labelEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// FormatLabel escapes value.
func FormatLabel(name, value string) string { return name + `="` + labelEscaper.Replace(value) + `"` }

// Family writes the samples of one metric.
type Family struct {
	output *bytes.Buffer
	name   string
}

// StartFamily writes the description of a metric.
func StartFamily(output *bytes.Buffer, name, metricType, help string) Family {
	fmt.Fprintf(output, "# HELP %s %s\n# TYPE %s %s\n", name, help, name, metricType)
	return Family{output, name}
}

// WriteSample takes results of FormatLabel.
func (f Family) WriteSample(value any, labels ...string) {
	if len(labels) == 0 {
		fmt.Fprintf(f.output, "%s %v\n", f.name, value)
		return
	}
	fmt.Fprintf(f.output, "%s{%s} %v\n", f.name, strings.Join(labels, ","), value)
}

func (f Family) writeHistogram(histogram *Histogram, labels ...string) {
	var count uint64
	for i, bucketCount := range histogram.LoadBuckets() {
		bound := "+Inf"
		if i < len(LatencyBounds) {
			bound = fmt.Sprint(LatencyBounds[i].Seconds())
		}
		count += bucketCount
		Family{f.output, f.name + "_bucket"}.WriteSample(count, append(labels, FormatLabel("le", bound))...)
	}
	Family{f.output, f.name + "_sum"}.WriteSample(float64(histogram.sumMicroseconds.Load())/1e6, labels...)
	Family{f.output, f.name + "_count"}.WriteSample(count, labels...)
}

// WriteScalar writes a metric that has one sample and no labels.
func WriteScalar(output *bytes.Buffer, name, metricType, help string, value any) {
	StartFamily(output, name, metricType, help).WriteSample(value)
}

// WriteRequests writes the request metrics. It omits unused endpoints and outcomes, except those that alerts use:
// rate() misses the first increase of a series that did not start at zero.
func (r *Registry) WriteRequests(output *bytes.Buffer) {
	f := StartFamily(output, "checkoutdb_checkouts_total", "counter", "Single and batched checkouts by outcome, without replays.")
	for outcome := range render.Outcome(schema.NotLeader) {
		if outcome != render.Outcome(schema.NotFound) && outcome != render.Outcome(schema.AlreadyRefunded) {
			f.WriteSample(r.Checkouts.Outcomes[outcome].Load(), FormatLabel("outcome", outcome.String()))
		}
	}
	WriteScalar(output, "checkoutdb_checkout_arrivals_total", "counter", "Checkouts received, answered or not.", r.CheckoutArrivals.Load())
	WriteScalar(output, "checkoutdb_checkout_replays_total", "counter", "Checkouts answered with a stored outcome.", r.Checkouts.Replays.Load())
	StartFamily(output, "checkoutdb_checkout_duration_seconds", "histogram", "Latency of checkouts, except shed and invalid ones; each batch item has its batch's.").writeHistogram(&r.Checkouts.Latency)

	f = StartFamily(output, "checkoutdb_http_requests_total", "counter", "HTTP requests by operation and outcome.")
	for _, operation := range r.Operations {
		for outcome := range render.OutcomeCount {
			isAlerted := outcome == render.Outcome(schema.Overloaded) && strings.HasPrefix(operation.Name, "checkout")
			if count := operation.Outcomes[outcome].Load(); count > 0 || isAlerted {
				f.WriteSample(count, FormatLabel("operation", operation.Name), FormatLabel("outcome", outcome.String()))
			}
		}
	}
	f = StartFamily(output, "checkoutdb_http_replays_total", "counter", "HTTP responses with Idempotent-Replayed: true.")
	for _, operation := range r.Operations {
		if count := operation.Replays.Load(); count > 0 {
			f.WriteSample(count, FormatLabel("operation", operation.Name))
		}
	}
	f = StartFamily(output, "checkoutdb_http_request_duration_seconds", "histogram", "Time from a request's headers to its response.")
	for _, operation := range r.Operations {
		if operation.Latency.LoadBuckets() != (BucketCounts{}) {
			f.writeHistogram(&operation.Latency, FormatLabel("operation", operation.Name))
		}
	}
}

var groupMetrics = []struct {
	name, metricType, help string
	getValue               func(*control.GroupStatus) any
}{
	{"term", "gauge", "Raft term.", func(g *control.GroupStatus) any { return g.Term }},
	{"commit_index", "gauge", "Raft commit index.", func(g *control.GroupStatus) any { return g.CommitIndex }},
	{"applied_index", "gauge", "Last applied log index.", func(g *control.GroupStatus) any { return g.AppliedIndex }},
	{"in_doubt", "gauge", "Unresolved transactions.", func(g *control.GroupStatus) any { return g.InDoubt }},
	{"oldest_in_doubt_seconds", "gauge", "Age of the oldest unresolved transaction.", func(g *control.GroupStatus) any { return float64(g.OldestInDoubtMilliseconds) / 1000 }},
	{"expired_holds_total", "counter", "Holds that the replica has expired as the leader.", func(g *control.GroupStatus) any { return g.ExpiredHolds }},
	{"late_expiries_total", "counter", "Holds that it has expired more than 1 s after their expires_at.", func(g *control.GroupStatus) any { return g.LateExpiries }},
	{"snapshots_installed_total", "counter", "Snapshots received from a leader.", func(g *control.GroupStatus) any { return g.SnapshotCount }},
}

// WriteStatus writes the state of the node and its replicas.
func WriteStatus(output *bytes.Buffer, status *control.Status) {
	StartFamily(output, "checkoutdb_node_info", "gauge", "The node's identity; always 1.").WriteSample(1,
		FormatLabel("node", status.Node), FormatLabel("role", status.Role), FormatLabel("zone", status.Zone), FormatLabel("version", status.Version))
	WriteScalar(output, "checkoutdb_node_storage_error", "gauge", "1 while a storage error blocks writes.", convertBool(status.StorageError != ""))
	writeProblems(output, status.Problems)
	writeDiskSpace(output, status.Disk)
	f := StartFamily(output, "checkoutdb_group_state", "gauge", "1 for the replica's current state, 0 for the others.")
	for _, group := range status.Groups {
		for _, state := range []string{"leader", "follower", "candidate", "recovering"} {
			f.WriteSample(convertBool(group.State == state), FormatLabel("group", group.Group), FormatLabel("kind", group.Kind), FormatLabel("state", state))
		}
	}
	for _, metric := range groupMetrics {
		f = StartFamily(output, "checkoutdb_group_"+metric.name, metric.metricType, metric.help)
		for _, group := range status.Groups {
			f.WriteSample(metric.getValue(&group), FormatLabel("group", group.Group), FormatLabel("kind", group.Kind))
		}
	}
}

// WriteRuntime writes the Go runtime's memory use and goroutine count without stopping the world.
func WriteRuntime(output *bytes.Buffer) {
	samples := []metrics.Sample{{Name: "/sched/goroutines:goroutines"}, {Name: "/memory/classes/total:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	WriteScalar(output, "go_goroutines", "gauge", "Live goroutines.", samples[0].Value.Uint64())
	WriteScalar(output, "go_memory_classes_total_bytes", "gauge", "Memory mapped by the Go runtime.", samples[1].Value.Uint64())
	WriteScalar(output, "go_gc_heap_live_bytes", "gauge", "Live heap at the last garbage collection.", samples[2].Value.Uint64())
}

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}
