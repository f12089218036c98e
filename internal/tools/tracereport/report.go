package tracereport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"heathmoor.example/checkoutdb/internal/model/trace"
)

const (
	maxCauseCount = 8
	// minNodeSampleCount keeps a node that rarely has a phase out of that phase's ranking.
	minNodeSampleCount = 10
)

// Format returns the tables for the traces of one recording, of which there must be at least one.
func Format(traces []*trace.Trace) (string, error) {
	c, err := newCluster(traces)
	if err != nil {
		return "", err
	}
	if len(c.nodes) == 0 {
		return "", errors.New("none of the traces is that of a node")
	}
	var output strings.Builder
	table := tabwriter.NewWriter(&output, 0, 0, 2, ' ', 0)
	for _, t := range traces {
		if t.IsTruncated {
			fmt.Fprintf(table, "The trace of %s ends early, at %d MiB of events.\n", t.Name, trace.MaxEventBytes>>20)
		}
	}
	paths, incompleteCount := c.listPaths()
	fmt.Fprintf(table, "Sampled checkouts (1 in %d): %d with all steps, %d without", trace.SamplePeriod, len(paths), incompleteCount)
	if len(paths) > 0 {
		fmt.Fprintf(table, "; p50 %.1f ms, p99 %.1f ms", toMilliseconds(getPercentile(paths, 50).total), toMilliseconds(getPercentile(paths, 99).total))
	}
	fmt.Fprintln(table)
	if len(paths) > 0 {
		typical, slowest := paths[len(paths)*45/100:len(paths)*55/100+1], paths[len(paths)*99/100:]
		fmt.Fprintf(table, "The last vote: %s; of the slowest 1%%: %s\n", c.formatLastVoters(paths), c.formatLastVoters(slowest))
		writePhases(table, paths, typical, slowest)
		c.writeCauses(table, typical, slowest)
	}
	c.writeQuorums(table)
	c.writeUsage(table, "Processes, in % of a core. FAULTS is in 1,000 pages/s, LOG SYNC in % of the time, and IDLE and STEAL of the machine.", processResources)
	c.writeUsage(table, "Threads, in % of the time: the one with Raft, and then the sum of the others. They wait for ANSWERS to a round, or for INPUT.", threadResources)
	_ = table.Flush() // A strings.Builder never fails.
	return output.String(), nil
}

// listPaths sorts by latency. incompleteCount omits the checkouts that no node has recorded.
func (c *cluster) listPaths() (paths []*path, incompleteCount int) {
	for _, id := range slices.Sorted(maps.Keys(c.checkouts)) {
		steps := c.checkouts[id]
		if p := c.buildPath(steps); p != nil {
			paths = append(paths, p)
		} else if slices.ContainsFunc(steps, func(s *step) bool { return s.process.Node != nil }) {
			incompleteCount++
		}
	}
	measurePaths(paths)
	slices.SortStableFunc(paths, func(a, b *path) int { return cmp.Compare(a.total, b.total) })
	return paths, incompleteCount
}

func (c *cluster) formatLastVoters(paths []*path) string {
	counts := map[string]int{}
	for _, p := range paths {
		counts[c.getGroupKind(p.participant)]++
	}
	return formatShares(counts, len(counts))
}

// computeMeans returns each phase's mean duration, and their sum.
func computeMeans(paths []*path) (means [phaseCount]time.Duration, total time.Duration) {
	for index := range means {
		for _, p := range paths {
			means[index] += p.durations[index]
		}
		means[index] /= time.Duration(len(paths))
		total += means[index]
	}
	return means, total
}

func writePhases(table io.Writer, paths, typical, slowest []*path) {
	fmt.Fprintln(table, "\nMeans in ms: of the checkouts from p45 to p55, of the slowest 1%, and of all by the process that ends the phase")
	fmt.Fprintln(table, "PHASE\tTYPICAL\tSLOWEST\tP50\tP90\tLAST\tPROCESS")
	typicalMeans, typicalTotal := computeMeans(typical)
	slowestMeans, slowestTotal := computeMeans(slowest)
	for index, name := range phaseNames {
		if ranking := rankProcesses(paths, phase(index)); len(ranking) > 0 {
			last := getPercentile(ranking, 100)
			fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.1f\t%.1f\t%.1f\t%s\n", name, toMilliseconds(typicalMeans[index]), toMilliseconds(slowestMeans[index]),
				toMilliseconds(getPercentile(ranking, 50).mean), toMilliseconds(getPercentile(ranking, 90).mean), toMilliseconds(last.mean), last.name)
		}
	}
	fmt.Fprintf(table, "total\t%.2f\t%.2f\t\n", toMilliseconds(typicalTotal), toMilliseconds(slowestTotal))
}

type processMean struct {
	name string
	mean time.Duration
}

// rankProcesses returns the mean of a phase in each process, the lowest first.
func rankProcesses(paths []*path, index phase) (ranking []processMean) {
	sums, counts, maxCount := map[string]time.Duration{}, map[string]int{}, 0
	for _, p := range paths {
		if end := p.ends[index]; end != nil {
			sums[end.process.Name] += p.durations[index]
			counts[end.process.Name]++
			maxCount = max(maxCount, counts[end.process.Name])
		}
	}
	for name, count := range counts {
		if count >= min(minNodeSampleCount, maxCount) {
			ranking = append(ranking, processMean{name, sums[name] / time.Duration(count)})
		}
	}
	slices.SortFunc(ranking, func(a, b processMean) int { return cmp.Or(cmp.Compare(a.mean, b.mean), cmp.Compare(a.name, b.name)) })
	return ranking
}

// writeCauses attributes each slow checkout to the phase that exceeds the typical one's by most.
func (c *cluster) writeCauses(table io.Writer, typical, slowest []*path) {
	typicalMeans, _ := computeMeans(typical)
	counts, durations, spans := map[string]int{}, map[string]time.Duration{}, map[string][]usageSpan{}
	for _, p := range slowest {
		worst := checks
		p.visitPhases(func(index phase, _, _ *step) {
			if p.durations[index]-typicalMeans[index] > p.durations[worst]-typicalMeans[worst] {
				worst = index
			}
		})
		cause := phaseNames[worst] + "\t" + p.ends[worst].process.Name
		counts[cause]++
		durations[cause] += p.durations[worst]
		spans[cause] = append(spans[cause], c.findUsage(p.ends[worst], p.durations[worst])...)
	}
	fmt.Fprintf(table, "\nThe slowest 1%% by their most delayed phase, with that process's usage at the time\nPHASE\tPROCESS\tSHARE\tMS%s\n", formatResourceNames(processResources))
	for _, cause := range listMostFrequent(counts, maxCauseCount) {
		fmt.Fprintf(table, "%s\t%d%%\t%.1f%s\n", cause, 100*counts[cause]/len(slowest), toMilliseconds(durations[cause])/float64(counts[cause]), formatPercents(processResources, spans[cause]))
	}
}

func listMostFrequent(counts map[string]int, maxCount int) []string {
	keys := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	return keys[:min(len(keys), maxCount)]
}

func formatShares(counts map[string]int, maxCount int) string {
	total := 0
	for _, count := range counts {
		total += count
	}
	var shares []string
	for _, key := range listMostFrequent(counts, maxCount) {
		shares = append(shares, fmt.Sprintf("%s %d%%", key, 100*counts[key]/total))
	}
	return strings.Join(shares, ", ")
}

// getPercentile returns the zero value if sorted is empty.
func getPercentile[T any](sorted []T, percentile int) (value T) {
	if len(sorted) == 0 {
		return value
	}
	return sorted[max((len(sorted)*percentile+99)/100-1, 0)]
}

func toMilliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
