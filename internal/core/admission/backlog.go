package admission

import "time"

const (
	// clientTimeout is when a storefront gives up an attempt.
	clientTimeout = 500 * time.Millisecond
	// maxBacklogDuration leaves the other half for the answer.
	maxBacklogDuration = clientTimeout / 2
	// sampleCount consecutive refusals are unlikely while some of a connection's groups accept writes.
	sampleCount = 32
	// lateReadPeriod late reads admit their writes together. A few writes from each would cost every replica a round.
	lateReadPeriod = 8
)

// InputBacklog decides when the remaining writes of one read from a connection are shed without being examined.
//
// That is so once many in a row were shed, because retries without a budget can outnumber what a node can route and
// refuse. It is also so if the event loop cannot keep up with the connection. That queue is in a socket, where no leader
// sees it, and serving it in order would serve only requests whose clients have given up.
type InputBacklog struct {
	since time.Time
	// lateReadCount counts the consecutive late reads, and is 0 if the last one was timely.
	lateReadCount int
	// allowedCount more writes of a late read may pass.
	allowedCount int
	// runLength counts the last writes of this read that were shed.
	runLength int
}

// ObserveRead takes whether a read has left input behind.
func (b *InputBacklog) ObserveRead(now time.Time, hasMoreInput bool) {
	if !hasMoreInput {
		b.since = time.Time{}
	} else if b.since.IsZero() {
		b.since = now
	}
	b.lateReadCount++
	b.allowedCount, b.runLength = 0, 0
	switch {
	case !hasMoreInput || now.Sub(b.since) < maxBacklogDuration:
		b.lateReadCount = 0
	case b.lateReadCount == 1:
		b.allowedCount = sampleCount
	case b.lateReadCount%lateReadPeriod == 0:
		b.allowedCount = lateReadPeriod * sampleCount
	}
}

// ObserveWrite takes the gateway's verdict on a write that was examined.
func (b *InputBacklog) ObserveWrite(isShed bool) {
	b.allowedCount--
	if isShed {
		b.runLength++
	} else {
		b.runLength = 0
	}
}

// IsShedding reports whether the remaining writes of the last read must be refused.
func (b *InputBacklog) IsShedding() bool {
	return b.runLength >= sampleCount || b.lateReadCount > 0 && b.allowedCount <= 0
}
