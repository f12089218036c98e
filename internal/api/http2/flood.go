package http2

import "time"

const (
	// framesPerRequest pays for HEADERS, the last DATA, RST_STREAM, and the PING or PRIORITY that some clients add.
	framesPerRequest = 6
	// framesPerTransfer pays for a DATA frame with content, or for the WINDOW_UPDATE frames that answer one.
	framesPerTransfer = 2
	// framesPerSetting is the cost of a setting, which can change every stream.
	framesPerSetting = 100
	// maxFrameDebt lets a client reset all of its streams at once, with a PING for each.
	maxFrameDebt        = 3 * maxStreamCount
	freeFramesPerSecond = 1000
)

// floodLimiter is a leaky bucket for the frames that make no progress. Every frame adds to the debt, and requests,
// content and time pay it off.
//
// Resetting a request is not a flood, however often it happens: a client does so with all of them during a failover.
// It costs less than completing the request, and the node's admission bounds the work that remains in progress.
type floodLimiter struct {
	debt     int
	leakedAt time.Time
	// unreturnedSize is the flow-control credit that responses have used, once for the stream and once for the connection.
	unreturnedSize int64
	// inTransitSize is the content that the client may have sent before it saw the Session's resets.
	inTransitSize int64
}

// exemptFrameFromRateLimit makes a frame free if it uses a part of allowance. The client chooses in how many frames it sends that.
func (l *floodLimiter) exemptFrameFromRateLimit(allowance *int64, size int64) {
	if size > 0 && *allowance > 0 {
		*allowance = max(*allowance-size, 0)
		l.creditFrames(1)
	}
}

func (l *floodLimiter) countFrames(count int) { l.debt += count }

// creditFrames keeps a bounded surplus, because a request is credited before most of its frames arrive.
func (l *floodLimiter) creditFrames(count int) { l.debt = max(l.debt-count, -maxFrameDebt) }

func (l *floodLimiter) isExceeded(now time.Time) bool {
	if l.debt <= maxFrameDebt {
		return false
	}
	l.debt -= int(min(now.Sub(l.leakedAt).Seconds()*freeFramesPerSecond, maxFrameDebt))
	l.leakedAt = now
	return l.debt > maxFrameDebt
}
