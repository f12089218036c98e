package message

import "time"

// latencyPeriod is the least time for which a Pipeline remembers its lowest latency. It outlasts checkpoints and backlogs.
const latencyPeriod = 10 * time.Second

// maxExcessLatency of the mean over the lowest latency ends all overlap. On slow machines, much of the lowest one is work too.
const maxExcessLatency = 2 * RoundInterval

// Pipeline decides how many rounds of a Batcher overlap. The lowest recent latency of an answer is time on the network,
// which further rounds can use. The mean's excess over it is work and queueing, to which they would add.
// Distance therefore adds rounds, and load removes them (journal/decisions/performance/overlapping-rounds.md).
type Pipeline struct {
	// minLatency covers the period that ends at periodEnd and the previous one, and periodMinLatency only the former.
	minLatency, periodMinLatency, meanLatency time.Duration
	periodEnd                                 time.Time
}

// ObserveAnswer takes the time between the start of a round and its answer.
func (p *Pipeline) ObserveAnswer(now time.Time, latency time.Duration) {
	if p.periodEnd.IsZero() {
		p.periodMinLatency, p.meanLatency = latency, latency
	}
	if !now.Before(p.periodEnd) {
		p.minLatency, p.periodMinLatency, p.periodEnd = p.periodMinLatency, latency, now.Add(latencyPeriod)
	}
	p.minLatency, p.periodMinLatency = min(p.minLatency, latency), min(p.periodMinLatency, latency)
	p.meanLatency += (latency - p.meanLatency) / 8
}

// CountRounds returns how many rounds may be unanswered.
func (p *Pipeline) CountRounds() int {
	excess := p.meanLatency - p.minLatency
	if excess > maxExcessLatency {
		return 1
	}
	return int(p.minLatency/max(RoundInterval, excess)) + 1
}

// GetInterval returns the least time between two rounds. Overlapping rounds get less than an even share of the latency.
// They then start with an answer and not with a timer, so the work that the answer causes does not wait.
func (p *Pipeline) GetInterval() time.Duration {
	if count := p.CountRounds(); count > 1 {
		return min(p.meanLatency*3/4/time.Duration(count), RoundTimeout)
	}
	return RoundInterval
}

// GetRoundDeadline is that of Batcher, for unansweredCount rounds of which the last began at roundStart.
func (p *Pipeline) GetRoundDeadline(roundStart time.Time, unansweredCount int) time.Time {
	switch {
	case unansweredCount == 0:
		return time.Time{}
	case unansweredCount < p.CountRounds():
		return roundStart.Add(p.GetInterval())
	}
	return roundStart.Add(RoundTimeout)
}
