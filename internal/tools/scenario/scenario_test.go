package scenario

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func TestVerdictFollowsErrorAndRequirements(t *testing.T) {
	for _, test := range []struct {
		relation     string
		value        float64
		err          error
		isSafetyOnly bool
		expected     Verdict
	}{
		{relation: "<", value: 9, expected: Passed},
		{relation: "<", value: 10, expected: Missed},
		{relation: "<=", value: 10, expected: Passed},
		{relation: "<=", value: 11, expected: Missed},
		{relation: ">=", value: 10, expected: Passed},
		{relation: ">=", value: 9, expected: Missed},
		{relation: "<", value: 10, isSafetyOnly: true, expected: Passed},
		{relation: "<", value: 9, isSafetyOnly: true, err: errors.New("lost checkout"), expected: Failed},
	} {
		r := &runner{result: &CaseResult{}}
		r.requireFigure("wait", test.value, "ms", test.relation, 10)
		r.result.setVerdict(test.err, test.isSafetyOnly)
		if r.result.Verdict != test.expected {
			t.Errorf("%+v has the verdict %s against the limit 10", test, r.result.Verdict)
		}
	}
}

func TestSelectorMatchesCasePrefix(t *testing.T) {
	definitions, err := selectDefinitions([]string{"links/one-way", "links/cut-b"})
	var names []string
	for _, d := range definitions {
		for _, c := range d.cases {
			names = append(names, c.name)
		}
	}
	if expected := []string{"one-way-a-b", "one-way-b-a", "cut-b-c"}; err != nil || !slices.Equal(names, expected) {
		t.Errorf("selected %q with error %v, expected %q", names, err, expected)
	}
	for _, selector := range []string{"link", "links/kill"} {
		if _, err := selectDefinitions([]string{selector}); err == nil {
			t.Errorf("the selector %q was accepted, expected an error", selector)
		}
	}
}

// A request that was sent before a fault and answered during it has the fault's longest wait.
func TestIntervalIncludesRequestsInFlightAtItsStart(t *testing.T) {
	var samples sampleLog
	samples.add(sample{scheduledAt: 0, latency: 900 * time.Millisecond})
	samples.add(sample{scheduledAt: 900 * time.Millisecond, latency: 300 * time.Millisecond, hasFailed: true})
	samples.add(sample{scheduledAt: 1500 * time.Millisecond, latency: time.Millisecond})
	samples.add(sample{scheduledAt: 2 * time.Second, latency: time.Second})
	if actual := samples.summarize(matchInterval(time.Second, 2*time.Second)); actual.count != 2 || actual.failedCount != 1 || actual.longest != 300 {
		t.Errorf("the summary is %+v, expected 2 samples, 1 failure and a longest wait of 300 ms", actual)
	}
}
