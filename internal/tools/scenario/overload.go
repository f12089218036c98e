package scenario

import (
	"errors"
	"strconv"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/tools/bench"
)

const (
	overloadFactor   = 10
	overloadDuration = 10 * time.Second
	// overloadBatchSize applies without --batch. One machine cannot send ten times the capacity in single requests.
	overloadBatchSize = 1000
	// overloadRetryTimeout allows about five attempts of a shed checkout.
	overloadRetryTimeout = 2 * time.Second
	// normalLoadShare of the capacity continues after the overload, and shows when latency is normal again.
	normalLoadShare  = 0.25
	baselineDuration = 2 * time.Second
	recoveryWindow   = 500 * time.Millisecond
	maxRecovery      = 5 * time.Second

	minCommittedPercent  = 80
	maxResidentMebibytes = 2048

	firstRampRate = 5000
	rampFactor    = 1.4
	rampStep      = 2 * time.Second
)

func (r *runner) newBatchedOptions(rate float64) bench.Options {
	options := r.newLoadOptions()
	// The loads overlap, and each would tune the process for its own rate.
	options.Rate, options.TuneRuntime = rate, false
	if options.Batch <= 1 {
		options.Batch, options.BatchDelay, options.RandomNodes = overloadBatchSize, 5*time.Millisecond, false
	}
	return options
}

// newExcessOptions returns a load whose requests may stay unanswered.
func (r *runner) newExcessOptions(rate float64, duration time.Duration) bench.Options {
	options := r.newBatchedOptions(rate)
	options.Duration, options.Timeout, options.SkipResolution, options.MaxInFlight = duration, overloadRetryTimeout, true, 1e7
	return options
}

// measureCapacity raises the rate until the cluster commits only half of it, and returns the highest committed rate.
func (r *runner) measureCapacity() (capacity float64, err error) {
	for rate := float64(firstRampRate); ; rate *= rampFactor {
		options := r.newExcessOptions(rate, rampStep)
		options.Warmup = recoveryWindow
		result, err := bench.Run(r.ctx, r.newClientConfig(r.ListNodes()), options)
		if err != nil {
			return 0, err
		}
		r.narrate("offered %.0f/s, committed %.0f/s, p99 %.0f ms", rate, result.CommittedRate, result.Latency.P99)
		capacity = max(capacity, result.CommittedRate)
		if err := r.acceptLoad(result); err != nil || result.CommittedRate < rate/2 {
			return capacity, err
		}
	}
}

func runOverload(r *runner) (err error) {
	capacity := r.options.Capacity
	if capacity == 0 {
		r.narrate("measuring the capacity of the nodes on %d cores", r.options.OverloadCores)
		if capacity, err = r.measureCapacity(); err != nil {
			return err
		}
	}
	probes, err := r.createProbes(probeSetSize, false)
	if err != nil {
		return err
	}
	normal, initialTerms := r.startLoad(r.newBatchedOptions(max(1, normalLoadShare*capacity))), r.sumTerms()
	baselineStart := r.getElapsed()
	r.sleep(baselineDuration)
	baselineP99 := normal.summarize(matchInterval(baselineStart, r.getElapsed())).p99
	excess := r.newExcessOptions(max(1, (overloadFactor-normalLoadShare)*capacity), overloadDuration)
	// Reads cannot be batched, so they stay at the rate that belongs to the capacity.
	excess.Reads /= overloadFactor
	excess.ReservedCheckouts = int(excess.Rate * (overloadRetryTimeout + maxWait*time.Millisecond).Seconds())
	r.narrate("offering %.0f checkouts/s for %v, with retries", overloadFactor*capacity, overloadDuration)
	c := r.newSingleAttemptClient(10*time.Second, r.ListNodes()...)
	stopProbing := r.startProbing(func(index int) bool {
		checkout := probes.checkouts[index%probeSetSize]
		checkout.IdempotencyKey = strconv.Itoa(index)
		_, err := c.Checkout(r.ctx, checkout)
		return errors.Is(err, client.Overloaded)
	})
	result, err := bench.Run(r.ctx, r.newClientConfig(r.ListNodes()), excess)
	if err != nil {
		return err
	}
	refusals := stopProbing().summarize(func(s sample) bool { return s.hasFailed })
	startedAt := result.StartedAt.Sub(r.startedAt)
	endedAt, observedUntil := startedAt+overloadDuration, startedAt+overloadDuration+maxRecovery+2*time.Second
	var commitCounts []int64
	for _, point := range result.Timeline {
		commitCounts = append(commitCounts, point.Committed)
	}
	r.narrate("the overload has ended; its commits in each second: %d", commitCounts)
	r.sleep(observedUntil - r.getElapsed())
	residentBytes, err := r.GetPeakResidentBytes()
	if err = errors.Join(err, r.acceptLoad(result), normal.stop()); err != nil {
		return err
	}

	normalCount := normal.summarize(func(s sample) bool { return s.scheduledAt+s.latency >= startedAt && s.scheduledAt+s.latency < endedAt }).count
	committedRate := result.CommittedRate + normalCount/(1+excess.Duplicates)/overloadDuration.Seconds()
	r.requireFigure("committed rate of capacity", 100*committedRate/max(1, capacity), "%", ">=", minCommittedPercent)
	// Ten nodes on a few cores can exceed maxP99 at any load, so twice the p99 before the overload also counts as normal.
	recovery := findRecoveryTime(normal, endedAt, observedUntil, max(maxP99, 2*baselineP99))
	r.requireFigure("normal p99 after", recovery.Seconds(), "s", "<=", maxRecovery.Seconds())
	r.requireFigure("elections", float64(r.sumTerms()-initialTerms), "", "<=", 0)
	r.requireFigure("peak memory of a node", float64(residentBytes>>20), "MiB", "<=", maxResidentMebibytes)
	r.requireFigure("probes answered with 429", refusals.count, "", ">=", 1)
	r.requireFigure("median latency of a 429", refusals.p50, "ms", "<=", maxP99)
	r.requireFigure("checkouts over the generator's limit", float64(result.NotSent), "", "<=", 0)
	r.addFigure("capacity", capacity, "/s")
	r.addFigure("p99 before the overload", baselineP99, "ms")
	r.addFigure("retries", float64(result.Retries), "")
	r.addFigure("p99 of the generator's own delay", result.SendDelay.P99, "ms")
	return r.waitUntilReady()
}

// findRecoveryTime returns the time after start from which the p99 of every window until end is at most normalP99.
func findRecoveryTime(l *load, start, end time.Duration, normalP99 float64) (recovery time.Duration) {
	for windowStart := start; windowStart < end; windowStart += recoveryWindow {
		if l.summarize(func(s sample) bool { return s.scheduledAt >= windowStart && s.scheduledAt < windowStart+recoveryWindow }).p99 > normalP99 {
			recovery = windowStart + recoveryWindow - start
		}
	}
	return recovery
}
