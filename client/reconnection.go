package client

import (
	"sync"
	"sync/atomic"
	"time"
)

// The first delay outlasts a failover. It doubles, so that an outage of the whole cluster causes few handshakes.
const minReconnectionDelay, maxReconnectionDelay = 2 * time.Second, 16 * time.Second

// reconnectionSchedule decides when an endpoint's connections are replaced because all their calls fail. A name with several
// addresses, or a TCP load balancer, selects a node only for a new connection, and a node that is cut off keeps its old ones.
type reconnectionSchedule struct {
	answeredAt atomic.Int64

	mutex sync.Mutex
	// failingSince is the start of the failures since the last answer or reconnection.
	failingSince, reconnectedAt, delay time.Duration
}

func (s *reconnectionSchedule) recordAnswer(now time.Duration) { storeCoarseTime(&s.answeredAt, now) }

// recordFailure takes the time from which an answer to the attempt was due, and reports whether to reconnect.
func (s *reconnectionSchedule) recordFailure(dueAt, now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if dueAt < s.reconnectedAt { // The attempt used the previous connection.
		return false
	}
	if answeredAt := time.Duration(s.answeredAt.Load()); answeredAt > s.failingSince || s.delay == 0 {
		s.failingSince, s.delay = max(answeredAt, min(dueAt, now)), minReconnectionDelay
	}
	if now-s.failingSince < s.delay {
		return false
	}
	s.failingSince, s.reconnectedAt, s.delay = now, now, min(2*s.delay, maxReconnectionDelay)
	return true
}
