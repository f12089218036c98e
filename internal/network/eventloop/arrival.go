package eventloop

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

// arrivalBound tells how long a socket's input can have waited, also while the process was paused. The kernel only
// reports the arrival of the newest byte.
type arrivalBound struct {
	// earliest precedes the arrival of all unread input.
	earliest time.Time
	// backlogSize is what remains of the input that was unread at measuredAt. While it is 0, the poller's drainedAt applies.
	backlogSize int
	measuredAt  time.Time
}

// GetEarliestArrival returns a time before which none of the data of the current HandleInput reached the socket.
func (c *Conn) GetEarliestArrival() time.Time { return c.arrival.earliest }

// startArrivalBound covers the time in the listener's queue. Input follows the last packet of the TCP or TLS handshake.
func (c *Conn) startArrivalBound() error {
	state, err := rawsocket.GetTCPState(c.descriptor)
	c.arrival.earliest = c.loop.now.Add(-state.SendIdleTime)
	c.measureBacklog()
	return err
}

func (c *Conn) measureBacklog() {
	c.arrival.measuredAt, c.arrival.backlogSize = c.loop.now, rawsocket.CountUnreadBytes(c.descriptor)
}

// advanceArrivalBound precedes a read or a pause.
func (c *Conn) advanceArrivalBound() {
	if c.arrival.backlogSize == 0 {
		c.arrival.earliest = message.GetLater(c.arrival.earliest, c.loop.sockets.drainedAt)
		c.arrival.measuredAt = c.arrival.earliest
	}
}

// consumeBacklog follows a read of size bytes.
func (c *Conn) consumeBacklog(size int, isDrained bool) {
	switch bound := &c.arrival; {
	case isDrained || c.isClosed:
		bound.earliest, bound.backlogSize = c.loop.now, 0
	case size < bound.backlogSize:
		bound.backlogSize -= size
	default:
		bound.earliest = bound.measuredAt
		c.measureBacklog()
	}
}
