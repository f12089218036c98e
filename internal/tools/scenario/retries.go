package scenario

import (
	"errors"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/tools/bench"
)

const (
	retriesFactor           = 3
	retriesAttemptCount     = 6
	minTimelyPercent        = 85
	maxRecoveryAfterRetries = 2 * time.Second
)

// measureHeldRate raises the rate of single requests until their median exceeds maxP99, and returns the highest rate
// whose p99 did not. That is at least the rate which a longer run sustains.
func (r *runner) measureHeldRate() (heldRate float64, err error) {
	heldRate = firstRampRate
	for rate := heldRate; ; rate *= rampFactor {
		options := r.newGoClientOptions()
		options.Rate, options.Duration, options.Warmup = rate, rampStep, recoveryWindow
		result, err := bench.Run(r.ctx, r.newClientConfig(r.ListNodes()), options)
		if err != nil {
			return 0, err
		}
		r.narrate("offered %.0f/s, p50 %.0f ms, p99 %.0f ms", rate, result.Latency.P50, result.Latency.P99)
		if result.Latency.P99 <= maxP99 {
			heldRate = rate
		}
		if err := r.acceptLoad(result); err != nil || result.Latency.P50 > maxP99 {
			return heldRate, err
		}
	}
}

func runRetries(r *runner) (err error) {
	heldRate := r.options.Capacity
	if heldRate == 0 {
		r.narrate("measuring the rate that the nodes hold on %d cores", r.options.OverloadCores)
		if heldRate, err = r.measureHeldRate(); err != nil {
			return err
		}
	}
	retries, initialTerms := r.startRetrier(retriesAttemptCount, true), r.sumTerms()
	normal := retries.startLoad(normalLoadShare * heldRate)
	excess := retries.startLoad((retriesFactor - normalLoadShare) * heldRate)
	endedAt := excess.startedAt + overloadDuration
	r.sleep(endedAt - r.getElapsed())
	if err := runSteps(excess.waitForEnd, retries.waitForAnswers); err != nil {
		return err
	}
	r.narrate("the retries have ended")
	lastRetryAt := r.getElapsed()
	observedUntil := lastRetryAt + 2*maxRecoveryAfterRetries
	r.sleep(observedUntil - r.getElapsed())
	if err := runSteps(normal.waitForEnd, retries.waitForAnswers); err != nil {
		return err
	}

	isTimely := func(s sample) bool {
		answeredAt := s.scheduledAt + s.latency
		return answeredAt >= excess.startedAt && answeredAt < endedAt && !s.isUnanswered && s.latency-s.retryDelay <= retryInterval
	}
	timelyCount := (normal.summarize(isTimely).count + excess.summarize(isTimely).count) / (1 + excess.result.Options.Duplicates)
	r.narrate("p99 of each second since the last retry: %.0f ms", normal.listP99s(lastRetryAt, observedUntil))
	r.requireFigure("timely commits of the held rate", 100*timelyCount/overloadDuration.Seconds()/heldRate, "%", ">=", minTimelyPercent)
	laterP99 := slices.Max(normal.listP99s(lastRetryAt+maxRecoveryAfterRetries, observedUntil))
	r.requireFigure("highest p99 from 2 s after the last retry", laterP99, "ms", "<=", maxP99)
	r.requireFigure("elections", float64(r.sumTerms()-initialTerms), "", "<=", 0)
	r.requireFigure("p99 of the generator's own delay", excess.result.SendDelay.P99, "ms", "<", maxWait)
	r.addFigure("held rate", heldRate, "/s")
	r.addFigure("retries", float64(retries.retryCount.Load()), "")
	r.addFigure("last retry after the overload", (lastRetryAt - endedAt).Seconds(), "s")
	return errors.Join(r.acceptLoad(normal.result), r.acceptLoad(excess.result), r.waitUntilReady())
}
