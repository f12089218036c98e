package scheduler

import (
	"slices"
	"testing"
)

func TestPlanStages(t *testing.T) {
	var (
		payment   = Forecast{IsPayment: true}
		normal    = Forecast{}
		soldOut   = Forecast{IsSoldOut: true}
		stalled   = Forecast{IsStalled: true}
		contended = Forecast{IsContended: true}
	)
	for name, test := range map[string]struct {
		branches         []Forecast
		retry            Retry
		hasAuthorization bool
		expected         []int16
	}{
		"first attempt":                  {branches: []Forecast{payment, normal, normal}, expected: []int16{0, 0, 0}},
		"sold out":                       {branches: []Forecast{payment, normal, soldOut}, expected: []int16{1, 1, 0}},
		"sold out, with a card":          {branches: []Forecast{payment, normal, soldOut}, hasAuthorization: true, expected: []int16{0, 1, 0}},
		"sold out, behind another order": {branches: []Forecast{payment, {IsSoldOut: true, HasDeferredPrepares: true}}, expected: []int16{0, 1}},
		"contended SKU":                  {branches: []Forecast{payment, normal, contended}, expected: []int16{0, 1, 1}},
		"only queue stalled":             {branches: []Forecast{payment, stalled}, expected: []int16{0, 1}},
		"last stalled queue first":       {branches: []Forecast{payment, stalled, stalled}, expected: []int16{1, 1, 0}},
		"retry after a timeout":          {branches: []Forecast{payment, normal, normal}, retry: Retry{Count: 1}, expected: []int16{0, 1, 1}},
		"retry after contention":         {branches: []Forecast{payment, normal, normal}, retry: Retry{Count: 1, Reason: Contended}, expected: []int16{0, 1, 2}},
		"retry from the stalled queue": {
			branches: []Forecast{payment, normal, stalled}, retry: Retry{Count: 1, Reason: LeftQueue, QueuedBranchIndex: 2}, expected: []int16{1, 1, 0},
		},
		"retry from another queue": {
			branches: []Forecast{payment, normal, stalled}, retry: Retry{Count: 1, Reason: LeftQueue, QueuedBranchIndex: 1}, expected: []int16{0, 1, 2},
		},
		"sold out after a contended payment": {
			branches: []Forecast{payment, normal, soldOut}, retry: Retry{Count: 1, Reason: PaymentContended, QueuedBranchIndex: -1}, expected: []int16{0, 1, 0},
		},
		"card that proves a limit": {
			branches: []Forecast{payment, normal}, retry: Retry{Count: 1, IsProvingLimit: true}, hasAuthorization: true, expected: []int16{0, 0},
		},
		"no payment, contended SKU":    {branches: []Forecast{normal, contended}, expected: []int16{0, 0}},
		"no payment, first sold out":   {branches: []Forecast{soldOut, normal}, expected: []int16{0, 1}},
		"no payment, first stalled":    {branches: []Forecast{stalled, normal}, expected: []int16{0, 1}},
		"no payment, after contention": {branches: []Forecast{normal, normal}, retry: Retry{Count: 1, Reason: Contended}, expected: []int16{0, 1}},
	} {
		var actual []int16
		for _, stage := range PlanStages(nil, test.branches, test.retry, test.hasAuthorization) {
			actual = append(actual, stage.Number)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the stages are %v, expected %v", name, actual, test.expected)
		}
	}
}

// An attempt with an empty stage would wait for its timeout, since only a vote starts the next one.
func TestPlanStagesLeavesNoStageEmpty(t *testing.T) {
	const forecastCount = 16
	newForecast := func(bits int) Forecast {
		return Forecast{IsSoldOut: bits&1 != 0, IsStalled: bits&2 != 0, IsContended: bits&4 != 0, HasDeferredPrepares: bits&8 != 0}
	}
	var retries []Retry
	for reason := range LeftQueue + 1 {
		for queuedIndex := int16(-1); queuedIndex < 3; queuedIndex++ {
			retries = append(retries, Retry{0, queuedIndex, reason, false}, Retry{1, queuedIndex, reason, false}, Retry{1, queuedIndex, reason, true})
		}
	}
	for bits := range forecastCount * forecastCount {
		withPayment := []Forecast{{IsPayment: true}, newForecast(bits % forecastCount), newForecast(bits / forecastCount)}
		for _, branches := range [][]Forecast{withPayment, withPayment[:2], withPayment[1:]} {
			for _, retry := range retries {
				for _, hasAuthorization := range []bool{false, branches[0].IsPayment} {
					var numbers []int16
					for _, stage := range PlanStages(nil, branches, retry, hasAuthorization) {
						numbers = append(numbers, stage.Number)
					}
					distinct := slices.Compact(slices.Sorted(slices.Values(numbers)))
					if int(distinct[len(distinct)-1]) != len(distinct)-1 || hasAuthorization && numbers[0] != 0 {
						t.Fatalf("%+v with %+v and hasAuthorization %t has the stages %v", branches, retry, hasAuthorization, numbers)
					}
				}
			}
		}
	}
}
