package admission

import "time"

// BatchBacklog detects an overload in the batches that wait undecoded at a flooded gateway. A leader sees only those that
// are decoded, in bursts, and can take so long to notice that all others time out.
type BatchBacklog struct {
	detector overloadDetector
	// answeredWork is counted since the last arrival.
	answeredWork Work
}

// ObserveAnswer takes an item of a batch.
func (b *BatchBacklog) ObserveAnswer(work Work) { b.answeredWork += work }

// ObserveArrival takes a batch that follows waitingWork, and reports whether that queue is an overload.
func (b *BatchBacklog) ObserveArrival(now time.Time, work, waitingWork Work) (isOverloaded bool) {
	b.detector.arrivedWork += work
	b.detector.observe(now, serviceTime, b.answeredWork, waitingWork)
	b.answeredWork = 0
	return waitingWork > minWindow && b.detector.isOverloaded(now)
}
