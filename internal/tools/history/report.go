package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const maxViolations = 20

// The values of Violation.Kind.
const (
	UnexpectedResponse = "unexpected_response"
	UnresolvedKey      = "unresolved_key"
	ChangedOutcome     = "changed_outcome"
	RepeatedEffect     = "repeated_effect"
	WrongRow           = "wrong_row"
	MissingEffect      = "missing_effect"
	FalseDecline       = "false_decline"
	NegativeQuantity   = "negative_quantity"
	NotConserved       = "not_conserved"
	WrongEventFeed     = "wrong_event_feed"
	NotLinearizable    = "not_linearizable"
	// SearchTimeout means that the linearizability search neither accepted nor rejected a row's history.
	SearchTimeout = "search_timeout"
)

// Violation is one broken guarantee.
type Violation struct {
	Kind   string `json:"kind"`
	Detail string `json:"detail"`
}

// Report is the result of Check.
type Report struct {
	// The three counts are of write requests. A refusal is a decline or a reused key.
	CommittedCount int `json:"committed_requests"`
	RefusedCount   int `json:"refused_requests"`
	UnknownCount   int `json:"unknown_requests"`
	ReadCount      int `json:"reads"`
	ObjectCount    int `json:"objects"`
	// Outcomes counts keys by their committed operation or their decline's code.
	Outcomes map[string]int `json:"outcomes"`
	// LongestGapSeconds is the longest interval between two responses with an outcome.
	LongestGapSeconds float64     `json:"longest_gap_seconds"`
	Violations        []Violation `json:"violations"`
}

// IsClean reports whether the history keeps every guarantee.
func (r *Report) IsClean() bool { return len(r.Violations) == 0 }

func (r *Report) addViolation(kind, format string, arguments ...any) {
	if len(r.Violations) < maxViolations {
		r.Violations = append(r.Violations, Violation{kind, fmt.Sprintf(format, arguments...)})
	}
}

func (r *Report) countCalls(calls []*Call) {
	var previousEnd time.Duration
	for _, call := range calls {
		switch {
		case !call.Request.Operation.IsWrite():
			r.ReadCount++
		case call.IsUnknown():
			r.UnknownCount++
		case call.IsCommitted() || call.Response.OrderID != "":
			r.CommittedCount++
		default:
			r.RefusedCount++
		}
		if call.hasOutcome() {
			if previousEnd > 0 {
				r.LongestGapSeconds = max(r.LongestGapSeconds, (call.End - previousEnd).Seconds())
			}
			previousEnd = call.End
		}
	}
}

// FormatText renders the report for a terminal.
func (r *Report) FormatText() string {
	output := new(strings.Builder)
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "%s: %s\n", violation.Kind, violation.Detail)
	}
	verdict := "clean"
	if !r.IsClean() {
		verdict = "FAILED"
	}
	fmt.Fprintf(output, "check: %s: %d write requests committed, %d refused, %d unknown; %d reads; %d customers and SKUs\n  keys:",
		verdict, r.CommittedCount, r.RefusedCount, r.UnknownCount, r.ReadCount, r.ObjectCount)
	for _, name := range slices.Sorted(maps.Keys(r.Outcomes)) {
		fmt.Fprintf(output, " %s=%d", name, r.Outcomes[name])
	}
	fmt.Fprintf(output, "\n  longest interval without an outcome: %.2f s\n", r.LongestGapSeconds)
	return output.String()
}
