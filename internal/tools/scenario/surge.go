package scenario

import (
	"math"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// This file has the scenarios in which work arrives all at once: after a long outage, or on an idle cluster.

const (
	zoneOutageDuration = 15 * time.Second
	idleDuration       = 3 * time.Second
	// These requirements are in milliseconds.
	maxStepP99     = 100
	maxResumeDelay = 300
)

func listOutageCases() (cases []testCase) {
	for _, f := range []fault{killFault, isolationFault} {
		cases = append(cases, testCase{f.name + "-zone", func(r *runner) error {
			return r.measureFaultFor(f, r.listZoneNodes("a"), zoneOutageDuration)
		}})
	}
	for _, duration := range []time.Duration{2 * time.Second, 10 * time.Second} {
		cases = append(cases, testCase{"databases-" + duration.String(), func(r *runner) error { return r.cutDatabases(duration) }})
	}
	return cases
}

func (r *runner) cutDatabases(duration time.Duration) error {
	retries := r.newRetrier(math.MaxInt, r.options.Batch > 1)
	traffic := retries.startLoad(r.options.Rate)
	paymentNodes, err := r.SelectNodes(r.ctx, "database:payment")
	if err != nil {
		return err
	}
	r.narrate("cutting the databases from each other for %v", duration)
	if err := r.Isolate(r.ctx, paymentNodes...); err != nil {
		return err
	}
	r.sleep(duration)
	r.narrate("healing the cut, with %d checkouts waiting", retries.pendingCount.Load())
	healedAt := r.getElapsed()
	if err := r.Heal(r.ctx); err != nil {
		return err
	}
	r.narrate("healing took %.0f ms", convertToMilliseconds(r.getElapsed()-healedAt))
	observedUntil := r.getElapsed() + maxRecovery + 2*time.Second
	r.sleep(observedUntil - r.getElapsed())
	if err := runSteps(traffic.waitForEnd, retries.waitForAnswers, func() error { return r.acceptLoad(traffic.result) }); err != nil {
		return err
	}
	r.narrate("p99 of each second since then: %.0f ms", traffic.listP99s(healedAt, observedUntil))
	resumedAt := healedAt
	for _, group := range r.getLayout().ListGroups(layout.Order) {
		resumedAt = max(resumedAt, traffic.findFirstAnswer(healedAt, func(s sample) bool { return s.groups&(1<<group.ID) != 0 }))
	}
	r.requireFigure("commits resume after", convertToMilliseconds(resumedAt-healedAt), "ms", "<=", maxResumeDelay)
	r.requireFigure("normal p99 after", findRecoveryTime(traffic, healedAt, observedUntil, maxP99).Seconds(), "s", "<=", maxRecovery.Seconds())
	r.requireFigure("p99 of the generator's own delay", traffic.result.SendDelay.P99, "ms", "<", maxWait)
	r.addFigure("retries", float64(retries.retryCount.Load()), "")
	return r.waitUntilSettled()
}

// runStep starts the whole load at once, from a client that has no connection yet.
func runStep(r *runner) error {
	r.sleep(idleDuration)
	traffic := r.startLoad(r.newGoClientOptions())
	r.sleep(idleDuration)
	if err := traffic.stop(); err != nil {
		return err
	}
	firstSecond := traffic.summarize(matchScheduled(traffic.startedAt, traffic.startedAt+time.Second))
	r.requireFigure("p99 in the first second", firstSecond.p99, "ms", "<=", maxStepP99)
	r.requireFigure("failed requests", traffic.summarize().failedCount, "", "<=", 0)
	return nil
}
