package transport

import "time"

// A stream that filled a link's queues would delay the messages behind it, so it slows down when its round trips
// lengthen (journal/decisions/storage/snapshot-rounds.md). The rates are in bytes per second.
const (
	// minStreamRate is the lower limit in a stream's first minute, and is added again for each further one. A snapshot
	// must outpace its store's writes in the end, also on a path that other traffic congests.
	minStreamRate   = 4 << 20
	firstStreamRate = 16 << 20
	// maxStreamRate leaves disk bandwidth for the logs, whose syncs every checkout waits for.
	maxStreamRate              = 200 << 20
	rateInterval               = 20 * time.Millisecond
	rateIncrease, rateDecrease = 1.05, 0.75
	// maxQueueDelay, plus half of the shortest round trip for the jitter of a long path, is tolerated.
	maxQueueDelay = 3 * time.Millisecond
	// maxStreamBurst makes up for the timer's resolution.
	maxStreamBurst = 2 * time.Millisecond
)

// streamPacer schedules the writes of one stream.
type streamPacer struct {
	rate                               float64
	startedAt, adjustedAt, nextWriteAt time.Time
}

// scheduleWrite returns the time at which size bytes may be written.
func (p *streamPacer) scheduleWrite(now time.Time, size int, readRoundTrips func() (recent, shortest time.Duration)) time.Time {
	if p.rate == 0 {
		p.rate, p.startedAt, p.adjustedAt = firstStreamRate, now, now
	}
	if now.Sub(p.adjustedAt) >= rateInterval {
		factor := rateIncrease
		if recent, shortest := readRoundTrips(); recent > shortest*3/2+maxQueueDelay {
			factor = rateDecrease
		}
		minRate := minStreamRate * float64(1+now.Sub(p.startedAt)/time.Minute)
		p.rate, p.adjustedAt = min(max(p.rate*factor, minRate), maxStreamRate), now
	}
	writeAt := p.nextWriteAt
	if earliest := now.Add(-maxStreamBurst); writeAt.Before(earliest) {
		writeAt = earliest
	}
	p.nextWriteAt = writeAt.Add(time.Duration(float64(size) / p.rate * float64(time.Second)))
	return writeAt
}
