package scenario

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/bench"
)

// This file has the scenarios that judge the latency of the whole workload.

const (
	stallDuration      = 2 * time.Second
	duplicateShare     = 0.3
	duplicatesDuration = 8 * time.Second
)

// runStall pauses the coordinator that leads the fewest groups, so that some checkouts can be independent of it.
func runStall(r *runner) error {
	report, err := r.waitForLeaders()
	if err != nil {
		return err
	}
	groupsByLeader, countsByLeader := map[string]uint64{}, map[string]int{}
	for id, group := range report.Groups {
		groupsByLeader[group.Leader] |= 1 << id
		countsByLeader[group.Leader]++
	}
	var leader string
	for _, group := range r.getLayout().ListGroups(layout.Order) {
		if candidate := report.Groups[group.ID].Leader; leader == "" || countsByLeader[candidate] < countsByLeader[leader] {
			leader = candidate
		}
	}
	o, err := r.observeFault(pauseFault, []string{leader}, stallDuration)
	if err != nil {
		return err
	}
	isDuringFault := matchInterval(o.injectedAt, o.repairedAt)
	independent := o.checkouts.summarize(isDuringFault, o.isHealthy, func(s sample) bool { return s.groups&groupsByLeader[leader] == 0 })
	dependent := o.checkouts.summarize(isDuringFault, o.isHealthy, func(s sample) bool { return s.groups&groupsByLeader[leader] != 0 })
	if independent.count > 0 {
		r.requireFigure("p99 of independent checkouts", independent.p99, "ms", "<=", maxP99)
	}
	r.requireFigure("longest wait of dependent checkouts", dependent.longest, "ms", "<", maxWait)
	r.addFigure("independent checkouts", independent.count, "")
	r.addFigure("units of the hot SKU", r.options.Rate*bench.NewOptions().HotSKUShare, "/s")
	return nil
}

// runTimedLoad keeps no samples, so its memory does not grow with the duration.
func (r *runner) runTimedLoad(options bench.Options) (*bench.Result, error) {
	options.Warmup = warmupDuration
	r.narrate("sending %.0f checkouts/s for %v, %.0f%% of them twice", options.Rate, options.Duration, 100*options.Duplicates)
	result, err := bench.Run(r.ctx, r.newClientConfig(r.ListNodes()), options)
	if err != nil {
		return nil, err
	}
	return result, r.acceptCompleteLoad(result)
}

// runDuplicates relies on the generator to compare the two answers, and on the audit to count the effects.
func runDuplicates(r *runner) error {
	options := r.newLoadOptions()
	options.Duplicates, options.Duration = duplicateShare, duplicatesDuration
	result, err := r.runTimedLoad(options)
	if err != nil {
		return err
	}
	r.requireFigure("p99", result.Latency.P99, "ms", "<=", maxP99)
	r.addFigure("pairs with identical answers", float64(result.Duplicates), "")
	return nil
}

func runSteady(r *runner) error {
	options, initialTerms := r.newLoadOptions(), r.sumTerms()
	options.Duration = r.options.Duration
	result, err := r.runTimedLoad(options)
	if err != nil {
		return err
	}
	r.requireFigure("elections", float64(r.sumTerms()-initialTerms), "", "<=", 0)
	r.addFigure("p99", result.Latency.P99, "ms")
	r.addFigure("longest wait", result.Latency.Max, "ms")
	return nil
}
