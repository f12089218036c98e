package admission

import "time"

const (
	// maxBacklogDuration leaves a client the rest of its 500 ms for the answer.
	maxBacklogDuration = 250 * time.Millisecond
	// One request in admittedShare passes, so a client that refills its socket at once still gets answers.
	admittedShare = 16
)

// InputBacklog sheds the requests of a connection whose event loop cannot keep up with it. That queue is in a socket,
// where no leader sees it, and serving it in order would serve only requests whose clients have given up.
type InputBacklog struct {
	since        time.Time
	isLate       bool
	requestCount int
}

// ObserveRead takes whether a read has left input behind.
func (b *InputBacklog) ObserveRead(now time.Time, hasMoreInput bool) {
	if !hasMoreInput {
		b.since = time.Time{}
	} else if b.since.IsZero() {
		b.since = now
	}
	b.isLate = hasMoreInput && now.Sub(b.since) >= maxBacklogDuration
}

// ShedRequest reports whether the next request of the last read must be refused.
func (b *InputBacklog) ShedRequest() bool {
	b.requestCount++
	return b.isLate && b.requestCount%admittedShare != 0
}
