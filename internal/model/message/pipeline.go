package message

import "time"

// latencyPeriod is the least time for which a Pipeline remembers its lowest latency. It outlasts checkpoints and backlogs.
const latencyPeriod = 10 * time.Second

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

// GetRoundDeadline is that of Batcher, for unansweredCount rounds of which the last began at roundStart.
func (p *Pipeline) GetRoundDeadline(roundStart time.Time, unansweredCount int) time.Time {
	switch interval := max(RoundInterval, p.meanLatency-p.minLatency); {
	case unansweredCount == 0:
		return time.Time{}
	case time.Duration(unansweredCount)*interval < p.minLatency:
		return roundStart.Add(min(interval, RoundTimeout))
	}
	return roundStart.Add(RoundTimeout)
}
