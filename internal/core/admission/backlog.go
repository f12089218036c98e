package admission

import "time"

const (
	// ClientTimeout is when a storefront gives up an attempt.
	ClientTimeout = 500 * time.Millisecond
	// MaxLateDuration is how long all that leaves a queue may be late before that counts as an overload, as in CoDel.
	MaxLateDuration = ClientTimeout / 2
	// minBacklogBytes is about a hundred checkouts. Refusing fewer would not shorten anybody's wait.
	minBacklogBytes = 16 << 10
	// A burst of up to maxBurstCount requests is served however slowly the loop runs.
	maxBurstCount = 4000
)

// InputBacklog sheds the writes that an event loop cannot keep up with. That queue is in its sockets, where no leader
// sees it, and serving it in order would serve only requests whose clients have given up. A refusal is so much
// cheaper that the loop soon reaches the recent ones.
type InputBacklog struct {
	overloadedUntil time.Time
	// lateCount requests have started from late reads, the last of them at lateAt.
	lateCount int
	lateAt    time.Time
}

// ShedRead is the verdict on a read of size bytes, which may have been in the socket since arrivedAt. lateSince belongs
// to the connection.
func (b *InputBacklog) ShedRead(now, arrivedAt time.Time, size int, lateSince *time.Time) bool {
	switch {
	case size < minBacklogBytes || now.Sub(arrivedAt) < serviceTime:
		*lateSince = time.Time{}
		return false
	case lateSince.IsZero():
		// The backlog of a pause is gone within half of its length, or within MaxLateDuration.
		*lateSince = now.Add(max(min(now.Sub(arrivedAt), MaxStallDuration)/2-MaxLateDuration, 0))
	}
	return b.IsOverloaded(now) || now.Sub(*lateSince) >= MaxLateDuration && b.countLate(now) > maxBurstCount
}

// ObserveLateStarts follows a read that has left its connection's lateSince set, and has started count requests.
func (b *InputBacklog) ObserveLateStarts(now time.Time, count int) {
	if count > 0 {
		b.lateCount, b.lateAt = b.countLate(now)+count, now
	}
}

func (b *InputBacklog) countLate(now time.Time) int {
	if now.Sub(b.lateAt) >= overloadMemory {
		return 0
	}
	return b.lateCount
}

// ObserveShedWrites follows a shed read that had writes. A throttled upload is late too, and says nothing about the loop.
func (b *InputBacklog) ObserveShedWrites(now time.Time) { b.overloadedUntil = now.Add(overloadMemory) }

// IsOverloaded reports whether late writes were shed within the last overloadMemory.
func (b *InputBacklog) IsOverloaded(now time.Time) bool { return now.Before(b.overloadedUntil) }
