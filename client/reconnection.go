package client

import (
	"bytes"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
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

// provesQuorum is false for each response that a node can give while it is cut off: a refusal, a replay, or its own view.
func provesQuorum(path []byte, response httpclient.Response) bool {
	code := response.StatusCode
	return (code < http.StatusMultipleChoices || code == http.StatusPaymentRequired || code == http.StatusConflict) &&
		!response.IsReplayed && string(path) != statusPath && !bytes.HasPrefix(path, []byte(fullRoutingPath))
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
