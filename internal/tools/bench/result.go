package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/tools/audit"
)

const maxMessages = 10

// Point is one interval of a timeline.
type Point struct {
	StartSeconds float64 `json:"start_s"`
	// Committed counts distinct checkouts by the time of their answer.
	Committed     int64   `json:"committed"`
	CommittedRate float64 `json:"committed_per_s"`
	// Errors and Latency cover the checkouts that were scheduled in the interval.
	Errors  int64   `json:"errors"`
	Latency Latency `json:"latency"`
}

// Timeline starts with the load, warm-up included, and ends with the last answer.
type Timeline []Point

func (t *Timeline) getPoint(index int) *Point {
	for len(*t) <= index {
		*t = append(*t, Point{})
	}
	return &(*t)[index]
}

func (t *Timeline) merge(other Timeline, interval time.Duration) {
	for i := range other {
		point := t.getPoint(i)
		point.Committed += other[i].Committed
		point.Errors += other[i].Errors
		point.Latency.merge(&other[i].Latency)
		point.StartSeconds, point.CommittedRate = float64(i)*interval.Seconds(), float64(point.Committed)/interval.Seconds()
	}
}

// Tally is the additive part of a result. Counts cover the whole run, and latencies exclude the warm-up.
type Tally struct {
	// Committed and Declined count distinct keys. CommittedInWindow counts answers during the measurement.
	Committed         int64            `json:"committed"`
	CommittedInWindow int64            `json:"committed_in_window"`
	Declined          map[string]int64 `json:"declined"`
	Duplicates        int64            `json:"duplicates"`
	Replays           int64            `json:"replays"`
	Retries           int64            `json:"retries"`
	Reads             int64            `json:"reads"`
	Refunds           int64            `json:"refunds"`
	Holds             int64            `json:"holds"`

	// NotSent exceeded a limit of the generator. Unanswered got no final answer within the timeout.
	NotSent      int64    `json:"not_sent"`
	Unanswered   int64    `json:"unanswered"`
	WrongAnswers int64    `json:"wrong_answers"`
	Messages     []string `json:"messages"`

	// Backlogged counts the reads and refunds that were sent beyond maxHeldTaskCount.
	Backlogged int64 `json:"backlogged"`

	Latency       Latency `json:"latency"`
	ReadLatency   Latency `json:"read_latency"`
	RefundLatency Latency `json:"refund_latency"`
	// SendDelay is how late the generator itself was. It is part of Latency.
	SendDelay  Latency `json:"send_delay"`
	CPUSeconds float64 `json:"cpu_s"`
	// StealPercent is the steal time of the generator's machine; after a merge, of the worst one.
	StealPercent float64  `json:"steal_percent"`
	Timeline     Timeline `json:"timeline"`

	Expected Expectation `json:"expected"`
}

func (t *Tally) addMessage(message string) {
	if len(t.Messages) < maxMessages {
		t.Messages = append(t.Messages, message)
	}
}

func (t *Tally) merge(other *Tally, interval time.Duration) {
	t.Committed += other.Committed
	t.CommittedInWindow += other.CommittedInWindow
	t.Duplicates += other.Duplicates
	t.Replays += other.Replays
	t.Retries += other.Retries
	t.Reads += other.Reads
	t.Refunds += other.Refunds
	t.Holds += other.Holds
	t.NotSent += other.NotSent
	t.Backlogged += other.Backlogged
	t.Unanswered += other.Unanswered
	t.WrongAnswers += other.WrongAnswers
	t.CPUSeconds += other.CPUSeconds
	t.StealPercent = max(t.StealPercent, other.StealPercent)
	for code, count := range other.Declined {
		t.Declined[code] += count
	}
	for _, message := range other.Messages {
		t.addMessage(message)
	}
	t.Latency.merge(&other.Latency)
	t.ReadLatency.merge(&other.ReadLatency)
	t.RefundLatency.merge(&other.RefundLatency)
	t.SendDelay.merge(&other.SendDelay)
	t.Timeline.merge(other.Timeline, interval)
	t.Expected.Merge(&other.Expected)
}

func newTally() Tally {
	return Tally{Declined: map[string]int64{}, Messages: []string{}, Expected: Expectation{SoldOut: map[int]int64{}}}
}

// Result is the outcome of a run, or of several shards' runs merged.
type Result struct {
	Options   Options   `json:"options"`
	StartedAt time.Time `json:"started_at"`
	// CommittedRate is distinct committed checkouts per second of the measurement.
	CommittedRate float64 `json:"committed_per_s"`
	// Errors is NotSent + Unanswered + WrongAnswers.
	Errors int64 `json:"errors"`
	// IsHeld means that there was no error, nothing was backlogged, and the p99 was within Options.MaxP99.
	IsHeld bool `json:"held"`
	Tally
	// NodeTimelines is by base URL, if Options.NodeTimeline is set.
	NodeTimelines map[string]Timeline `json:"node_timelines,omitempty"`
	// Audit is nil if it was skipped.
	Audit *audit.Report `json:"audit"`
}

func (r *Result) summarize() {
	r.Errors = r.NotSent + r.Unanswered + r.WrongAnswers
	r.IsHeld = r.Errors == 0 && r.Backlogged == 0 && r.Latency.Histogram.GetCount() > 0 && r.Latency.P99 <= r.Options.MaxP99.Seconds()*1000
	if r.Options.Duration > 0 {
		r.CommittedRate = float64(r.CommittedInWindow) / r.Options.Duration.Seconds()
	}
}

// Check returns an error if the run had errors or its audit failed. High latency alone is not an error.
func (r *Result) Check() error {
	switch {
	case r.WrongAnswers > 0:
		return fmt.Errorf("%d wrong answers: %q", r.WrongAnswers, r.Messages)
	case r.Audit != nil && !r.Audit.IsClean():
		return fmt.Errorf("the audit found mismatches, the first being: %s", r.Audit.Mismatches[0].Detail)
	case r.Errors > 0:
		return fmt.Errorf("%d requests were unanswered and %d were not sent", r.Unanswered, r.NotSent)
	}
	return nil
}

// Merge combines the results of all shards of one run. It does not audit.
func Merge(parts []*Result) (*Result, error) {
	if len(parts) == 0 {
		return nil, errors.New("no results to merge")
	}
	describeOptions := func(o Options) string {
		o.Shard.Index, o.SkipLoad, o.SkipAudit, o.StartAt, o.Progress, o.OnStart = 0, false, false, o.StartAt.UTC(), nil, nil
		return fmt.Sprintf("%+v", o)
	}
	merged := &Result{Options: parts[0].Options, StartedAt: parts[0].StartedAt, Tally: newTally(), NodeTimelines: map[string]Timeline{}}
	isPresent := map[int]bool{}
	for _, part := range parts {
		shard := part.Options.Shard
		if actual, expected := describeOptions(part.Options), describeOptions(merged.Options); actual != expected {
			return nil, fmt.Errorf("shard %d ran with the options %s, but the first result has %s", shard.Index, actual, expected)
		}
		if isPresent[shard.Index] {
			return nil, fmt.Errorf("shard %d/%d is given twice", shard.Index, shard.Count)
		}
		isPresent[shard.Index] = true
		merged.merge(&part.Tally, merged.Options.Interval)
		for endpoint, other := range part.NodeTimelines {
			timeline := merged.NodeTimelines[endpoint]
			timeline.merge(other, merged.Options.Interval)
			merged.NodeTimelines[endpoint] = timeline
		}
	}
	for index := range merged.Options.Shard.getCount() {
		if !isPresent[index] {
			return nil, fmt.Errorf("the result of shard %d/%d is missing", index, merged.Options.Shard.Count)
		}
	}
	merged.Options.Shard = Shard{}
	merged.summarize()
	return merged, nil
}

// FormatText renders the summary for a terminal.
func (r *Result) FormatText() string {
	output := new(strings.Builder)
	o := &r.Options
	writeLatency := func(label string, l *Latency) {
		if l.Histogram.GetCount() > 0 {
			fmt.Fprintf(output, "%-12s p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, longest %.1f ms\n", label, l.P50, l.P99, l.P999, l.Max)
		}
	}
	rate := o.Rate / float64(o.Shard.getCount())
	fmt.Fprintf(output, "%-12s %.0f checkouts/s for %v, prefix %s\n", "offered", rate, o.Duration, o.Prefix)
	fmt.Fprintf(output, "%-12s %.0f checkouts/s (%d in all)\n", "committed", r.CommittedRate, r.Committed)
	for _, code := range slices.Sorted(maps.Keys(r.Declined)) {
		fmt.Fprintf(output, "%-12s %d %s\n", "declined", r.Declined[code], code)
	}
	writeLatency("checkouts", &r.Latency)
	writeLatency("reads", &r.ReadLatency)
	writeLatency("refunds", &r.RefundLatency)
	fmt.Fprintf(output, "%-12s %d duplicates, %d replays, %d retries, %d reads, %d refunds, %d holds\n", "also sent", r.Duplicates, r.Replays, r.Retries, r.Reads, r.Refunds, r.Holds)
	if seconds := (o.Warmup + o.Duration).Seconds(); seconds > 0 {
		fmt.Fprintf(output, "%-12s %.1f cores, %.1f us per checkout; send delay p50 %.1f ms, p99 %.1f ms; steal time %.1f%%\n",
			"generator", r.CPUSeconds/seconds, r.CPUSeconds/seconds/rate*1e6, r.SendDelay.P50, r.SendDelay.P99, r.StealPercent)
	}
	fmt.Fprintf(output, "%-12s %d (%d wrong answers, %d unanswered, %d not sent)\n", "errors", r.Errors, r.WrongAnswers, r.Unanswered, r.NotSent)
	for _, message := range r.Messages {
		fmt.Fprintf(output, "  %s\n", message)
	}
	if r.Backlogged > 0 {
		fmt.Fprintf(output, "%-12s %d reads and refunds were sent behind %d unanswered ones, so the rate is not held\n", "backlog", r.Backlogged, maxHeldTaskCount)
	}
	verdict := map[bool]string{true: "yes", false: "no"}[r.IsHeld]
	fmt.Fprintf(output, "%-12s %s (needs p99 <= %v and no errors)\n", "rate held", verdict, o.MaxP99)
	if r.Audit != nil {
		output.WriteString(r.Audit.FormatText())
	}
	return output.String()
}
