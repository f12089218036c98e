package scenario

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/tools/bench"
)

const (
	retriesAttemptCount     = 6
	maxRecoveryAfterRetries = 2 * time.Second
	// sustainedDuration includes checkpoints and merges.
	sustainedDuration = 2 * time.Minute
)

// measureHeldRate raises the rate of single requests until their median exceeds maxP99, and returns the highest rate
// whose p99 did not.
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

// measureSustainedRate lowers the rate, from half a step above the held rate, until it is held for sustainedDuration.
func (r *runner) measureSustainedRate() (float64, error) {
	peakRate, err := r.measureHeldRate()
	if err != nil {
		return 0, err
	}
	factor := math.Sqrt(rampFactor)
	for rate := peakRate * factor; rate > firstRampRate; rate /= factor {
		if isSustained, err := r.checkSustainedRate(rate); isSustained || err != nil {
			return rate, err
		}
	}
	return firstRampRate, nil
}

// checkSustainedRate stops as soon as so many checkouts are late that the p99 of the whole run must exceed maxP99.
func (r *runner) checkSustainedRate(rate float64) (isSustained bool, err error) {
	var lateCount atomic.Int64
	maxLateCount := int64(rate * sustainedDuration.Seconds() / 100)
	options := r.newGoClientOptions()
	options.Rate, options.Duration, options.Warmup, options.Stop = rate, sustainedDuration, recoveryWindow, new(atomic.Bool)
	options.OnReply = func(_ *client.CheckoutRequest, _ *client.Reply, _ time.Time, latency time.Duration) {
		if latency > maxP99*time.Millisecond && lateCount.Add(1) > maxLateCount {
			options.Stop.Store(true)
		}
	}
	result, err := bench.Run(r.ctx, r.newClientConfig(r.ListNodes()), options)
	if err != nil {
		return false, err
	}
	r.narrate("offered %.0f/s for up to %v, p99 %.0f ms, %d errors", rate, sustainedDuration, result.Latency.P99, result.Errors)
	return result.IsHeld && !options.Stop.Load(), r.acceptLoad(result)
}

func listRetriesCases() []testCase {
	var sustainedRate float64 // The first case measures it for both.
	newCase := func(name string, loadFactor, minTimelyPercent float64) testCase {
		return testCase{name, func(r *runner) (err error) {
			if sustainedRate = cmp.Or(sustainedRate, r.options.Capacity); sustainedRate == 0 {
				r.narrate("measuring the rate that the nodes sustain on %d cores", r.options.OverloadCores)
				if sustainedRate, err = r.measureSustainedRate(); err != nil {
					return err
				}
			}
			return r.runRetries(sustainedRate, loadFactor, minTimelyPercent)
		}}
	}
	return []testCase{newCase("threefold", 3, 85), newCase("tenfold", 10, 70)}
}

func (r *runner) runRetries(sustainedRate, loadFactor, minTimelyPercent float64) error {
	retries, initialTerms := r.newRetrier(retriesAttemptCount, true), r.sumTerms()
	normal := retries.startLoad(normalLoadShare * sustainedRate)
	excess := retries.startLoad((loadFactor - normalLoadShare) * sustainedRate)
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

	var timelyCounts [overloadDuration / time.Second]float64
	timelyCount := 0.0
	for _, l := range []*load{normal, excess} {
		for s := range l.selectSamples(func(s sample) bool { return !s.isUnanswered && s.latency-s.retryDelay <= retryInterval }) {
			if elapsed := s.scheduledAt + s.latency - excess.startedAt; elapsed >= 0 && elapsed < overloadDuration {
				weight := 1 / (1 + l.result.Options.Duplicates)
				timelyCounts[elapsed/time.Second] += weight
				timelyCount += weight
			}
		}
	}
	r.narrate("timely commits in each second: %.0f", timelyCounts)
	r.narrate("p99 of each second since the last retry: %.0f ms", normal.listP99s(lastRetryAt, observedUntil))
	r.requireFigure("timely commits of the sustained rate", 100*timelyCount/overloadDuration.Seconds()/sustainedRate, "%", ">=", minTimelyPercent)
	laterP99 := slices.Max(normal.listP99s(lastRetryAt+maxRecoveryAfterRetries, observedUntil))
	r.requireFigure("highest p99 from 2 s after the last retry", laterP99, "ms", "<=", maxP99)
	r.requireFigure("elections", float64(r.sumTerms()-initialTerms), "", "<=", 0)
	r.requireFigure("p99 of the generator's own delay", excess.result.SendDelay.P99, "ms", "<", maxWait)
	r.addFigure("sustained rate", sustainedRate, "/s")
	r.addFigure("retries", float64(retries.retryCount.Load()), "")
	r.addFigure("retries that HTTP/2 held back", float64(retries.unsentCount.Load()), "")
	r.addFigure("last retry after the overload", (lastRetryAt - endedAt).Seconds(), "s")
	return errors.Join(r.acceptLoad(normal.result), r.acceptLoad(excess.result), r.waitUntilReady())
}
