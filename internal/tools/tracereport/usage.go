package tracereport

import (
	"fmt"
	"io"
	"slices"
	"sort"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/model/trace"
)

// maxNodeRowCount is the size of the largest cluster whose nodes are all listed.
const maxNodeRowCount = 12

// resource is a counter of trace.Usage. Its rate is in percent of one core or thread.
type resource struct {
	name     string
	getValue func(*trace.Usage) float64
}

var (
	processResources = []resource{
		{"user", func(u *trace.Usage) float64 { return u.UserCPU }},
		{"system", func(u *trace.Usage) float64 { return u.SystemCPU }},
		{"gc", func(u *trace.Usage) float64 { return u.CollectorCPU }},
		{"faults", func(u *trace.Usage) float64 { return u.PageFaults / 100_000 }},
		{"run queue", func(u *trace.Usage) float64 { return u.RunQueue }},
		{"log sync", func(u *trace.Usage) float64 { return u.LogSync }},
		{"idle", func(u *trace.Usage) float64 { return u.MachineIdle }},
		{"steal", func(u *trace.Usage) float64 { return u.MachineSteal }},
	}
	threadResources = slices.Concat(
		listThreadResources(func(u *trace.Usage) *trace.ThreadUsage { return &u.SharedThread }),
		listThreadResources(func(u *trace.Usage) *trace.ThreadUsage { return &u.OtherThreads }))
)

func listThreadResources(getThread func(*trace.Usage) *trace.ThreadUsage) []resource {
	return []resource{
		{"compute", func(u *trace.Usage) float64 { return getThread(u).Computing }},
		{"send", func(u *trace.Usage) float64 { return getThread(u).Sending }},
		{"answers", func(u *trace.Usage) float64 { return getThread(u).AwaitingAnswers }},
		{"input", func(u *trace.Usage) float64 { return getThread(u).AwaitingInput }},
	}
}

// usageSpan is two readings of one node.
type usageSpan struct{ first, last *trace.Usage }

// findUsage returns the readings around an interval that ends at end, or none.
func (c *cluster) findUsage(end *step, duration time.Duration) []usageSpan {
	usage, endTime := end.process.Usage, c.origin.Add(end.Time).Sub(end.process.Start)
	first := sort.Search(len(usage), func(i int) bool { return usage[i].Time > (endTime - duration).Seconds() }) - 1
	last := sort.Search(len(usage), func(i int) bool { return usage[i].Time > endTime.Seconds() })
	if first < 0 || first >= last || last == len(usage) {
		return nil
	}
	return []usageSpan{{&usage[first], &usage[last]}}
}

func (r resource) getPercent(spans []usageSpan) float64 {
	var increase, elapsed float64
	for _, span := range spans {
		increase, elapsed = increase+r.getValue(span.last)-r.getValue(span.first), elapsed+span.last.Time-span.first.Time
	}
	return 100 * increase / elapsed
}

func formatResourceNames(resources []resource) (cells string) {
	for _, r := range resources {
		cells += "\t" + strings.ToUpper(r.name)
	}
	return cells
}

func formatPercents(resources []resource, spans []usageSpan) (cells string) {
	for _, r := range resources {
		if len(spans) == 0 {
			cells += "\t-"
		} else {
			cells += fmt.Sprintf("\t%.0f", r.getPercent(spans))
		}
	}
	return cells
}

// writeUsage lists the nodes of a small cluster, and otherwise percentiles of each column.
func (c *cluster) writeUsage(table io.Writer, title string, resources []resource) {
	if !slices.ContainsFunc(c.nodes, func(node *process) bool { return len(node.Usage) > 1 }) {
		return
	}
	fmt.Fprintf(table, "\n%s\nNODE%s\n", title, formatResourceNames(resources))
	var spans []usageSpan
	for _, node := range c.nodes {
		if len(node.Usage) < 2 {
			continue
		}
		spans = append(spans, usageSpan{&node.Usage[0], &node.Usage[len(node.Usage)-1]})
		if len(c.nodes) <= maxNodeRowCount {
			fmt.Fprintf(table, "%s%s\n", node.Name, formatPercents(resources, spans[len(spans)-1:]))
		}
	}
	if len(c.nodes) <= maxNodeRowCount {
		return
	}
	for _, percentile := range []int{0, 50, 90, 100} {
		fmt.Fprintf(table, "p%d of %d", percentile, len(spans))
		for _, r := range resources {
			percents := make([]float64, len(spans))
			for i := range spans {
				percents[i] = r.getPercent(spans[i : i+1])
			}
			slices.Sort(percents)
			fmt.Fprintf(table, "\t%.0f", getPercentile(percents, percentile))
		}
		fmt.Fprintln(table)
	}
}
