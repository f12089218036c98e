package main

import (
	"fmt"
	"slices"
	"strings"
)

// run is one result of postgres-bench or of checkoutdb bench --json.
type run struct {
	Options struct {
		Rate        float64 `json:"rate"`
		Concurrency int     `json:"concurrency"`
		Batch       int     `json:"batch"`
	} `json:"options"`
	CommittedRate float64 `json:"committed_per_s"`
	Latency       struct {
		P99 float64 `json:"p99_ms"`
	} `json:"latency"`
	Errors int64 `json:"errors"`
	IsHeld bool  `json:"held"`
	Audit  *struct {
		Mismatches []any `json:"mismatches"`
	} `json:"audit"`
}

type variant struct {
	name string
	runs []run
}

func (v variant) isPostgres() bool { return strings.HasPrefix(v.name, "postgres") }

// checkRuns returns the text of the Checks column, and whether the variant's rate may appear in a ratio.
func (v variant) checkRuns(expectedRunCount int) (text string, isValid bool) {
	if len(v.runs) != expectedRunCount {
		return fmt.Sprintf("FAILED: %d of %d runs finished", len(v.runs), expectedRunCount), false
	}
	if v.isPostgres() {
		return "conserved", true // postgres-bench prints a run only after its conservation check.
	}
	heldCount := 0
	for index, r := range v.runs {
		switch {
		case r.Audit != nil && len(r.Audit.Mismatches) > 0:
			return fmt.Sprintf("FAILED: audit mismatch in run %d", index+1), false
		case r.Errors > 0:
			return fmt.Sprintf("FAILED: %d errors in run %d", r.Errors, index+1), false
		case r.Audit == nil:
			return fmt.Sprintf("FAILED: no audit in run %d", index+1), false
		case r.IsHeld:
			heldCount++
		}
	}
	return fmt.Sprintf("audited, held %d/%d", heldCount, len(v.runs)), true
}

type summary struct{ median, minimum, maximum float64 }

func (v variant) summarizeField(getField func(run) float64) summary {
	var values []float64
	for _, r := range v.runs {
		values = append(values, getField(r))
	}
	slices.Sort(values)
	count := len(values)
	return summary{(values[(count-1)/2] + values[count/2]) / 2, values[0], values[count-1]}
}

func getRate(r run) float64 { return r.CommittedRate }
func getP99(r run) float64  { return r.Latency.P99 }

// findBestPostgresRate returns the highest median, or 0 if a PostgreSQL variant failed, since that one may be the fastest.
func findBestPostgresRate(variants []variant, expectedRunCount int) float64 {
	bestRate := 0.0
	for _, v := range variants {
		if !v.isPostgres() {
			continue
		}
		if _, isValid := v.checkRuns(expectedRunCount); !isValid {
			return 0
		}
		bestRate = max(bestRate, v.summarizeField(getRate).median)
	}
	return bestRate
}

func formatTable(variants []variant, expectedRunCount int) string {
	bestRate := findBestPostgresRate(variants, expectedRunCount)
	lines := []string{
		"| Variant | Load | Batch | Checkouts/s, median (range) | p99 ms, median (range) | Ratio to best PostgreSQL | Checks |",
		"|---|---|--:|--:|--:|--:|---|",
	}
	for _, v := range variants {
		checks, isValid := v.checkRuns(expectedRunCount)
		if len(v.runs) == 0 {
			lines = append(lines, fmt.Sprintf("| %s | - | - | - | - | - | %s |", v.name, checks))
			continue
		}
		o, rate, p99 := v.runs[0].Options, v.summarizeField(getRate), v.summarizeField(getP99)
		load, ratio := fmt.Sprintf("%.0f/s offered", o.Rate), "-"
		if v.isPostgres() {
			load = fmt.Sprintf("%d in flight", o.Concurrency)
		}
		if isValid && bestRate > 0 {
			ratio = fmt.Sprintf("%.2fx", rate.median/bestRate)
		}
		lines = append(lines, fmt.Sprintf("| %s | %s | %d | %.0f (%.0f-%.0f) | %.1f (%.1f-%.1f) | %s | %s |", v.name, load, max(o.Batch, 1),
			rate.median, rate.minimum, rate.maximum, p99.median, p99.minimum, p99.maximum, ratio, checks))
	}
	return strings.Join(lines, "\n") + "\n"
}
